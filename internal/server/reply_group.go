package server

import (
	"runtime"
	"sync/atomic"
)

// connectionsPerWriter is the number of writes that justify the wakeup of another thread.
const connectionsPerWriter = 16

var maxWriterCount = (2*runtime.GOMAXPROCS(0) + 2) / 3

// replyGroup holds the connections whose replies wait for the same commit. One goroutine
// writes for all, so a commit does not wake one for each. See journal/connection-loop.md.
type replyGroup struct {
	connections []*connection
	// takenCount is the number of connections that a writer has taken.
	takenCount atomic.Int32
}

// sendGroupReplies follows the commit of connections.
func (s *Server) sendGroupReplies(connections []*connection) {
	s.scheduler.Resume()
	group := &replyGroup{connections: connections}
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
