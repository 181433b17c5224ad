package cli

import (
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/operator/backup"
	"github.com/slotkv/slotkv/internal/operator/exporter"
	"github.com/slotkv/slotkv/internal/redis/rdb"
)

func newExportCommand() *cobra.Command {
	return newGroupCommand("export", "Write an RDB file that Valkey and Redis load", newExportLiveCommand(), newExportBackupCommand())
}

func newExportLiveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "live --seed HOST:PORT --output FILE",
		Short: "Export a live cluster",
		Long:  "Take a temporary backup beside the output file, and export it. Traffic, migrations and failovers may continue.",
	}
	options, runExport := addExportFlags(cmd)
	addStallTimeoutFlag(cmd, &options.Backup)
	return bindClusterAction(cmd, func(_ *cobra.Command, client *admin.Client, _ []string) error { return runExport(client) })
}

func newExportBackupCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "backup --dir DIR --output FILE", Short: "Export a backup, without a cluster", Args: cobra.NoArgs}
	options, runExport := addExportFlags(cmd)
	addLocationFlags(cmd, &options.Backup)
	addJSONFlag(cmd)
	cmd.RunE = func(*cobra.Command, []string) error {
		if options.Backup.Directory == "" {
			return fmt.Errorf("--dir is empty, expected the directory of a backup")
		}
		return runExport(nil)
	}
	return cmd
}

func addExportFlags(cmd *cobra.Command) (options *exporter.Options, runExport func(*admin.Client) error) {
	options = &exporter.Options{}
	cmd.Flags().StringVar(&options.OutputPath, "output", "", "RDB file to create")
	format := cmd.Flags().String("format", string(rdb.Portable), "portable, or for hashes with field expiry valkey (9 and later) or redis (7.4 and later); valkey-9.1 and redis-8.8 also hold every stream entry")
	cmd.Flags().Var((*slotSetValue)(&options.Slots), "slots", "slots to export, such as those of one shard of the target cluster (default: all)")
	requireFlags(cmd, "output")
	return options, func(client *admin.Client) (err error) {
		if options.Format = rdb.Format(*format); !slices.Contains([]rdb.Format{rdb.Portable, rdb.Valkey9, rdb.Redis74, rdb.Valkey91, rdb.Redis88}, options.Format) {
			return fmt.Errorf("--format is %q, expected portable, valkey, redis, valkey-9.1 or redis-8.8", *format)
		}
		if options.Slots.IsEmpty() {
			options.Slots = slot.NewFullSet()
		}
		display := newProgressDisplay(cmd.ErrOrStderr())
		options.Backup.OnProgress = func(progress backup.Progress) {
			display.showTask(progress.Phase, "running", progress.Fraction, formatBytes(progress.RecordBytes))
		}
		summary, err := exporter.Export(cmd.Context(), client, *options)
		if display.close(); err != nil {
			return err
		}
		return printReport(cmd, summary, func(w io.Writer) {
			fmt.Fprintf(w, "exported:\t%d keys to %s, %s\n", summary.KeyCount, options.OutputPath, formatBytes(summary.FileBytes))
		})
	}
}
