package migration

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// TestNewLeadersStartWarm moves a slot that is only read, in tables that bypass the cache. Warming has
// time limits, so a round may end cold on a busy machine; each migration makes the replicas cold again.
func TestNewLeadersStartWarm(t *testing.T) {
	t.Parallel()
	const id, keyCount, valueBytes, hotKeyCount = slot.ID(7), 6000, 1024, 200
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	client := cluster.NewClient()
	hash := largeHash{key: slot.MakeKey(id, "hash"), fieldCount: keyCount, valueBytes: valueBytes}
	hash.loadFields(t, client)
	readHotKeys := func(shard int) (missCount int) {
		node := cluster.NewNodeClient(cluster.FindLeader(shard))
		getMissCount := func() int {
			count, err := strconv.Atoi(node.InfoMap(t.Context(), "storage").Item("Storage", "storage_cache_misses"))
			require.NoError(t, err)
			return count
		}
		missCount = -getMissCount()
		for number := range 2 * hotKeyCount {
			name, expected := hash.formatField(number % hotKeyCount * (keyCount / hotKeyCount))
			value, err := client.HGet(t.Context(), hash.key, name).Result()
			require.NoError(t, err)
			require.Equal(t, expected, value)
		}
		return missCount + getMissCount()
	}
	owner := 0
	readHotKeys(owner)
	clustertest.WaitUntil(t, "a destination and its next leader are warm", func() error {
		owner = 1 - owner
		cluster.Migrate(fmt.Sprint(id), owner)
		afterCutover := readHotKeys(owner)
		cluster.RunCLI("shard", "transfer-leadership", strconv.Itoa(owner))
		if afterTransfer := readHotKeys(owner); max(afterCutover, afterTransfer) > hotKeyCount/10 {
			return fmt.Errorf("%d keys caused %d cache misses after the cutover and %d after the transfer", hotKeyCount, afterCutover, afterTransfer)
		}
		return nil
	})
}
