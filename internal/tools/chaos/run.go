// Package chaos runs a cluster of real processes under load, continuous
// migration and random faults, and checks what the clients saw.
package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/tools/bench"
	"github.com/slotkv/slotkv/internal/tools/chaos/history"
	"github.com/slotkv/slotkv/internal/tools/chaos/injector"
)

const (
	historyClientCount = 24
	progressInterval   = 10 * time.Second
)

// run is the bench.Scenario that injects the faults. The benchmark around it
// supplies checked player traffic, the data that migrates, and the timeline.
type run struct {
	config Config
	// id makes the keys of the history new.
	id      string
	history *history.Writer
	// injector has no cluster, and does nothing, when recording an existing cluster.
	injector injector.Injector
	groups   []*slotGroup
	// routers carry the players and half of the recorded clients.
	routers []string
	// historySlots are the slots whose operations are recorded.
	historySlots []slot.ID

	session     *bench.Session
	startedAt   time.Time
	getStatus   func() *api.ClusterStatus
	streamCount atomic.Uint64
	clientCount atomic.Int64
	// lastMigrationNanos is the duration of the latest successful migration.
	lastMigrationNanos atomic.Int64

	mutex  sync.Mutex
	report Report
}

func (r *run) newRandom() *rand.Rand {
	return rand.New(rand.NewPCG(r.config.Seed, r.streamCount.Add(1)))
}

func (r *run) getNanos() int64 { return int64(time.Since(r.startedAt)) }

func (r *run) listHistorySlots(within slot.Set) []slot.ID {
	return slices.DeleteFunc(slices.Clone(r.historySlots), func(id slot.ID) bool { return !within.Contains(id) })
}

func (r *run) updateReport(update func(*Report)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(&r.report)
}

func (r *run) recordEvent(kind, detail string, startedAt time.Time) {
	r.session.AddEvent(kind, startedAt, detail)
	r.history.AddEvent(history.Event{Kind: kind, Detail: detail, StartNanos: int64(startedAt.Sub(r.startedAt)), EndNanos: r.getNanos()})
}

func (r *run) recordFault(fault injector.Record) {
	r.recordEvent(fault.Name, fault.Detail, fault.StartedAt)
	r.updateReport(func(report *Report) {
		report.Faults[fault.Name]++
		if report.LostWriteCount += fault.LostWriteCount; fault.IsDuringMigration {
			report.MidMigrationFaultCount++
		}
	})
}

func (r *run) isDone() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return time.Since(r.startedAt) >= r.config.Duration &&
		sumCounts(r.report.Migrations) >= r.config.MigrationCount && sumCounts(r.report.Faults) >= r.config.FaultCount
}

// Name implements bench.Scenario.
func (r *run) Name() string { return "faults" }

// Prepare implements bench.Scenario.
func (r *run) Prepare(ctx context.Context, session *bench.Session) error {
	r.session = session
	for _, shard := range session.Shards {
		_, err := session.Client.Do(ctx, shard.Primary, "SCRIPT", "LOAD", buyScript)
		for _, id := range r.historySlots {
			if err == nil && shard.Slots.Contains(id) {
				_, err = session.Client.Do(ctx, shard.Primary, "SET", makeKey(id, r.id, "wallet"), history.InitialCoins, "EX", tokenSeconds)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Run implements bench.Scenario. It returns with all faults healed and the history complete.
func (r *run) Run(ctx context.Context, _ *bench.Session) error {
	r.startedAt = time.Now()
	loops := []func(context.Context){r.logProgress}
	thinkTime := time.Duration(historyClientCount * float64(time.Second) / r.config.Rate)
	for index := range historyClientCount {
		c := r.newClient("")
		if index%2 == 0 && len(r.routers) > 0 {
			c.routes.Seeds = r.routers
		}
		loops = append(loops, func(ctx context.Context) { c.sendUntilCancelled(ctx, r.historySlots, randomActions, thinkTime) })
	}
	stopClients := startLoops(ctx, loops...)

	workers, workerContext := errgroup.WithContext(ctx)
	for groups := range slices.Chunk(r.groups, slotGroupCount/migratorCount) {
		workers.Go(func() error { return r.migrateUntilDone(workerContext, groups) })
	}
	workers.Go(func() error { return r.injector.InjectUntil(workerContext, r.newRandom(), r.isDone) })
	err := workers.Wait()
	stopClients()
	if r.injector.Cluster != nil {
		err = errors.Join(err, r.waitForCluster(ctx))
	}
	r.session.Logf("reading the final state")
	if err == nil {
		err = r.checkOwners(ctx)
	}
	return errors.Join(err, r.newClient("").readFinalState(ctx, r.historySlots))
}

// waitForCluster reports a process that has exited by itself, and restarts it so that the history can end.
func (r *run) waitForCluster(ctx context.Context) error {
	cluster := r.injector.Cluster
	if err := cluster.CheckRunning(cluster.Processes); err != nil {
		return errors.Join(err, cluster.Start(cluster.ListStopped()...))
	}
	ctx, cancel := context.WithTimeout(ctx, injector.RecoveryTimeout)
	defer cancel()
	return cluster.WaitUntilReady(ctx, cluster.Processes)
}

// Finish implements bench.Scenario.
func (r *run) Finish(context.Context, *bench.Session) (fmt.Stringer, error) { return nil, nil }

func (r *run) logProgress(ctx context.Context) {
	for clock.Sleep(ctx, progressInterval) == nil {
		r.updateReport(func(report *Report) {
			r.session.Logf("%d migrations, %d faults", sumCounts(report.Migrations), sumCounts(report.Faults))
		})
	}
}
