package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/slotkv/slotkv/internal/admin"
	"github.com/slotkv/slotkv/internal/bench"
	"github.com/slotkv/slotkv/internal/chaos/faulthook"
	"github.com/slotkv/slotkv/internal/chaos/history"
	"github.com/slotkv/slotkv/internal/localcluster"
	"github.com/slotkv/slotkv/internal/peerproxy"
	"github.com/slotkv/slotkv/internal/slot"
	"github.com/slotkv/slotkv/internal/verify"
)

const (
	maxShardCount = 32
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
	// FaultNames selects among ListFaultNames. Empty selects all that the binary supports.
	FaultNames []string
	// Rate is the operations per second of the recorded clients, and again of the players.
	Rate float64
	// Seed determines the choices of each client and injector, but not their interleaving.
	Seed           uint64
	ReportProgress func(message string)
}

func (c Config) validate() error {
	switch {
	case c.ShardCount < 2 || c.ShardCount > maxShardCount:
		return fmt.Errorf("shard count is %d, expected 2 to %d", c.ShardCount, maxShardCount)
	case !(c.Rate >= 1):
		return fmt.Errorf("rate is %v, expected at least 1", c.Rate)
	case c.Duration <= 0 && c.MigrationCount <= 0 && c.FaultCount <= 0:
		return errors.New("the duration, the migration count and the fault count are all 0")
	}
	return nil
}

// Run starts a cluster from the running executable. An error means that there is no verdict; see also Report.Check.
func Run(ctx context.Context, config Config) (_ *Report, err error) {
	r := &run{config: config, report: newReport(config)}
	if r.faultKinds, err = selectFaultKinds(config.FaultNames); err != nil {
		return nil, err
	}
	if err := config.validate(); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(config.Directory, 0o755); err != nil {
		return nil, err
	}
	cluster, err := localcluster.CreateTemporary(config.Directory, localcluster.Layout{ShardCount: config.ShardCount, UsesProxies: true})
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
	r.cluster, r.raftGroups, cluster.MemoryBytes = cluster.Cluster, listRaftGroups(cluster.Cluster), nodeMemoryBytes
	for _, p := range cluster.Processes {
		p.Environment = []string{faulthook.DirectoryVariable + "=" + r.getHookDirectory(p)}
	}
	if r.network, err = peerproxy.Listen(cluster.MapPeerAddresses()); err != nil {
		return nil, err
	}
	defer r.network.Close()
	config.ReportProgress(fmt.Sprintf("starting %d shards in %s, random seed %d", config.ShardCount, cluster.Directory, config.Seed))
	client, err := cluster.Launch(ctx)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	if err := r.runTraffic(ctx, client); err != nil {
		return nil, err
	}
	return &r.report, r.checkOutcome(ctx, client)
}

func (r *run) runTraffic(ctx context.Context, client *admin.Client) error {
	status, err := client.GetStatus(ctx)
	if err != nil {
		return err
	}
	r.status.Store(&status)
	r.groups = chooseSlotGroups(status)
	config := bench.NewConfig()
	for _, group := range r.groups {
		config.Workload.Slots = config.Workload.Slots.Union(group.slots)
		for offset := range slot.ID(historySlotsPerGroup) {
			r.historySlots = append(r.historySlots, group.slots.Ranges()[0].First+offset)
		}
	}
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

func (r *run) checkOutcome(ctx context.Context, client *admin.Client) error {
	r.config.ReportProgress("verifying owners and replicas")
	verification, err := verify.Run(ctx, client, verify.Options{SettleTimeout: recoveryTimeout})
	if err == nil {
		err = verification.Check()
	}
	if err != nil {
		r.report.Violations = append(r.report.Violations, "verify: "+err.Error())
	}
	for _, p := range r.cluster.Processes {
		if crash := r.cluster.FindCrash(p); crash != "" {
			r.report.Violations = append(r.report.Violations, fmt.Sprintf("%s crashed: %s", p.Name, crash))
		}
	}
	if err := r.cluster.Kill(r.cluster.Processes...); err != nil {
		return err
	}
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
