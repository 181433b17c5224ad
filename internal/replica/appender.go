package replica

import (
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/slotkv/slotkv/internal/raftlog"
)

// maxQueuedAppends makes a follower with a stalled disk drop appends, which the leader repeats.
const maxQueuedAppends = 4096

type appenderState struct {
	// queue holds the storage requests that the next batch covers.
	queue        []*raftpb.Message
	durableState raftlog.State
	isWriting    bool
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
	if !a.isWriting {
		r.appendSignal.raise()
	}
}

func (r *Replica) dispatchResponses(request *raftpb.Message) {
	for _, response := range request.GetResponses() {
		r.dispatchMessage(response)
	}
}

// runAppender commits in groups: one write and one fdatasync cover all that was queued meanwhile.
func (r *Replica) runAppender() {
	var requests []*raftpb.Message
	var entries []*raftpb.Entry
	a := &r.appender
	for r.awaitSignal(r.appendSignal) {
		r.mutex.Lock()
		for len(a.queue) > 0 {
			requests, a.queue = a.queue, requests[:0]
			for _, request := range requests {
				entries = append(entries, request.GetEntries()...)
			}
			node, state := r.node, r.state
			if a.needsSync(state, len(entries)) {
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
			if r.node == node {
				for _, request := range requests {
					r.dispatchResponses(request)
				}
			}
			clear(requests)
			clear(entries)
			entries = entries[:0]
		}
		r.processAndUnlock()
	}
}
