package operations

import (
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/operator/verify"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestVerifyPassesUnderTrafficAndMigrations(t *testing.T) {
	c := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	client := c.NewClient()
	const keyCount = 200
	for i := range keyCount {
		require.NoError(t, client.Set(t.Context(), fmt.Sprint("key", i), 0, 0).Err())
	}
	ctx, stopTraffic := context.WithCancel(t.Context())
	var traffic sync.WaitGroup
	defer traffic.Wait()
	defer stopTraffic()
	traffic.Go(func() {
		for i := 0; ctx.Err() == nil; i++ {
			client.Incr(ctx, fmt.Sprint("key", i%keyCount))
		}
	})
	for round := range 4 {
		migration := c.StartMigration("0-3999", 1-round%2)
		report, err := verify.Run(t.Context(), c.Admin, verify.Options{})
		require.NoError(t, err)
		require.NoError(t, report.Check())
		c.WaitForMigration(migration)
	}
	require.Contains(t, c.RunCLI("verify"), fmt.Sprintf("OK: %d keys", keyCount))
}

func TestVerifyReportsDivergedAndStoppedReplicas(t *testing.T) {
	c := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	c.RunCLI("verify")
	follower := c.FindFollowers(0)[0]
	c.Stop(follower)
	result := clustertest.RunCommand(t, "verify", "--seed", c.GetSeed(), "--settle-timeout", "200ms")
	require.NotZero(t, result.ExitCode)
	require.Contains(t, result.Stdout, "of shard 0 could not be read")

	store, err := storage.Open(storage.Options{Directory: filepath.Join(c.GetDataDirectory(follower), "store")})
	require.NoError(t, err)
	store.Apply(effects.AppendPut(nil, 7, []byte("k12345foreign"), []byte("in an owned slot")))
	store.Apply(effects.AppendPut(nil, slot.Count-1, []byte("x"), []byte("in a slot of shard 1")))
	store.FinishEntry(store.GetAppliedIndex())
	require.NoError(t, store.Close())
	c.Start(follower)

	result = clustertest.RunCommand(t, "verify", "--seed", c.GetSeed())
	require.NotZero(t, result.ExitCode)
	require.Contains(t, result.Stdout, "in slots 7,16383")
	require.Contains(t, result.Stdout, "keeps keys of slots 16383, which it neither owns nor moves")
	require.Contains(t, result.Stdout, "stores keys under slots 7 that hash to other slots")
}

func TestNewMarkersKeepSnapshotsInUse(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	address := c.FindLeader(0).ClientAddress
	var ids []api.SnapshotID
	for range 10 {
		ids = append(ids, callFirstShard(t, c, api.OpenSnapshot, api.OpenSnapshotRequest{IsOnAllReplicas: true}).SnapshotID)
		for _, id := range ids {
			_, err := admin.CallNode(t.Context(), c.Admin, address, api.DescribeSnapshot, id)
			require.NoError(t, err, "with %d snapshots", len(ids))
		}
	}
}

func TestNewMarkersKeepSnapshotsWhoseReadersHaveNotArrived(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	address := c.FindFollowers(0)[0].ClientAddress
	var ids []api.SnapshotID
	for range 16 {
		ids = append(ids, callFirstShard(t, c, api.OpenSnapshot, api.OpenSnapshotRequest{IsOnAllReplicas: true}).SnapshotID)
	}
	for _, id := range ids {
		_, err := admin.CallNode(t.Context(), c.Admin, address, api.DescribeSnapshot, id)
		require.NoError(t, err)
	}
}

func TestVerifyPassesAfterReplicasDiscardALongerLog(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	c.RunCLI("verify")
	leader, followers := c.FindLeader(0), c.FindFollowers(0)
	c.Kill(followers[0])
	// Each write is one log entry. The markers of verify's retries must not make up for them.
	client := c.NewClient()
	for index := range 1500 {
		clustertest.WaitUntil(t, "the write succeeds", func() error { return client.Set(t.Context(), "key", index, 0).Err() })
	}
	c.Kill(leader, followers[1])
	c.Start(followers[0])
	retryCommand := func(arguments ...string) {
		clustertest.WaitUntil(t, arguments[0]+" succeeds", func() error {
			if result := clustertest.RunCommand(t, arguments...); result.ExitCode != 0 {
				return fmt.Errorf("the result is %+v", result)
			}
			return nil
		})
	}
	retryCommand("force-recovery", "--seed", followers[0].ClientAddress, "--accept-data-loss")
	c.Start(leader, followers[1])
	retryCommand("verify", "--seed", c.GetSeed())
}
