package cli

import (
	"cmp"
	"crypto/rand"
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

// blockedDrainTimeout lets an obstacle that an election or a restart causes pass before the command reports it.
const blockedDrainTimeout = 10 * time.Second

func newMachineCommand() *cobra.Command {
	return newGroupCommand("machine", "List, drain, forget and balance machines and zones",
		newMachineListCommand(), newMachineDrainCommand(), newMachineUndrainCommand(), newMachineForgetCommand(), newMachineBalanceCommand())
}

func newMachineListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list --seed HOST:PORT", Short: "Show the machines, and the replicas that move between them"}
	return bindClusterAction(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		report, err := admin.CallController(cmd.Context(), client, api.GetPlacement, api.Empty{})
		if err != nil {
			return err
		}
		return printReport(cmd, report, func(w io.Writer) {
			writeMachines(w, report.Machines)
			fmt.Fprintln(w)
			writeReplicaMoves(w, report)
		})
	})
}

// bindMachinesAction is bindClusterAction for a command whose arguments are machines, and which has --zone and --dry-run.
func bindMachinesAction(cmd *cobra.Command, action func(*admin.Client, api.MachinesRequest) error) *cobra.Command {
	cmd.Use, cmd.Args = cmd.Use+" [MACHINE...] [--zone ZONE] --seed HOST:PORT", cobra.ArbitraryArgs
	zones := cmd.Flags().StringSlice("zone", nil, "select all machines of these zones")
	isDryRun := cmd.Flags().Bool("dry-run", false, "check the request and print its effect, without changing the cluster")
	return bindClusterAction(cmd, func(_ *cobra.Command, client *admin.Client, machines []string) error {
		request := api.MachinesRequest{RequestID: rand.Text(), IsDryRun: *isDryRun}
		for _, name := range machines {
			request.Domains = append(request.Domains, api.FailureDomain{Kind: api.DomainMachine, Name: api.NormalizeLabel(name)})
		}
		for _, name := range *zones {
			request.Domains = append(request.Domains, api.FailureDomain{Kind: api.DomainZone, Name: api.NormalizeLabel(name)})
		}
		if len(request.Domains) == 0 {
			return errors.New("name a machine by its label or host, or a zone with --zone")
		}
		return action(client, request)
	})
}

func writeDomainOutcome(w io.Writer, request api.MachinesRequest, participle string) {
	verb := "is"
	if request.IsDryRun {
		verb = "would be"
	}
	for _, domain := range request.Domains {
		fmt.Fprintln(w, domain, verb, participle)
	}
}

func newMachineDrainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drain",
		Short: "Move all leaders, replicas and controllers off machines or zones",
		Long: "Move all leaders, replicas and controllers off machines or zones, whose spares are then never chosen. Replicas move to " +
			"spares, and controllers to standbys (see 'slotkv controller replace --help'). The drain continues if this command ends.",
	}
	allowsUnsafe := cmd.Flags().Bool("unsafe-placement", false, "accept the placement that the remaining machines and zones allow")
	isDetached := cmd.Flags().Bool("detach", false, "return once the drain has started")
	return bindMachinesAction(cmd, func(client *admin.Client, request api.MachinesRequest) error {
		request.AllowsUnsafePlacement = *allowsUnsafe
		report, err := admin.CallController(cmd.Context(), client, api.DrainMachines, request)
		if err != nil {
			return err
		}
		if request.IsDryRun || *isDetached {
			err := printReport(cmd, report, func(w io.Writer) { writeReplicaMoves(w, report) })
			if total := sumDrains(report, request.Domains); err == nil && request.IsDryRun && total.BlockedCount > 0 {
				err = fmt.Errorf("the drain would not complete: %s", strings.Join(total.Obstacles, "; "))
			}
			return err
		}
		report, err = followDrains(cmd, client, request.Domains, report)
		if err != nil {
			return err
		}
		return printReport(cmd, report, func(w io.Writer) { writeDomainOutcome(w, request, "drained") })
	})
}

