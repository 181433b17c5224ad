package cli

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func newUpgradeCommand() *cobra.Command {
	return newGroupCommand("upgrade", "Hold the cluster version while you try a release",
		newHoldChangeCommand("hold", "Keep the current cluster version, so that every process can return to the current release", `Keep the current cluster version, so that every process can return to the current release.

Run it with the new binary, before the restarts. The features that need the new cluster version stay off, and no shard can be added,
until 'slotkv upgrade release'.`, (*admin.Client).HoldVersion),
		newHoldChangeCommand("release", "End the hold, after which no process can return to the previous release", `End the hold, after which no process can return to the previous release.

Each shard, and the controllers, switch to the new cluster version once all their members run the new release.`, (*admin.Client).ReleaseVersion),
		bindClusterAction(&cobra.Command{Use: "status --seed HOST:PORT", Short: "Show the hold, and the cluster version of each shard and of the controllers", Args: cobra.NoArgs},
			func(cmd *cobra.Command, client *admin.Client, _ []string) error {
				status, err := client.GetUpgradeStatus(cmd.Context())
				if err != nil {
					return err
				}
				return printUpgradeStatus(cmd, status)
			}),
	)
}

func newHoldChangeCommand(name, short, long string, change func(*admin.Client, context.Context, time.Duration) (admin.UpgradeStatus, error)) *cobra.Command {
	cmd := &cobra.Command{Use: name + " --seed HOST:PORT", Short: short, Long: long, Args: cobra.NoArgs}
	timeout := cmd.Flags().Duration("timeout", 30*time.Second, "longest wait until every shard has answered")
	return bindClusterAction(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		status, err := change(client, cmd.Context(), *timeout)
		if err != nil {
			return err
		}
		return printUpgradeStatus(cmd, status)
	})
}

func printUpgradeStatus(cmd *cobra.Command, status admin.UpgradeStatus) error {
	return printReport(cmd, status, func(w io.Writer) {
		if status.HeldVersion == 0 {
			fmt.Fprintf(w, "no hold is set; this binary supports cluster version %d\n", clusterversion.Latest)
		} else {
			fmt.Fprintf(w, "the cluster version is held at %d; this binary supports %d\n", status.HeldVersion, clusterversion.Latest)
		}
		fmt.Fprintf(w, "cluster version %d: the controllers\n", status.ControllerVersion)
		shardsByVersion := map[clusterversion.Version][]api.ShardID{}
		for _, shard := range status.Shards {
			if shard.Error != "" {
				fmt.Fprintf(w, "shard %d does not answer: %s\n", shard.ID, shard.Error)
				continue
			} else if shard.HeldVersion != status.HeldVersion {
				fmt.Fprintf(w, "shard %d has missed the last change of the hold; repeat that command\n", shard.ID)
			}
			shardsByVersion[shard.Version] = append(shardsByVersion[shard.Version], shard.ID)
		}
		for _, version := range slices.Sorted(maps.Keys(shardsByVersion)) {
			fmt.Fprintf(w, "cluster version %d: shards %v\n", version, shardsByVersion[version])
		}
	})
}
