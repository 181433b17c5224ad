//go:build extended

package consistency

import (
	"context"
	"encoding/json"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/respclient"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/tools/chaos/injector"
)

var (
	durationFlag = flag.Duration("duration", 50*time.Second, "how long faults are injected")
	seedFlag     = flag.Uint64("seed", 1, "seed of the workload, the migrations and the faults")
	outputFlag   = flag.String("output-directory", "", "where a failed run leaves its history and logs")
)

const shardCount = 3

var (
	workloadSlots = []slot.ID{0, 1, 2, 5000, 6000, 6001, 6002, 10000, 12000, 12001, 12002, 16383}
	largeSlots    = []slot.ID{0, 6000, 12000, 16383}
	queueSlots    = []slot.ID{1, 6001, 12000}
)

var checks = []func(*history) violations{checkErrors, checkSequences, checkRegisters, checkQueues, checkMigrations, checkListings}

// experiment is the state that the clients, the migration driver and the fault injector share.
type experiment struct {
	t             *testing.T
	context       context.Context
	cluster       *clustertest.Cluster
	seed          uint64
	start         time.Time
	addresses     []string
	shardOf       map[string]int // by client address
	injector      *injector.Injector
	faultCount    atomic.Int64
	readOnlyNodes sync.Map // the addresses that get only reads
	hasFaults     atomic.Bool
	clients       []*client
}

func (e *experiment) getTime() time.Duration { return time.Since(e.start) }

func (e *experiment) newRandom(stream int) *rand.Rand {
	return rand.New(rand.NewPCG(e.seed, uint64(stream)))
}

func (e *experiment) addClient() *client {
	index := len(e.clients)
	c := &client{experiment: e, index: index, random: e.newRandom(index), connections: map[string]*respclient.Connection{}, routes: map[slot.ID]string{}}
	e.clients = append(e.clients, c)
	return c
}

func (e *experiment) addReplicaClient() *client {
	c := e.addClient()
	c.usesReplicas = true
	return c
}

// startLoops repeats each of steps on its own goroutine until stop is called.
func (e *experiment) startLoops(steps ...func()) (stop func()) {
	var isStopped atomic.Bool
	var group sync.WaitGroup
	for _, step := range steps {
		group.Go(func() {
			for !isStopped.Load() && e.context.Err() == nil {
				step()
				time.Sleep(time.Millisecond)
			}
		})
	}
	e.t.Cleanup(group.Wait)
	return func() { isStopped.Store(true); group.Wait() }
}

func (e *experiment) startClients() (stop func()) {
	var steps []func()
	for range 24 {
		steps = append(steps, e.addClient().runRandomOperation)
	}
	for range 3 {
		steps = append(steps, e.addClient().useLargeCollection)
	}
	for index := range 4 * len(queueSlots) {
		c := e.addClient()
		steps = append(steps, func() { c.popElement(queueSlots[index/4], index%2 == 0) })
	}
	for _, id := range workloadSlots {
		c := e.addClient()
		steps = append(steps, func() { c.auditReadOnlyNodes(id) })
	}
	for _, id := range workloadSlots {
		c := e.addReplicaClient()
		steps = append(steps, e.addReplicaClient().runRandomOperation, func() { c.auditReadOnlyNodes(id) })
	}
	steps = append(steps, e.addReplicaClient().useLargeCollection)
	return e.startLoops(steps...)
}

// migrateDuringFaults repeats move on two goroutines while inject runs, and returns once every migration has ended.
func (e *experiment) migrateDuringFaults(move func(*migrationDriver, *rand.Rand), inject func(*rand.Rand)) (migrations []migrationRecord) {
	driver := &migrationDriver{experiment: e, records: map[api.Epoch]*migrationRecord{}}
	stopPolling := e.startLoops(func() { _ = driver.pollMigrations(); time.Sleep(100 * time.Millisecond) })
	first, second := e.newRandom(-1), e.newRandom(-2)
	stopMigrations := e.startLoops(func() { move(driver, first) }, func() { move(driver, second) })
	inject(e.newRandom(-3))
	e.t.Logf("injected %d faults", e.faultCount.Load())
	e.hasFaults.Store(false)
	stopMigrations()
	e.cluster.WaitUntilReady()
	// Requests that timed out must reach their nodes before the final reads.
	time.Sleep(3 * time.Second)
	clustertest.WaitUntil(e.t, "all migrations have ended", driver.pollMigrations)
	stopPolling()
	for _, record := range driver.records {
		migrations = append(migrations, *record)
	}
	return migrations
}

