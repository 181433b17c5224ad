//go:build extended

package importexport

import (
	"os"
	"testing"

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
