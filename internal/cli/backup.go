package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/operator/backup"
)

func newBackupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup --seed HOST:PORT --dir DIR",
		Short: "Copy a live cluster to a directory",
		Long: "Copy every slot exactly once to a new or empty directory, each as it was at one instant of the backup. " +
			"Traffic, migrations and failovers may continue.",
	}
	options := addBackupFlags(cmd)
	addStallTimeoutFlag(cmd, options)
	cmd.AddCommand(newBackupCheckCommand())
	return bindClusterAction(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		return runBackupAction(cmd, options, "copied", func() (backup.Summary, error) { return backup.Create(cmd.Context(), client, *options) })
	})
}

func newBackupCheckCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "check --dir DIR", Short: "Check that a backup is complete and undamaged, without a cluster", Args: cobra.NoArgs}
	options := addBackupFlags(cmd)
	addJSONFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return runBackupAction(cmd, options, "checked", func() (backup.Summary, error) { return backup.Check(cmd.Context(), *options) })
	}
	return cmd
}

func newRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore --seed HOST:PORT --dir DIR",
		Short: "Load a backup into a cluster with any number of shards",
		Long: "Check a backup and then load it. A damaged or incomplete backup is refused before anything changes. " +
			"Clients get UNAVAILABLE from before the first deletion until all data is loaded.",
	}
	options := addBackupFlags(cmd)
	addStallTimeoutFlag(cmd, options)
	cmd.Flags().BoolVar(&options.ReplacesKeys, "replace", false, "delete all keys that the cluster has; without it, the cluster must be empty")
	return bindClusterAction(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		return runBackupAction(cmd, options, "restored", func() (backup.Summary, error) { return backup.Restore(cmd.Context(), client, *options) })
	})
}

func addBackupFlags(cmd *cobra.Command) *backup.Options {
	options := &backup.Options{}
	cmd.Flags().StringVar(&options.Directory, "dir", "", "directory of the backup")
	cmd.Flags().IntVar(&options.Concurrency, "concurrency", backup.DefaultConcurrency, "shards or files processed at once")
	requireFlags(cmd, "dir")
	return options
}

func addStallTimeoutFlag(cmd *cobra.Command, options *backup.Options) {
	cmd.Flags().DurationVar(&options.StallTimeout, "stall-timeout", backup.DefaultStallTimeout, "how long to retry a shard that does not answer")
}

// runBackupAction shows the progress of action and prints its summary.
func runBackupAction(cmd *cobra.Command, options *backup.Options, verb string, action func() (backup.Summary, error)) error {
	display := newProgressDisplay(cmd.ErrOrStderr())
	options.OnProgress = func(progress backup.Progress) {
		phase := "running"
		if progress.Fraction == 1 {
			phase = "done"
		}
		display.showTask(progress.Phase, phase, progress.Fraction, formatBytes(progress.RecordBytes))
	}
	summary, err := action()
	display.close()
	if err != nil {
		return err
	}
	return printReport(cmd, summary, func(w io.Writer) {
		fmt.Fprintf(w, "%s:\t%d keys, %s\n", verb, summary.KeyCount, formatBytes(summary.RecordBytes))
		fmt.Fprintf(w, "backup:\t%s, %d parts, %s\n", summary.Directory, summary.PartCount, formatBytes(summary.FileBytes))
		fmt.Fprintf(w, "taken:\t%s to %s from cluster %s\n", summary.StartedAt.Format(time.RFC3339), summary.FinishedAt.Format(time.RFC3339), summary.ClusterID)
	})
}