func (e *experiment) recordHistory() *history {
	h := &history{InitialOwners: map[slot.ID]int{}}
	for _, id := range workloadSlots {
		owner := e.cluster.FindOwner(id)
		h.InitialOwners[id] = owner.Shard
		require.NoError(e.t, e.cluster.NewNodeClient(owner).ScriptLoad(e.context, getPurchaseScript(id)).Err())
	}
	e.addClient().createTemplates()

	e.hasFaults.Store(true)
	stopClients := e.startClients()
	h.Migrations = e.migrateDuringFaults((*migrationDriver).moveRandomSlots, func(random *rand.Rand) { e.injectFaults(random, *durationFlag) })
	stopClients()
	h.sortMigrations()

	time.Sleep(leaseTTL + clockTolerance)
	isRead := map[string]bool{}
	var readers sync.WaitGroup
	for _, c := range e.clients {
		var samples []operation
		for _, o := range c.operations {
			if !isRead[o.Object] {
				isRead[o.Object], samples = true, append(samples, o)
			}
		}
		readers.Go(func() {
			for _, sample := range samples {
				c.readFinalState(sample)
			}
		})
	}
	readers.Wait()
	for _, c := range e.clients {
		h.Operations, c.operations = append(h.Operations, c.operations...), nil
	}
	for shard := range shardCount {
		h.Listings = append(h.Listings, e.listShard(shard))
	}
	return h
}

func logCounts(t *testing.T, h *history) {
	outcomeCounts, stateCounts, keyCount := map[string]int{}, map[string]int{}, 0
	for _, o := range h.Operations {
		code, _, _ := strings.Cut(strings.ReplaceAll(o.Error, "\t", " "), " ")
		outcomeCounts[strings.TrimSpace(o.Outcome+" "+code)]++
		if o.IsOnFollower && o.Outcome == okOutcome {
			outcomeCounts["ok on a follower"]++
		}
	}
	for _, m := range h.Migrations {
		stateCounts[strings.Join(m.TerminalStates, ",")]++
	}
	for _, listing := range h.Listings {
		keyCount += listing.KeyCount
	}
	t.Logf("%d operations %v; %d migrations %v; %d keys", len(h.Operations), outcomeCounts, len(h.Migrations), stateCounts, keyCount)
}

// checkFollowerCoverage keeps a history without reads on followers from passing.
func checkFollowerCoverage(h *history) (v violations) {
	var answeredCount, totalCount int
	for _, o := range h.Operations {
		if o.IsOnFollower && o.Action == countAction {
			if totalCount++; o.Outcome == okOutcome {
				answeredCount++
			}
		}
	}
	if answeredCount <= totalCount/10 {
		v.addf("followers answered only %d of %d reads", answeredCount, totalCount)
	}
	return v
}

func reportViolations(t *testing.T, found violations) {
	t.Helper()
	if len(found) > 0 {
		t.Errorf("%d violations:\n%s", len(found), strings.Join(found[:min(len(found), 10)], "\n"))
	}
}

// saveEvidence writes one operation or migration per line, and copies the logs.
func (e *experiment) saveEvidence(h *history, directory string) {
	require.NoError(e.t, os.MkdirAll(directory, 0o755))
	for _, p := range e.cluster.Processes {
		log, err := os.ReadFile(e.cluster.GetLogPath(p))
		require.NoError(e.t, err)
		require.NoError(e.t, os.WriteFile(filepath.Join(directory, p.Name+".log"), log, 0o644))
	}
	file, err := os.Create(filepath.Join(directory, "history.jsonl"))
	require.NoError(e.t, err)
	defer file.Close()
	encoder := json.NewEncoder(file)
	for _, m := range h.Migrations {
		require.NoError(e.t, encoder.Encode(m))
	}
	for _, o := range h.Operations {
		require.NoError(e.t, encoder.Encode(o))
	}
}

func (e *experiment) saveEvidenceOnFailure(h *history) {
	if e.t.Failed() && *outputFlag != "" {
		e.saveEvidence(h, *outputFlag)
	}
}

func startExperiment(t *testing.T) *experiment {
	cluster := clustertest.Create(t, clustertest.Options{ShardCount: shardCount, MemoryBytes: 128 << 20, UsesProxies: true})
	ctx, cancel := context.WithTimeout(t.Context(), *durationFlag+4*clustertest.WaitTimeout)
	t.Cleanup(cancel)
	e := &experiment{t: t, context: ctx, cluster: cluster, seed: *seedFlag, start: time.Now(), addresses: cluster.ListSeeds(), shardOf: map[string]int{}}
	for _, node := range cluster.ListNodes() {
		e.shardOf[node.ClientAddress] = node.Shard
	}
	e.startCluster()
	t.Logf("seed %d, started at %s", e.seed, e.start.Format(time.RFC3339Nano))
	return e
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	t.Parallel()
	e, h := startExperiment(t), &history{}
	defer e.saveEvidenceOnFailure(h)
	*h = *e.recordHistory()
	logCounts(t, h)
	for _, check := range checks {
		reportViolations(t, check(h))
	}
	reportViolations(t, checkFollowerCoverage(h))
	require.NoError(t, e.cluster.CheckRunning(e.cluster.Processes))
	e.cluster.RunCLI("verify")
	if !t.Failed() {
		requireCorruptionsAreDetected(t, h)
	}
}
