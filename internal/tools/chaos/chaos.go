package chaos

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/operator/localcluster"
	"github.com/slotkv/slotkv/internal/operator/verify"
	"github.com/slotkv/slotkv/internal/tools/bench"
	"github.com/slotkv/slotkv/internal/tools/chaos/faulthook"
	"github.com/slotkv/slotkv/internal/tools/chaos/history"
	"github.com/slotkv/slotkv/internal/tools/chaos/injector"
	"github.com/slotkv/slotkv/internal/tools/peerproxy"
)

const (
	maxShardCount = 32
	routerCount   = 2
	// nodeMemoryBytes is small, so that checkpoints and log truncation happen within a run.
	nodeMemoryBytes = 128 << 20
	playerCount     = 2000
	// bulkBytes lie in the first slot group, whose snapshot therefore has several chunks.
	bulkBytes = 6 << 20
)

// Config describes a run, which lasts until all of Duration, MigrationCount and FaultCount are reached.
type Config struct {
	// Directory receives the history and the timeline, and keeps the cluster after a violation.
	Directory      string
	ShardCount     int
	Duration       time.Duration
	MigrationCount int
	FaultCount     int
	// FaultNames selects among injector.ListFaultNames. Empty selects all that the binary supports.
	FaultNames []string
	// IsWorstCase replaces the random choices of targets, durations and variants by those that expose a bug soonest.
	IsWorstCase bool
	// Rate is the operations per second of the recorded clients, and again of the players.
	Rate float64
	// Seed determines the choices of each client and injector, but not their interleaving.
	Seed           uint64
	ReportProgress func(message string)
}

func newRun(config Config) (*run, error) {
	if !(config.Rate >= 1) {
		return nil, fmt.Errorf("rate is %v, expected at least 1", config.Rate)
	} else if config.Duration <= 0 && config.MigrationCount <= 0 && config.FaultCount <= 0 {
		return nil, errors.New("the duration, the migration count and the fault count are all 0")
	}
	return &run{config: config, report: newReport(config), id: rand.Text()[:8]}, os.MkdirAll(config.Directory, 0o755)
}

// Record runs the clients, the migrations and the checks against an existing
// cluster, while something else injects faults. It leaves its keys behind.
func Record(ctx context.Context, client *admin.Client, config Config) (*Report, error) {
	r, err := newRun(config)
	if err != nil {
		return nil, err
	}
	r.routers = client.ListRouters()
	if err := r.runTraffic(ctx, client); err != nil {
		return nil, err
	}
	r.verifyCluster(ctx, client)
	return &r.report, r.checkHistory(ctx)
}

// Run starts a cluster from the running executable. An error means that there is no verdict; see also Report.Check.
func Run(ctx context.Context, config Config) (_ *Report, err error) {
	if config.ShardCount < 2 || config.ShardCount > maxShardCount {
		return nil, fmt.Errorf("shard count is %d, expected 2 to %d", config.ShardCount, maxShardCount)
	}
	r, err := newRun(config)
	if err != nil {
		return nil, err
	}
	layout := localcluster.Layout{ShardCount: config.ShardCount, RouterCount: routerCount, UsesProxies: true}
	cluster, err := localcluster.CreateTemporary(config.Directory, layout)
	if err != nil {
		return nil, err
	}
	defer func() {
		if len(r.report.Violations) > 0 {
			r.report.ClusterDirectory = cluster.Directory
			err = errors.Join(err, cluster.Abandon())
		} else {
			err = errors.Join(err, cluster.Destroy())
		}
	}()
	cluster.MemoryBytes, r.routers = nodeMemoryBytes, cluster.ListRouterAddresses()
	network, err := peerproxy.Listen(cluster.MapPeerAddresses())
	if err != nil {
		return nil, err
	}
	defer network.Close()
	r.injector = injector.Injector{
		Cluster: cluster.Cluster, Network: network, OnFault: r.recordFault, IsWorstCase: config.IsWorstCase,
		ProbeNodes: r.probeNodes, PickMigrationOffset: r.pickMigrationOffset, WriteAndReadBack: r.writeAndReadBack,
		SuspendWrites: func([]*localcluster.Process) func() { return r.session.Workload.SuspendWrites() },
	}
	if err := r.injector.Prepare(config.FaultNames, faulthook.IsEnabled); err != nil {
		return nil, err
	}
	config.ReportProgress(fmt.Sprintf("starting %d shards in %s, random seed %d", config.ShardCount, cluster.Directory, config.Seed))
	client, err := cluster.Launch(ctx)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	if err := r.runTraffic(ctx, client); err != nil {
		return nil, err
	}
	r.verifyCluster(ctx, client)
	for _, p := range cluster.Processes {
		if crash := cluster.FindCrash(p); crash != "" {
			r.report.Violations = append(r.report.Violations, fmt.Sprintf("%s crashed: %s", p.Name, crash))
		}
	}
	return &r.report, errors.Join(cluster.Kill(cluster.Processes...), r.checkHistory(ctx))
}

