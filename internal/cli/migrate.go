package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func newMigrateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "migrate --slots 0-99,200 --to SHARD --seed HOST:PORT",
		Short: "Move slots to a shard while they serve traffic",
		Long: `Move slots to a shard while they serve traffic, as one all-or-nothing migration for each source shard.
The exit code is non-zero unless all succeed. Interrupting this command leaves them running; see 'slotkv cancel'.`,
	}
	flags := cmd.Flags()
	var slots slot.Set
	flags.Var((*slotSetValue)(&slots), "slots", "slots to move, for example 0-99,200")
	destination := flags.Uint32("to", 0, "destination shard, as numbered by 'slotkv status'")
	policy := flags.String("on-divergence", string(api.PolicyThrottle),
		"if writes outpace the destination: throttle (answer the excess with UNAVAILABLE) or refuse (roll back)")
	isDetached := flags.Bool("detach", false, "return once the migrations are admitted")
	observeDuration := flags.Duration("observe", time.Second,
		fmt.Sprintf("time to wait after the cutover for the slowest request; 'slotkv migrations' covers %v", api.SlowestRequestWindow))
	getPrepareTimeout := addPrepareFlags(cmd, "slotkv release")
	requireFlags(cmd, "slots", "to")
	return bindClusterAction(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		onDivergence, err := parseDivergencePolicy(*policy)
		if err != nil {
			return err
		}
		prepareTimeout, err := getPrepareTimeout()
		if err != nil {
			return err
		}
		var migrations []api.Migration
		if prepareTimeout > 0 {
			*observeDuration = 0
			migrations, err = client.PrepareMigrations(cmd.Context(), slots, api.ShardID(*destination), onDivergence, prepareTimeout)
		} else {
			migrations, err = client.StartMigrations(cmd.Context(), slots, api.ShardID(*destination), onDivergence)
		}
		if err != nil {
			return err
		}
		if *isDetached {
			return printMigrations(cmd, migrations)
		}
		return followMigrations(cmd, client, migrations, *observeDuration)
	})
}

func parseDivergencePolicy(text string) (api.DivergencePolicy, error) {
	policy := api.DivergencePolicy(strings.ToLower(text))
	if policy != api.PolicyThrottle && policy != api.PolicyRefuse {
		return "", fmt.Errorf("--on-divergence is %q, expected %s or %s", text, api.PolicyThrottle, api.PolicyRefuse)
	}
	return policy, nil
}

// followMigrations shows progress until migrations end or are prepared, prints them, and fails if one was rolled back.
func followMigrations(cmd *cobra.Command, client *admin.Client, migrations []api.Migration, observeDuration time.Duration) error {
	display := newProgressDisplay(cmd.ErrOrStderr())
	var observe func([]api.Migration)
	if !isJSONOutput(cmd) {
		observe = display.showMigrations
		observe(migrations)
	}
	migrations, waitErr := client.WaitForMigrations(cmd.Context(), migrations, observe)
	display.close()
	if waitErr == nil && observeDuration > 0 && clock.Sleep(cmd.Context(), observeDuration) == nil {
		// The outcome is known, so a failure leaves the status as it is.
		if current, err := client.RefreshMigrations(cmd.Context(), migrations, 0); err == nil {
			migrations = current
		}
	}
	if err := printMigrations(cmd, migrations); err != nil {
		return err
	}
	if waitErr != nil {
		return fmt.Errorf("stopped waiting, and the migrations continue (see 'slotkv migrations' and 'slotkv cancel'): %w", waitErr)
	}
	for _, migration := range migrations {
		if migration.State != api.MigrationSucceeded && migration.State != api.MigrationPrepared {
			return fmt.Errorf("migration %d was rolled back (%s): %s", migration.ID, migration.State, migration.Message)
		}
	}
	return nil
}
