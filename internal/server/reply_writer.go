package server

import (
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/clientconn"
)

// replyWriter sends the replies of one connection in order, each once its outcome is known.
type replyWriter struct {
	server   *Server
	socket   *clientconn.Conn
	profile  *clientProfile
	protocol int
	// batch is nil while the connection is idle.
	batch *batch
	// deferredReply follows the batch, and suspends the execution of input while it is set.
	deferredReply *sharedReply
	// redirectedSlots are each refused up to an offset in the connection's input, so
	// that no command overtakes an earlier one that the client must resend.
	redirectedSlots     map[slot.ID]*slotRedirect
	throttleRefusals    map[slot.ID]throttleRefusal
	measureArrivedInput func() int64
	// redirectedKeys are those of the redirected commands. It is nil unless a redirect refuses reads.
	redirectedKeys *accessedKeys
	// resentSlots have had a command redirected, and none executed since. The client may not have read
	// the redirect, so for resendTimeout their transactions are not forwarded. The list is sorted.
	resentSlots []resentSlot
	// isStreaming is set while the socket is in Server.streams.
	isStreaming bool
	// isClosing ends the connection after the replies written so far.
	isClosing bool
}

func (w *replyWriter) acquireBatch() *batch {
	if w.batch == nil {
		w.batch = batchPool.Get().(*batch)
		w.batch.attachServer(w.server, w.protocol)
	}
	return w.batch
}

// flush ends the turn and sends the replies so far. The time that the client takes to read them does not
// count against its current command.
func (w *replyWriter) flush() {
	w.batch.turn.End()
	w.sendOutput()
	w.batch.markArrival()
}

// finishBatch sends the replies and releases the batch.
func (w *replyWriter) finishBatch() {
	w.sendOutput()
	batchPool.Put(w.batch)
	w.batch = nil
}

// sendOutput first waits for the outcome of every pending reply.
func (w *replyWriter) sendOutput() {
	b := w.batch
	b.reserveOutputMemory()
	w.resolvePendingReplies()
	if runs := b.timing.runs; len(runs) > 0 {
		w.profile.observeCommand(runs[len(runs)-1].command, b.firstArrival)
	}
	b.observeReplies(func() (address, name string) { return w.socket.RemoteAddr().String(), w.profile.name.get() })
	if b.hasNewRedirect {
		// Whatever has arrived by now was sent before the client saw the redirect.
		b.hasNewRedirect = false
		w.socket.Stream.ReadAhead()
	}
	w.boundThrottleRefusals()
	b.releaseEffectMemory()
	w.socket.StallBytes = stalledBatchBytes - b.memory.GetBytes()
	w.closeOnError(b.output.Drain(w.sendBytes))
	if w.isStreaming {
		w.isStreaming = false
		w.server.streams.remove(w.socket)
	}
	w.socket.StallBytes = 0
	b.releaseOutputMemory()
	b.queuedEnd = resp.Mark{}
}

func (w *replyWriter) sendBytes(data []byte) error {
	byteCount, err := w.socket.Stream.Write(data)
	w.server.counters.outputBytes.Add(int64(byteCount))
	return err
}

func (w *replyWriter) closeOnError(err error) {
	if err != nil {
		w.isClosing, w.socket.ReadError = true, err
	}
}
