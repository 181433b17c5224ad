package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/redis/command"
)

// followerOutcome is what the caller of ExecuteOnFollower gets.
type followerOutcome struct {
	status      Status
	needsLeader bool
	reply       string
}

// readAsFollower runs line twice in one request, and calls between in between. Any replica's store can stand for a follower's.
func readAsFollower(t *testing.T, s *Shard, round replica.ReadRound, line string, between func()) followerOutcome {
	c, request, _ := prepareCommand(t, s, time.Now(), line)
	run := request.Run
	request.Run = func(c *command.Context) error {
		require.NoError(t, run(c))
		between()
		return run(c)
	}
	round.Outcome = replica.ReadAllowed
	result, needsLeader := s.ExecuteOnFollower(c, request, &ReadBarrier{s, &round})
	return followerOutcome{result.Status, needsLeader, string(c.Reply.Bytes())}
}

func TestFollowerReadRunsAgainOnlyIfAnEntryChangesItsKeys(t *testing.T) {
	s := startSingleReplica(t)
	for _, test := range []struct {
		key        string
		writeCount int
		expected   followerOutcome
	}{
		{"{tag}other", 10, followerOutcome{reply: "$1\r\n0\r\n$1\r\n0\r\n"}},
		{"{tag}read", 2, followerOutcome{reply: "$1\r\n2\r\n$1\r\n2\r\n"}},
		{"{tag}read", maxFollowerReadAttempts, followerOutcome{status: NotLeader, needsLeader: true}},
	} {
		requireReply(t, s, "SET {tag}read 0", "+OK\r\n")
		writeCount := 0
		require.Equal(t, test.expected, readAsFollower(t, s, replica.ReadRound{}, "GET {tag}read", func() {
			if writeCount++; writeCount <= test.writeCount {
				requireReply(t, s, fmt.Sprint("SET ", test.key, " ", writeCount), "+OK\r\n")
			}
		}), test.key)
	}
}

func TestFollowerUsesTheLeadersClockAndExpiresNothing(t *testing.T) {
	s := startSingleReplica(t)
	requireReply(t, s, "SET key value EX 3600", "+OK\r\n")
	outcome := readAsFollower(t, s, replica.ReadRound{ClockOffsetMillis: 2 * time.Hour.Milliseconds()}, "EXISTS key", func() {})
	require.Equal(t, followerOutcome{status: NotLeader, needsLeader: true}, outcome)
	require.Equal(t, followerOutcome{reply: ":1\r\n:1\r\n"}, readAsFollower(t, s, replica.ReadRound{}, "EXISTS key", func() {}))
}

func TestFollowerAnswersOnlyFromACurrentStoreThatOwnsTheSlot(t *testing.T) {
	s := startSingleReplica(t)
	require.Equal(t, followerOutcome{status: NotOwner}, readAsFollower(t, s, replica.ReadRound{Index: 100}, "GET key", func() {}))
	require.Equal(t, followerOutcome{status: NotLeader}, readAsFollower(t, s, replica.ReadRound{}, "GET key", s.GetReplica().Stop))
	s.SetSlots(slot.Set{}, slot.NewFullSet())
	require.Equal(t, followerOutcome{status: NotOwner}, readAsFollower(t, s, replica.ReadRound{}, "GET key", func() {}))
}
