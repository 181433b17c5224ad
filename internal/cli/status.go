package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// controllerStatusTimeout covers an election of the controllers, and their wait for the first heartbeats.
const controllerStatusTimeout = 3 * time.Second

// slowLeaderStatusTimeout bounds the second attempt, once the nodes have reported that a controller leads.
const slowLeaderStatusTimeout = 10 * time.Second

func newStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status --seed HOST:PORT",
		Short: "Show the shards with their slots, leaders and load",
		Long: "Show the shards with their slots, leaders and load. The exit code is non-zero unless every slot is served\n" +
			"and the controllers have a leader. Without one, the seed asks every process about itself.\n" +
			"Use 'slotkv ok-to-stop' to decide whether a process may stop.",
	}
	return bindClusterAction(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		status, err := fetchStatus(cmd.Context(), client, slowLeaderStatusTimeout)
		if err != nil {
			return err
		}
		if err := printReport(cmd, status, func(w io.Writer) { writeStatus(w, status) }); err != nil {
			return err
		}
		if !status.ServesAllSlots() {
			return errors.New("not every slot is served")
		}
		if status.IsDirect && status.HasControllerLeader() {
			return errors.New("the controllers' leader has not returned the status")
		} else if status.IsDirect {
			return errors.New("the controllers have no leader")
		}
		return nil
	})
}

// fetchStatus asks the nodes themselves if the controllers have no leader, belong to another cluster, or return no status
// within leaderTimeout.
func fetchStatus(ctx context.Context, client *admin.Client, leaderTimeout time.Duration) (api.ClusterStatus, error) {
	firstContext, cancel := context.WithTimeout(ctx, controllerStatusTimeout)
	defer cancel()
	status, firstErr := client.GetStatus(firstContext)
	isOtherCluster := admin.IsRefusal(firstErr) && strings.Contains(firstErr.Error(), "belongs to another cluster")
	if firstErr == nil || admin.IsRefusal(firstErr) && !isOtherCluster {
		return status, firstErr
	}
	status, err := admin.CallController(ctx, client, api.GetDirectStatus, api.Empty{})
	if err != nil {
		return client.GetStatus(ctx)
	}
	if !status.HasControllerLeader() {
		if isOtherCluster {
			status.Warnings = slices.Insert(status.Warnings, 0, firstErr.Error()+"; if the controllers have lost their directories, run 'slotkv recover-controllers'")
		}
		return status, nil
	}
	secondContext, cancelSecond := context.WithTimeout(ctx, leaderTimeout)
	defer cancelSecond()
	leaderStatus, err := client.GetStatus(secondContext)
	if err == nil || ctx.Err() != nil || admin.IsRefusal(err) && !admin.IsControllerUnreachable(err) {
		return leaderStatus, err
	}
	status.Warnings = slices.Insert(status.Warnings, 0, "the controllers' leader has not returned the status, so this is the nodes' own: "+err.Error())
	return status, nil
}

func writeStatus(w io.Writer, status api.ClusterStatus) {
	fmt.Fprintln(w, "SHARD\tSLOTS\tRANGES\tOPS/S\tSTORED\tLEADER\tOTHER REPLICAS")
	for _, shard := range status.Shards {
		leader := shard.Leader
		if !shard.IsServing {
			leader = strings.TrimSpace(leader + " (not serving)")
		} else if !shard.FencedSlots.IsEmpty() {
			leader += fmt.Sprintf(" (%d slots fenced)", shard.FencedSlots.Len())
		} else if shard.IsDraining {
			leader += " (draining)"
		}
		var replicas []string
		for _, replica := range shard.Replicas {
			if replica.ClientAddress != shard.Leader {
				replicas = append(replicas, formatNode(replica))
			}
		}
		fmt.Fprintf(w, "%d\t%d\t%s\t%.0f\t%s\t%s\t%s\n", shard.ID, shard.SlotCount, formatSlots(shard.Slots),
			shard.Load.OperationsPerSecond, formatBytes(shard.Load.StoredBytes), leader, strings.Join(replicas, " "))
	}
	var controllers, spares, pageURLs []string
	for _, controller := range status.Controllers {
		if controller.StatusPageURL != "" && !controller.IsDown {
			pageURLs = append(pageURLs, controller.StatusPageURL)
		}
		switch {
		case controller.IsLeader:
			controllers = append(controllers, controller.Address+" (leader)")
		case controller.IsDown:
			controllers = append(controllers, controller.Address+" (down)")
		case controller.IsRetiring:
			controllers = append(controllers, controller.Address+" (retiring)")
		case !controller.IsVoter:
			controllers = append(controllers, controller.Address+" (learner)")
		default:
			controllers = append(controllers, controller.Address)
		}
	}
	for _, address := range status.StandbyControllers {
		controllers = append(controllers, address+" (standby)")
	}
	for _, spare := range status.Spares {
		spares = append(spares, formatNode(spare))
	}
	fmt.Fprintf(w, "\ncontrollers:\t%s\n", strings.Join(controllers, " "))
	if len(pageURLs) > 0 {
		fmt.Fprintf(w, "status page:\t%s\n", strings.Join(pageURLs, " "))
	}
	writeRouters(w, status.Routers)
	if len(spares) > 0 {
		fmt.Fprintf(w, "spares:\t%s\n", strings.Join(spares, " "))
	}
	if !status.IsDirect {
		fmt.Fprintf(w, "migrations:\t%d active, epoch %d\n", status.ActiveMigrationCount, status.Epoch)
		fmt.Fprintf(w, "imbalance:\tload %.2f, bytes %.2f, slots %.2f (largest shard over the mean)\n",
			status.Imbalance.Load, status.Imbalance.Bytes, status.Imbalance.Slots)
		writeCapacity(w, status)
	}
	for _, warning := range status.Warnings {
		fmt.Fprintf(w, "warning:\t%s\n", warning)
	}
}

// writeCapacity names the busiest machines, and says for each zone whether the others could carry its load.
func writeCapacity(w io.Writer, status api.ClusterStatus) {
	const maxMachineCount = 6
	var machines []string
	for _, machine := range status.ListBusiestMachines() {
		machines = append(machines, machine.Machine+" "+machine.DescribeUtilization())
	}
	if omittedCount := len(machines) - maxMachineCount; omittedCount > 0 {
		machines = append(machines[:maxMachineCount], fmt.Sprintf("%d more in 'slotkv machine list'", omittedCount))
	}
	if len(machines) > 0 {
		fmt.Fprintf(w, "utilization:\t%s\n", strings.Join(machines, ", "))
	}
	for _, loss := range status.ZoneLosses {
		fmt.Fprintf(w, "without zone %s:\t%s\n", loss.Zone, loss.Describe())
	}
}

func formatNode(node api.NodeStatus) string {
	switch {
	case node.IsDown:
		return node.ClientAddress + " (down)"
	case node.IsUnresponsive:
		return node.ClientAddress + " (unresponsive)"
	case node.Role == api.RoleLearner || node.Role == api.RoleRetiring:
		return fmt.Sprintf("%s (%s)", node.ClientAddress, node.Role)
	default:
		return node.ClientAddress
	}
}
