package shardstreams

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

const writerCount = 16

func TestMain(m *testing.M) { clustertest.SimulateTests(m) }

// newRequest has a deadline that asserts no timing. The simulation checks the default one.
func newRequest(isWrite bool, commands ...[]string) shardclient.Request {
	request := shardclient.Request{
		Slot: slot.HashKey([]byte(commands[0][1])), CommandCount: len(commands), IsWrite: isWrite, AllowsFollower: !isWrite,
		Deadline: time.Now().Add(clustertest.WaitTimeout),
	}
	for _, command := range commands {
		request.Payload = wire.AppendCommand(request.Payload, command...)
	}
	return request
}

// workload has one writer for each counter, so it knows every result in advance.
type workload struct {
	t      *testing.T
	client *shardclient.Client
	counts [writerCount]atomic.Int64

	mutex       sync.Mutex
	maxDuration time.Duration
}

func (w *workload) checkResults(request shardclient.Request, expected string) bool {
	start := time.Now()
	result, err := w.client.Execute(context.Background(), request)
	w.mutex.Lock()
	w.maxDuration = max(w.maxDuration, time.Since(start))
	w.mutex.Unlock()
	return assert.NoError(w.t, err) && assert.Equal(w.t, expected, string(result.Payload))
}

func (w *workload) runWriter(ctx context.Context, index int) {
	key := fmt.Sprint("list:", index)
	measure, push := []string{"LLEN", key}, []string{"RPUSH", key, "item"}
	for length := 0; ctx.Err() == nil; length += 3 {
		transaction := newRequest(true, push, measure)
		transaction.Mode = wire.ModeTransaction
		if !w.checkResults(newRequest(true, measure, push, measure, push), fmt.Sprintf(":%d\r\n:%d\r\n:%[2]d\r\n:%d\r\n", length, length+1, length+2)) ||
			!w.checkResults(transaction, fmt.Sprintf("*2\r\n:%d\r\n:%[1]d\r\n", length+3)) ||
			!w.checkResults(newRequest(false, measure), fmt.Sprintf(":%d\r\n", length+3)) {
			return
		}
		w.counts[index].Add(1)
		time.Sleep(time.Duration(index) * time.Millisecond)
	}
}

// waitForProgress returns once every writer has started and finished a round.
func (w *workload) waitForProgress() {
	var before [writerCount]int64
	for index := range before {
		before[index] = w.counts[index].Load()
	}
	clustertest.WaitUntil(w.t, "every writer proceeds", func() error {
		for index, count := range before {
			if w.counts[index].Load() < count+2 && !w.t.Failed() {
				return fmt.Errorf("writer %d is waiting", index)
			}
		}
		return nil
	})
}

func TestEveryResultIsExactThroughFailoversAndCutovers(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2, UsesProxies: true})
	w := &workload{t: t, client: cluster.NewShardClient(cluster.GetSeed())}
	ctx, stop := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	for index := range writerCount {
		writers.Go(func() { w.runWriter(ctx, index) })
	}

	type processAction = func(...*clustertest.Process)
	failLeader := func(inject, heal processAction) func() {
		return func() {
			leader := cluster.FindLeader(0)
			inject(leader)
			w.waitForProgress()
			heal(leader)
		}
	}
	for _, fault := range []struct {
		name string
		run  func()
	}{
		{"no fault", func() {}},
		{"cutover", func() { cluster.Migrate("0-3999", 1) }},
		{"stopped leader", failLeader(cluster.Stop, cluster.Start)},
		{"killed leader", failLeader(cluster.Kill, cluster.Start)},
		{"paused leader", failLeader(cluster.Pause, cluster.Resume)},
		{"isolated leader", failLeader(cluster.Isolate, func(...*clustertest.Process) { cluster.Network.Heal() })},
		{"both leaders paused in a migration", func() {
			leaders := []*clustertest.Process{cluster.FindLeader(0), cluster.FindLeader(1)}
			migration := cluster.StartMigration("0-3999", 0)
			cluster.Pause(leaders...)
			w.waitForProgress()
			cluster.Resume(leaders...)
			cluster.WaitForMigration(migration)
		}},
		{"paused leader without controllers", func() {
			cluster.Kill(cluster.ListControllers()...)
			failLeader(cluster.Pause, cluster.Resume)()
		}},
	} {
		cluster.WaitUntilReady()
		fault.run()
		w.waitForProgress()
		w.mutex.Lock()
		t.Logf("%s: longest call %v, %+v", fault.name, w.maxDuration.Round(time.Millisecond), w.client.GetStats())
		w.maxDuration = 0
		w.mutex.Unlock()
	}
	require.NotZero(t, w.client.GetStats().FenceCount)
}

func TestLargeValueTravelsInChunks(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	client := cluster.NewShardClient(cluster.GetSeed())
	for _, byteCount := range []int{wire.MaxChunkBytes, 300_000, wire.InitialReplyCredit, 20 << 20} {
		value := strings.Repeat("0123456", byteCount/7)
		_, err := client.Execute(t.Context(), newRequest(true, []string{"SET", "key", value}))
		require.NoError(t, err)
		result, err := client.Execute(t.Context(), newRequest(false, []string{"EXISTS", "key"}, []string{"GET", "key"}))
		require.NoError(t, err)
		if result.Stream != nil {
			rest, err := io.ReadAll(result.Stream)
			require.NoError(t, err)
			result.Payload = append(result.Payload, rest...)
		}
		require.True(t, bytes.Equal(fmt.Appendf(nil, ":1\r\n$%d\r\n%s\r\n", len(value), value), result.Payload), "value of %d bytes", len(value))
	}
}
