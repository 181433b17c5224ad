package cli

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func newMigrationsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "migrations --seed HOST:PORT", Short: "List migrations, newest first"}
	isActiveOnly := cmd.Flags().Bool("active", false, "omit migrations that have ended")
	return bindClusterAction(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		migrations, err := client.ListMigrations(cmd.Context())
		if err != nil {
			return err
		}
		if *isActiveOnly {
			migrations = slices.DeleteFunc(migrations, func(m api.Migration) bool { return m.State.IsTerminal() })
		}
		return printMigrations(cmd, migrations)
	})
}

func newCancelCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cancel ID --seed HOST:PORT",
		Short: "Roll back a migration",
		Long:  "Roll back a migration. The exit code is non-zero if the slots have already been handed off.",
		Args:  cobra.ExactArgs(1),
	}
	return bindClusterAction(cmd, func(cmd *cobra.Command, client *admin.Client, args []string) error {
		id, err := parseMigrationID(args[0])
		if err != nil {
			return err
		}
		migration, err := client.CancelMigration(cmd.Context(), id)
		if err != nil {
			return err
		}
		return printReport(cmd, migration, func(w io.Writer) { writeMigrations(w, []api.Migration{migration}) })
	})
}

func parseMigrationID(text string) (api.Epoch, error) {
	id, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("migration ID %q is not a number; 'slotkv migrations' lists the IDs", text)
	}
	return api.Epoch(id), nil
}

// describeMigration returns the message of migration, or else what limits it.
func describeMigration(migration api.Migration) string {
	if limit := migration.Progress.LimitedBy; migration.Message == "" && limit != "" {
		return "waiting for " + limit
	}
	return migration.Message
}

func printMigrations(cmd *cobra.Command, migrations []api.Migration) error {
	// An empty list is [] in JSON, not null.
	return printReport(cmd, append([]api.Migration{}, migrations...), func(w io.Writer) { writeMigrations(w, migrations) })
}

func writeMigrations(w io.Writer, migrations []api.Migration) {
	fmt.Fprintln(w, "ID\tSTATE\tSLOTS\tFROM\tTO\tSIZE\tMOVED\tLAG\tDURATION\tREMAINING\tPAUSE\tSLOWEST REQUEST\tMESSAGE")
	for _, migration := range migrations {
		progress := migration.Progress
		fmt.Fprintf(w, "%d\t%s\t%s\t%d\t%d\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n",
			migration.ID, migration.State, formatSlots(migration.Slots), migration.Source, migration.Destination,
			formatBytes(progress.EstimatedBytes), formatBytes(migration.GetMovedBytes()), formatBytes(progress.LagBytes),
			max(0, migration.UpdatedAt.Sub(migration.CreatedAt)).Round(time.Millisecond), formatRemainingTime(progress.RemainingSeconds),
			time.Duration(progress.PauseMicros)*time.Microsecond, time.Duration(progress.SlowestRequestMicros)*time.Microsecond, describeMigration(migration))
	}
}
