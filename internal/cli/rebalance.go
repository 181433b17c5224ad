package cli

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// maxShownMoves keeps the plan of a large cluster to one screen; --json has all moves.
const maxShownMoves = 20

func newRebalanceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rebalance [--by load|bytes|slots] [--dry-run] --seed HOST:PORT",
		Short: "Plan and run the migrations that balance the shards",
		Long: `Plan and run the migrations that balance the shards. The controller runs the plan, so interrupting this
command leaves it running. The exit code is non-zero unless the plan completes.`,
	}
	runPlan := addPlanFlags(cmd, api.MetricLoad)
	cmd.AddCommand(
		newPlanMethodCommand("status", "Show the newest plan", api.GetPlan),
		newPlanMethodCommand("pause", "Start no more migrations of the plan; those that are running finish", api.PausePlan),
		newPlanMethodCommand("resume", "Continue a paused plan", api.ResumePlan),
		newPlanMethodCommand("cancel", "End the plan and roll back its running migrations", api.CancelPlan),
		newReleasePlanCommand(),
		newAutoCommand(),
	)
	return bindClusterAction(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error { return runPlan(client, nil) })
}

// addPlanFlags returns a function that plans, prints the plan and follows it as the flags say.
func addPlanFlags(cmd *cobra.Command, defaultMetric api.Metric) func(client *admin.Client, drain []api.ShardID) error {
	var request api.PlanRequest
	flags := cmd.Flags()
	flags.StringVar((*string)(&request.Metric), "by", string(defaultMetric), "what to balance: load (the cost of the requests), bytes or slots")
	flags.Float64Var(&request.Tolerance, "tolerance", 0, "accepted deviation from the mean (default 0.05 by load, 0.03 by bytes, one slot by slots)")
	flags.BoolVar(&request.IsDryRun, "dry-run", false, "show the plan and change nothing")
	isDetached := flags.Bool("detach", false, "return once the plan has started")
	getPrepareTimeout := addPrepareFlags(cmd, "slotkv rebalance release")
	return func(client *admin.Client, drain []api.ShardID) (err error) {
		request.RequestID, request.Drain = rand.Text(), drain
		method := api.StartPlan
		if request.PrepareTimeout, err = getPrepareTimeout(); err != nil {
			return err
		} else if request.PrepareTimeout > 0 {
			method = api.PreparePlan
		}
		plan, err := admin.CallController(cmd.Context(), client, method, request)
		if err != nil {
			return err
		}
		if plan.ID == 0 || *isDetached {
			return printPlan(cmd, plan)
		}
		return followPlan(cmd, client, plan)
	}
}

func followPlan(cmd *cobra.Command, client *admin.Client, plan api.Plan) error {
	var observe func(api.Plan)
	display := newProgressDisplay(cmd.ErrOrStderr())
	if !isJSONOutput(cmd) {
		if err := printPlan(cmd, plan); err != nil {
			return err
		}
		observe = func(current api.Plan) {
			fraction, detail := describePlanProgress(current)
			display.showTask(fmt.Sprintf("plan %d", current.ID), string(current.State), fraction, detail)
		}
	}
	final, err := client.WaitForPlan(cmd.Context(), plan, observe)
	display.close()
	if errors.Is(err, admin.ErrUnknownPlan) {
		return fmt.Errorf("plan %d starts no more migrations; repeat this command: %w", plan.ID, err)
	} else if err != nil {
		return fmt.Errorf("stopped waiting, and plan %d continues (see 'slotkv rebalance status'): %w", plan.ID, err)
	}
	if err := printReport(cmd, final, func(w io.Writer) { writePlanState(w, final) }); err != nil {
		return err
	}
	if final.State != api.PlanCompleted && !final.IsPrepared {
		return fmt.Errorf("plan %d is %s", final.ID, final.State)
	}
	return nil
}

