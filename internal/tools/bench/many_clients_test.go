package bench_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/tools/bench"
	"github.com/slotkv/slotkv/internal/tools/bench/stockclient"
	"github.com/slotkv/slotkv/internal/tools/bench/traffic"
	"github.com/slotkv/slotkv/internal/tools/bench/workload"
)

func TestClientsCoverAllSlotsAndShareNoOrderOrLeaderboardSlot(t *testing.T) {
	const clientCount, shardCount = 40, 60
	server := startFakeServer(t)
	var playerSlots, firstSlots, boardSlots slot.Set
	for index := range clientCount {
		config := newConfig(server, "players", nil)
		config.Workload.RecordCount, config.ClientCount, config.ClientIndex = slot.Count, clientCount, index
		session, err := bench.NewSession(t.Context(), connect(t, server), config)
		require.NoError(t, err)
		shards := map[int]bool{}
		var operation workload.Operation
		for nextLoad := session.Workload.NewLoadSource(); nextLoad(&operation, nil); {
			switch name := operation.String(); {
			case strings.Contains(name, "player:"):
				if len(shards) == 0 {
					firstSlots.Add(operation.Slot)
				}
				playerSlots.Add(operation.Slot)
				shards[int(operation.Slot)*shardCount/slot.Count] = true
			case strings.Contains(name, "board:"):
				boardSlots.Add(operation.Slot)
			}
		}
		require.Len(t, shards, shardCount, "client %d", index)
	}
	require.Equal(t, []int{slot.Count, clientCount, clientCount}, []int{playerSlots.Len(), firstSlots.Len(), boardSlots.Len()})
}

func TestInterruptedLoadResumes(t *testing.T) {
	const playerCount, interruptedCount = 80, 70
	server, loadedCount := startFakeServer(t), 0
	loadUpTo := func(limit int, seed uint64) (*bench.Report, error) {
		server.update(func() {
			loadedCount = 0
			server.behavior = func(server *fakeServer, args []string) []byte {
				if args[0] == "SET" && strings.HasSuffix(args[1], ":wallet") {
					if loadedCount++; loadedCount > limit {
						return []byte("-ERR interrupted\r\n")
					}
				}
				return server.execute(args...)
			}
		})
		config := withoutTraffic(newFullSizeConfig(server, workload.ShapeStrings, nil))
		config.Workload.RecordCount, config.Workload.Seed, config.ReusesData, config.ConnectionCount = playerCount, seed, true, 1
		return bench.Run(t.Context(), connect(t, server), config)
	}
	_, err := loadUpTo(interruptedCount, 1)
	require.ErrorContains(t, err, "the load failed")

	// The read-back compares every byte with the data of the first seed.
	report, err := loadUpTo(playerCount/4, 2)
	require.NoError(t, err)
	require.NoError(t, report.Check(), "%q", report.WrongAnswers)
	require.Equal(t, report.Load.RecordCount, report.ReadBack.RecordCount)
	require.False(t, report.IsDataReused)

	report, err = loadUpTo(0, 3)
	require.NoError(t, err)
	require.True(t, report.IsDataReused)
}

const overloadRefusal = "-UNAVAILABLE the shard is overloaded; the command was not executed\r\n"

func runGoRedisPurchases(t *testing.T, b behavior) (*bench.Report, *fakeServer) {
	server := startFakeServer(t)
	config := newConfig(server, "purchase", b)
	config.StockClient, config.Routers, config.Rate, config.PipelineDepth = stockclient.Name, []string{server.address}, 1000, 1
	config.TimelineInterval = 20 * time.Millisecond
	config.Scenarios = []bench.Scenario{&misbehavior{server: server, behavior: b, commandCount: 200, isPermanent: true}}
	return runBench(t, server, config), server
}

func TestFailuresOfGoRedisAreCountedByReasonShardAndInterval(t *testing.T) {
	for reason, reply := range map[string]string{
		traffic.ReasonOverload: overloadRefusal, "UNAVAILABLE": "-UNAVAILABLE no quorum\r\n", "UNKNOWNOUTCOME": "-UNKNOWNOUTCOME x\r\n",
	} {
		report, server := runGoRedisPurchases(t, applyOccasionally("EVALSHA", replyWith(reply)))
		count := report.FailureCodes[reason]
		require.Positive(t, count, reason)
		require.Empty(t, report.WrongAnswers)
		require.Equal(t, reason == "UNKNOWNOUTCOME", report.UnknownCount > 0, reason)
		require.Equal(t, map[string]int64{server.address: count}, report.FailuresByShard[reason])
		require.Contains(t, report.ReasonExamples[reason], strings.TrimSpace(reply[1:]))
		for _, point := range report.Timeline {
			count -= point.Failures[reason][server.address]
		}
		require.Zero(t, count, reason)
	}
}

func TestRefusedWriteOfGoRedisMustNotApply(t *testing.T) {
	report, _ := runGoRedisPurchases(t, applyOccasionally("EVALSHA", executeAndReplyWith(overloadRefusal)))
	require.Contains(t, strings.Join(report.WrongAnswers, "\n"), "refused write applied")
}

func TestRefusalOfAResentWriteIsAnUnknownOutcome(t *testing.T) {
	isApplied := map[string]bool{}
	closeOccasionally := applyOccasionally("EVALSHA", func(server *fakeServer, args []string) []byte {
		isApplied[strings.Join(args, " ")] = server.execute(args...) != nil
		return nil
	})
	report, _ := runGoRedisPurchases(t, func(server *fakeServer, args []string) []byte {
		if isApplied[strings.Join(args, " ")] {
			return []byte(overloadRefusal)
		}
		return closeOccasionally(server, args)
	})
	require.Positive(t, report.FailureCodes[traffic.ReasonOverload])
	require.GreaterOrEqual(t, report.UnknownCount, report.FailureCodes[traffic.ReasonOverload])
	require.Empty(t, report.WrongAnswers)
}
