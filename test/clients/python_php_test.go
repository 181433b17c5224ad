//go:build extended

package clients

import (
	"cmp"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// getPython returns an interpreter that has redis-py.
func getPython() string { return cmp.Or(os.Getenv("PYTHON"), "python3") }

func TestRedisPy(t *testing.T) {
	runScenario(t, func(seed string) driver {
		return startProcessDriver(t, getPython(), append([]string{"python/counters.py", seed}, counterKeys...)...)
	})
}

// These clients send nothing but transactions, so no other command corrects their map.
func TestTransactionsOfRedisPyAndPHPRedisGetNoRedirect(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	drivers := map[string]*processDriver{
		"redis-py": startProcessDriver(t, getPython(), "python/transactions.py", cluster.GetSeed(), counterKeys[0]),
		"phpredis": startProcessDriver(t, "php", "php/transactions.php", cluster.GetSeed(), counterKeys[1]),
	}
	for round, change := range []func(){
		func() {},
		func() { cluster.Migrate(movingSlots, 1) },
		func() { cluster.RunCLI("shard", "transfer-leadership", "1") },
		func() { cluster.Migrate(movingSlots, 0) },
		func() { cluster.RunCLI("shard", "transfer-leadership", "0") },
	} {
		change()
		cluster.WaitUntilReady()
		for name, d := range drivers {
			require.Equal(t, fmt.Sprint(2*(round+1), " 0"), d.exchangeLine(), "%s in round %d", name, round)
		}
	}
	for _, d := range drivers {
		require.NoError(t, d.stop())
	}
}
