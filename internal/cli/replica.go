package cli

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func newReplicaCommand() *cobra.Command {
	return newGroupCommand("replica", "Replace replicas and forget their nodes", newReplicaReplaceCommand(), newReplicaForgetCommand())
}

func newReplicaReplaceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "replace HOST:PORT [--with HOST:PORT] --seed HOST:PORT",
		Short: "Move a node's replica to a spare",
		Long:  "Move a node's replica to a spare. The node keeps its data and its vote until the spare has caught up, and then becomes a spare itself.",
		Args:  cobra.ExactArgs(1),
	}
	spare := cmd.Flags().String("with", "", "address of the spare (default: chosen by machine and zone)")
	allowsUnsafe := addUnsafePlacementFlag(cmd)
	return bindClusterAction(cmd, func(cmd *cobra.Command, client *admin.Client, args []string) error {
		request := api.ReplaceReplicaRequest{RequestID: rand.Text(), Node: args[0], Spare: *spare, AllowsUnsafePlacement: *allowsUnsafe}
		shard, err := admin.CallController(cmd.Context(), client, api.ReplaceReplica, request)
		if err != nil {
			return err
		}
		var lastDeferral string
		printDeferral := func(status api.ShardStatus) {
			if status.Deferral != "" && status.Deferral != lastDeferral {
				lastDeferral = status.Deferral
				fmt.Fprintln(cmd.ErrOrStderr(), status.Deferral)
			}
		}
		return printSettledShard(cmd, func(ctx context.Context, id api.ShardID) (api.ShardStatus, error) {
			return client.WatchShard(ctx, id, printDeferral)
		}, shard.ID)
	})
}

func newReplicaForgetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "forget HOST:PORT --seed HOST:PORT",
		Short: "Remove a stopped node that no longer holds a replica from the cluster",
		Args:  cobra.ExactArgs(1),
	}
	return bindClusterAction(cmd, func(cmd *cobra.Command, client *admin.Client, args []string) error {
		request := api.ForgetNodeRequest{RequestID: rand.Text(), Node: args[0]}
		if _, err := admin.CallController(cmd.Context(), client, api.ForgetNode, request); err != nil {
			return err
		}
		return printReport(cmd, api.ForgetNodeRequest{Node: request.Node}, func(w io.Writer) { fmt.Fprintln(w, "node", request.Node, "is forgotten") })
	})
}
