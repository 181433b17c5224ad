package shardclient

import (
	"cmp"
	"errors"
	"maps"
	"net"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/bytepool"
	"github.com/slotkv/slotkv/internal/shardclient/retry"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const (
	// maxOutputBytes bounds the copies of requests that wait for the socket. Further calls stay queued.
	maxOutputBytes = 256 << 10
	// idleBufferBytes is the size of the buffers that a stream keeps. Larger ones return to the pool.
	idleBufferBytes = 4 << 10
	// busyInputBytes is the size of the input buffer while reads fill it.
	busyInputBytes = 128 << 10
)

// stream is an open connection to a replica. The shard's mutex guards its fields.
type stream struct {
	shard    *shardClient
	replica  *replica
	driver   streamDriver
	openedAt time.Time
	isClosed bool

	state wire.ShardState
	// isMember is true while state names the expected cluster and shard.
	isMember bool

	output       []byte
	writtenBytes int64
	// uploads are the exchanges that have credit for a further chunk.
	uploads []*exchange
	// lastChunkAt is when the latest chunk of any reply has arrived.
	lastChunkAt time.Time

	sharedReads sharedReads
	lastCallID  uint64
	exchanges   map[uint64]*exchange
	// busyCount counts the exchanges that are no waits.
	busyCount  int
	principals map[*Principal]uint32
	credit     streamCredit
	// creditWaiterCount calls wait in the accounts of credit.
	creditWaiterCount int

	// silentSince is the time of the last input, or of the request that has raised busyCount from 0.
	silentSince time.Time
	// firstPingAt is zero unless a ping was sent after silentSince.
	firstPingAt, lastPingAt time.Time
	isUnresponsive          bool
	// reply is reused for decoding.
	reply wire.Reply
}

func newStream(shard *shardClient, r *replica, now time.Time) *stream {
	return &stream{
		shard: shard, replica: r, openedAt: now,
		exchanges: map[uint64]*exchange{}, principals: map[*Principal]uint32{},
	}
}

func (s *shardClient) sendAttempt(call *Call, st *stream, now time.Time) {
	r := &call.Request
	if call.retry.IsWrite {
		call.id = s.allocateRequestID(r.Mode)
	}
	request := wire.Request{
		CallID: st.openExchange(&call.attempt, call, now), Mode: r.Mode, Shard: s.id, Slot: r.Slot, LastSlot: r.LastSlot,
		AllowsFollower: !call.needsLeader, Protocol: cmp.Or(r.Protocol, 2), Principal: st.bindPrincipal(r.Principal),
		ID: call.id, Watches: r.Watches, ReportsReads: r.ReportsReads, CommandCount: r.CommandCount, Payload: r.Payload,
	}
	for _, script := range r.ScriptCopies {
		request.ScriptCopies = append(request.ScriptCopies, wire.ScriptCopy{SHA: script.SHA, Age: max(now.Sub(script.ReceivedAt), 0)})
	}
	if call.retry.IsWrite {
		request.Timestamp = s.client.clock.GetLatest()
	}
	if !call.deadline.IsZero() {
		// A command that starts just before it is given up runs in vain, and behind a long queue every command would.
		remaining := call.deadline.Sub(now) - call.fenceMargin
		request.Timeout = remaining
		if r.Mode.RunsClientCommands() {
			request.Timeout -= min(remaining/2, startMargin)
		}
	}
	if r.Mode == wire.ModeWait {
		call.describeWait(&request, now)
	}
	request.ForwardsOutbox = r.Mode.RunsClientCommands()
	if r.Mode == wire.ModeMap {
		request.MapVersion = s.client.routes.getVersion()
	}
	if len(r.Payload) > wire.MaxChunkBytes {
		request.Payload, request.PayloadBytes = nil, len(r.Payload)
		call.attempt.transfer = &transfer{unsent: r.Payload, isRepeated: call.hasSentChunk}
	}
	if !st.shareRead(call) {
		call.attempt.charge = st.credit.chargeAttempt(call, now)
		st.setOutput(request.AppendFrame(st.output))
	}
	call.retry.HandleEvent(retry.AttemptSent)
	if r.Mode == wire.ModeWait {
		s.sentWaits.pushCall(call)
	} else {
		s.sentCalls.pushCall(call)
	}
}

func (s *shardClient) allocateRequestID(mode wire.Mode) wire.RequestID {
	id := wire.RequestID{SinceIndex: s.commitIndex}
	if mode == wire.ModeWait {
		id.Lane, id.Sequence = s.lanes.AcquireLane()
		id.LowestUnresolved = id.Sequence
	} else {
		id.Sequence = s.sequences.AllocateSequence()
		id.LowestUnresolved = s.sequences.GetLowestUnresolved()
	}
	return id
}

// describeWait gives only a repeated wait a rank, so that the clocks of routers do not reorder new ones.
func (c *Call) describeWait(request *wire.Request, now time.Time) {
	wait := c.Request.Wait
	request.WaitRank, c.waitRank = c.waitRank, uint64(wait.Start.UnixMicro())
	if wait.IsResumed {
		request.WaitRank = c.waitRank
	}
	request.Timeout = 0
	if !wait.End.IsZero() {
		request.Timeout = max(wait.End.Sub(now), 1)
	}
}

func (s *shardClient) sendFence(call *Call, st *stream, now time.Time) {
	s.client.counters.fences.Add(1)
	if t := call.attempt.transfer; t != nil && len(t.unsent) > 0 {
		call.attempt.cancelExchange()
	}
	if call.id.Lane == 0 {
		call.id.LowestUnresolved = s.sequences.GetLowestUnresolved()
	}
	request := wire.Request{
		CallID: st.openExchange(&call.fence, call, now), Mode: wire.ModeFence, Shard: s.id, Slot: call.Request.Slot, ID: call.id,
		Principal: st.bindPrincipal(call.Request.Principal),
	}
	st.setOutput(request.AppendFrame(st.output))
	s.sentCalls.pushCall(call)
}

// setOutput takes the output after a frame was appended, and requests a write for the first one.
func (st *stream) setOutput(output []byte) {
	if len(st.output) == 0 {
		st.driver.requestTurn()
	}
	st.output = output
}

func (st *stream) bindPrincipal(principal *Principal) (index uint32) {
	if principal == nil {
		return 0
	}
	if index, isBound := st.principals[principal]; isBound {
		return index
	}
	// Unchecked credentials share the last index, so that neither end keeps those of every AUTH.
	login := wire.Login{Index: wire.MaxPrincipals, Username: principal.Username, Password: principal.Password, Role: principal.Role}
	if principal.Role != "" {
		if len(st.principals) == wire.MaxPrincipals-1 {
			clear(st.principals)
		}
		login.Index = uint32(len(st.principals) + 1)
		st.principals[principal] = login.Index
	}
	st.setOutput(login.AppendFrame(st.output))
	return login.Index
}

func (st *stream) openExchange(x *exchange, call *Call, now time.Time) (callID uint64) {
	st.lastCallID++
	*x = exchange{call: call, stream: st, callID: st.lastCallID, sentAt: now, isWait: call.Request.Mode == wire.ModeWait}
	st.exchanges[x.callID] = x
	if !x.isWait {
		if st.busyCount == 0 && st.firstPingAt.IsZero() {
			st.silentSince = now
		}
		st.busyCount++
	}
	return x.callID
}

// closeExchange makes the stream ignore further frames of the exchange.
func (x *exchange) closeExchange() {
	st := x.stream
	delete(st.exchanges, x.callID)
	x.charge.releaseCharge()
	if !x.isWait {
		st.busyCount--
	}
	if x.transfer != nil {
		st.removeUpload(x)
	}
	*x = exchange{}
}

// cancelExchange closes the exchange, if it is open, before its final frame.
func (x *exchange) cancelExchange() {
	if st := x.stream; st != nil {
		st.setOutput((&wire.Cancel{CallID: x.callID}).AppendFrame(st.output))
		x.closeExchange()
	}
}

// checkResponsiveness pings a silent stream. expectsState means that the shard is waiting for news of a leader.
func (st *stream) checkResponsiveness(now time.Time, expectsState bool) {
	if st.firstPingAt.IsZero() {
		silence := now.Sub(st.silentSince)
		if st.busyCount > 0 && silence >= pingDelay || (expectsState || len(st.exchanges) > 0) && silence >= idlePingDelay {
			st.firstPingAt = now
			st.sendPing(now)
		}
		return
	}
	if now.Sub(st.lastPingAt) >= pingInterval && len(st.output) == 0 {
		st.sendPing(now)
	}
	if st.isUnresponsive && now.Sub(st.firstPingAt) >= resultStreamTimeout {
		for _, x := range st.exchanges {
			if x.call == nil {
				x.transfer.result.endStream(errResultInterrupted)
				x.cancelExchange()
			}
		}
	}
	st.isUnresponsive = now.Sub(st.firstPingAt) >= pingTimeout
}

// sendPing opens no exchange, because any reply answers a ping.
func (st *stream) sendPing(now time.Time) {
	st.lastCallID++
	st.lastPingAt = now
	st.setOutput((&wire.Request{CallID: st.lastCallID, Mode: wire.ModePing}).AppendFrame(st.output))
}

func (st *stream) closeStream(cause error, now time.Time) {
	if st.isClosed {
		return
	}
	s, r := st.shard, st.replica
	st.isClosed, r.stream = true, nil
	st.driver.requestTurn()
	s.client.counters.openStreams.Add(-1)
	s.client.config.Logger.Debug("a shard stream has closed", "address", r.Address, "error", cause)
	if now.Sub(st.openedAt) >= stableStreamAge {
		r.failureCount = 0
	}
	r.recordFailure(cause, now)
	for _, callID := range slices.Sorted(maps.Keys(st.exchanges)) {
		if x := st.exchanges[callID]; x != nil {
			s.handleLostReply(x, now)
		}
	}
}

// takeOutput returns the bytes to write next, if canWrite. They are valid until the next call, and spare is the driver's buffer for that.
func (st *stream) takeOutput(spare *[]byte, canWrite bool) (output []byte, isOpen bool) {
	s := st.shard
	s.mutex.Lock()
	defer s.unlockAndNotify()
	if st.isClosed || !canWrite || len(st.output)+len(st.uploads) == 0 {
		return nil, !st.isClosed
	}
	wasFull, hadUploads := len(st.output) >= maxOutputBytes, len(st.uploads) > 0
	output = st.appendChunks(st.output)
	st.writtenBytes += int64(len(output))
	st.output, st.sharedReads.sentCallID = *spare, st.lastCallID
	if *spare = output[:0]; cap(output) > max(idleBufferBytes, 8*len(output)) {
		*spare = nil
	}
	if wasFull {
		s.dispatchQueuedCalls(time.Now())
	}
	if wasFull || hadUploads {
		st.spendCredit(time.Now())
	}
	return output, true
}

// receiveInput handles the complete frames of input, which readErr follows. It returns the buffer for the next read, which starts with the rest.
func (st *stream) receiveInput(input []byte, readErr error) (_ []byte, isOpen bool) {
	s := st.shard
	s.mutex.Lock()
	now := time.Now()
	rest, neededBytes, err := st.handleInput(input, now)
	if err = cmp.Or(err, readErr); err != nil {
		st.closeStream(err, now)
		s.updateLeader(now)
	}
	if s.unlockAndNotify(); err != nil {
		return nil, false
	}
	return prepareInput(input, rest, neededBytes), true
}

// prepareInput returns a buffer that starts with rest, the end of input, and whose size follows the traffic.
func prepareInput(input, rest []byte, neededBytes int) []byte {
	capacity := bytepool.RoundCapacity(max(neededBytes, idleBufferBytes, min(2*len(input), busyInputBytes)))
	if capacity <= cap(input) && cap(input) <= 2*capacity {
		return append(input[:0], rest...)
	}
	resized := append(bytepool.Get(capacity), rest...)
	bytepool.Put(input)
	return resized
}

// handleInput handles the complete frames of input. neededBytes is the least size of the frame that rest begins.
func (st *stream) handleInput(input []byte, now time.Time) (rest []byte, neededBytes int, _ error) {
	if st.isClosed {
		return nil, 0, net.ErrClosed
	}
	wasUnresponsive := st.isUnresponsive
	if st.busyCount == 0 && st.firstPingAt.IsZero() || !hasOnlyPushes(input) {
		st.silentSince, st.firstPingAt, st.isUnresponsive = now, time.Time{}, false
	}
	for {
		frame, frameBytes, err := wire.ParseFrame(input)
		if errors.Is(err, wire.ErrIncomplete) {
			if wasUnresponsive {
				st.shard.dispatchQueuedCalls(now)
			}
			st.spendCredit(now)
			return input, frameBytes, nil
		}
		if err == nil {
			err = st.handleFrame(frame, now)
		}
		if err != nil {
			st.shard.client.config.Logger.Warn("a node has violated the protocol of shard streams", "address", st.replica.Address, "error", err)
			return nil, 0, err
		}
		input = input[frameBytes:]
	}
}

// hasOnlyPushes reports whether a node that receives nothing from the client could have sent input.
func hasOnlyPushes(input []byte) bool {
	for len(input) > 0 {
		frame, frameBytes, err := wire.ParseFrame(input)
		if err != nil || frame.Type != wire.FrameShardState && frame.Type != wire.FrameSlotsMoved {
			return false
		}
		input = input[frameBytes:]
	}
	return true
}

func (st *stream) handleFrame(frame wire.Frame, now time.Time) error {
	switch frame.Type {
	case wire.FrameReply:
		return st.handleReplyFrame(frame.Body, now)
	case wire.FrameData:
		return st.handleDataFrame(frame.Body, now)
	case wire.FrameCredit:
		return st.handleCreditFrame(frame.Body, now)
	case wire.FrameShardState:
		var state wire.ShardState
		err := state.Decode(frame.Body)
		if err == nil {
			st.shard.handleShardState(st, state, now)
		}
		return err
	case wire.FrameSlotsMoved:
		var moved wire.SlotsMoved
		err := moved.Decode(frame.Body)
		if err == nil && st.isMember {
			st.shard.client.observeMove(&moved)
		}
		return err
	default:
		return nil
	}
}
