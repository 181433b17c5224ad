package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func newForceRecoveryCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "force-recovery --seed HOST:PORT [--controller HOST:PORT] --accept-data-loss",
		Short: "Restart a Raft group that has lost its majority from one replica",
		Long: "Make the node at --seed, or the controller at --controller, the only voter of its group. " +
			"Acknowledged writes that this replica lacks are lost. The other replicas discard their state and rejoin, also if they return later. " +
			"Only two old replicas that reach each other, but neither this one nor a controller, can still serve old data; " +
			"to exclude that, stop them or empty their directories. Run it on one survivor only. " +
			"If a majority is running but waits after a power failure, use 'slotkv trust-disks' instead.",
	}
	controller := cmd.Flags().String("controller", "", "recover the controllers from the one at this address")
	isAccepted := cmd.Flags().Bool("accept-data-loss", false, "confirm that acknowledged writes may be lost")
	acceptsStaleMap := cmd.Flags().Bool("accept-stale-map", false, "recover a shard without the controllers or another shard's leader; it may serve moved slots")
	return bindClusterAction(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		if !*isAccepted {
			return errors.New("a forced recovery can lose acknowledged writes; confirm it with --accept-data-loss")
		}
		if routers := client.ListRouters(); len(routers) > 0 {
			return fmt.Errorf("--seed must name the surviving node, but %s is a router", routers[0])
		}
		if len(client.ListSeeds()) != 1 {
			return fmt.Errorf("--seed must name exactly one node, not %v", client.ListSeeds())
		}
		request := api.ForceRecoveryRequest{Controller: *controller, AcceptsStaleMap: *acceptsStaleMap}
		response, err := admin.CallNode(cmd.Context(), client, client.ListSeeds()[0], api.ForceRecovery, request)
		if err != nil {
			return err
		}
		return printReport(cmd, response, func(w io.Writer) {
			fmt.Fprintf(w, "%s is the only voter and continues from log index %d; run slotkv verify once the others have rejoined\n", response.Replica, response.LastIndex)
		})
	})
}
