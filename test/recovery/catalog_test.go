package recovery

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/operator/localcluster"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestEmptiedShardGetsTheCatalogAgain(t *testing.T) {
	f := startShard(t, clustertest.Options{})
	f.RunCLI("settings", "--require-watch", "wallet")
	f.recoverEmptiedShard(0)
	clustertest.WaitUntil(t, "the shard requires the watch", func() error {
		_, err := f.NewNodeClient(f.FindLeader(0)).TxPipelined(t.Context(), func(pipeline redis.Pipeliner) error {
			return pipeline.Incr(t.Context(), "wallet").Err()
		})
		if !errors.Is(err, redis.TxFailedErr) {
			return errors.Join(errors.New("EXEC did not return null"), err)
		}
		return nil
	})
}

// requireWatchIsEnforced checks the first transaction on key that node answers.
func (f *shardFixture) requireWatchIsEnforced(node *clustertest.Process, key string) {
	ctx, client := f.t.Context(), f.NewNodeClient(node)
	clustertest.WaitUntil(f.t, "the shard serves", func() error {
		_, err := client.TxPipelined(ctx, func(pipeline redis.Pipeliner) error { return pipeline.Incr(ctx, key).Err() })
		require.Error(f.t, err, "an unwatched transaction on %q has committed", key)
		if errors.Is(err, redis.TxFailedErr) {
			return nil
		}
		return err
	})
}

// changeCatalogWithoutQuorum changes the catalog while shard 0 has only one replica, and returns that.
func (f *shardFixture) changeCatalogWithoutQuorum() (survivor *clustertest.Process) {
	f.setKeys("1", keptKey)
	f.retryCommand("verify", "--seed", f.GetSeed())
	survivor = f.FindLeader(0)
	f.Kill(localcluster.ExcludeProcesses(f.ListShardNodes(0), survivor)...)
	clustertest.WaitUntil(f.t, "the survivor has resigned", func() error {
		if f.NewNodeClient(survivor).Get(f.t.Context(), keptKey).Err() == nil {
			return errors.New("GET has succeeded")
		}
		return nil
	})
	clustertest.RequireFailure(f.t, "shard 0 may not enforce",
		"settings", "--require-watch", "*", "--timeout", "2s", "--seed", survivor.ClientAddress)
	return survivor
}

func TestSurvivorAdoptsTheCatalogOfTheControllers(t *testing.T) {
	f := startShard(t, clustertest.Options{})
	survivor := f.changeCatalogWithoutQuorum()
	waitForWarning := func(isExpected bool) {
		clustertest.WaitUntil(t, "the status reflects the confirmation", func() error {
			output := clustertest.RunCommand(t, "status", "--seed", survivor.ClientAddress).Stdout
			if strings.Contains(output, "shards [0] have not confirmed") != isExpected {
				return errors.New(output)
			}
			return nil
		})
	}
	waitForWarning(true)
	f.retryCommand("force-recovery", "--seed", survivor.ClientAddress, "--accept-data-loss")
	f.Kill(f.ListControllers()...)
	f.requireWatchIsEnforced(survivor, keptKey)
	f.Start(f.ListControllers()...)
	f.retryCommand("settings", "--seed", survivor.ClientAddress)
	waitForWarning(false)
}

func TestSurvivorWithoutControllersCommitsTheCatalogOfAnotherShard(t *testing.T) {
	f := startShard(t, clustertest.Options{ShardCount: 2})
	survivor := f.changeCatalogWithoutQuorum()
	f.Kill(f.ListControllers()...)
	f.overrideStaleMapRefusal(survivor)
	f.requireWatchIsEnforced(survivor, keptKey)
	require.NoError(t, f.NewNodeClient(survivor).Incr(t.Context(), keptKey).Err())
	f.Kill(survivor)
	f.Start(survivor)
	f.requireWatchIsEnforced(survivor, keptKey)
}

func TestSurvivorKeepsTheAdoptedCatalogAcrossARestartBeforeItsFirstCommit(t *testing.T) {
	f := startShard(t, clustertest.Options{})
	survivor := f.changeCatalogWithoutQuorum()
	var command sync.WaitGroup
	command.Go(func() {
		clustertest.RunCommand(t, "force-recovery", "--seed", survivor.ClientAddress, "--accept-data-loss")
	})
	clustertest.WaitUntil(t, "the survivor has asked the controllers", func() error {
		_, err := os.Stat(filepath.Join(f.GetDataDirectory(survivor), "forced-recovery.json"))
		return err
	})
	f.Kill(append(f.ListControllers(), survivor)...)
	command.Wait()
	f.Start(survivor)
	clustertest.WaitUntil(t, "the survivor is forced", func() error {
		result := clustertest.RunCommand(t, "force-recovery", "--seed", survivor.ClientAddress, "--accept-data-loss", "--accept-stale-map")
		if result.ExitCode != 0 && !strings.Contains(result.Stderr, "is its leader") {
			return errors.New(result.Stderr)
		}
		return nil
	})
	f.requireWatchIsEnforced(survivor, keptKey)
}
