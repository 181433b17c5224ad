//go:build extended

package importexport

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestFinishIgnoresASourceHashWhoseFieldsHaveAllExpired(t *testing.T) {
	t.Parallel()
	source := startServer(t, t.TempDir())
	source.run(t, "debug", "set-active-expire", 0)
	source.run(t, "hset", "expired", "token", 1)
	source.run(t, "hset", "lost", "token", 1, "player", 2)
	live := startImport(t, clustertest.Start(t, clustertest.Options{}), source.address)
	live.waitForWrites(source.Client)
	for _, key := range []string{"expired", "lost"} {
		source.run(t, "hpexpire", key, 1000, "fields", 1, "token")
		live.waitForWrites(source.Client)
		// The destination deletes "expired" by itself once an interrupted --finish has restored its expiry time.
		require.NoError(t, live.runImportSlot("write", key, live.readImportID(key), "del", key).Err())
	}
	time.Sleep(time.Second)
	require.Equal(t, "hash", source.run(t, "type", "expired"))
	output := live.finish().Stderr
	require.Contains(t, output, `"lost"`)
	require.Contains(t, output, "found 1 differences")
}

func TestRepairCopiesAKeyThatWasWrittenAfterItExpiredAtTheDestination(t *testing.T) {
	t.Parallel()
	source, proxy := startServer(t, t.TempDir()), startRecordingProxy(t)
	source.run(t, "rpush", "cart", "sword")
	source.run(t, "expire", "cart", 3600)
	live := startImport(t, proxy.cluster, source.address)
	live.waitForWrites(source.Client)
	live.kill()
	proxy.setFilter(func(args []string) bool { return slices.Contains(args, "PEXPIREAT") })
	clustertest.RequireFailure(t, "REJECTED", "import", "live", "--finish", "--seed", proxy.seed, "--source", source.address, "--dir", live.getDirectory())
	require.NoError(t, live.runImportSlot("write", "cart", live.readImportID("cart"), "del", "cart").Err())
	source.run(t, "lset", "cart", 0, "shield")
	require.Contains(t, live.finish().Stderr, "found 1 differences")
	live.requireFinish("--repair")
	require.Equal(t, []string{"shield"}, live.destination.LRange(t.Context(), "cart", 0, -1).Val())
}

func TestFinishIgnoresAStreamThatExpiresDuringIt(t *testing.T) {
	t.Parallel()
	for _, commandName := range []string{"XPENDING", "SETID"} {
		t.Run(commandName, func(t *testing.T) {
			ctx, source, proxy := t.Context(), startServer(t, t.TempDir()), startRecordingProxy(t)
			live := startImport(t, proxy.cluster, source.address)
			for _, key := range []string{"expiring", "orders"} {
				source.run(t, "xadd", key, "1-1", "a", 1)
				source.run(t, "xgroup", "create", key, "billing", "1-1", "entriesread", 1)
				live.waitForWrites(source.Client)
				require.NoError(t, live.runImportSlot("write", key, live.readImportID(key), "xgroup", "setid", key, "billing", "1-1", "entriesread", 0).Err())
			}
			live.kill()
			var hasExpired atomic.Bool
			proxy.setFilter(func(args []string) bool {
				if slices.Contains(args, commandName) && slices.Contains(args, "expiring") && !hasExpired.Swap(true) {
					// An expiration is a DEL in the replication stream.
					assert.NoError(t, live.runImportSlot("write", "expiring", live.readImportID("expiring"), "del", "expiring").Err())
					assert.NoError(t, source.Del(ctx, "expiring").Err())
				}
				return false
			})
			clustertest.RequireSuccess(t, "import", "live", "--finish", "--seed", proxy.seed, "--source", source.address, "--dir", live.getDirectory())
			require.True(t, hasExpired.Load())
			groups, err := live.destination.XInfoGroups(ctx, "orders").Result()
			require.NoError(t, err)
			require.EqualValues(t, 1, groups[0].EntriesRead)
		})
	}
}
