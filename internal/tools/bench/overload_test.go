package bench_test

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/tools/bench"
	"github.com/slotkv/slotkv/internal/tools/bench/workload"
)

const overloadReply = "-UNAVAILABLE the shard is overloaded; the command was not executed\r\n"

// runOverload applies hotBehavior to the purchases in the hot slots.
func runOverload(t *testing.T, hotBehavior behavior) (*bench.Report, bench.OverloadResult) {
	server := startFakeServer(t)
	overload := &bench.Overload{
		Rate: 5000, ConnectionCount: 2, PoolTimeout: 50 * time.Millisecond, Duration: time.Second, RecoveryDuration: time.Millisecond,
	}
	// The first calls may be of the other traffic, which uses the hot slots until the scenario starts.
	const unaffectedCallCount = 20
	var hotCallCount atomic.Int64
	server.behavior = func(server *fakeServer, args []string) []byte {
		if args[0] == "EVALSHA" && slot.HashKey([]byte(args[3])) == 0 && hotCallCount.Add(1) > unaffectedCallCount {
			return hotBehavior(server, args)
		}
		return server.execute(args...)
	}
	config := newConfig(server, "purchase", nil)
	config.Workload.Slots, config.Rate, config.Scenarios = slot.NewSet(0, 1, 2), 200, []bench.Scenario{overload}
	config.ToleratesFaults = true
	require.NoError(t, overload.Validate(&config))
	report := runBench(t, server, config)
	return report, report.Scenarios[0].Result.(bench.OverloadResult)
}

func TestOverloadCountsRefusalsAndPoolTimeouts(t *testing.T) {
	refuse := applyOccasionally("EVALSHA", func(*fakeServer, []string) []byte {
		time.Sleep(5 * time.Millisecond)
		return []byte(overloadReply)
	})
	report, result := runOverload(t, refuse)
	require.NoError(t, report.Check(), report.WrongAnswers)
	require.Zero(t, report.FailedCount)
	require.Equal(t, slot.NewSet(0), result.Slots)
	require.Positive(t, result.Hot.Count)
	require.Positive(t, result.Hot.RefusalCount)
	require.Positive(t, result.Hot.PoolTimeoutCount)
	require.GreaterOrEqual(t, result.Refusals.P50, 5.0)
	require.Positive(t, result.Other.Count)
	require.Zero(t, result.Other.RefusalCount)
}

func TestOverloadDetectsRefusedWriteThatApplied(t *testing.T) {
	report, _ := runOverload(t, applyOccasionally("EVALSHA", executeAndReplyWith(overloadReply)))
	require.ErrorContains(t, report.Check(), "wrong answers")
}

func TestLoadAndReadBackRepeatRefusedCommands(t *testing.T) {
	server, random := startFakeServer(t), rand.New(rand.NewPCG(1, 1))
	server.behavior = func(server *fakeServer, args []string) []byte {
		if args[0] != "SCRIPT" && !server.isInExec && random.IntN(10) == 0 {
			return []byte(overloadReply)
		}
		return server.execute(args...)
	}
	for _, config := range []bench.Config{newConfig(server, "players", nil), newFullSizeConfig(server, workload.ShapeHash, nil)} {
		config.Scenarios, config.ToleratesFaults = nil, true
		report := runBench(t, server, config)
		require.NoError(t, report.Check(), report.WrongAnswers)
		require.Equal(t, report.Load.RecordCount, report.ReadBack.RecordCount)
	}
}

func TestOverloadReportsConnectionLimit(t *testing.T) {
	server := startFakeServer(t)
	server.update(func() { server.refusesPing = true })
	config := newConfig(server, "get", nil)
	config.Workload.Slots, config.Rate = slot.NewSet(0, 1), 100
	config.Scenarios = []bench.Scenario{&bench.Overload{Rate: 100, ConnectionCount: 20, PoolTimeout: time.Second}}
	_, err := bench.Run(t.Context(), connect(t, server), config)
	require.ErrorContains(t, err, "max number of clients reached")
}

func TestSurgeBeyondCapacityDoesNotRecover(t *testing.T) {
	server := startFakeServer(t)
	server.behavior = func(server *fakeServer, args []string) []byte {
		time.Sleep(2 * time.Millisecond)
		return server.execute(args...)
	}
	config := newConfig(server, "get", nil)
	config.Rate, config.Scenarios = 50, []bench.Scenario{&bench.Surge{Factor: 20, Duration: 500 * time.Millisecond}}
	report := runBench(t, server, config)
	require.NoError(t, report.Check())
	require.Greater(t, report.FindPhase(bench.PhaseEvent).All.Count, int64(250))
	result := report.Scenarios[0].Result.(bench.SurgeResult)
	require.False(t, result.Recovery.IsRecovered)
	require.GreaterOrEqual(t, result.Recovery.Seconds, 0.5)
}

func TestOpenLoopReportsThrottledWrites(t *testing.T) {
	const throttleReply = "-UNAVAILABLE the shard is overloaded by writes to a moving slot; the command was not executed\r\n"
	for isApplied, refuse := range map[bool]behavior{
		false: func(*fakeServer, []string) []byte { return []byte(throttleReply) }, true: executeAndReplyWith(throttleReply),
	} {
		server := startFakeServer(t)
		config := newConfig(server, "purchase", applyOccasionally("EVALSHA", refuse))
		config.Rate = 5000
		report := runBench(t, server, config)
		require.Positive(t, report.ThrottledCount)
		require.Positive(t, report.MaxThrottledMillis)
		require.Equal(t, isApplied, report.WrongAnswerCount > 0)
	}
}