func sumDrains(report api.PlacementReport, domains []api.FailureDomain) (total api.DrainStatus) {
	for _, drain := range report.Drains {
		if slices.Contains(domains, drain.FailureDomain) {
			total.ReplicaCount += drain.ReplicaCount
			total.LeaderCount += drain.LeaderCount
			total.ControllerCount += drain.ControllerCount
			total.BlockedCount += drain.BlockedCount
			total.Obstacles = append(total.Obstacles, drain.Obstacles...)
		}
	}
	return total
}

func followDrains(cmd *cobra.Command, client *admin.Client, domains []api.FailureDomain, started api.PlacementReport) (api.PlacementReport, error) {
	display := newProgressDisplay(cmd.ErrOrStderr())
	defer display.close()
	highestCount, unblockedAt := sumDrains(started, domains).CountMembers(), time.Now()
	var failure error
	report, err := client.WaitForPlacement(cmd.Context(), func(report api.PlacementReport) bool {
		for _, domain := range domains {
			if !slices.ContainsFunc(report.Drains, func(drain api.DrainStatus) bool { return drain.FailureDomain == domain }) {
				failure = fmt.Errorf("%s is no longer draining; see 'slotkv events'", domain)
				return true
			}
		}
		total := sumDrains(report, domains)
		highestCount = max(highestCount, total.CountMembers(), 1)
		detail := fmt.Sprintf("%d replicas, %d leaders and %d controllers remain, %s",
			total.ReplicaCount, total.LeaderCount, total.ControllerCount, describeRunningMoves(report))
		display.showTask("drain", "moving", 1-float64(total.CountMembers())/float64(highestCount), detail)
		if total.BlockedCount == 0 || total.BlockedCount < total.CountMembers() {
			unblockedAt = time.Now()
		} else if time.Since(unblockedAt) > blockedDrainTimeout {
			failure = fmt.Errorf("the drain is blocked, and continues by itself once it can: %s", strings.Join(total.Obstacles, "; "))
		}
		return failure != nil || total.CountMembers() == 0
	})
	if err != nil {
		return report, fmt.Errorf("stopped waiting, and the drain continues (see 'slotkv machine list'): %w", err)
	}
	return report, failure
}

func describeRunningMoves(report api.PlacementReport) string {
	if len(report.RunningMoves) == 0 && report.WaitReason != "" {
		return "waiting: " + report.WaitReason
	}
	return fmt.Sprintf("%d moves are running", len(report.RunningMoves))
}

func newMachineUndrainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "undrain",
		Short: "Let machines or zones receive replicas and leaders again",
		Long:  "Let machines or zones receive replicas and leaders again, after a drain or 'slotkv replica replace'. Running moves finish.",
	}
	return bindMachinesAction(cmd, func(client *admin.Client, request api.MachinesRequest) error {
		if _, err := admin.CallController(cmd.Context(), client, api.UndrainMachines, request); err != nil {
			return err
		}
		return printReport(cmd, request.Domains, func(w io.Writer) { writeDomainOutcome(w, request, "undrained") })
	})
}

func newMachineForgetCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "forget", Short: "Remove the stopped nodes of drained machines or zones from the cluster"}
	return bindMachinesAction(cmd, func(client *admin.Client, request api.MachinesRequest) error {
		nodeCount, err := admin.CallController(cmd.Context(), client, api.ForgetMachines, request)
		if err != nil {
			return err
		}
		return printReport(cmd, map[string]int{"node_count": nodeCount}, func(w io.Writer) {
			writeDomainOutcome(w, request, "forgotten")
			fmt.Fprintln(w, "nodes:", nodeCount)
		})
	})
}

func newMachineBalanceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "balance --seed HOST:PORT",
		Short: "Even out the replicas over the machines now",
		Long: "Even out the replicas over the machines now, in proportion to their nodes. The controllers do the same by themselves once " +
			"a spare has run for the repair delay, unless 'slotkv settings --balance-replicas=false' is set.",
	}
	request := api.BalanceRequest{RequestID: rand.Text()}
	cmd.Flags().BoolVar(&request.IsDryRun, "dry-run", false, "print the moves without starting them")
	cmd.Flags().BoolVar(&request.IsCancellation, "cancel", false, "withdraw an earlier command; running moves finish")
	isDetached := cmd.Flags().Bool("detach", false, "return once the balancing has started")
	return bindClusterAction(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		report, err := admin.CallController(cmd.Context(), client, api.BalanceReplicas, request)
		if err != nil {
			return err
		}
		if request.IsDryRun || request.IsCancellation || *isDetached {
			return printReport(cmd, report, func(w io.Writer) { writeReplicaMoves(w, report) })
		}
		report, err = followBalance(cmd, client, len(report.PlannedMoves))
		if err != nil {
			return err
		}
		return printReport(cmd, report, func(w io.Writer) { writeMachines(w, report.Machines) })
	})
}

