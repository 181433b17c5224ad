package cli

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"slices"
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
		Use:   "add [--count N | --nodes A,B,C] --seed HOST:PORT",
		Short: "Build shards from three spares each; 'slotkv rebalance' then gives them slots",
	}
	nodes := cmd.Flags().StringSlice("nodes", nil, "addresses of the spares (default: chosen by machine and zone)")
	count := cmd.Flags().Int("count", 1, "number of shards; all are added, or none, and the JSON report is a list")
	isDryRun := cmd.Flags().Bool("dry-run", false, "print the chosen spares without adding a shard")
	allowsUnsafe := addUnsafePlacementFlag(cmd)
	return bindClusterAction(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		request := api.AddShardRequest{RequestID: rand.Text(), Nodes: *nodes, AllowsUnsafePlacement: *allowsUnsafe}
		if cmd.Flags().Changed("count") || *isDryRun {
			return addShards(cmd, client, api.AddShardsRequest{AddShardRequest: request, Count: *count, IsDryRun: *isDryRun})
		}
		shard, err := admin.CallController(cmd.Context(), client, api.AddShard, request)
		if err != nil {
			return err
		}
		return printSettledShard(cmd, client.WaitForShard, shard.ID)
	})
}

func addShards(cmd *cobra.Command, client *admin.Client, request api.AddShardsRequest) error {
	added, err := admin.CallController(cmd.Context(), client, api.AddShards, request)
	if err != nil {
		return err
	}
	if request.IsDryRun {
		return printReport(cmd, added.Replicas, func(w io.Writer) {
			fmt.Fprintln(w, "NEW SHARD\tNODE\tMACHINE\tZONE")
			for index, replicas := range added.Replicas {
				for _, node := range replicas {
					fmt.Fprintf(w, "%d of %d\t%s\t%s\t%s\n", index+1, request.Count, node.ClientAddress, node.Machine, node.Zone)
				}
			}
		})
	}
	var shards []api.ShardStatus
	display := newProgressDisplay(cmd.ErrOrStderr())
	_, err = client.WaitForStatus(cmd.Context(), func(status api.ClusterStatus) bool {
		shards = slices.DeleteFunc(status.Shards, func(shard api.ShardStatus) bool { return !shard.IsServing || !slices.Contains(added.IDs, shard.ID) })
		display.showTask("shards", "starting", float64(len(shards))/float64(request.Count), fmt.Sprintf("%d of %d serve", len(shards), request.Count))
		return len(shards) == request.Count
	})
	display.close()
	if err != nil {
		return fmt.Errorf("stopped waiting, and the shards %v are added (see 'slotkv status'): %w", added.IDs, err)
	}
	return printReport(cmd, shards, func(w io.Writer) { writeShardReplicas(w, shards...) })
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
	return printReport(cmd, shard, func(w io.Writer) { writeShardReplicas(w, shard) })
}

func writeShardReplicas(w io.Writer, shards ...api.ShardStatus) {
	fmt.Fprintln(w, "SHARD\tNODE\tROLE\tMACHINE\tZONE")
	for _, shard := range shards {
		for _, node := range shard.Replicas {
			fmt.Fprintf(w, "%d\t%s\t%s\t%s\t%s\n", shard.ID, node.ClientAddress, node.Role, node.Machine, node.Zone)
		}
	}
}
