package server

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// connectionsPerWriter is the number of writes that justify the wakeup of another thread.
const connectionsPerWriter = 16

var maxWriterCount = (2*runtime.GOMAXPROCS(0) + 2) / 3

// replyGroup holds the connections whose replies wait for the same commit. One goroutine waits and
// then writes for all, so a commit does not wake one for each. See journal/connection-loop.md.
type replyGroup struct {
	connections []*connection
	// takenCount is the number of connections that a writer has taken.
	takenCount atomic.Int32
}

// replyGroups lists the groups that connections may still join.
type replyGroups struct {
	// onResolved follows each decrease of waitingCount.
	onResolved   func()
	waitingCount atomic.Int32

	mutex sync.Mutex
	// byCommit is indexed by the channel that the commit closes.
	byCommit map[<-chan struct{}]*replyGroup
}

// add takes over c, and sends its replies once resolved is closed.
func (r *replyGroups) add(c *connection, resolved <-chan struct{}) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	group := r.byCommit[resolved]
	if group == nil {
		group = &replyGroup{connections: make([]*connection, 0, 2*connectionsPerWriter)}
		r.byCommit[resolved] = group
		go r.sendWhenResolved(group, resolved)
	}
	group.connections = append(group.connections, c)
	r.waitingCount.Add(1)
}

func (r *replyGroups) sendWhenResolved(group *replyGroup, resolved <-chan struct{}) {
	<-resolved
	r.mutex.Lock()
	delete(r.byCommit, resolved)
	r.waitingCount.Add(-int32(len(group.connections)))
	r.mutex.Unlock()
	r.onResolved()
	for range min(len(group.connections)/connectionsPerWriter, maxWriterCount) - 1 {
		go group.sendReplies()
	}
	group.sendReplies()
}

// sendReplies runs on each goroutine that writes for a closed group.
func (g *replyGroup) sendReplies() {
	const stepCount = 8
	for end := int(g.takenCount.Add(stepCount)); end-stepCount < len(g.connections); end = int(g.takenCount.Add(stepCount)) {
		for _, c := range g.connections[end-stepCount : min(end, len(g.connections))] {
			c.sendReadyReplies()
		}
	}
}
