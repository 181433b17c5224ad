package bench_test

import (
	"context"
	"encoding/json"
	"encoding/xml"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/tools/bench"
	"github.com/slotkv/slotkv/internal/tools/bench/workload"
)

const commandsPerRun = 3000

// misbehavior is a scenario that changes the server for commandCount commands.
type misbehavior struct {
	server       *fakeServer
	behavior     behavior
	commandCount int64
	// isPermanent keeps the behavior for the commands that a client resends later.
	isPermanent bool
}

func (m *misbehavior) Name() string                                  { return "misbehavior" }
func (m *misbehavior) Prepare(context.Context, *bench.Session) error { return nil }

func (m *misbehavior) Finish(context.Context, *bench.Session) (fmt.Stringer, error) { return nil, nil }

func (m *misbehavior) Run(ctx context.Context, _ *bench.Session) (err error) {
	m.server.update(func() { m.server.behavior = m.behavior })
	if !m.isPermanent {
		defer m.server.update(func() { m.server.behavior = nil })
	}
	for end := m.server.commandCount.Load() + m.commandCount; err == nil && m.server.commandCount.Load() < end; {
		err = clock.Sleep(ctx, time.Millisecond)
	}
	return err
}

func newConfig(server *fakeServer, workloadName string, b behavior) bench.Config {
	config := bench.NewConfig()
	config.Workload.Name, config.Workload.RecordCount, config.Workload.Seed = workloadName, 40, 1
	config.ConnectionCount, config.PipelineDepth, config.Warmup, config.Duration = 4, 3, 0, 0
	config.Timeout, config.Scenarios = time.Minute, []bench.Scenario{&misbehavior{server: server, behavior: b, commandCount: commandsPerRun}}
	return config
}

func connect(t *testing.T, server *fakeServer) *admin.Client {
	client := admin.NewClient(server.address)
	t.Cleanup(client.Close)
	return client
}

func runBench(t *testing.T, server *fakeServer, config bench.Config) *bench.Report {
	report, err := bench.Run(t.Context(), connect(t, server), config)
	require.NoError(t, err)
	return report
}

func TestCorrectServerPassesEveryWorkload(t *testing.T) {
	server := startFakeServer(t)
	for _, name := range workload.ListNames() {
		for _, exponent := range []float64{0, 1.5} {
			config := newConfig(server, name, nil)
			if name == workload.FullSizeName {
				config = newFullSizeConfig(server, workload.ShapeMixed, nil)
			}
			config.Workload.ZipfExponent, config.Workload.BulkBytes = exponent, 10_000
			report := runBench(t, server, config)
			require.NoError(t, report.Check(), "%s: %v %v", name, report.WrongAnswers, report.Failures)
			require.Equal(t, report.Load.RecordCount, report.ReadBack.RecordCount)
			require.Positive(t, report.FindPhase(bench.PhaseEvent).All.Count)
			require.GreaterOrEqual(t, report.MovingBytes, config.Workload.BulkBytes)
		}
	}
}

func TestPurchasesWatchTheirKeysAndReportWhenAbandoned(t *testing.T) {
	for suffix, isAbandoned := range map[string]bool{":inventory": false, ":receipts": false, ":unwatched": true} {
		server := startFakeServer(t)
		server.update(func() { server.requiredWatchSuffix = suffix })
		config := newConfig(server, "players", nil)
		config.ConnectionCount, config.PipelineDepth = 1, 1
		var text strings.Builder
		runBench(t, server, config).WriteText(&text)
		require.Equal(t, isAbandoned, strings.Contains(text.String(), "abandoned:"), suffix)
	}
}

func replyWith(reply string) behavior {
	return func(*fakeServer, []string) []byte { return []byte(reply) }
}

func executeAndReplyWith(reply string) behavior {
	return func(server *fakeServer, args []string) []byte {
		server.execute(args...)
		return []byte(strings.ReplaceAll(reply, "ADDRESS", server.address))
	}
}

func executeTwice(server *fakeServer, args []string) []byte {
	defer server.execute(args...)
	return server.execute(args...)
}

// newReplayer repeats the first reply to the same arguments, as a stale replica would.
func newReplayer(name string) behavior {
	replies := map[string][]byte{}
	return applyOccasionally(name, func(server *fakeServer, args []string) []byte {
		key := strings.Join(args, " ")
		if replies[key] == nil {
			replies[key] = server.execute(args...)
		}
		return replies[key]
	})
}

