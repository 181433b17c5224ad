package server

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/slotkv/slotkv/internal/server/clientconn"
)

const (
	// maxCopiedReplyBytes is the size up to which a shared reply costs no more than any other.
	maxCopiedReplyBytes = 4 << 10
	// maxUnsentSharedBytes keeps the rest of a reply out of the kernel until the client
	// reads. A copy for each client of a storm can exhaust the machine's TCP memory.
	maxUnsentSharedBytes = 64 << 10
	sharedWriterNiceness = 10
	// sharedWriteSlice is how long a process with one processor sends shared replies before it pauses.
	sharedWriteSlice = time.Millisecond
)

// sharedReply is a large reply that all connections send from the same bytes, so
// that thousands of clients can refresh their routing without a copy each.
type sharedReply struct {
	// getBody is called when the reply's turn comes, so a map is sent in its latest version.
	getBody func() []byte
	// trailer completes the reply's framing.
	trailer []byte
	// rest is the unsent part, or nil before the first write.
	rest         []byte
	limitsUnsent bool
}

// writeSharedReply answers the current command with reply.
func (w *replyWriter) writeSharedReply(reply sharedReply) {
	if body := reply.getBody(); len(body) <= maxCopiedReplyBytes {
		w.batch.output.WriteRaw(body)
		w.batch.output.WriteRaw(reply.trailer)
		return
	}
	w.deferredReply = &reply
}

// sendDeferredReply leaves deferredReply set if a write that may not block finds the socket full.
func (w *replyWriter) sendDeferredReply() {
	reply := w.deferredReply
	if reply.rest == nil {
		reply.rest = reply.getBody()
		if reply.limitsUnsent = len(reply.rest) > maxUnsentSharedBytes; reply.limitsUnsent {
			w.socket.LimitUnsentBytes(maxUnsentSharedBytes)
		}
	}
	for len(reply.rest) > 0 && !w.isClosing {
		count := w.sendSharedBytes(reply.rest)
		if count == 0 {
			return
		}
		if reply.rest = reply.rest[count:]; len(reply.rest) == 0 {
			reply.rest, reply.trailer = reply.trailer, nil
		}
	}
	if reply.limitsUnsent {
		w.socket.LimitUnsentBytes(clientconn.MaxUnsentBytes)
	}
	w.deferredReply = nil
}

// sendSharedBytes sends a prefix of data and returns its length. For a full
// socket it copies nothing, or one TLS record.
func (w *replyWriter) sendSharedBytes(data []byte) int {
	switch {
	case w.socket.HasUnsent():
		return 0
	case w.socket.IsNonBlocking && w.server.config.TLS == nil:
		count, _ := w.socket.SendAvailable(data) // The blocking write meets the error again.
		return count
	case w.socket.IsNonBlocking:
		data = data[:min(len(data), clientconn.TLSRecordBytes)]
	}
	w.closeOnError(w.sendBytes(data))
	return len(data)
}

// sendSharedReplies serves all connections, so a routing storm takes one processor at most.
func sendSharedReplies(connections <-chan *connection) {
	// The thread ends with the goroutine. At a lower priority it yields the core to threads with data requests.
	runtime.LockOSThread()
	_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), sharedWriterNiceness) // Lowering a priority needs no privilege.
	sliceStart := time.Now()
	for c := range connections {
		c.sendReadyReplies()
		if time.Since(sliceStart) > sharedWriteSlice {
			// Only an idle processor polls the network; Gosched would leave this one busy.
			if runtime.GOMAXPROCS(0) == 1 {
				time.Sleep(sharedWriteSlice / 10)
			}
			sliceStart = time.Now()
		}
	}
}
