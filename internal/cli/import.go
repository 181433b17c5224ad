package cli

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/operator/backup"
	"github.com/slotkv/slotkv/internal/operator/importer"
	"github.com/slotkv/slotkv/internal/server/auth"
)

func newImportCommand() *cobra.Command {
	return newGroupCommand("import", "Load the data of Redis or Valkey",
		newImportFilesCommand(), newImportLiveCommand(), newImportReleaseCommand(), newImportAbandonCommand())
}

func newImportFilesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "files --seed HOST:PORT FILE...",
		Short: "Load RDB files",
		Long: "Check all files and then load them. A truncated or corrupt file is refused before anything changes. " +
			"Repeating an interrupted command resumes it.",
		Args: cobra.MinimumNArgs(1),
	}
	options := addImportFlags(cmd)
	cmd.Flags().BoolVar(&options.IsChecksumOptional, "without-checksum", false, "load files that were saved with 'rdbchecksum no', whose values cannot be checked")
	replacesKeys := cmd.Flags().Bool("replace", false, "overwrite keys that exist; without it, such a key ends the import")
	return bindClusterAction(cmd, func(cmd *cobra.Command, client *admin.Client, paths []string) error {
		return runImportAction(cmd, options, "imported", func() (importer.Summary, error) {
			return importer.ImportFiles(cmd.Context(), client, paths, *replacesKeys, *options)
		})
	})
}

func newImportLiveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "live --seed HOST:PORT --source HOST:PORT --dir DIR",
		Short: "Replicate a running Redis or Valkey into an empty cluster",
		Long: "Load a snapshot of each shard from a replica, and follow its writes until interrupted. Repeating the command resumes it. " +
			"To complete the import, pause the source's writes and repeat the command with --finish. Until that succeeds, every slot answers UNAVAILABLE.",
	}
	options := addImportFlags(cmd)
	var live importer.LiveOptions
	var credentials auth.ClientOptions
	flags := cmd.Flags()
	flags.StringSliceVar(&live.Sources, "source", nil, "HOST:PORT of any node of a cluster, or of a standalone primary and its replicas; separate several by commas")
	flags.StringVar(&live.Directory, "dir", "", "directory for the import's state, the snapshots and the writes that are not applied yet")
	flags.BoolVar(&live.FollowsPrimary, "follow-primary", false, "connect to the primaries instead of their replicas")
	flags.BoolVar(&live.Finishes, "finish", false, "wait for zero lag, compare both sides, and make the cluster ready for clients")
	flags.BoolVar(&live.Repairs, "repair", false, "with --finish, make each key that differs equal to the source's, which may delete it")
	flags.BoolVar(&live.Restarts, "restart", false, "discard the progress so far and take new snapshots")
	flags.StringVar(&credentials.User, "source-user", "", "user name at the source")
	flags.StringVar(&credentials.PasswordFile, "source-password-file", "", "file that holds the password at the source")
	flags.StringVar(&credentials.AuthorityFile, "source-tls-ca", "", "certificate authority of the source; enables TLS")
	requireFlags(cmd, "source", "dir")
	return bindClusterAction(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) (err error) {
		if len(live.Sources) == 0 {
			return fmt.Errorf("--source is empty, expected HOST:PORT")
		} else if live.Repairs && !live.Finishes {
			return fmt.Errorf("--repair requires --finish")
		} else if credentials.User != "" && credentials.PasswordFile == "" {
			return fmt.Errorf("--source-user requires --source-password-file")
		} else if live.Credentials, err = credentials.Load(); err != nil {
			return err
		} else if credentials.PasswordFile == "" {
			live.Credentials.Password = "" // The password in the environment is that of the destination.
		}
		return runImportAction(cmd, options, "compared", func() (importer.Summary, error) {
			return importer.ImportLive(cmd.Context(), client, live, *options)
		})
	})
}

func newImportReleaseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "release --seed HOST:PORT [--dir DIR] --accept-data-loss",
		Short: "Finish a live import whose source is lost",
		Long: "Apply what --dir has received, restore the expiry times, and make the cluster ready for clients, without a comparison. " +
			"Writes that the importer has not received are lost. Stop the importer first.",
	}
	options := addImportFlags(cmd)
	directory := cmd.Flags().String("dir", "", "directory of the import; omit it only if it is lost too")
	isAccepted := cmd.Flags().Bool("accept-data-loss", false, "confirm that keys and writes of the source may be missing")
	return bindClusterAction(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		if !*isAccepted {
			return errors.New("without the source, keys and writes may be missing; confirm it with --accept-data-loss")
		}
		return runImportAction(cmd, options, "compared", func() (importer.Summary, error) {
			return importer.Release(cmd.Context(), client, *directory, *options)
		})
	})
}

func newImportAbandonCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "abandon --seed HOST:PORT",
		Short: "Delete the keys of an unfinished live import",
		Long:  "Delete the keys of every slot that a live import has fenced, and make those slots serve commands. Other slots are not changed.",
	}
	return bindClusterAction(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		slots, err := importer.Abandon(cmd.Context(), client)
		if err != nil {
			return err
		}
		return printReport(cmd, map[string]int{"slot_count": slots.Len()}, func(w io.Writer) { fmt.Fprintf(w, "emptied:\t%d slots\n", slots.Len()) })
	})
}

func addImportFlags(cmd *cobra.Command) *importer.Options {
	options := &importer.Options{}
	cmd.Flags().BoolVar(&options.SkipsUnsupported, "skip-unsupported", false, "report what slotkv cannot represent and continue without it")
	cmd.Flags().DurationVar(&options.StallTimeout, "stall-timeout", backup.DefaultStallTimeout, "how long to retry a shard that does not answer")
	return options
}

// runImportAction shows the progress and findings of action, and prints its summary.
func runImportAction(cmd *cobra.Command, options *importer.Options, verb string, action func() (importer.Summary, error)) error {
	if options.StallTimeout <= 0 {
		return fmt.Errorf("--stall-timeout is %s, expected a positive duration", options.StallTimeout)
	}
	display := newProgressDisplay(cmd.ErrOrStderr())
	options.OnProgress = func(progress importer.Progress) {
		detail := ""
		if progress.LagBytes >= 0 {
			detail = "lag " + formatBytes(progress.LagBytes)
		}
		display.showTask(progress.Source, progress.Phase, progress.Fraction, detail)
	}
	findingOutput := display.output
	if display.bars != nil {
		findingOutput = display.bars
	}
	options.OnFinding = func(finding importer.Finding) {
		label := "warning"
		if finding.IsSkipped {
			label = "unsupported"
		}
		if finding.Key == "" {
			fmt.Fprintf(findingOutput, "%s: %s\n", label, finding.Reason)
		} else {
			fmt.Fprintf(findingOutput, "%s: %s: %.1000q\n", label, finding.Reason, finding.Key)
		}
	}
	summary, err := action()
	if display.close(); err != nil {
		return err
	}
	return printReport(cmd, summary, func(w io.Writer) {
		fmt.Fprintf(w, "%s:\t%d keys\n", verb, summary.KeyCount)
		for _, reason := range slices.Sorted(maps.Keys(summary.FindingCounts)) {
			fmt.Fprintf(w, "reported:\t%d\t%s\n", summary.FindingCounts[reason], reason)
		}
	})
}
