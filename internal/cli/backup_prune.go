package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/operator/backup"
)

func newBackupPruneCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "prune --dir PARENT --keep N",
		Short: "Delete old backups, except the data that later ones need",
		Long: "Keep the newest backups of each cluster under --dir, and expire the others. " +
			"An expired backup cannot be restored, and is deleted once no kept or running backup needs its data.",
		Example: "  slotkv backup prune --dir /backups --keep 7 --dry-run",
		Args:    cobra.NoArgs,
	}
	var options backup.Options
	var retention backup.Retention
	addLocationFlags(cmd, &options)
	addStallTimeoutFlag(cmd, &options)
	addJSONFlag(cmd)
	flags := cmd.Flags()
	flags.Lookup("dir").Usage = "parent directory of the backups, or s3://BUCKET/PREFIX"
	flags.IntVar(&retention.Count, "keep", 1, "number of restorable backups to keep of each cluster")
	flags.DurationVar(&retention.Duration, "keep-within", 0, "also keep all backups that are younger, for example 168h")
	flags.BoolVar(&retention.DeletesIncomplete, "delete-incomplete", false, "also delete failed backups; a running one then fails")
	flags.BoolVar(&retention.IsDryRun, "dry-run", false, "only show the result")
	cmd.MarkFlagsOneRequired("keep", "keep-within")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if retention.Count < 1 || retention.Duration < 0 {
			return errors.New("--keep must be at least 1, and --keep-within must not be negative")
		}
		entries, err := backup.Prune(cmd.Context(), options, retention)
		if err != nil {
			return err
		}
		return cmp.Or(printReport(cmd, entries, func(w io.Writer) { writeBackupEntries(w, entries, retention.IsDryRun) }), backup.CheckChains(entries))
	}
	return cmd
}

func writeBackupEntries(w io.Writer, entries []*backup.Entry, isDryRun bool) {
	fmt.Fprintln(w, "BACKUP\tSTARTED\tSTATE\tNEEDS")
	for _, entry := range entries {
		startedAt := "-"
		if !entry.StartedAt.IsZero() {
			startedAt = entry.StartedAt.Format(time.RFC3339)
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", entry.Name, startedAt, entry.State, cmp.Or(strings.Join(entry.Dependencies, " "), "-"))
	}
	if isDryRun {
		fmt.Fprintln(w, "This was a dry run; nothing has changed.")
	}
}