func TestWrongAnswersAreCaught(t *testing.T) {
	for name, test := range map[string]struct {
		// workload may be followed by the only operations to send, so that the affected ones occur hundreds of times.
		workload, expectedMessage string
		behavior                  behavior
	}{
		"lost write":        {"mixed", "lost write", applyOccasionally("SET", replyWith("+OK\r\n"))},
		"missing key":       {"get", "missing", applyOccasionally("GET", replyWith("$-1\r\n"))},
		"wrong reply type":  {"set", "expected a reply of type", applyOccasionally("SET", executeAndReplyWith(":1\r\n"))},
		"stale string":      {"mixed", "stale read", newReplayer("GET")},
		"stale inventory":   {"players purchase get-inventory", "stale read", newReplayer("HGETALL")},
		"stale receipts":    {"players purchase get-receipts", "stale read", newReplayer("LRANGE")},
		"stale score":       {"players add-score get-rank", "stale read", newReplayer("ZSCORE")},
		"double purchase":   {"purchase", "duplicated", applyOccasionally("EVALSHA", executeTwice)},
		"double score":      {"players add-score get-rank", "duplicated", applyOccasionally("ZINCRBY", executeTwice)},
		"partial EXEC":      {"players watch-purchase get-inventory", "stale read", applyOccasionally("HINCRBY", replyWith(":2\r\n"))},
		"refused yet set":   {"mixed", "had refused", applyOccasionally("SET", executeAndReplyWith("-NOSCRIPT x\r\n"))},
		"moved yet applied": {"purchase", "duplicated", applyOccasionally("EVALSHA", executeAndReplyWith("-MOVED 1 ADDRESS\r\n"))},
		"flipped bit": {"get", "corrupt", applyOccasionally("GET", func(server *fakeServer, args []string) []byte {
			reply := server.execute(args...)
			reply[len(reply)-3] ^= 1
			return reply
		})},
		"lost receipt": {"purchase", "receipt", applyOccasionally("EVALSHA", func(server *fakeServer, args []string) []byte {
			defer server.execute("DEL", args[4])
			return server.execute(args...)
		})},
	} {
		t.Run(name, func(t *testing.T) {
			server := startFakeServer(t)
			words := strings.Fields(test.workload)
			config := newConfig(server, words[0], test.behavior)
			config.ToleratesFaults, config.Workload.Mix = true, map[string]int{}
			for _, operation := range words[1:] {
				config.Workload.Mix[operation] = 1
			}
			report := runBench(t, server, config)
			require.ErrorContains(t, report.Check(), "wrong answers")
			require.Contains(t, strings.Join(report.WrongAnswers, "\n"), test.expectedMessage)
		})
	}
}

func TestIgnoredWatchIsCaught(t *testing.T) {
	server := startFakeServer(t)
	server.ignoresWatch = true
	config := newConfig(server, "players", nil)
	config.Workload.RecordCount, config.Workload.Mix = 1, map[string]int{"watch-purchase": 1, "purchase": 1}
	require.Contains(t, strings.Join(runBench(t, server, config).WrongAnswers, "\n"), "the watched wallet showed")
}

func TestReadBackCatchesTheLossOfAnyKey(t *testing.T) {
	server := startFakeServer(t)
	config := newConfig(server, "players", nil)
	config.Workload.RecordCount, config.Workload.BulkBytes = 2, 2000
	session, err := bench.NewSession(t.Context(), connect(t, server), config)
	require.NoError(t, err)
	require.NoError(t, session.Load(t.Context()))
	require.NoError(t, session.Measure(t.Context()))

	var keys []string
	server.update(func() { keys = strings.Fields(strings.Trim(server.executor.Do("KEYS", "*"), "[]")) })
	require.Len(t, keys, 2*5+1+64+2)
	for index, key := range keys {
		server.update(func() { server.execute("RENAME", key, key+"-hidden") })
		report, err := session.ReadBack(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, index+1, report.WrongAnswerCount, "after the loss of %s", key)
		server.update(func() { server.execute("RENAME", key+"-hidden", key) })
	}
}

