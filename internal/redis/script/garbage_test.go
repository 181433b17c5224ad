package script

import (
	"runtime/debug"
	"runtime/metrics"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/resp"
)

func TestOnlyAScriptThatAllocatesMegabytesWaitsForTheCollector(t *testing.T) {
	countCollections := func(source string) uint64 {
		sample := []metrics.Sample{{Name: "/gc/cycles/forced:gc-cycles"}}
		metrics.Read(sample)
		initialCount := sample[0].Value.Uint64()
		require.Equal(t, ":1|", runSource(source, generousLimits, resp.Protocol2))
		metrics.Read(sample)
		return sample[0].Value.Uint64() - initialCount
	}
	const copyingScript = "local text = string.rep('x', 1e6) for i = 1, 40 do local copy = text .. i end return 1"
	require.Zero(t, countCollections(copyingScript))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(1))
	require.Zero(t, countCollections("for i = 1, 1e5 do end return 1"))
	require.EqualValues(t, maxIneffectiveCollectionCount, countCollections(copyingScript))
}

func TestAllocationsOfLargeRunsAddUp(t *testing.T) {
	var pacer garbagePacer
	for _, byteCount := range []int{minCarriedBytes, 1000, minCarriedBytes, 1000} {
		pacer.recordAllocation(byteCount)
		pacer.startRun()
	}
	require.Equal(t, 2*minCarriedBytes, pacer.uncheckedBytes)
}
