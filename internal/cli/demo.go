package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/operator/localcluster"
	"github.com/slotkv/slotkv/internal/operator/verify"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/tools/bench"
)

// The demo is sized for two cores, which its 13 processes and the load share.
const (
	demoShardCount  = 3
	demoPlayerCount = 10_000
	demoRate        = 2000
	demoMemoryBytes = 256 << 20
)

func newDemoCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Move slots under player traffic on a temporary cluster, and verify the result",
		Long: `Start a temporary cluster, load players, and move slots while they buy items. Then 300 slots turn hot, and
the cluster spreads them by itself. Every answer is checked, everything is read back, and the cluster is deleted.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			cluster, err := localcluster.CreateTemporary("", localcluster.Layout{ShardCount: demoShardCount, RouterCount: 1})
			if err != nil {
				return err
			}
			defer func() { err = errors.Join(err, cluster.Destroy()) }()
			return runDemo(cmd, cluster.Cluster)
		},
	}
	addJSONFlag(cmd)
	return cmd
}

func runDemo(cmd *cobra.Command, cluster *localcluster.Cluster) error {
	ctx, logProgress := cmd.Context(), newProgressLogger(cmd)
	logProgress(fmt.Sprintf("starting a router, %d controllers and %d shards of 3 nodes in %s",
		len(cluster.ListControllers()), cluster.ShardCount, cluster.Directory))
	cluster.MemoryBytes = demoMemoryBytes
	client, err := cluster.Launch(ctx)
	if err != nil {
		return err
	}
	defer client.Close()
	if err := enableAutomaticRebalancing(ctx, client); err != nil {
		return err
	}

	config := bench.NewConfig()
	config.Workload.RecordCount, config.Workload.BulkBytes, config.Workload.Seed = demoPlayerCount, 4e6, uint64(rand.Uint32())
	config.Routers = cluster.ListRouterAddresses()
	config.Rate, config.ConnectionCount, config.Duration = demoRate, 16, 2*time.Second
	config.NeedsMigrations, config.HotSlotCount, config.HotShardCount = true, 300, 1
	config.RunsScenariosInOrder, config.ReportProgress = true, logProgress
	config.Scenarios = []bench.Scenario{
		&bench.Cutovers{Count: 10, CancelEvery: 4, Interval: 50 * time.Millisecond},
		&bench.HotEvent{Share: 0.5, Duration: 30 * time.Second, StopsWhenBalanced: true},
	}
	report, err := bench.Run(ctx, client, config)
	if err != nil {
		return err
	}
	logProgress("verifying owners and replicas")
	verification, verifyErr := verify.Run(ctx, client, verify.Options{})
	if verifyErr == nil {
		verifyErr = verification.Check()
	}
	result := struct {
		*bench.Report
		IsVerified bool `json:"verified"`
	}{report, verifyErr == nil}
	err = printReport(cmd, result, func(w io.Writer) {
		fmt.Fprintln(w)
		report.WriteText(w)
		if verifyErr == nil {
			fmt.Fprintf(w, "verified:\t%d keys; every slot has one owner, and all replicas agree\n", verification.KeyCount)
		}
	})
	return errors.Join(err, report.Check(), verifyErr)
}

func enableAutomaticRebalancing(ctx context.Context, client *admin.Client) error {
	settings, err := admin.CallController(ctx, client, api.GetSettings, api.Empty{})
	if err != nil {
		return err
	}
	settings.IsAutomatic, settings.EventMinOperations = true, demoRate/2
	_, err = admin.CallController(ctx, client, api.UpdateSettings, api.UpdateSettingsRequest{Settings: settings})
	return err
}
