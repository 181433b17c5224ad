package server

import (
	"runtime"
	"sync"
	"time"
)

// sharedWriteSlice is how long a process with one processor sends shared replies before it pauses.
const sharedWriteSlice = time.Millisecond

// sharedWriter sends the shared replies of all connections, so a routing storm takes one processor
// at most. A connection that enters its queue passes its ownership mutex along, so it is in the
// queue at most once.
type sharedWriter struct {
	connections chan *connection
	running     sync.WaitGroup
}

func startSharedWriter(maxConnectionCount int) *sharedWriter {
	w := &sharedWriter{connections: make(chan *connection, maxConnectionCount)}
	w.running.Go(w.writeSharedReplies)
	return w
}

// stop requires that all connections have closed.
func (w *sharedWriter) stop() {
	close(w.connections)
	w.running.Wait()
}

func (w *sharedWriter) writeSharedReplies() {
	sliceStart := time.Now()
	for c := range w.connections {
		c.writeWithoutBlocking((*connection).sendDeferredReply)
		if time.Since(sliceStart) > sharedWriteSlice {
			// Only an idle processor polls the network; Gosched would leave this one busy.
			if runtime.GOMAXPROCS(0) == 1 {
				time.Sleep(sharedWriteSlice / 10)
			}
			sliceStart = time.Now()
		}
	}
}
