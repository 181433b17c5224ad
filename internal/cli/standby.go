package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/operator/backup"
	"github.com/slotkv/slotkv/internal/operator/standby"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func newStandbyCommand() *cobra.Command {
	return newGroupCommand("standby", "Keep a copy of a cluster in another region, and promote it",
		newStandbyCreateCommand(), newStandbyFollowCommand(), newStandbyStatusCommand(), newStandbyPromoteCommand(), newStandbySwitchCommand())
}

func newStandbyCreateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "create --seed STANDBY:PORT --dir LOCATION",
		Short: "Load the primary's archive into a cluster, which then refuses writes",
	}
	options := &backup.Options{}
	addLocationFlags(cmd, options)
	addTransferFlags(cmd, options)
	cmd.Flags().Lookup("dir").Usage = "directory of the primary's archive, or s3://BUCKET/PREFIX"
	cmd.Flags().BoolVar(&options.ReplacesKeys, "replace", false, "delete the keys of the cluster; without it, it must have none")
	cmd.Flags().BoolVar(&options.IsMarkerOptional, "without-marker", false, "load even if --dir is read-only, so that pruning cannot see the load")
	return bindClusterAction(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		display := showBackupProgress(cmd, options)
		report, err := standby.Create(cmd.Context(), client, *options)
		display.close()
		return printStandbyReport(cmd, report, err, "standby")
	})
}

// bindPrimaryAction is bindClusterAction for a command that also connects to the primary, with the same credentials.
func bindPrimaryAction(cmd *cobra.Command, action func(client, primary *admin.Client, onDelay func(error)) error) *cobra.Command {
	seeds := cmd.Flags().StringSlice("primary", nil, "client address HOST:PORT of any router or node of the primary; separate alternatives by commas")
	requireFlags(cmd, "primary")
	return bindClusterAction(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		if err := validateSeeds(*seeds); err != nil {
			return fmt.Errorf("--primary: %w", err)
		}
		primary := admin.NewClient((*seeds)[0], (*seeds)[1:]...)
		primary.Credentials = client.Credentials
		defer primary.Close()
		primary.ResolveRouters(cmd.Context())
		for _, c := range []*admin.Client{client, primary} {
			shards, _ := c.DiscoverShards(cmd.Context()) // The action reports a cluster that does not answer.
			c.AddSeeds(shards)
		}
		return action(client, primary, func(err error) { cmd.PrintErrln("warning:", err) })
	})
}

func newStandbyFollowCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "follow --seed STANDBY:PORT --primary HOST:PORT",
		Short: "Copy the primary's changes to a standby, until that is promoted",
		Long:  "Copy the primary's changes to a standby, until that is promoted. The process has no state, and several may run at once.",
	}
	return bindPrimaryAction(cmd, func(client, primary *admin.Client, onDelay func(error)) error {
		if err := standby.Follow(cmd.Context(), client, primary, onDelay); cmd.Context().Err() == nil {
			return err
		}
		return nil
	})
}

func newStandbyStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status --seed STANDBY:PORT",
		Short: "Show the time that a promotion would serve",
		Long:  fmt.Sprintf("Show the time that a promotion would serve. The exit code is 1 if that is over %s ago.", api.MaxStandbyLag),
	}
	return bindClusterAction(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		report, err := standby.Describe(cmd.Context(), client)
		switch err := printStandbyReport(cmd, report, err, "standby"); {
		case err != nil:
			return err
		case report.IsSealed || report.IsSwitching:
			return errors.New("a promotion or a switch has not finished; unless it is still running, repeat it")
		case report.LagSeconds > api.MaxStandbyLag.Seconds():
			return fmt.Errorf("the standby is %.0f s behind; see the output of 'slotkv standby follow'", report.LagSeconds)
		}
		return nil
	})
}

func newStandbyPromoteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "promote --seed STANDBY:PORT",
		Short: "Make a standby serve writes, after the loss of its primary",
		Long: "Make a standby serve writes, and report the last time that it has of its primary. Later writes of the primary are lost. " +
			"The command does not stop the primary, so keep clients away from it. While the primary works, use 'slotkv standby switch'.",
	}
	var options standby.PromoteOptions
	cmd.Flags().BoolVar(&options.AbandonsSwitch, "abandon-switch", false, "promote the old primary of an unfinished switch; the other cluster may accept writes too")
	cmd.Flags().BoolVar(&options.AcceptsDataLoss, "accept-data-loss", false, "promote a standby that has had a force-recovery; its slots may be at different times")
	return bindClusterAction(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		report, err := standby.Promote(cmd.Context(), client, options)
		return printStandbyReport(cmd, report, err, "primary")
	})
}

func newStandbySwitchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "switch --seed STANDBY:PORT --primary HOST:PORT --dir LOCATION",
		Short: "Exchange the roles of a standby and its primary, without losing a write",
		Long: "Make the primary refuse writes, copy its last changes, and promote the standby, which archives to --dir from then on. " +
			"The old primary stops archiving and becomes a standby, which 'slotkv standby follow' continues.",
	}
	options := addArchiveLocationFlags(cmd)
	cmd.Flags().Lookup("dir").Usage = "directory or s3://BUCKET/PREFIX to which the new primary archives"
	return bindPrimaryAction(cmd, func(client, primary *admin.Client, onDelay func(error)) error {
		report, err := standby.Switch(cmd.Context(), client, primary, standby.SwitchOptions{Archive: *options, OnDelay: onDelay})
		return printStandbyReport(cmd, report, err, "primary")
	})
}

func printStandbyReport(cmd *cobra.Command, report standby.Report, err error, role string) error {
	if err != nil {
		return err
	}
	return printReport(cmd, report, func(w io.Writer) {
		fmt.Fprintf(w, "role:\t%s\n", role)
		if !report.Cut.IsZero() {
			fmt.Fprintf(w, "copy of:\tcluster %s\n", report.PrimaryClusterID)
			fmt.Fprintf(w, "cut:\t%s, %.1f s ago\n", hlc.ConvertTime(report.Cut), report.LagSeconds)
		}
	})
}