func (r *run) runTraffic(ctx context.Context, client *admin.Client) (err error) {
	ctx, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	if r.getStatus, err = injector.WatchStatus(ctx, client); err != nil {
		return err
	}
	r.injector.Client, r.injector.GetStatus = client, r.getStatus
	if r.groups, err = chooseSlotGroups(*r.getStatus()); err != nil {
		return err
	}
	config := bench.NewConfig()
	for _, group := range r.groups {
		config.Workload.Slots = config.Workload.Slots.Union(group.slots)
		r.historySlots = append(r.historySlots, slices.Collect(group.slots.All())[:historySlotsPerGroup]...)
	}
	config.Workload.KeyPrefix, config.Routers = "chaos:", r.routers
	config.Workload.RecordCount, config.Workload.Seed, config.Workload.ZipfExponent = playerCount, r.config.Seed, 0.8
	config.MovingSlots, config.Workload.BulkBytes = r.groups[0].slots, bulkBytes
	config.Rate, config.ConnectionCount, config.Warmup, config.Duration = r.config.Rate, 8, 0, 0
	config.TimelineInterval, config.ToleratesFaults = 250*time.Millisecond, true
	config.Scenarios, config.ReportProgress = []bench.Scenario{r}, r.config.ReportProgress

	if r.history, err = history.Create(r.report.HistoryPath); err != nil {
		return err
	}
	players, err := bench.Run(ctx, client, config)
	if err = errors.Join(err, r.history.Close()); err != nil {
		return err
	}
	r.report.addPlayers(players)
	title := fmt.Sprintf("slotkv chaos: %d migrations and %d faults, random seed %d",
		sumCounts(r.report.Migrations), sumCounts(r.report.Faults), r.config.Seed)
	return os.WriteFile(r.report.TimelinePath, players.RenderPlot(title), 0o644)
}

func (r *run) verifyCluster(ctx context.Context, client *admin.Client) {
	r.config.ReportProgress("verifying owners and replicas")
	verification, err := verify.Run(ctx, client, verify.Options{SettleTimeout: injector.RecoveryTimeout})
	if err == nil {
		err = verification.Check()
	}
	if err != nil {
		r.report.Violations = append(r.report.Violations, "verify: "+err.Error())
	}
}

func (r *run) checkHistory(ctx context.Context) (err error) {
	r.config.ReportProgress("checking the history")
	if r.report.History, err = CheckHistory(r.report.HistoryPath); err != nil {
		return err
	}
	r.report.Violations = append(r.report.Violations, r.report.History.Violations...)
	return context.Cause(ctx)
}

// CheckHistory checks a history file, and draws any violation next to it.
func CheckHistory(path string) (history.Result, error) {
	operations, err := history.ReadOperations(path)
	if err != nil {
		return history.Result{}, err
	}
	return history.Check(operations, filepath.Dir(path)), nil
}
