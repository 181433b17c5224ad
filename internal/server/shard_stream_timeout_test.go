package server

import (
	"sync"
	"testing"
	"time"

	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// A router passes a refusal on to its client, but sends the request to the leader after wire.StatusNotLeader.
func TestFollowerLeavesARequestThatItCannotStartInTimeToTheLeader(t *testing.T) {
	s := startTestShard(t, Config{})
	leader, stream := s.findLeader().shard, openTestStream(t, s.findFollowers()[0])
	s.applyMutex.Lock()
	resumeApply := sync.OnceFunc(s.applyMutex.Unlock)
	defer resumeApply()
	commitIndex := leader.GetReplica().GetStatus().CommitIndex
	go func() { _, _ = leader.GetLeader().ProposeMarker(t.Context(), nil) }() // Only its effect on the apply matters.
	waitUntil(t, "the marker is committed", func() bool { return leader.GetReplica().GetStatus().CommitIndex > commitIndex })

	const timeout = time.Millisecond
	read := stream.sendRequest(wire.Request{AllowsFollower: true, Timeout: timeout}, "STRLEN {b}k")
	stream.requireReply(stream.sendRequest(wire.Request{Mode: wire.ModePing}), wire.StatusOK, "")
	time.Sleep(2 * timeout)
	resumeApply()
	stream.requireReply(read, wire.StatusNotLeader, "")
}
