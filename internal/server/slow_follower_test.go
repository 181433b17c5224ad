package server

import (
	"sync"
	"testing"

	"github.com/slotkv/slotkv/internal/base/slot"
)

func TestPipelineWaitsOnceForASlowFollower(t *testing.T) {
	t.Parallel()
	s := startTestShard(t, Config{})
	leader, client := s.findLeader(), dialTestClient(t, s.findFollowers()[0].address)
	client.requireExchange("READONLY", "+OK")
	s.applyMutex.Lock()
	resumeApply := sync.OnceFunc(s.applyMutex.Unlock)
	defer resumeApply()
	commitIndex := leader.shard.GetReplica().GetStatus().CommitIndex
	go func() { _, _ = leader.shard.GetLeader().ProposeMarker(t.Context(), nil) }()
	waitUntil(t, "the marker is committed", func() bool { return leader.shard.GetReplica().GetStatus().CommitIndex > commitIndex })

	// One timeout for each read would take over ten minutes.
	var reads, redirects []string
	for id := localSlots.First; id < localSlots.First+200; id++ {
		reads, redirects = append(reads, "GET "+slot.MakeKey(id, "k")), append(redirects, formatMoved(id, leader.address))
	}
	client.send(reads...)
	client.requireReplies(redirects...)
	resumeApply()
	client.requireExchange(reads[0], "$-1")
}
