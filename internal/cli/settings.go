package cli

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func newSettingsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "settings [flags] --seed HOST:PORT",
		Short: "Show or change required watches and identities, the limits of plans, the repair and balancing of replicas, and leader spreading",
	}
	var given api.Settings
	flags := cmd.Flags()
	flags.IntVar(&given.MovesPerShard, "moves-per-shard", 0, "concurrent migrations from or to one shard in a plan")
	flags.IntVar(&given.MovesPerMachine, "moves-per-machine", 0, "concurrent migrations that involve one machine in a plan")
	flags.Var((*byteSize)(&given.MaxMoveBytes), "max-move-size", "size of one migration in a plan")
	flags.DurationVar(&given.RepairDelay, "repair-delay", 0, "time until a spare replaces a dead replica; 0 disables repair")
	flags.BoolVar(&given.IsSpreadingLeaders, "spread-leaders", false, "keep the number of leaders even over the machines")
	balancesReplicas := flags.Bool("balance-replicas", false, "move replicas to machines whose spares have run for the repair delay")
	var patternFlags keyPatternFlags
	patternFlags.addFlags(cmd)
	return bindClusterAction(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		return editSettings(cmd, client, patternFlags, func(settings *api.Settings) {
			copyIfGiven(cmd, "moves-per-shard", &settings.MovesPerShard, given.MovesPerShard)
			copyIfGiven(cmd, "moves-per-machine", &settings.MovesPerMachine, given.MovesPerMachine)
			copyIfGiven(cmd, "max-move-size", &settings.MaxMoveBytes, given.MaxMoveBytes)
			copyIfGiven(cmd, "repair-delay", &settings.RepairDelay, given.RepairDelay)
			copyIfGiven(cmd, "spread-leaders", &settings.IsSpreadingLeaders, given.IsSpreadingLeaders)
			copyIfGiven(cmd, "balance-replicas", &settings.IsReplicaBalancingOff, !*balancesReplicas)
		})
	})
}

func newAutoCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:       "auto on|off [flags] --seed HOST:PORT",
		Short:     "Let the controller rebalance after load events and in a daily window",
		ValidArgs: []string{"on", "off"},
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
	}
	var given api.Settings
	flags := cmd.Flags()
	flags.Float64Var(&given.EventThreshold, "threshold", 0, "busiest shard's load over the mean that counts as an event")
	flags.Float64Var(&given.EventMinOperations, "min-ops", 0, "load of the busiest shard, in cached reads per second, below which there is no event")
	flags.StringVar(&given.Window, "window", "", `daily period in UTC for a full rebalance, such as 02:00-05:00; "" for none`)
	flags.StringVar((*string)(&given.WindowMetric), "window-by", "", "what the window balances: load, bytes or slots")
	return bindClusterAction(cmd, func(cmd *cobra.Command, client *admin.Client, args []string) error {
		return editSettings(cmd, client, keyPatternFlags{}, func(settings *api.Settings) {
			settings.IsAutomatic = args[0] == "on"
			copyIfGiven(cmd, "threshold", &settings.EventThreshold, given.EventThreshold)
			copyIfGiven(cmd, "min-ops", &settings.EventMinOperations, given.EventMinOperations)
			copyIfGiven(cmd, "window", &settings.Window, given.Window)
			copyIfGiven(cmd, "window-by", &settings.WindowMetric, given.WindowMetric)
		})
	})
}

func copyIfGiven[T any](cmd *cobra.Command, flagName string, setting *T, value T) {
	if cmd.Flags().Changed(flagName) {
		*setting = value
	}
}

type settingsReport struct {
	api.Settings
	RequiredWatches    []string `json:"required_watches,omitempty"`
	RequiredIdentities []string `json:"required_identities,omitempty"`
}

func editSettings(cmd *cobra.Command, client *admin.Client, patternFlags keyPatternFlags, edit func(*api.Settings)) error {
	current, err := admin.CallController(cmd.Context(), client, api.GetSettings, api.Empty{})
	if err != nil {
		return err
	}
	settings := current
	if edit(&settings); settings != current {
		stored, err := admin.CallController(cmd.Context(), client, api.UpdateSettings, api.UpdateSettingsRequest{Settings: settings, Previous: &current})
		if err != nil {
			return err
		}
		settings = stored
	}
	document, err := patternFlags.applyFlags(cmd, client)
	if err != nil {
		return err
	}
	report := settingsReport{settings, catalog.RequiredWatches.DecodeValue(document), catalog.RequiredIdentities.DecodeValue(document)}
	return printReport(cmd, report, func(w io.Writer) {
		fmt.Fprintf(w, "automatic rebalancing\t%t\n", settings.IsAutomatic)
		fmt.Fprintf(w, "  threshold\t%g\n  min-ops\t%g\n", settings.EventThreshold, settings.EventMinOperations)
		fmt.Fprintf(w, "  window\t%s\n  window-by\t%s\n", cmp.Or(settings.Window, "none"), settings.WindowMetric)
		fmt.Fprintf(w, "moves-per-shard\t%d\nmoves-per-machine\t%d\n", settings.MovesPerShard, settings.MovesPerMachine)
		fmt.Fprintf(w, "max-move-size\t%s\n", (*byteSize)(&settings.MaxMoveBytes))
		fmt.Fprintf(w, "repair-delay\t%s\nspread-leaders\t%t\n", settings.RepairDelay, settings.IsSpreadingLeaders)
		fmt.Fprintf(w, "balance-replicas\t%t\n", !settings.IsReplicaBalancingOff)
		fmt.Fprintf(w, "require-watch\t%q\nrequire-identity\t%q\n", report.RequiredWatches, report.RequiredIdentities)
	})
}