func TestUnknownOutcomesAreNotWrongAnswers(t *testing.T) {
	const unknown = "-UNKNOWNOUTCOME leadership was lost\r\n"
	newBehaviors := func() map[string]behavior {
		var delayed []string
		return map[string]behavior{
			"applied":     executeAndReplyWith(unknown),
			"not applied": replyWith(unknown),
			"applied later": func(server *fakeServer, args []string) []byte {
				if delayed != nil {
					server.execute(delayed...)
				}
				delayed = args
				return []byte(unknown)
			},
			"connection closed": func(server *fakeServer, args []string) []byte {
				server.execute(args...)
				return nil
			},
		}
	}
	for workloadName, commandName := range map[string]string{"mixed": "SET", "purchase": "EVALSHA", "players": "EVALSHA"} {
		for name, b := range newBehaviors() {
			t.Run(workloadName+" "+name, func(t *testing.T) {
				server := startFakeServer(t)
				report := runBench(t, server, newConfig(server, workloadName, applyOccasionally(commandName, b)))
				require.Empty(t, report.WrongAnswers)
				require.Positive(t, report.UnknownCount)
				require.ErrorContains(t, report.Check(), "failed operations")
				report.Config.ToleratesFaults = true
				require.NoError(t, report.Check())
			})
		}
	}
}

func TestRedirectsAreFollowedAndRefusalsReported(t *testing.T) {
	server := startFakeServer(t)
	report := runBench(t, server, newConfig(server, "set", applyOccasionally("SET", replyWith("-MOVED 1 "+server.address+"\r\n"))))
	require.NoError(t, report.Check())
	require.Positive(t, report.Retries["MOVED"])

	report = runBench(t, server, newConfig(server, "set", applyOccasionally("SET", replyWith("-UNAVAILABLE no quorum\r\n"))))
	require.ErrorContains(t, report.Check(), "UNAVAILABLE")
	require.Zero(t, report.FailedCount+report.WrongAnswerCount)
}

// A closed loop would record the stall only for the operations in flight, and its median would not show it.
func TestOpenLoopTimesFromTheIntendedSendTime(t *testing.T) {
	const stall, rate = 300 * time.Millisecond, 10_000
	server, hasStalled := startFakeServer(t), false
	config := newConfig(server, "set", func(server *fakeServer, args []string) []byte {
		if !hasStalled {
			hasStalled = true
			time.Sleep(stall)
		}
		return server.execute(args...)
	})
	config.Rate, config.PipelineDepth, config.MaxWriteStall = rate, 1, stall/2
	report := runBench(t, server, config)
	require.ErrorContains(t, report.Check(), "a write stalled")
	require.Greater(t, report.FindPhase(bench.PhaseEvent).All.P90, stall.Seconds()*1000/4)
}

func TestReportsOfAGroupMerge(t *testing.T) {
	server := startFakeServer(t)
	var reports []*bench.Report
	var expectedCount int64
	for index := range 2 {
		config := newConfig(server, "players", nil)
		config.ClientCount, config.ClientIndex, config.SlotGroupCount, config.TimelineInterval = 2, index, 2, 10*time.Millisecond
		content, err := json.Marshal(runBench(t, server, config))
		require.NoError(t, err)
		path := filepath.Join(t.TempDir(), "report.json")
		require.NoError(t, os.WriteFile(path, content, 0o600))
		report, err := bench.ReadReport(path)
		require.NoError(t, err)
		reports, expectedCount = append(reports, report), expectedCount+report.Phases[0].All.Count
	}
	require.False(t, reports[0].Config.Workload.Slots.Overlaps(reports[1].Config.Workload.Slots))

	merged, err := bench.MergeReports(reports)
	require.NoError(t, err)
	require.NoError(t, merged.Check())
	require.Equal(t, 40, merged.Config.Workload.RecordCount)
	require.Equal(t, expectedCount, merged.Phases[0].All.Count)
	require.Equal(t, max(reports[0].Phases[0].All.Max, reports[1].Phases[0].All.Max), merged.Phases[0].All.Max)
	for _, point := range merged.Timeline {
		expectedCount -= point.Count
	}
	require.Zero(t, expectedCount)
	require.NoError(t, xml.Unmarshal(merged.RenderPlot("a <title>"), new(struct{})))

	for _, incomplete := range [][]*bench.Report{reports[:1], {reports[0], reports[0]}} {
		merged, err = bench.MergeReports(incomplete)
		require.NoError(t, err)
		require.ErrorContains(t, merged.Check(), "expected each of 2 once")
	}
}
