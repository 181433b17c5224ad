package server

import (
	"io"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

// replyWriter sends the replies of one connection in order, each once its outcome is known. It
// belongs to the connection's goroutine, except from a delegation until reclaim. Meanwhile it and
// its socket belong to the goroutine that calls runDelegated.
type replyWriter struct {
	server *Server
	socket *socket
	// stream is socket, or TLS on top of it.
	stream   io.ReadWriter
	profile  *clientProfile
	protocol int
	// batch is nil while the connection is idle.
	batch *batch
	// deferredReply follows the batch, and suspends the execution of input while it is set.
	deferredReply *sharedReply
	// redirectedSlots are refused for the rest of the input received so far, so
	// that no command overtakes an earlier one that the client must resend.
	redirectedSlots map[slot.ID]struct{}
	// resentSlots have had a command redirected, and none executed since. The client may not have read
	// the redirect, so their transactions are not forwarded. The list is sorted.
	resentSlots []slot.ID
	// isClosing ends the connection after the replies written so far.
	isClosing bool
	// isYielding suspends the execution of input until the batch is sent and the gate admits lowPriority.
	isYielding bool
	// firstYieldAt is zero unless the next command has yielded for lack of memory.
	firstYieldAt time.Time
	// hasPassedOthers is set if the gate has admitted the batch ahead of those with lowPriority.
	hasPassedOthers bool

	delegation sync.WaitGroup
	// hasUnexecutedInput tells the delegate to wake the connection afterwards.
	hasUnexecutedInput bool
}

func (w *replyWriter) acquireBatch() *batch {
	if w.batch == nil {
		w.batch = batchPool.Get().(*batch)
		w.batch.output.Protocol, w.batch.memory.Budget, w.batch.meter.Budget = w.protocol, &w.server.bufferBudget, &w.server.bufferBudget
	}
	return w.batch
}

// flush sends the replies so far. The time that the client takes to read them does not count against
// the rest of its input.
func (w *replyWriter) flush() {
	if w.batch.client != nil {
		// The wait may be long, so the budget takes the place of the gate.
		memory := membudget.Reservation{Budget: &w.server.bufferBudget}
		memory.Grow(flushingConnectionBytes)
		w.server.gate.leave()
		defer w.server.gate.enter()
		defer memory.Release()
	}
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
	b.coverOutput()
	w.settle()
	w.observeReplies()
	if b.hasNewRedirect {
		// Whatever has arrived by now was sent before the client saw the redirect.
		b.hasNewRedirect = false
		w.socket.readAhead()
	}
	if keptBytes := b.output.Cap() + b.streamBytes; b.memory.GetBytes() > keptBytes {
		b.memory.Grow(keptBytes - b.memory.GetBytes()) // The effects have committed.
	}
	w.socket.stallBytes = stalledBatchBytes - b.memory.GetBytes()
	w.closeOnError(b.output.Drain(w.sendBytes))
	w.socket.stallBytes, b.streamBytes = 0, 0
	b.output.Shrink(maxPooledOutputBytes)
	b.memory.Release()
	b.queuedEnd = resp.Mark{}
}

func (w *replyWriter) sendBytes(data []byte) error {
	byteCount, err := w.stream.Write(data)
	w.server.counters.outputBytes.Add(int64(byteCount))
	return err
}

func (w *replyWriter) closeOnError(err error) {
	if err != nil {
		w.isClosing, w.socket.readError = true, err
	}
}

// delegateBatch has the batch sent by the replyGroup of its last commit.
func (w *replyWriter) delegateBatch() {
	w.hasUnexecutedInput = false
	w.batch.coverOutput()
	w.delegation.Add(1)
	w.server.replyGroups.flushWhenResolved(w, w.batch.pending[len(w.batch.pending)-1].future.Submit())
}

// delegateDeferredReply follows finishBatch, so a queued client holds no buffer.
func (w *replyWriter) delegateDeferredReply(hasUnexecutedInput bool) {
	w.hasUnexecutedInput = hasUnexecutedInput || w.redirectedSlots != nil
	w.delegation.Add(1)
	w.server.sharedWrites <- w
}

// runDelegated ends a delegation. It never waits for a client or for a leader: it wakes the
// connection for what remains.
func (w *replyWriter) runDelegated() {
	w.socket.isNonBlocking = true
	if w.batch == nil {
		w.sendDeferredReply()
	} else if w.batch.waitForConfirmation() {
		w.finishBatch()
	}
	w.socket.isNonBlocking = false
	hasWork := w.batch != nil || w.deferredReply != nil || w.isClosing || w.hasUnexecutedInput || len(w.socket.unsent) > 0
	w.delegation.Done()
	if hasWork {
		w.socket.wake()
	}
}

// reclaim waits for the end of a delegation, if there is one.
func (w *replyWriter) reclaim() { w.delegation.Wait() }

// finishDelegatedWrites does the waiting that runDelegated refused.
func (w *replyWriter) finishDelegatedWrites() {
	w.closeOnError(w.socket.sendUnsent())
	if w.batch != nil {
		w.flush()
	}
	if w.deferredReply != nil {
		w.sendDeferredReply()
	}
}
