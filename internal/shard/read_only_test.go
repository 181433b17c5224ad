package shard

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/script"
)

// runAsFollower runs line on a follower whose request to the leader was delayed by clockOffset, and then calls finish in the same request.
func runAsFollower(t *testing.T, s *Shard, clockOffset time.Duration, line string, finish func(*command.Context)) followerOutcome {
	c, request, _ := prepareCommand(t, s, time.Now(), line)
	run := request.Run
	request.Run = func(c *command.Context) error {
		defer finish(c)
		return run(c)
	}
	round := replica.ReadRound{Outcome: replica.ReadAllowed, ClockOffsetMillis: clockOffset.Milliseconds()}
	result, needsLeader := s.ExecuteOnFollower(c, request, &ReadBarrier{s, &round})
	return followerOutcome{result.Status, needsLeader, string(c.Reply.Bytes())}
}

var forwardedOutcome = followerOutcome{status: NotLeader, needsLeader: true}

func TestFollowerReadEndsBeforeItsFirstWrite(t *testing.T) {
	s := startSingleReplica(t)
	requireReply(t, s, "HSETEX hash EX 3600 FIELDS 2 a 1 b 2", ":1\r\n")
	for _, line := range []string{"HGETALL hash", "HGET hash a", "EVAL_RO pcall(redis.pcall,'hlen',KEYS[1]) 1 hash"} {
		hasEffects := false
		outcome := runAsFollower(t, s, 2*time.Hour, line, func(c *command.Context) { hasEffects = c.HasEffects() })
		require.Equal(t, forwardedOutcome, outcome, line)
		require.False(t, hasEffects, line)
	}
}

func TestFollowerLeavesTheQuorumCountToTheLeader(t *testing.T) {
	outcome := runAsFollower(t, startSingleReplica(t), 0, "GET key", func(c *command.Context) { CountQuorumFollowers(c) })
	require.Equal(t, forwardedOutcome, outcome)
}

func TestFollowerLeavesRepliesThatSubtractTheClockToTheLeader(t *testing.T) {
	s := startSingleReplica(t)
	for _, line := range []string{
		"SET key 1 PXAT 9000000000000", "SET persistent 1", "HSETEX hash EX 3600 FIELDS 1 a 1",
		"XADD stream 1-1 a 1", "XGROUP CREATE stream group 0", "XREADGROUP GROUP group consumer STREAMS stream >",
	} {
		result, _ := submitCommand(t, s, time.Now(), line)
		require.NoError(t, result.Err, line)
		require.Equal(t, Confirmed, result.CommitFuture.Wait())
	}
	for line, expected := range map[string]followerOutcome{
		"PTTL key": forwardedOutcome, "HPTTL hash FIELDS 1 a": forwardedOutcome,
		"XPENDING stream group - + 1": forwardedOutcome, "XINFO CONSUMERS stream group": forwardedOutcome,
		"PTTL persistent": {reply: ":-1\r\n"}, "PEXPIRETIME key": {reply: ":9000000000000\r\n"},
	} {
		require.Equal(t, expected, runAsFollower(t, s, time.Second, line, func(*command.Context) {}), line)
		require.Equal(t, expected, runAsFollower(t, s, 0, line, func(*command.Context) {}), "%s after a short round trip", line)
	}
}

