package server

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// connectionsPerWriter is the number of writes that justify the wakeup of another thread.
const connectionsPerWriter = 16

var maxWriterCount = (2*runtime.GOMAXPROCS(0) + 2) / 3

// replyGroup holds the connections whose replies wait for the same commit. Only the goroutine of the
// first one waits; it then writes for all, so a commit wakes one goroutine and not one for each
// connection. See journal/connection-loop.md.
type replyGroup struct {
	connections []*replyWriter
	// takenCount is the number of connections that a writer has taken.
	takenCount atomic.Int32
}

// replyGroups lists the groups that connections may still join.
type replyGroups struct {
	mutex sync.Mutex
	// byCommit is indexed by the channel that the commit closes.
	byCommit map[<-chan struct{}]*replyGroup
}

// flushWhenResolved has the replies of w sent once resolved is closed. It blocks only if w is the
// first of its group.
func (r *replyGroups) flushWhenResolved(w *replyWriter, resolved <-chan struct{}) {
	group, isFirst := r.joinGroup(w, resolved)
	if !isFirst {
		return
	}
	<-resolved
	r.mutex.Lock()
	delete(r.byCommit, resolved)
	r.mutex.Unlock()
	for range min(len(group.connections)/connectionsPerWriter, maxWriterCount) - 1 {
		go group.flushConnections()
	}
	group.flushConnections()
}

func (r *replyGroups) joinGroup(w *replyWriter, resolved <-chan struct{}) (group *replyGroup, isFirst bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if group = r.byCommit[resolved]; group == nil {
		group = &replyGroup{connections: make([]*replyWriter, 0, 2*connectionsPerWriter)}
		r.byCommit[resolved] = group
	}
	group.connections = append(group.connections, w)
	return group, len(group.connections) == 1
}

// flushConnections runs on each goroutine that writes for a closed group.
func (g *replyGroup) flushConnections() {
	const stepCount = 8
	for end := int(g.takenCount.Add(stepCount)); end-stepCount < len(g.connections); end = int(g.takenCount.Add(stepCount)) {
		for _, w := range g.connections[end-stepCount : min(end, len(g.connections))] {
			w.runDelegated()
		}
	}
}
