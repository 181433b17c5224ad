package server

import (
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/shard"
)

var waitPattern = regexp.MustCompile(`(\w+)=(\d+)`)

// findWaits returns the duration of the newest entry whose command has key, and its parts by name.
func (s *testShard) findWaits(key string) (total time.Duration, waits map[string]time.Duration) {
	s.t.Helper()
	for _, entry := range s.findLeader().server.slowLog.ListEntries() {
		if args := entry.Arguments; args[1] == key {
			waits = map[string]time.Duration{}
			for _, match := range waitPattern.FindAllStringSubmatch(args[len(args)-1], -1)[1:] {
				micros, err := strconv.Atoi(match[2])
				require.NoError(s.t, err)
				waits[match[1]] = time.Duration(micros) * time.Microsecond
			}
			return entry.Duration.Truncate(time.Microsecond), waits
		}
	}
	require.Fail(s.t, "no entry has the key", key)
	return 0, nil
}

// requireWait also checks that the parts of the entry add up to its duration.
func (s *testShard) requireWait(key, name string) {
	s.t.Helper()
	total, waits := s.findWaits(key)
	require.Positive(s.t, waits[name], "%v", waits)
	var sum time.Duration
	for _, wait := range waits {
		sum += wait
	}
	require.InDelta(s.t, total, sum, float64(len(waits))*float64(time.Microsecond), "%v", waits)
}

func TestSlowLogAbbreviatesArguments(t *testing.T) {
	client := startTestShard(t, Config{SlowThreshold: time.Nanosecond}).connect()
	client.requireExchange("SET {b}k "+strings.Repeat("v", 130), "+OK")
	require.Contains(t, client.call("SLOWLOG GET 1"), "SET $4 {b}k $146 "+strings.Repeat("v", 128)+"... (2 more bytes)")
	client.requireExchange("SADD {b}set"+strings.Repeat(" m", 40), ":1")
	require.Contains(t, client.call("SLOWLOG GET 1"), "... (11 more arguments)")
	client.requireExchange("SLOWLOG RESET", "+OK")
	client.requireExchange("SLOWLOG LEN", ":1")
}

func TestSlowLogThresholdCanBeSet(t *testing.T) {
	client := startTestShard(t, Config{SlowThreshold: -1}).connect()
	client.requireExchange("SET {b}k 1", "+OK")
	client.requireExchange("SLOWLOG LEN", ":0", "CONFIG SET slowlog-log-slower-than 0", "+OK")
	client.requireExchange("SLOWLOG LEN", ":1", "CONFIG GET slowlog-log-slower-than", "*2 $23 slowlog-log-slower-than $1 0")
	require.Contains(t, client.call("CONFIG SET slowlog-log-slower-than -2"), "expected microseconds from -1")
	require.Contains(t, client.call("CONFIG SET maxmemory 1"), "supports only slowlog-log-slower-than")
}

func TestSlowLogSaysWhereTheTimeWent(t *testing.T) {
	s := startTestShard(t, Config{SlowThreshold: time.Nanosecond})
	client, leader := s.connect(), s.findLeader().shard
	client.requireExchange("SET {b}plain 1", "+OK")
	s.requireWait("{b}plain", "quorum")
	_, waits := s.findWaits("{b}plain")
	require.Zero(t, waits["hold"])

	s.holdWrites(slotOfC)
	require.Contains(t, client.call("SET {c}held 1"), "-MOVED")
	s.requireWait("{c}held", "hold")

	// The request may not have arrived when the lock ends, so this repeats until it has.
	waitUntil(t, "a request waits for the lock", func() bool {
		leader.Execute(&command.Context{Reply: &resp.Writer{}}, &shard.Request{Slot: slotOfB, Key: []byte("{b}"), IsWrite: true, Run: func(*command.Context) error {
			client.send("GET {b}locked")
			time.Sleep(10 * time.Millisecond)
			return nil
		}})
		client.requireReplies("$-1")
		_, waits := s.findWaits("{b}locked")
		return waits["lock"] > 0
	})
	s.requireWait("{b}locked", "lock")
}
