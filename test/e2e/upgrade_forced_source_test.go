//go:build extended

package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/operator/localcluster"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestForcedSourceEndsItsMigrationToThePreviousRelease(t *testing.T) {
	t.Parallel()
	const keyCount = 300
	for _, test := range []struct{ hasMissedBegin, hasSucceeded bool }{{hasMissedBegin: true}, {hasSucceeded: true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			u := startOldCluster(t, release060Commit)
			retryCommand := func(arguments ...string) {
				clustertest.WaitUntil(t, arguments[0]+" succeeds", func() error {
					if result := clustertest.RunCommand(t, append(arguments, "--seed", u.GetSeed())...); result.ExitCode != 0 {
						return fmt.Errorf("%s%s", result.Stdout, result.Stderr)
					}
					return nil
				})
			}
			setKey := func(key string, value any) {
				clustertest.WaitUntil(t, "the key is written", func() error { return u.client.Set(t.Context(), key, value, 0).Err() })
			}
			for index := range keyCount {
				setKey(fmt.Sprint(upgradeKey, index), make([]byte, 10_000))
			}
			retryCommand("verify")
			retryCommand("import-limit", "--shard", "1", "--keys-per-second", "1")
			survivor := u.FindLeader(0)
			if test.hasMissedBegin {
				u.Stop(survivor)
			}
			migration := u.StartMigration("0-999", 1)
			clustertest.WaitUntil(t, "the import has begun", func() error {
				migrations, err := u.Admin.ListMigrations(t.Context(), migration.ID)
				if err == nil && migrations[0].Progress.MovedBytes == 0 {
					return fmt.Errorf("the migration is %+v", migrations[0])
				}
				return err
			})
			u.Kill(survivor)
			owner := 0
			if test.hasSucceeded {
				retryCommand("import-limit", "--shard", "1", "--keys-per-second", "0")
				u.WaitForMigration(migration)
				owner = 1
			}
			lostNodes := localcluster.ExcludeProcesses(u.ListShardNodes(0), survivor)
			u.Kill(lostNodes...)
			u.Start(survivor)
			retryCommand("force-recovery", "--accept-data-loss")
			u.WaitForMigration(migration)
			setKey(upgradeKey, "new")
			u.Start(lostNodes...)
			retryCommand("verify")
			require.Equal(t, "new", u.readFromLeader(owner))

			u.Restart(u.ListShardNodes(1)...)
			retryCommand("import-limit", "--shard", "1", "--keys-per-second", "0")
			retryCommand("migrate", "--slots", "0-999", "--to", fmt.Sprint(1-owner))
			require.Equal(t, "new", u.readFromLeader(1-owner))
			require.Contains(t, u.RunCLI("verify"), fmt.Sprintf("OK: %d keys", keyCount+1))
		})
	}
}
