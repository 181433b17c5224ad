package bench_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/tools/bench"
	"github.com/slotkv/slotkv/internal/tools/bench/workload"
)

var shapes = []workload.Shape{workload.ShapeHash, workload.ShapeStrings, workload.ShapeCollections}

func newFullSizeConfig(server *fakeServer, shape workload.Shape, b behavior, operations ...string) bench.Config {
	config := newConfig(server, workload.FullSizeName, b)
	config.Workload.RecordCount, config.Workload.Shape, config.Workload.Mix = 1, shape, map[string]int{}
	if shape == workload.ShapeMixed {
		config.Workload.RecordCount = len(shapes)
	}
	for _, operation := range operations {
		config.Workload.Mix[operation] = 1
	}
	return config
}

// flipReplyBit corrupts the last element of the reply to a read of an item.
func flipReplyBit(server *fakeServer, args []string) []byte {
	reply := server.execute(args...)
	reply[len(reply)-3] ^= 1
	return reply
}

// newItemReplayer answers every read of an item as before the first purchase, and leaves the stored data correct.
func newItemReplayer() behavior {
	replies := map[string][]byte{}
	return func(server *fakeServer, args []string) []byte {
		if args[0] != "EVALSHA" {
			if reply := replies[args[1]+args[len(args)-1]]; reply != nil {
				return reply
			}
			return server.execute(args...)
		}
		key, field := args[4], args[7]
		read := map[string][]string{
			"field": {"HGET", key, field}, "string": {"GET", key}, "hash": {"HGETALL", key},
			"set": {"SMEMBERS", key}, "zset": {"ZRANGE", key, "0", "-1", "WITHSCORES"},
		}[args[10]]
		replies[key+read[len(read)-1]] = server.execute(read...)
		return server.execute(args...)
	}
}

// purchaseWithoutItem takes the coins and restores the item's key.
func purchaseWithoutItem(server *fakeServer, args []string) []byte {
	server.execute("COPY", args[4], args[4]+"-saved")
	defer server.execute("RENAME", args[4]+"-saved", args[4])
	return server.execute(args...)
}

func TestWrongAnswersAboutFullSizePlayersAreCaught(t *testing.T) {
	for _, shape := range shapes {
		for name, test := range map[string]struct {
			behavior        behavior
			expectedMessage string
			operations      []string
		}{
			"flipped bit":     {flipReplyBit, "get-item of", []string{"get-item"}},
			"stale item":      {newItemReplayer(), "stale read", []string{"purchase", "get-item"}},
			"double purchase": {applyOccasionally("EVALSHA", executeTwice), "duplicated", []string{"purchase"}},
		} {
			t.Run(string(shape)+" "+name, func(t *testing.T) {
				t.Parallel()
				server := startFakeServer(t)
				report := runBench(t, server, newFullSizeConfig(server, shape, test.behavior, test.operations...))
				require.ErrorContains(t, report.Check(), "wrong answers")
				require.Contains(t, strings.Join(report.WrongAnswers, "\n"), test.expectedMessage)
			})
		}
	}
}

// The damage precedes a run that reuses the data, so that run has seen none of the affected writes.
func TestLoginAndReadBackCatchDamageToReusedData(t *testing.T) {
	for _, shape := range shapes {
		for name, damage := range map[string]behavior{
			"partial purchase": purchaseWithoutItem,
			"lost key": func(server *fakeServer, args []string) []byte {
				defer server.execute("DEL", args[4])
				return server.execute(args...)
			},
		} {
			t.Run(string(shape)+" "+name, func(t *testing.T) {
				t.Parallel()
				server := startFakeServer(t)
				var purchase []string
				config := newFullSizeConfig(server, shape, func(server *fakeServer, args []string) []byte {
					purchase = args
					return server.execute(args...)
				}, "purchase")
				config.Scenarios[0].(*misbehavior).commandCount = 10
				require.NoError(t, runBench(t, server, config).Check())
				server.update(func() { damage(server, purchase) })

				config = newFullSizeConfig(server, shape, nil, "login")
				config.ReusesData, config.ConnectionCount, config.PipelineDepth = true, 1, 1
				config.Scenarios[0].(*misbehavior).commandCount = 1
				messages := strings.Join(runBench(t, server, config).WrongAnswers, "\n")
				require.Contains(t, messages, "login of")
				config.Scenarios = nil
				report := runBench(t, server, withoutTraffic(config))
				require.Contains(t, strings.Join(report.WrongAnswers, "\n"), "read-back of")
			})
		}
	}
}

// withoutTraffic leaves only reads that do not touch an inventory.
func withoutTraffic(config bench.Config) bench.Config {
	config.Workload.Mix, config.Scenarios = map[string]int{"get-stock": 1}, nil
	return config
}

func TestDataIsReusedOnlyAfterACompleteLoadWithTheSameSettings(t *testing.T) {
	server := startFakeServer(t)
	var seed uint64
	newRun := func(shape workload.Shape, b behavior) bench.Config {
		config := newFullSizeConfig(server, shape, b)
		seed++
		config.ReusesData, config.ToleratesFaults, config.Workload.Seed = true, true, seed
		return config
	}
	requireRun := func(config bench.Config, expectsReuse bool) *bench.Report {
		t.Helper()
		report := runBench(t, server, config)
		require.NoError(t, report.Check(), "%q", report.WrongAnswers)
		require.Equal(t, expectsReuse, report.IsDataReused)
		return report
	}
	// The first run leaves writes whose outcome it never learned, as an interrupted run does.
	first := requireRun(newRun(workload.ShapeMixed, applyOccasionally("EVALSHA", executeAndReplyWith("-UNKNOWNOUTCOME x\r\n"))), false)
	second := requireRun(newRun(workload.ShapeMixed, nil), true)
	require.InEpsilon(t, first.LoadedBytes, second.LoadedBytes, 0.1)

	server.update(func() {
		server.behavior = func(server *fakeServer, args []string) []byte {
			if args[0] == "HSET" {
				return []byte("-ERR interrupted\r\n")
			}
			return server.execute(args...)
		}
	})
	interrupted := newRun(workload.ShapeMixed, nil)
	interrupted.ReusesData = false
	_, err := bench.Run(t.Context(), connect(t, server), interrupted)
	require.ErrorContains(t, err, "the load failed")
	server.update(func() { server.behavior = nil })
	requireRun(withoutTraffic(newRun(workload.ShapeMixed, nil)), false)

	otherShape := withoutTraffic(newRun(workload.ShapeHash, nil))
	otherShape.Workload.RecordCount = len(shapes)
	requireRun(otherShape, false)
	var keys []string
	server.update(func() { keys = strings.Fields(server.executor.Do("KEYS", "*")) })
	require.False(t, slices.ContainsFunc(keys, func(key string) bool { return strings.Contains(key, ":part:") }))
}

// A slow machine only lengthens the scans, so the lower bound cannot fail because of it.
func TestLoadRateBoundsTheLoadAndTheReadBack(t *testing.T) {
	const keyCount, rate = 201, 1000
	server := startFakeServer(t)
	config := newConfig(server, "get", nil)
	config.Workload.RecordCount, config.LoadRate, config.Scenarios = keyCount, rate, nil
	report := runBench(t, server, config)
	require.NoError(t, report.Check())
	for _, scan := range []bench.Scan{report.Load, report.ReadBack} {
		require.EqualValues(t, keyCount, scan.RecordCount)
		require.GreaterOrEqual(t, scan.Seconds, float64(keyCount-1)/rate)
	}
}
