package server

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/clientconn"
	"github.com/slotkv/slotkv/internal/server/compat"
	"github.com/slotkv/slotkv/internal/server/refusal"
	"github.com/slotkv/slotkv/internal/shard"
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
	library       compat.Profile
	barriers      refusal.Barriers
	measureInput  func() refusal.InputPosition
	// pingedArrival identifies the last batch for which waitForLiveLeader has sent a ping.
	pingedArrival time.Time
	// isStreaming is set while the socket is in Server.streams.
	isStreaming bool
	// isClosing ends the connection after the replies written so far.
	isClosing bool
	// lastRedirectUnix is 0 before the first redirect. Other goroutines read it.
	lastRedirectUnix atomic.Int64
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
	w.batch.resetForPool()
	batchPool.Put(w.batch)
	w.batch = nil
}

// sendOutput first waits for the outcome of every pending reply.
func (w *replyWriter) sendOutput() {
	b := w.batch
	b.reserveOutputMemory()
	w.resolvePendingReplies()
	if runs := b.timing.runs; len(runs) > 0 {
		w.profile.ObserveCommand(runs[len(runs)-1].command, b.firstArrival)
	}
	b.observeReplies(func() (address, name string) { return w.socket.RemoteAddr().String(), w.profile.Name.Load() })
	w.advanceBarriers()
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
	w.server.counters.OutputBytes.Add(int64(byteCount))
	return err
}

func (w *replyWriter) closeOnError(err error) {
	if err != nil {
		w.isClosing, w.socket.ReadError = true, err
	}
}

// resolvePendingReplies waits for the commit futures of all pending replies and replaces those
// that are not confirmed. It invalidates marks of the output.
func (w *replyWriter) resolvePendingReplies() {
	b := w.batch
	if len(b.pending) == 0 {
		return
	}
	if b.turn.Suspend(); !b.waitForConfirmation() {
		w.replaceFailedReplies()
	}
	b.finishPendingReplies()
}

// waitForConfirmation reports whether all pending replies are confirmed.
func (b *batch) waitForConfirmation() bool {
	// Futures resolve in order, so waiting for the last one first parks only once.
	var confirmed shard.CommitFuture
	for index := len(b.pending) - 1; index >= 0; index-- {
		future := b.pending[index].future
		if future != confirmed && future.Wait() != shard.Confirmed {
			return false
		}
		confirmed = future
	}
	return true
}

func (w *replyWriter) replaceFailedReplies() {
	b := w.batch
	// A redirect makes the client resend. That keeps the order of a slot's
	// commands only if none of the later ones can have taken effect.
	lastExecutedIndexes := map[slot.ID]int{}
	for index, reply := range b.pending {
		if reply.future.Wait() != shard.NotExecuted && reply.route.hasSlot {
			lastExecutedIndexes[reply.route.slot] = index
		}
	}
	replaced := resp.Writer{Protocol: b.output.Protocol, Meter: b.output.Meter}
	var copiedEnd resp.Mark
	for index, reply := range b.pending {
		commitOutcome := reply.future.Wait()
		if commitOutcome == shard.Confirmed {
			continue
		}
		replaced.MoveFrom(&b.output, copiedEnd, reply.start)
		copiedEnd = reply.end
		// The command has run before one that may commit. A refusal would promise that no later command has passed it.
		isPassed := reply.route.hasSlot && index < lastExecutedIndexes[reply.route.slot] && commitOutcome == shard.NotExecuted
		if isPassed && reply.route.kind != refusal.Subscription {
			reply.route.watches.markConflict()
			commitOutcome = shard.Unknown
		}
		if commitOutcome == shard.Unknown && reply.route.library.NeedsDisconnectAsReply(errUnknownOutcome, reply.route.execLength) {
			w.server.countError(errUnknownOutcome)
			copiedEnd, w.isClosing = b.output.GetMark(), true
			break
		}
		switch {
		case commitOutcome == shard.Unknown:
			w.writeError(&replaced, reply.route, errUnknownOutcome)
		case isPassed:
			reply.route.watches.markConflict()
			w.writeError(&replaced, reply.route, errReordered)
		default:
			w.forwardOrRefuse(&replaced, reply, outcome.NewRefusal(outcome.NotLeader))
		}
	}
	replaced.MoveFrom(&b.output, copiedEnd, b.output.GetMark())
	b.output.Reset()
	b.output, b.queuedEnd = replaced, resp.Mark{}
}

// streamOwner is a connection or a routed request.
type streamOwner interface{ Kill() }

// streamRegistry lists the connections whose output has a streamed reply, which reads the store while it is sent.
type streamRegistry struct {
	mutex sync.Mutex
	// sent holds a channel that is closed when the connection's streams are.
	sent map[streamOwner]chan struct{}
	// startTimes maps each key of sent to the time.Time of its addition.
	startTimes sync.Map
}

func (r *streamRegistry) add(s streamOwner) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.sent[s] == nil {
		r.sent[s] = make(chan struct{})
		r.startTimes.Store(s, time.Now())
	}
}

func (r *streamRegistry) remove(s streamOwner) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	close(r.sent[s])
	delete(r.sent, s)
	r.startTimes.Delete(s)
}

// CloseStreams disconnects the clients of streamed replies, and waits until none reads the store.
// Call it between closing the shard and closing its store.
func (s *Server) CloseStreams() {
	s.streams.mutex.Lock()
	open := maps.Clone(s.streams.sent)
	s.streams.mutex.Unlock()
	for streaming := range open {
		streaming.Kill()
	}
	for _, sent := range open {
		<-sent
	}
}

// CloseStreamsOlderThan disconnects the clients of the streamed replies that began over maxAge ago, and returns their number.
func (s *Server) CloseStreamsOlderThan(maxAge time.Duration) (clientCount int) {
	for streaming, startTime := range s.streams.startTimes.Range {
		if time.Since(startTime.(time.Time)) > maxAge {
			streaming.(streamOwner).Kill()
			clientCount++
		}
	}
	return clientCount
}
