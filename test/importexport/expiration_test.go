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
		require.NoError(t, live.runImportSlot("write", key, live.readImportID(key), "del", key).Err())
	}
	time.Sleep(time.Second)
	require.Equal(t, "hash", source.run(t, "type", "expired"))
	output := live.finish("--compare-all").Stderr
	require.Contains(t, output, `"lost"`)
	require.Contains(t, output, "found 1 differences")
}

func TestExpiredKeysAndFieldsStayUntilTheSourceDeletesThem(t *testing.T) {
	t.Parallel()
	source := startServer(t, t.TempDir())
	live := startImport(t, clustertest.Start(t, clustertest.Options{}), source.address)
	live.waitForWrites(source.Client)
	live.kill()
	// Each expiry time has passed when the importer applies it.
	source.run(t, "eval", `
		local large = string.rep('x', 600000)
		redis.call('set', 'small', 'x', 'px', 50) redis.call('set', 'large', large, 'px', 50) redis.call('set', 'got', 'x') redis.call('getex', 'got', 'px', 50)
		redis.call('rpush', 'cart', 'sword') redis.call('pexpire', 'cart', 50) redis.call('lset', 'cart', 0, 'shield')
		redis.call('hset', 'hash', 'a', 1) redis.call('hpexpire', 'hash', 50, 'fields', 1, 'a') redis.call('hsetex', 'hash', 'px', 50, 'fields', 1, 'b', 2)
		redis.call('restore', 'restored', 50, redis.call('dump', 'hash'))
		for _, key in ipairs({'small', 'large', 'got', 'cart', 'restored'}) do redis.call('persist', key) end
		for _, key in ipairs({'hash', 'restored'}) do redis.call('hpersist', key, 'fields', 2, 'a', 'b') end
		return 1`, 0)
	time.Sleep(100 * time.Millisecond)
	live.requireFinish()
	require.Equal(t, []string{"shield"}, live.destination.LRange(t.Context(), "cart", 0, -1).Val())
	requireSameContents(t, readContents(t, source.Client), live.destination)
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
			clustertest.RequireSuccess(t, "import", "live", "--finish", "--compare-all", "--seed", proxy.seed, "--source", source.address, "--dir", live.getDirectory())
			require.True(t, hasExpired.Load())
			groups, err := live.destination.XInfoGroups(ctx, "orders").Result()
			require.NoError(t, err)
			require.EqualValues(t, 1, groups[0].EntriesRead)
		})
	}
}
