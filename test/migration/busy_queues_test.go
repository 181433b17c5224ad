package migration

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

func TestQueuesThatAlwaysHaveAWokenClientDelayNoCutover(t *testing.T) {
	if !simulator.IsActive() {
		t.Skip("the duration is that of the virtual clock")
	}
	const queueCount, clientCount = 12, 4
	// A woken client waits for the lock behind the scripts that have already started.
	const pushScript = "for i = 1, 20000 do end return redis.call('RPUSH', KEYS[1], 'job')"
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	ctx, cancel := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer cancel()
	var popCount atomic.Int64
	for index := range queueCount * clientCount {
		client, key := cluster.NewClient(), slot.MakeKey(slot.ID(index%queueCount), "queue")
		clients.Go(func() {
			for ctx.Err() == nil {
				client.Eval(ctx, pushScript, []string{key})
			}
		})
		for range 3 {
			clients.Go(func() {
				for ctx.Err() == nil {
					if client.BLPop(ctx, time.Second, key).Err() == nil {
						popCount.Add(1)
					}
				}
			})
		}
	}
	time.Sleep(200 * time.Millisecond)
	require.Greater(t, popCount.Load(), int64(queueCount*clientCount))
	started := cluster.StartMigration("0-99", 1)
	var listed []api.Migration
	for deadline := time.Now().Add(time.Second); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		var err error
		listed, err = cluster.Admin.ListMigrations(ctx, started.ID)
		if require.NoError(t, err); listed[0].State == api.MigrationSucceeded {
			return
		}
	}
	require.Failf(t, "the migration has not succeeded within 1 s", "%+v", listed[0])
}
