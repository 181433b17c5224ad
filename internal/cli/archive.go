package cli

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/operator/backup"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func newArchiveCommand() *cobra.Command {
	return newGroupCommand("archive", "Keep a log of all changes, for restores to any time",
		newArchiveStartCommand(), newArchiveStatusCommand(), newArchiveStopCommand(), newArchiveTimesCommand())
}

func addArchiveLocationFlags(cmd *cobra.Command) *backup.Options {
	options := &backup.Options{}
	addLocationFlags(cmd, options)
	addStallTimeoutFlag(cmd, options)
	cmd.Flags().Lookup("dir").Usage = "directory of the archive, which all nodes share, or s3://BUCKET/PREFIX"
	return options
}

func newArchiveStartCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "start --seed HOST:PORT --dir LOCATION",
		Short: "Take a base backup, and archive every later change",
		Long: "Make the cluster archive itself to a directory or a bucket, and return once it can be restored from there. " +
			"The cluster renews its bases and prunes old data by itself, and stores the credentials of a bucket for that. " +
			"Repeat the command to change the periods or the credentials.",
		Example: "  slotkv archive start --seed db1:6379 --dir s3://backups/game-log --s3-endpoint https://s3.eu-west-1.amazonaws.com",
	}
	options, flags := addArchiveLocationFlags(cmd), cmd.Flags()
	var periods backup.ArchivePeriods
	flags.DurationVar(&periods.Retention, "retention", backup.DefaultRetention, "how long each time stays restorable")
	flags.DurationVar(&periods.BaseInterval, "base-interval", backup.DefaultBaseInterval,
		"longest time between two bases; a shorter one makes restores faster and the archive larger")
	return bindClusterAction(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		for name, period := range map[string]*time.Duration{"retention": &periods.Retention, "base-interval": &periods.BaseInterval} {
			if *period <= 0 {
				return fmt.Errorf("--%s is %s, expected a positive duration", name, *period)
			} else if !flags.Changed(name) {
				*period = 0
			}
		}
		display := showBackupProgress(cmd, options)
		report, err := backup.StartArchive(cmd.Context(), client, *options, periods)
		display.close()
		if err != nil {
			return err
		}
		return printArchiveReport(cmd, report)
	})
}

func newArchiveStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status --seed HOST:PORT",
		Short: "Show the restorable times, and each shard's lag and gaps",
		Long:  "Show the restorable times, and each shard's lag and gaps. The exit code is 1 if a shard fails to archive or lacks a base.",
	}
	return bindClusterAction(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		report, err := backup.DescribeArchive(cmd.Context(), client)
		if err != nil {
			return err
		}
		return cmp.Or(printArchiveReport(cmd, report), report.Check())
	})
}

func newArchiveStopCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "stop --seed HOST:PORT",
		Short: "Archive the changes so far, and stop archiving",
		Long:  "Archive the changes so far, stop archiving and pruning, and forget the credentials. The archive stays restorable.",
	}
	options := &backup.Options{}
	addStallTimeoutFlag(cmd, options)
	return bindClusterAction(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		report, err := backup.StopArchive(cmd.Context(), client, *options)
		if err != nil {
			return err
		}
		for _, problem := range report.Problems {
			cmd.PrintErrln("warning:", problem)
		}
		return printArchiveReport(cmd, report)
	})
}

func newArchiveTimesCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "times --dir LOCATION", Short: "List the restorable times of an archive, without a cluster", Args: cobra.NoArgs}
	options := addArchiveLocationFlags(cmd)
	cmd.Flags().Var((*slotSetValue)(&options.Slots), "slots", "list the times of only these slots, for example 0-99,200")
	addJSONFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		ranges, err := backup.ListRestorableTimes(cmd.Context(), *options)
		if err != nil {
			return err
		}
		return printReport(cmd, append([]api.TimeRange{}, ranges...), func(w io.Writer) { writeRestorableTimes(w, ranges) })
	}
	return cmd
}

func writeRestorableTimes(w io.Writer, ranges []api.TimeRange) {
	if len(ranges) == 0 {
		fmt.Fprintln(w, "restorable:\tno time")
	}
	for _, r := range ranges {
		fmt.Fprintf(w, "restorable:\t%s\n", r)
	}
}

func printArchiveReport(cmd *cobra.Command, report backup.ArchiveReport) error {
	return printReport(cmd, report, func(w io.Writer) {
		if !report.IsRunning {
			fmt.Fprintln(w, "archiving:\toff")
			if report.Directory != "" {
				writeRestorableTimes(w, report.Restorable)
			}
			return
		}
		toDuration := func(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
		fmt.Fprintf(w, "archiving:\tto %s\n", report.Directory)
		fmt.Fprintf(w, "retention:\t%s, with a base at least every %s\n", toDuration(report.RetentionSeconds), toDuration(report.BaseIntervalSeconds))
		writeRestorableTimes(w, report.Restorable)
		for _, gap := range report.Gaps {
			kind := "gap"
			if gap.IsFork {
				kind = "fork"
			}
			fmt.Fprintf(w, "%s:\t%s, in slots %s\n", kind, gap.TimeRange, gap.Slots)
		}
		for _, times := range report.Inexact {
			fmt.Fprintf(w, "inexact:\t%s\n", times)
		}
		fmt.Fprintln(w, "\nSHARD\tLAG\tBACKLOG\tSLOTS DUE FOR A BASE\tWRITER\tGAPS\tLAST GAP")
		for _, shard := range report.Shards {
			if shard.RunID == "" {
				fmt.Fprintf(w, "%d\t-\t-\t-\t-\t-\t-\n", shard.Shard)
				continue
			}
			fmt.Fprintf(w, "%d\t%.1fs\t%s\t%d\t%s\t%d\t%s\n", shard.Shard, shard.LagSeconds, formatBytes(shard.BacklogBytes),
				shard.PendingSlotCount, cmp.Or(shard.Writer, "-"), shard.GapCount, cmp.Or(shard.GapCause, "-"))
		}
	})
}
