package archive

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// A restored counter shows every lost or repeated write. Only the recovery may lower it.
func TestEveryListedTimeAroundAForcedRecoveryIsExact(t *testing.T) {
	for name, restartsSurvivor := range map[string]bool{"paused survivor": false, "restarted survivor": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, clustertest.Options{ShardCount: 1})
			c.startArchive()
			valuesByTime := map[string]string{}
			incrementCounter := func(duration time.Duration) {
				for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(rand.N(time.Second)) {
					var value int64
					clustertest.WaitUntil(t, "the counter is written", func() (err error) {
						value, err = c.client.Incr(t.Context(), lowKey).Result()
						return err
					})
					valuesByTime[markTime()] = fmt.Sprint(value)
				}
			}
			incrementCounter(time.Second + rand.N(6*time.Second))
			survivor := c.FindFollowers(0)[0]
			lostNodes := slices.DeleteFunc(c.ListShardNodes(0), func(node *clustertest.Process) bool { return node == survivor })
			if restartsSurvivor {
				c.Kill(survivor)
			} else {
				c.Pause(survivor)
			}
			incrementCounter(time.Second + rand.N(12*time.Second))
			c.Kill(lostNodes...)
			if restartsSurvivor {
				c.Start(survivor)
			} else {
				c.Resume(survivor)
			}
			time.Sleep(5 * time.Second)
			clustertest.RequireSuccess(t, "force-recovery", "--seed", survivor.ClientAddress, "--accept-data-loss")
			c.client = c.NewClient()
			incrementCounter(time.Second + rand.N(12*time.Second))
			c.Start(lostNodes...)
			incrementCounter(5 * time.Second)
			c.waitUntilArchived()
			incrementCounter(time.Second)

			restorable, restoredCount := c.waitUntilArchived().Restorable, 0
			for _, toTime := range slices.Sorted(maps.Keys(valuesByTime)) {
				parsed, err := time.Parse(time.RFC3339Nano, toTime)
				require.NoError(t, err)
				if slices.ContainsFunc(restorable, func(r api.TimeRange) bool { return !parsed.Before(r.First) && !parsed.After(r.Last) }) {
					c.restoreTime(toTime, "--tag", lowKey)
					require.Equal(t, valuesByTime[toTime], c.client.Get(t.Context(), lowKey).Val(), "at %s of %v", toTime, restorable)
					restoredCount++
				}
			}
			require.Positive(t, restoredCount)
		})
	}
}
