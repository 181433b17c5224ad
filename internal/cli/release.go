package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const defaultPrepareTimeout = 12 * time.Hour

// addPrepareFlags returns a function that returns the timeout of a prepared migration, or 0 without --prepare.
func addPrepareFlags(cmd *cobra.Command, releaseCommand string) func() (time.Duration, error) {
	isPrepared := cmd.Flags().Bool("prepare", false, fmt.Sprintf("copy the slots and keep the copy current, but cut over only at '%s'", releaseCommand))
	timeout := cmd.Flags().Duration("prepare-timeout", defaultPrepareTimeout, "time after which --prepare rolls back what was not released")
	return func() (time.Duration, error) {
		switch {
		case !*isPrepared && cmd.Flags().Changed("prepare-timeout"):
			return 0, fmt.Errorf("--prepare-timeout is %v, but --prepare is not set", *timeout)
		case !*isPrepared:
			return 0, nil
		case *timeout <= 0:
			return 0, fmt.Errorf("--prepare-timeout is %v, expected a positive duration", *timeout)
		}
		return *timeout, nil
	}
}

func newReleaseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "release ID... --seed HOST:PORT",
		Short: "Cut over prepared migrations",
		Long:  "Cut over the migrations that 'slotkv migrate --prepare' has started. The exit code is non-zero unless all succeed.",
		Args:  cobra.MinimumNArgs(1),
	}
	return bindClusterAction(cmd, func(cmd *cobra.Command, client *admin.Client, args []string) error {
		var ids []api.Epoch
		for _, argument := range args {
			id, err := parseMigrationID(argument)
			if err != nil {
				return err
			}
			ids = append(ids, id)
		}
		migrations, err := client.ReleaseMigrations(cmd.Context(), ids...)
		if err != nil {
			return err
		}
		return followMigrations(cmd, client, migrations, 0)
	})
}

func newReleasePlanCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "release --seed HOST:PORT", Short: "Cut over the migrations of a prepared plan, and wait for its end"}
	id := cmd.Flags().Uint64("plan", 0, "plan ID (default: the newest)")
	return bindClusterAction(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		plan, err := admin.CallController(cmd.Context(), client, api.ReleasePlan, api.PlanSelector{ID: *id})
		if err != nil {
			return err
		}
		return followPlan(cmd, client, plan)
	})
}
