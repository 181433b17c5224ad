//go:build extended

package importexport

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestStreamFeaturesOfRedisAreTranslatedOrReported(t *testing.T) {
	t.Parallel()
	require.NotEmpty(t, os.Getenv("REDIS_SERVER"), "REDIS_SERVER must name the redis-server of Redis 8.8")
	source := startServerExecutable(t, os.Getenv("REDIS_SERVER"), t.TempDir())
	runLines := func(lines ...string) {
		for _, line := range lines {
			source.run(t, toArguments(line)...)
		}
	}
	runLines("xadd s 1-0 a 1", "xadd s 2-0 a 2", "xadd s 3-0 a 3", "xgroup create s g 0", "xreadgroup group g c streams s >",
		"xnack s g fail ids 1 2-0", "xadd s idmp producer first * a 4")
	live := startImport(t, clustertest.Start(t, clustertest.Options{}), source.address)
	runLines("xadd other 1-0 a 1")
	live.waitForWrites(source.Client)
	runLines("xadd s keepref maxlen 10 idmpauto producer * a 5", "xadd s idmp producer second * a 6", "xcfgset s idmp-duration 50",
		"xdelex s ids 1 1-0", "xdelex other keepref ids 1 1-0")
	live.waitForWrites(source.Client)
	require.Contains(t, live.readLog(), `idempotent producers: "s"`)
	require.Equal(t, source.run(t, "xrange", "s", "-", "+"), live.readFenced("xrange", "s", "-", "+").Val())
	require.Equal(t, int64(0), live.readFenced("xlen", "other").Val())

	runLines("xackdel s g ids 1 3-0")
	require.Contains(t, live.finish().Stderr, `unsupported: command XACKDEL: "s"`)
	live.requireFinish("--restart")
	require.Equal(t, map[string]int64{"": 1, "c": 1}, live.destination.XPending(t.Context(), "s", "g").Val().Consumers)
}

func TestLargeDeliveryIsImported(t *testing.T) {
	t.Parallel()
	const entryCount = 70_000
	source := startServer(t, t.TempDir())
	source.run(t, "eval", "for i = 1, ARGV[1] do redis.call('xadd', KEYS[1], '*', 'n', i) end return 1", 1, "s", entryCount)
	source.run(t, toArguments("xgroup create s g 0")...)
	live := startImport(t, clustertest.Start(t, clustertest.Options{}), source.address)
	live.waitForWrites(source.Client)
	source.run(t, "eval", "return #redis.call('xreadgroup', 'group', 'g', 'c', 'streams', KEYS[1], '>')", 1, "s")
	live.requireFinish()
	require.EqualValues(t, entryCount, live.destination.XPending(t.Context(), "s", "g").Val().Count)
}

func TestFinishCopiesTheReadCounterOfAGroup(t *testing.T) {
	t.Parallel()
	source := startServer(t, t.TempDir())
	for _, line := range []string{"xadd orders 1-1 a 1", "xadd orders 2-1 a 2", "xgroup create orders billing 0", "xreadgroup group billing first count 1 streams orders >"} {
		source.run(t, toArguments(line)...)
	}
	live := startImport(t, clustertest.Start(t, clustertest.Options{}), source.address)
	live.waitForWrites(source.Client)
	// Redis 7.2 leaves the counter behind the position in this way.
	require.NoError(t, live.runImportSlot("write", "orders", live.readImportID("orders"), "xgroup", "setid", "orders", "billing", "1-1", "entriesread", 0).Err())
	live.requireFinish()
	groups, err := live.destination.XInfoGroups(t.Context(), "orders").Result()
	require.NoError(t, err)
	require.EqualValues(t, 1, groups[0].Lag)
}

func TestFinishCopiesTheDeliveriesThatTheSourceDoesNotReplicate(t *testing.T) {
	t.Parallel()
	ctx, source := t.Context(), startServer(t, t.TempDir())
	live := startImport(t, clustertest.Start(t, clustertest.Options{}), source.address)
	live.waitForLog("following")
	for _, key := range []string{"orders", "trimmed"} {
		for _, line := range []string{
			"xadd %s 1-1 a 1", "xadd %s 2-1 a 2", "xgroup create %s billing 0", "xreadgroup group billing first streams %s >",
			"xclaim %s billing first 0 1-1 2-1 idle 3600000 justid", "xreadgroup group billing first count 1 streams %s 0", "xreadgroup group billing idle streams %s 0",
		} {
			source.run(t, toArguments(fmt.Sprintf(line, key))...)
		}
	}
	source.run(t, "xdel", "trimmed", "1-1")
	live.waitForWrites(source.Client)
	require.Contains(t, live.finish().Stderr, "found 1 differences")
	live.requireFinish("--repair")
	for _, key := range []string{"orders", "trimmed"} {
		pending, err := live.destination.XPendingExt(ctx, &redis.XPendingExtArgs{Stream: key, Group: "billing", Start: "-", End: "+", Count: 10}).Result()
		require.NoError(t, err)
		require.Len(t, pending, 2)
		require.Equal(t, []int64{2, 1}, []int64{pending[0].RetryCount, pending[1].RetryCount}, key)
		require.Greater(t, pending[1].Idle-pending[0].Idle, 30*time.Minute, key)
		require.Len(t, live.destination.XInfoConsumers(ctx, key, "billing").Val(), 2, key)
	}
}
