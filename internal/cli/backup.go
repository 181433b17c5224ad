package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/operator/backup"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func newBackupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup --seed HOST:PORT --dir DIR",
		Short: "Copy a live cluster to a directory or an S3-compatible bucket",
		Long: "Copy the whole cluster, as it was at one instant of the backup, to a new or empty directory. " +
			"Traffic, migrations and failovers may continue. A follower of each shard writes its own part if it can reach --dir.",
		Example: "  slotkv backup --seed db1:6379 --dir /backups/tuesday --base /backups/monday",
	}
	options := addBackupFlags(cmd)
	addTransferFlags(cmd, options)
	cmd.Flags().StringVar(&options.BaseDirectory, "base", "", "earlier backup beside --dir whose unchanged data is not copied again; the new backup needs it")
	cmd.Flags().BoolVar(&options.TrustsBase, "trust-base", false, "do not read the data that is reused from --base; the new backup inherits any damage in it")
	cmd.Flags().BoolVar(&options.IsCutOptional, "without-cut", false, "if no cut succeeds, copy each shard at its own instant instead of failing")
	cmd.AddCommand(newBackupCheckCommand(), newBackupPruneCommand())
	return bindClusterAction(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		err := runBackupAction(cmd, options, "copied", func() (backup.Summary, error) { return backup.Create(cmd.Context(), client, *options) })
		if err == nil {
			reportBackup(cmd, client)
		}
		return err
	})
}

// reportBackup only warns of a failure, because the backup is complete without the report.
func reportBackup(cmd *cobra.Command, client *admin.Client) {
	ctx, cancel := context.WithTimeout(cmd.Context(), controllerStatusTimeout)
	defer cancel()
	if _, err := admin.CallController(ctx, client, api.ReportBackup, api.Empty{}); err != nil {
		fmt.Fprintf(cmd.ErrOrStderr(), "warning: the backup is complete, but the metric of the last backup was not updated: %v\n", err)
	}
}

func newBackupCheckCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "check --dir DIR", Short: "Check that a backup is complete and undamaged, without a cluster", Args: cobra.NoArgs}
	options := addBackupFlags(cmd)
	addStallTimeoutFlag(cmd, options)
	addJSONFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return runBackupAction(cmd, options, "checked", func() (backup.Summary, error) { return backup.Check(cmd.Context(), *options) })
	}
	return cmd
}

func addBackupFlags(cmd *cobra.Command) *backup.Options {
	options := &backup.Options{}
	addLocationFlags(cmd, options)
	cmd.Flags().IntVar(&options.Concurrency, "concurrency", 0, "shards or parts processed at once (default: all shards, or 8 whose data passes through this command)")
	return options
}

func addLocationFlags(cmd *cobra.Command, options *backup.Options) {
	flags, s3 := cmd.Flags(), &options.S3
	flags.StringVar(&options.Directory, "dir", "", "directory of the backup, or s3://BUCKET/PREFIX")
	flags.StringVar(&s3.Endpoint, "s3-endpoint", "", "URL of the S3 server; the credentials come from AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_SESSION_TOKEN")
	flags.StringVar(&s3.Region, "s3-region", "", "region of the bucket (default: ask the server)")
	s3.AccessKeyID, s3.SecretAccessKey, s3.SessionToken = os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY"), os.Getenv("AWS_SESSION_TOKEN")
	requireFlags(cmd, "dir")
}

func addTransferFlags(cmd *cobra.Command, options *backup.Options) {
	addStallTimeoutFlag(cmd, options)
	cmd.Flags().BoolVar(&options.IsRelayed, "relay", false, "pass all data through this command, and tell the nodes neither --dir nor its credentials")
}

func addStallTimeoutFlag(cmd *cobra.Command, options *backup.Options) {
	cmd.Flags().DurationVar(&options.StallTimeout, "stall-timeout", backup.DefaultStallTimeout, "how long to retry a node or an S3 server that fails")
}

// showBackupProgress sets options.OnProgress. The caller closes the display.
func showBackupProgress(cmd *cobra.Command, options *backup.Options) *progressDisplay {
	display := newProgressDisplay(cmd.ErrOrStderr())
	options.BeforeFirstChange = func(advice string) { display.printLine("If this restore is interrupted, " + advice) }
	options.OnProgress = func(progress backup.Progress) {
		phase := "running"
		if progress.Fraction == 1 {
			phase = "done"
		}
		display.showTask(progress.Phase, phase, progress.Fraction, formatBytes(progress.RecordBytes))
	}
	return display
}

// runBackupAction shows the progress of action and prints its summary.
func runBackupAction(cmd *cobra.Command, options *backup.Options, verb string, action func() (backup.Summary, error)) error {
	display, isReported := showBackupProgress(cmd, options), false
	options.ReportSuccess = func(summary backup.Summary) error {
		isReported = true
		display.close()
		return printBackupSummary(cmd, verb, summary)
	}
	summary, err := action()
	if isReported {
		return err
	} else if err != nil {
		display.close()
		return err
	}
	return options.ReportSuccess(summary)
}

func printBackupSummary(cmd *cobra.Command, verb string, summary backup.Summary) error {
	return printReport(cmd, summary, func(w io.Writer) {
		fmt.Fprintf(w, "%s:\t%d keys, %s\n", verb, summary.KeyCount, formatBytes(summary.RecordBytes))
		if summary.Tag != "" {
			fmt.Fprintf(w, "hash tag:\t%q\n", summary.Tag)
		} else if summary.TagCount > 0 {
			fmt.Fprintf(w, "hash tags:\t%d, of which %d had no keys\n", summary.TagCount, summary.EmptyTagCount)
		}
		if summary.IsArchive {
			fmt.Fprintf(w, "archive:\t%s of cluster %s\ntime:\t%s\n", summary.Directory, summary.ClusterID, hlc.ConvertTime(summary.CutAt))
		} else {
			writeBackupOrigin(w, summary)
		}
		if summary.RelayReason != "" {
			fmt.Fprintf(w, "relayed:\tdata passed through this command, because %s\n", summary.RelayReason)
		}
		writeRestoreDetails(w, summary)
	})
}

func writeBackupOrigin(w io.Writer, summary backup.Summary) {
	fmt.Fprintf(w, "backup:\t%s, %d parts, %s\n", summary.Directory, summary.PartCount, formatBytes(summary.FileBytes))
	if len(summary.Dependencies) > 0 {
		fmt.Fprintf(w, "needs:\t%s\n", strings.Join(summary.Dependencies, " "))
	}
	fmt.Fprintf(w, "taken:\t%s to %s from cluster %s\n", summary.StartedAt.Format(time.RFC3339), summary.FinishedAt.Format(time.RFC3339), summary.ClusterID)
	if summary.CutAt.IsZero() {
		fmt.Fprintf(w, "cut:\tnone, so the slots are from different moments: %s\n", cmp.Or(summary.NoCutReason, "the manifest names no cut"))
	} else {
		fmt.Fprintf(w, "cut:\t%s\n", hlc.ConvertTime(summary.CutAt))
	}
}