func newPlanMethodCommand(use, short string, method transport.Method[api.PlanSelector, api.Plan]) *cobra.Command {
	cmd := &cobra.Command{Use: use + " --seed HOST:PORT", Short: short}
	id := cmd.Flags().Uint64("plan", 0, "plan ID (default: the newest)")
	return bindClusterAction(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		plan, err := admin.CallController(cmd.Context(), client, method, api.PlanSelector{ID: *id})
		if err != nil {
			return err
		}
		return printPlan(cmd, plan)
	})
}

func printPlan(cmd *cobra.Command, plan api.Plan) error {
	return printReport(cmd, plan, func(w io.Writer) {
		slotCount := 0
		for index, move := range plan.Moves {
			if index == 0 {
				fmt.Fprintln(w, "FROM\tTO\tSLOTS\tRANGES\tSIZE\tSTATE")
			}
			if slotCount += move.Slots.Len(); index < maxShownMoves {
				fmt.Fprintf(w, "%d\t%d\t%d\t%s\t%s\t%s\n", move.Source, move.Destination, move.Slots.Len(), formatSlots(move.Slots), formatBytes(move.Bytes), move.State)
			}
		}
		if len(plan.Moves) > maxShownMoves {
			fmt.Fprintf(w, "... and %d more\n", len(plan.Moves)-maxShownMoves)
		}
		if len(plan.Moves) == 0 {
			fmt.Fprintf(w, "nothing to move:\timbalance by %s is %.2f\n", plan.Metric, plan.Before.Imbalance)
		} else {
			duration := time.Duration(plan.EstimatedSeconds * float64(time.Second)).Round(100 * time.Millisecond)
			fmt.Fprintf(w, "\nmoves:\t%d slots in %d migrations, %s, about %s\n", slotCount, len(plan.Moves), formatBytes(plan.TotalBytes), duration)
			fmt.Fprintf(w, "imbalance by %s:\t%.2f before, %.2f predicted (largest shard over the mean)\n", plan.Metric, plan.Before.Imbalance, plan.After.Imbalance)
			if plan.IsUrgent {
				fmt.Fprintln(w, "pace:\turgent, because a shard is hot; one of its followers sends all moves")
			}
			fmt.Fprintf(w, "slot ranges:\t%d before, %d after\n", plan.Before.RangeCount, plan.After.RangeCount)
		}
		writePlanState(w, plan)
	})
}

func writePlanState(w io.Writer, plan api.Plan) {
	if plan.ID != 0 {
		_, detail := describePlanProgress(plan)
		fmt.Fprintf(w, "plan %d (%s):\t%s, %s\n", plan.ID, plan.Origin, plan.State, detail)
	}
	if plan.Message != "" {
		fmt.Fprintf(w, "note:\t%s\n", plan.Message)
	}
}

func describePlanProgress(plan api.Plan) (fraction float64, detail string) {
	counts := map[api.PlanState]int{}
	for _, move := range plan.Moves {
		counts[move.State]++
	}
	detail = fmt.Sprintf("%d of %d migrations done, %s of %s", counts[api.PlanCompleted], len(plan.Moves), formatBytes(plan.MovedBytes), formatBytes(plan.TotalBytes))
	for _, state := range []api.PlanState{api.PlanRunning, api.PlanFailed, api.PlanCancelled, api.PlanSkipped} {
		if counts[state] > 0 {
			detail += fmt.Sprintf(", %d %s", counts[state], state)
		}
	}
	if plan.IsPrepared {
		detail += fmt.Sprintf(", prepared until %s ('slotkv rebalance release' cuts over)", plan.PreparedUntil.UTC().Format(time.RFC3339))
	}
	if plan.WaitsForOutage {
		detail += ", waiting while many nodes are down ('slotkv rebalance resume' continues)"
	}
	if plan.RemainingSeconds > 0 {
		detail += ", " + formatRemainingTime(plan.RemainingSeconds) + " remaining"
	}
	if plan.TotalBytes == 0 || plan.State == api.PlanCompleted {
		return float64(counts[api.PlanCompleted]+counts[api.PlanSkipped]) / float64(max(len(plan.Moves), 1)), detail
	}
	return min(float64(plan.MovedBytes)/float64(plan.TotalBytes), 0.99), detail
}