func followBalance(cmd *cobra.Command, client *admin.Client, moveCount int) (api.PlacementReport, error) {
	display := newProgressDisplay(cmd.ErrOrStderr())
	defer display.close()
	report, err := client.WaitForPlacement(cmd.Context(), func(report api.PlacementReport) bool {
		remainingCount := len(report.RunningMoves) + len(report.PlannedMoves)
		moveCount = max(moveCount, remainingCount, 1)
		detail := fmt.Sprintf("%d moves remain, %s", remainingCount, describeRunningMoves(report))
		display.showTask("balance", "moving", 1-float64(remainingCount)/float64(moveCount), detail)
		return !report.IsBalanceRequested
	})
	if err != nil {
		err = fmt.Errorf("stopped waiting, and the balancing continues (see 'slotkv machine list'): %w", err)
	}
	return report, err
}

func writeMachines(w io.Writer, machines []api.MachineStatus) {
	fmt.Fprintln(w, "MACHINE\tZONE\tREPLICAS\tLEADERS\tSPARES\tDOWN\tCONTROLLERS\tSTATE\tCORES\tUTILIZATION")
	for _, m := range machines {
		state := "active"
		switch {
		case m.IsDraining && m.CountMembers() == 0:
			state = "drained"
		case m.IsDraining:
			state = "draining"
		case m.IsDegraded:
			state = "degraded"
		case m.IsVacated:
			state = "vacated"
		}
		cores, utilization := "-", "-"
		if m.Load != nil && m.Load.CPU.Capacity > 0 {
			cores, utilization = fmt.Sprintf("%.2f", m.Load.CPU.Capacity), m.Load.DescribeUtilization()
		}
		fmt.Fprintf(w, "%s\t%s\t%d\t%d\t%d\t%d\t%d\t%s\t%s\t%s\n",
			m.Machine, cmp.Or(m.Zone, "-"), m.ReplicaCount, m.LeaderCount, m.SpareCount, m.DownNodeCount, m.ControllerCount, state, cores, utilization)
	}
}

func writeReplicaMoves(w io.Writer, report api.PlacementReport) {
	var totalBytes int64
	for index, move := range slices.Concat(report.RunningMoves, report.PlannedMoves) {
		if index == 0 {
			fmt.Fprintln(w, "SHARD\tFROM\tTO\tSIZE\tREASON\tSTATE")
		}
		state := "planned"
		if index < len(report.RunningMoves) {
			state = "running"
		}
		totalBytes += move.StoredBytes
		fmt.Fprintf(w, "%d\t%s (%s)\t%s (%s)\t%s\t%s\t%s\n", move.Shard, move.From.ClientAddress, move.From.GetMachine(),
			move.To.ClientAddress, move.To.GetMachine(), formatBytes(move.StoredBytes), move.Reason, state)
	}
	fmt.Fprintf(w, "moves: %d running, %d planned, %s\n", len(report.RunningMoves), len(report.PlannedMoves), formatBytes(totalBytes))
	for _, replacement := range report.PlannedControllers {
		fmt.Fprintf(w, "planned: controller %s replaces %s\n", replacement.Standby, replacement.Controller)
	}
	if report.WaitReason != "" && len(report.PlannedMoves) > 0 {
		fmt.Fprintln(w, "waiting:", report.WaitReason)
	}
	for _, drain := range report.Drains {
		for _, obstacle := range drain.Obstacles {
			fmt.Fprintf(w, "blocked: in %s, %s\n", drain, obstacle)
		}
	}
}
