//go:build extended

package clients

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestRecommendedSettingsForBlockingCommandsLoseNoElement(t *testing.T) {
	t.Parallel()
	installNodePackages(t)
	cluster := clustertest.Start(t, clustertest.Options{})
	consumers := map[string]*processDriver{
		"ioredis":  startProcessDriver(t, "node", "node/consumer.js", cluster.GetSeed(), "ioredis"),
		"redis-py": startProcessDriver(t, getPython(), "python/consumer.py", cluster.GetSeed(), "redis-py"),
	}
	for _, d := range consumers {
		// The end of the test's context has killed the process.
		t.Cleanup(func() { _ = d.stop() })
		require.Equal(t, "0", d.exchangeLine())
	}
	// With the timeout of 1 s for other commands, each second would leave an abandoned pop.
	time.Sleep(3 * time.Second)
	for key, d := range consumers {
		require.NoError(t, cluster.NewClient().RPush(t.Context(), key, 1, 2, 3, 4, 5).Err())
		clustertest.WaitUntil(t, key+" has all elements", func() error {
			if count := d.exchangeLine(); count != "5" {
				return fmt.Errorf("it has received %s elements, expected 5", count)
			}
			return nil
		})
	}
}
