package clients

import (
	"fmt"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

const (
	movingSlots  = "0-99"
	cutoverCount = 7
	// incrementScript is the same in node/counters.js.
	incrementScript = "return redis.call('INCR', KEYS[1])"
	// progressCount is enough increments for a driver to use each kind of request.
	progressCount = 10
)

// counterKeys lie in moving slots, and in slots that stay on each of the two shards.
var counterKeys = []string{
	slot.MakeKey(0, "counter"), slot.MakeKey(50, "counter"), slot.MakeKey(99, "counter"),
	slot.MakeKey(100, "counter"), slot.MakeKey(16000, "counter"),
}

// driver increments each of counterKeys in its own loop, and checks every reply.
// At first it cycles through a plain command, a transaction, a pipeline and a
// script, and any error fails it.
type driver interface {
	// tolerateFaults switches to ONCE, which is retried after any error.
	tolerateFaults()
	// stop returns the first failure.
	stop() error
}

// runScenario moves slots back and forth, then kills the leader of the shard that has them.
func runScenario(t *testing.T, startDriver func(seed string) driver) {
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	observer, d := cluster.NewClient(), startDriver(cluster.GetSeed())
	defer func() { require.NoError(t, d.stop()) }()
	for index := range cutoverCount {
		waitForProgress(t, observer)
		cluster.Migrate(movingSlots, (index+1)%2)
	}
	waitForProgress(t, observer)
	d.tolerateFaults()
	waitForProgress(t, observer)
	cluster.Kill(cluster.FindLeader(1))
	waitForProgress(t, observer)
}

func waitForProgress(t *testing.T, observer *redis.ClusterClient) {
	t.Helper()
	for _, key := range counterKeys {
		expected := int64(0)
		clustertest.WaitUntil(t, "counter "+key+" advances", func() error {
			value, err := observer.IncrBy(t.Context(), key, 0).Result()
			if err != nil {
				observer.ReloadState(t.Context())
				return err
			}
			if expected == 0 {
				expected = value + progressCount
			}
			if value < expected {
				return fmt.Errorf("value is %d, expected %d", value, expected)
			}
			return nil
		})
	}
}