func TestFollowerSubtractsTheLeaderTimeOnlyFromTheStateOfThatTime(t *testing.T) {
	const expireAtMillis = 9_000_000_000_000
	s := startSingleReplica(t)
	write := func(line string) (appliedIndex uint64) {
		previousIndex := s.store.GetAppliedIndex()
		requireReply(t, s, line, "+OK\r\n")
		require.Eventually(t, func() bool { return s.store.GetAppliedIndex() > previousIndex }, time.Minute, time.Millisecond)
		return s.store.GetAppliedIndex()
	}
	round := replica.ReadRound{Outcome: replica.ReadAllowed, LeaderMillis: expireAtMillis - 1234}
	write(fmt.Sprint("SET {t}unchanged 1 PXAT ", expireAtMillis))
	round.Index = write(fmt.Sprint("SET {t}changed 1 PXAT ", expireAtMillis))
	read := func(line string) followerOutcome {
		c, request, _ := prepareCommand(t, s, time.Now(), line)
		result, needsLeader := s.ExecuteOnFollower(c, request, &ReadBarrier{shard: s, round: &round})
		return followerOutcome{result.Status, needsLeader, string(c.Reply.Bytes())}
	}
	require.Equal(t, followerOutcome{reply: ":1234\r\n"}, read("PTTL {t}changed"))

	write(fmt.Sprint("SET {t}changed 2 PXAT ", expireAtMillis+10))
	for line, expected := range map[string]followerOutcome{
		"PTTL {t}unchanged": {reply: ":1234\r\n"},
		"GET {t}changed":    {reply: "$1\r\n2\r\n"},
		"PTTL {t}changed":   forwardedOutcome,
		"EVAL_RO return{redis.call('get',KEYS[1]),redis.pcall('pttl',KEYS[2])} 2 {t}changed {t}unchanged":   forwardedOutcome,
		"EVAL_RO return{redis.call('get',KEYS[1]),redis.pcall('pttl',KEYS[2])} 2 {t}unchanged {t}unchanged": {reply: "*2\r\n$1\r\n1\r\n:1234\r\n"},
	} {
		if fields := strings.Fields(line); fields[0] == "EVAL_RO" {
			requireReply(t, s, "SCRIPT LOAD "+fields[1], fmt.Sprintf("$40\r\n%s\r\n", script.ComputeDigest([]byte(fields[1]))))
			write("SET other 1")
		}
		require.Equal(t, expected, read(line), line)
	}
}

func TestFullDiskAnswersTheRetryOfAnAppliedOnce(t *testing.T) {
	var isDiskFull atomic.Bool
	s := startConfiguredReplica(t, Config{IsDiskFull: isDiskFull.Load}, func(fixed OwnershipMachine) OwnershipMachine { return fixed })
	requireReply(t, s, "ONCE {t}first 3600 INCR {t}count", ":1\r\n")
	isDiskFull.Store(true)
	requireReply(t, s, "ONCE {t}first 3600 INCR {t}count", ":1\r\n")
	for _, line := range []string{
		"ONCE {t}second 3600 INCR {t}count", "INCR {t}count", "EVAL pcall(redis.pcall,'incr',KEYS[1]) 1 {t}count",
		"SET {t}count " + strings.Repeat("x", 1<<20),
	} {
		result, reply := submitCommand(t, s, time.Now(), line)
		require.Equal(t, Executed, result.Status)
		require.ErrorIs(t, result.Err, errDiskFull)
		require.Empty(t, reply)
	}
	requireReply(t, s, "GETDEL {t}count", "$1\r\n1\r\n")
}

func TestMultiEntryWriteEndsWhenTheDiskBecomesFull(t *testing.T) {
	var isDiskFull atomic.Bool
	s := startConfiguredReplica(t, Config{IsDiskFull: isDiskFull.Load}, func(fixed OwnershipMachine) OwnershipMachine { return fixed })
	requireReply(t, s, "SET {t}source "+strings.Repeat("x", 1<<20), "+OK\r\n")
	c, request, execute := prepareCommand(t, s, time.Now(), "COPY {t}source {t}copy")
	run := request.Run
	request.Run = func(c *command.Context) error {
		isDiskFull.Store(true)
		return run(c)
	}
	require.ErrorIs(t, execute(c, request).Err, errDiskFull)
	requireReply(t, s, "EXISTS {t}copy", ":0\r\n")
}

func TestScriptInUseOnAFollowerIsNotEvicted(t *testing.T) {
	s := startSingleReplica(t)
	requireReply(t, s, "EVAL return'busy' 1 key", "$4\r\nbusy\r\n")
	line := fmt.Sprintf("EVALSHA_RO %s 1 key", script.ComputeDigest([]byte("return'busy'")))
	const batchCount, batchLength = 60, 10
	forwardedCount := 0
	for batch := range batchCount {
		for index := range batchLength {
			submitCommand(t, s, time.Now(), fmt.Sprintf("EVAL return{%d,%d} 1 key", batch, index))
		}
		requireReply(t, s, "EXISTS key", ":0\r\n")
		if runAsFollower(t, s, 0, line, func(*command.Context) {}).needsLeader {
			requireReply(t, s, line, "$4\r\nbusy\r\n")
			forwardedCount++
		}
	}
	require.Less(t, forwardedCount, batchCount/2)
}
