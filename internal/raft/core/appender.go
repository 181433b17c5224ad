package core

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/slotkv/slotkv/internal/raft/raftlog"
)

// maxQueuedAppends makes a follower with a stalled disk drop appends, which the leader repeats.
const maxQueuedAppends = 4096

type appenderState struct {
	// queue holds the storage requests that the next batch covers.
	queue        []*raftpb.Message
	durableState raftlog.State
	// deferredVotes were granted to this node in a term that is not durable yet.
	deferredVotes []*raftpb.Message

	// While isWriting, batch covers requests, which came from requester writeTicks ago.
	isWriting  bool
	batch      AppendBatch
	requests   []*raftpb.Message
	requester  *raft.RawNode
	writeTicks int
	// isSyncForced makes the next batch a write, even if it has nothing new.
	isSyncForced bool
}

// AppendBatch holds the arguments of one raftlog.Log.Append.
type AppendBatch struct {
	State   raftlog.State
	Entries []*raftpb.Entry
}

// needsSync is false when only the commit index changed, which is stored with the next batch.
func (a *appenderState) needsSync(state raftlog.State, entryCount int) bool {
	return entryCount > 0 || state.Term != a.durableState.Term || state.Vote != a.durableState.Vote
}

func (n *Node) queueAppend(request *raftpb.Message) {
	a := &n.appender
	if !a.isWriting && len(a.queue) == 0 && !a.needsSync(n.state, len(request.GetEntries())) {
		n.dispatchResponses(request)
		return
	}
	a.queue = append(a.queue, request)
}

// queueEmptyAppend makes an idle member measure its disk.
func (n *Node) queueEmptyAppend() {
	a := &n.appender
	a.queue, a.isSyncForced = append(a.queue, &raftpb.Message{}), true
}

// BeginAppend returns all that was queued during the previous batch, so that one write and one
// fdatasync cover it. It returns false if nothing needs a sync, or if a batch is being written.
func (n *Node) BeginAppend() (batch AppendBatch, hasBatch bool) {
	a := &n.appender
	if a.isWriting || len(a.queue) == 0 {
		return batch, false
	}
	a.requests, a.queue, a.requester, a.batch.State = a.queue, a.requests[:0], n.raft, n.state
	for _, request := range a.requests {
		a.batch.Entries = append(a.batch.Entries, request.GetEntries()...)
	}
	if a.isWriting, a.isSyncForced = a.isSyncForced || a.needsSync(n.state, len(a.batch.Entries)), false; a.isWriting {
		n.degradation.monitor.BeginSync(n.config.ReadUptime())
	} else {
		n.FinishAppend()
	}
	return a.batch, a.isWriting
}

// FinishAppend releases the votes and acknowledgements that waited for the batch. After a failed
// write, Close must precede it.
func (n *Node) FinishAppend() {
	a := &n.appender
	a.isWriting, a.writeTicks, a.durableState = false, 0, a.batch.State
	n.degradation.monitor.FinishSync(n.config.ReadUptime())
	if n.raft == a.requester {
		for _, request := range a.requests {
			n.dispatchResponses(request)
		}
		votes := a.deferredVotes
		a.deferredVotes = nil
		for _, vote := range votes {
			n.receiveMessage(vote)
		}
	}
	clear(a.requests)
	clear(a.batch.Entries)
	a.batch.Entries, a.requester = a.batch.Entries[:0], nil
}

// deferVote keeps a candidate from winning before its term is durable, which the library allows if the
// other voters form a quorum. After a crash it could win that term again, and reuse its positions for other entries.
func (n *Node) deferVote(response *raftpb.Message) (isDeferred bool) {
	a := &n.appender
	if isDeferred = !response.GetReject() && response.GetTerm() == n.state.Term && a.durableState.Term < n.state.Term; isDeferred {
		a.deferredVotes = append(a.deferredVotes, response)
	}
	return isDeferred
}

// IsAppending reports whether a batch is being written.
func (n *Node) IsAppending() bool { return n.appender.isWriting }
