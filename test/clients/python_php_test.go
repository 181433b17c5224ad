//go:build extended

package clients

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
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
	for name, change := range map[string]func(){
		"a cutover":         func() { cluster.Migrate(movingSlots, 1-cluster.FindOwner(0).Shard) },
		"a leader's change": func() { cluster.RunCLI("shard", "transfer-leadership", fmt.Sprint(cluster.FindOwner(0).Shard)) },
	} {
		// A redirect fails every attempt, and an unplanned election or a stall only one.
		clustertest.WaitUntil(t, "transactions follow "+name, func() error {
			cluster.WaitUntilReady()
			drivers := []*processDriver{
				startProcessDriver(t, getPython(), "python/transactions.py", cluster.GetSeed(), slot.MakeKey(0, rand.Text())),
				startProcessDriver(t, "php", "php/transactions.php", cluster.GetSeed(), slot.MakeKey(0, rand.Text())),
			}
			for _, d := range drivers {
				defer func() { require.NoError(t, d.stop()) }()
			}
			for round, expected := range []string{"2 0", "4 0", "6 0"} {
				if round == 1 {
					change()
				}
				for _, d := range drivers {
					if line := d.exchangeLine(); line != expected {
						return fmt.Errorf("%s printed %q, expected %q", d.process.Args[1], line, expected)
					}
				}
			}
			return nil
		})
	}
}
