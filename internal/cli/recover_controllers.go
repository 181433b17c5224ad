package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func newRecoverControllersCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recover-controllers --seed HOST:PORT",
		Short: "Rebuild the controllers' state from the nodes after all controller directories are lost",
		Long: "Start the controllers with empty directories, and then run this command. The controllers join the cluster of " +
			"the first seed that answers, and rebuild its shards, slot map and migrations from the nodes. No key is changed. " +
			"Settings return to their defaults, except for --require-watch. Controllers that hold the state of another cluster refuse.",
	}
	return bindClusterAction(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		if _, err := admin.CallSeed(cmd.Context(), client, api.RecoverControllers, api.Empty{}); err != nil {
			return err
		}
		status, err := client.GetStatus(cmd.Context())
		if err != nil {
			return err
		}
		return printReport(cmd, status, func(w io.Writer) {
			fmt.Fprintf(w, "the controllers manage cluster %s with %d shards at epoch %d; run slotkv verify\n", status.ClusterID, len(status.Shards), status.Epoch)
		})
	})
}
