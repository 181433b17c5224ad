// Package control tests the controller, its clients on the nodes and the operator's commands on real processes.
package control

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

const writerCount = 4

// traffic increments counters through a stock client. Each writer has its own counters, so every
// reply has exactly one right value.
type traffic struct {
	// retriesThrottledWrites is for a test that sets a low import limit.
	retriesThrottledWrites atomic.Bool

	t              *testing.T
	client         *redis.ClusterClient
	cancel         context.CancelFunc
	writers        sync.WaitGroup
	counters       [writerCount]map[string]int64
	operationCount atomic.Int64
}

// startTraffic spreads the writes evenly over slots, and fails the test on any error.
func startTraffic(t *testing.T, cluster *clustertest.Cluster, slots []slot.ID) *traffic {
	ctx, cancel := context.WithCancel(context.Background())
	tr := &traffic{t: t, client: cluster.NewClient(), cancel: cancel}
	t.Cleanup(tr.stop)
	for writer := range writerCount {
		counters := map[string]int64{}
		tr.counters[writer] = counters
		tr.writers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				key := slot.MakeKey(slots[rand.N(len(slots))], fmt.Sprint("counter-", writer))
				counters[key]++
				value, err := tr.client.Incr(context.Background(), key).Result()
				for start := time.Now(); tr.retriesThrottledWrites.Load() && time.Since(start) < clustertest.WaitTimeout &&
					redis.HasErrorPrefix(err, "UNAVAILABLE the shard is overloaded by writes to a moving slot"); {
					time.Sleep(100 * time.Millisecond)
					value, err = tr.client.Incr(context.Background(), key).Result()
				}
				if err != nil || value != counters[key] {
					t.Errorf("INCR %s returned %d and error %v, expected %d", key, value, err, counters[key])
					return
				}
				tr.operationCount.Add(1)
			}
		})
	}
	tr.waitForOperations(2 * len(slots))
	return tr
}

func (tr *traffic) waitForOperations(count int) {
	expected := tr.operationCount.Load() + int64(count)
	clustertest.WaitUntil(tr.t, "writes succeed", func() error {
		require.False(tr.t, tr.t.Failed())
		return expectf(tr.operationCount.Load() >= expected, "%d of %d operations", tr.operationCount.Load(), expected)
	})
}

func (tr *traffic) stop() {
	tr.cancel()
	tr.writers.Wait()
}

// verify stops the writers and reads every counter back.
func (tr *traffic) verify() {
	tr.waitForOperations(100)
	tr.stop()
	for _, counters := range tr.counters {
		for key, expected := range counters {
			value, err := tr.client.Get(context.Background(), key).Int64()
			require.NoError(tr.t, err)
			require.Equal(tr.t, expected, value, key)
		}
	}
}

// listSlots returns count slots, the given stride apart.
func listSlots(count, stride int) (ids []slot.ID) {
	for index := range count {
		ids = append(ids, slot.ID(index*stride))
	}
	return ids
}

func expectf(isTrue bool, format string, arguments ...any) error {
	if isTrue {
		return nil
	}
	return fmt.Errorf(format, arguments...)
}

// runJSON runs a command line, given as one string, and decodes its report.
func runJSON[T any](t *testing.T, cluster *clustertest.Cluster, commandLine string) (report T) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(cluster.RunCLI(append(strings.Fields(commandLine), "--json")...)), &report))
	return report
}

func requireRefusal(t *testing.T, cluster *clustertest.Cluster, commandLine, expectedMessage string) {
	t.Helper()
	clustertest.RequireFailure(t, expectedMessage, append(strings.Fields(commandLine), "--seed", cluster.GetSeed())...)
}

func waitForStatus(t *testing.T, cluster *clustertest.Cluster, description string, isExpected func(api.ClusterStatus) bool) (status api.ClusterStatus) {
	t.Helper()
	clustertest.WaitUntil(t, description, func() (err error) {
		if status, err = cluster.Admin.GetStatus(t.Context()); err != nil {
			return err
		}
		return expectf(isExpected(status), "status is %+v", status)
	})
	return status
}

func findControllerLeader(t *testing.T, cluster *clustertest.Cluster) *clustertest.Process {
	for _, controller := range waitForStatus(t, cluster, "the controller answers", func(api.ClusterStatus) bool { return true }).Controllers {
		if controller.IsLeader {
			return cluster.FindProcess(controller.Address)
		}
	}
	require.FailNow(t, "the status names no controller leader")
	return nil
}

// waitForRedirect waits until node redirects a read of slot id to the current leader of shard.
func waitForRedirect(t *testing.T, cluster *clustertest.Cluster, node *clustertest.Process, id slot.ID, shard int) {
	t.Helper()
	client := cluster.NewNodeClient(node)
	clustertest.WaitUntil(t, "the redirect names the leader", func() error {
		err := client.Get(t.Context(), slot.MakeKey(id, "")).Err()
		return expectf(fmt.Sprint(err) == fmt.Sprintf("MOVED %d %s", id, cluster.FindLeader(shard).ClientAddress), "GET returned %v", err)
	})
}
