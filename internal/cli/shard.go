package cli

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

func newShardCommand() *cobra.Command {
	return newGroupCommand("shard", "Add, drain and remove shards, and move their leaders",
		newShardAddCommand(),
		newShardDrainCommand(),
		newShardMethodCommand("undrain", "Let a drained shard receive slots again", "accepts slots", api.UndrainShard),
		newShardMethodCommand("remove", "Turn the nodes of a shard without slots into spares", "is removed", api.RemoveShard),
		newShardTransferCommand(),
	)
}

func newShardAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add [--nodes A,B,C] --seed HOST:PORT",
		Short: "Build a shard from three spares; 'slotkv rebalance' then gives it slots",
	}
	nodes := cmd.Flags().StringSlice("nodes", nil, "addresses of the spares (default: chosen by machine and zone)")
	allowsUnsafe := addUnsafePlacementFlag(cmd)
	return bindClusterAction(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		request := api.AddShardRequest{RequestID: rand.Text(), Nodes: *nodes, AllowsUnsafePlacement: *allowsUnsafe}
		shard, err := admin.CallController(cmd.Context(), client, api.AddShard, request)
		if err != nil {
			return err
		}
		return printSettledShard(cmd, client.WaitForShard, shard.ID)
	})
}

func addUnsafePlacementFlag(cmd *cobra.Command) *bool {
	return cmd.Flags().Bool("unsafe-placement", false, "accept a majority of the shard's replicas on one machine or in one zone")
}

func newShardDrainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drain SHARD... --seed HOST:PORT",
		Short: "Move all slots off shards, which then accept no more",
		Args:  cobra.MinimumNArgs(1),
	}
	return bindShardAction(cmd, addPlanFlags(cmd, api.MetricBytes))
}

func newShardMethodCommand(use, short, outcome string, method transport.Method[api.ShardRequest, api.Empty]) *cobra.Command {
	cmd := &cobra.Command{Use: use + " SHARD --seed HOST:PORT", Short: short, Args: cobra.ExactArgs(1)}
	return bindShardAction(cmd, func(client *admin.Client, ids []api.ShardID) error {
		request := api.ShardRequest{Shard: ids[0]}
		if _, err := admin.CallController(cmd.Context(), client, method, request); err != nil {
			return err
		}
		return printReport(cmd, request, func(w io.Writer) { fmt.Fprintln(w, "shard", request.Shard, outcome) })
	})
}

func newShardTransferCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "transfer-leadership SHARD [--to HOST:PORT] --seed HOST:PORT",
		Short: "Make another replica the leader of a shard",
		Args:  cobra.ExactArgs(1),
	}
	node := cmd.Flags().String("to", "", "address of the new leader (default: the most current follower)")
	return bindShardAction(cmd, func(client *admin.Client, ids []api.ShardID) error {
		request := api.TransferLeadershipRequest{Shard: ids[0], Node: *node}
		if request.Node == "" {
			// Without Term, a repeated call would also depose the new leader.
			status, err := client.GetStatus(cmd.Context())
			if err != nil {
				return err
			}
			shard, _ := status.FindShard(request.Shard) // The controller reports an unknown shard.
			request.Term = shard.Term
		}
		if _, err := admin.CallController(cmd.Context(), client, api.TransferLeadership, request); err != nil {
			return err
		}
		return printSettledShard(cmd, client.WaitForShardLeader, ids[0])
	})
}

// bindShardAction is bindClusterAction for a command whose arguments are shard IDs.
func bindShardAction(cmd *cobra.Command, action func(*admin.Client, []api.ShardID) error) *cobra.Command {
	return bindClusterAction(cmd, func(_ *cobra.Command, client *admin.Client, args []string) error {
		var ids []api.ShardID
		for _, text := range args {
			id, err := strconv.ParseUint(text, 10, 32)
			if err != nil {
				return fmt.Errorf("shard %q is not a shard number; see 'slotkv status'", text)
			}
			ids = append(ids, api.ShardID(id))
		}
		return action(client, ids)
	})
}

// printSettledShard waits until the shard serves with its final replicas, and prints them.
func printSettledShard(cmd *cobra.Command, waitForShard func(context.Context, api.ShardID) (api.ShardStatus, error), id api.ShardID) error {
	shard, err := waitForShard(cmd.Context(), id)
	if err != nil {
		return fmt.Errorf("stopped waiting, and the change of shard %d continues (see 'slotkv status'): %w", id, err)
	}
	return printReport(cmd, shard, func(w io.Writer) {
		fmt.Fprintln(w, "SHARD\tNODE\tROLE\tMACHINE\tZONE")
		for _, node := range shard.Replicas {
			fmt.Fprintf(w, "%d\t%s\t%s\t%s\t%s\n", id, node.ClientAddress, node.Role, node.Machine, node.Zone)
		}
	})
}
