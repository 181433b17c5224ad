package replica

import (
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/slotkv/slotkv/internal/raft/raftlog"
)

// maxQueuedAppends makes a follower with a stalled disk drop appends, which the leader repeats.
const maxQueuedAppends = 4096

type appenderState struct {
	// queue holds the storage requests that the next batch covers.
	queue        []*raftpb.Message
	durableState raftlog.State
	// isDraining admits one goroutine to drainAppendQueue, which owns requests and entries.
	isDraining bool
	requests   []*raftpb.Message
	entries    []*raftpb.Entry
	isWriting  bool
	// writeTicks counts the ticks since the current write began.
	writeTicks int
	idle       sync.Cond
	syncCount  uint64
	syncTime   time.Duration
}

// needsSync is false when only the commit index changed, which is stored with the next batch.
func (a *appenderState) needsSync(state raftlog.State, entryCount int) bool {
	return entryCount > 0 || state.Term != a.durableState.Term || state.Vote != a.durableState.Vote
}

func (r *Replica) queueAppend(request *raftpb.Message) {
	a := &r.appender
	if !a.isWriting && len(a.queue) == 0 && !a.needsSync(r.state, len(request.GetEntries())) {
		r.dispatchResponses(request)
		return
	}
	a.queue = append(a.queue, request)
}

func (r *Replica) dispatchResponses(request *raftpb.Message) {
	for _, response := range request.GetResponses() {
		r.dispatchMessage(response)
	}
}

func (r *Replica) runAppender() {
	for r.awaitSignal(r.appendSignal) {
		r.drainAppendQueue()
	}
}

// isWorthAppendingInline reports whether the goroutine that read message should write it too, which
// saves a thread wakeup per commit. It then reads nothing meanwhile, so the leader must not be
// pipelining: it has committed everything before this append.
func isWorthAppendingInline(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgApp && message.GetCommit() == message.GetIndex() && countDataBytes(message.GetEntries()) <= maxInlineBytes
}

// drainAppendQueue commits in groups: one write and one fdatasync cover all that was queued meanwhile.
func (r *Replica) drainAppendQueue() {
	a := &r.appender
	r.mutex.Lock()
	if a.isDraining {
		r.mutex.Unlock()
		return
	}
	a.isDraining = true
	for len(a.queue) > 0 {
		a.requests, a.queue = a.queue, a.requests[:0]
		for _, request := range a.requests {
			a.entries = append(a.entries, request.GetEntries()...)
		}
		node := r.node
		if a.needsSync(r.state, len(a.entries)) {
			r.writeBatch(r.state, a.entries)
		}
		if r.node == node {
			for _, request := range a.requests {
				r.dispatchResponses(request)
			}
		}
		clear(a.requests)
		clear(a.entries)
		a.entries = a.entries[:0]
	}
	a.isDraining = false
	work := r.processAndFlush()
	r.wakeWorkers(work)
	work.runCallbacks()
}

// writeBatch releases the mutex during the write.
func (r *Replica) writeBatch(state raftlog.State, entries []*raftpb.Entry) {
	a := &r.appender
	a.isWriting, a.writeTicks = true, 0
	r.processAndUnlock()
	startedAt := time.Now()
	if err := r.log.Append(state, entries); err != nil {
		r.stopFatally(err)
	}
	duration := time.Since(startedAt)
	r.mutex.Lock()
	a.syncCount, a.syncTime = a.syncCount+1, a.syncTime+duration
	a.isWriting, a.writeTicks, a.durableState = false, 0, state
	a.idle.Broadcast()
}
