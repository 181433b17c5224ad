package shardservice

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/bytepool"
	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/server/clientconn"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const (
	inputBufferBytes = 64 << 10
	// frameOverheadBytes covers the fields of a usual frame besides its payload.
	frameOverheadBytes = 128
)

// stream is the connection of one router. The owner of conn reads and writes. That is whichever goroutine has input or replies
// for it, or the one of ServeStream if that would block or take long.
type stream struct {
	service  *Service
	conn     *clientconn.Conn
	routerID wire.RouterID
	// countBytes receives the size of each read and write.
	countBytes func(inputBytes, outputBytes int)

	// input is nil unless it holds an incomplete frame.
	input      []byte
	principals map[uint32]*principal
	// inputCharge pays for input and principals.
	inputCharge inputCharge
	// session keeps the stream open. writerSession is that of its last user who may write, or nil.
	session, writerSession context.Context
	stopSessionWatch       func() bool
	// isDraining refuses new requests, and ends the stream after the last reply.
	isDraining bool
	credit     streamCredit
	// lifetime ends with the stream.
	lifetime context.Context
	// hasEnded is set with failure, which is nil after draining.
	hasEnded bool
	failure  error
	// resumed passes the ownership of conn to ServeStream.
	resumed chan struct{}
	// barrier serves the reads of one input buffer, and barrierDone is nil until one has requested it.
	barrier     shard.ReadBarrier
	barrierDone <-chan struct{}
	// isSilent is set from a popTimeout until the next frame, so that the probes of a paused router delay others only once.
	isSilent atomic.Bool
	// overloadReportedAt is the time of the last wire.ModeOverloadReport, or nil.
	overloadReportedAt atomic.Pointer[time.Time]

	mutex sync.Mutex
	// calls holds the requests whose last frame is not in the output yet.
	calls map[uint64]*call
	// output holds whole frames. It is nil while it is empty.
	output       []byte
	outputMemory membudget.Reservation
	// lastOutputBytes sizes the next buffer.
	lastOutputBytes int
	// blockedSenders wait for the output to be taken.
	blockedSenders []*call
	// readTurnCount counts the times that one of them, which sends the reply of a read, has been resumed.
	readTurnCount int
	// replyWindow is guarded by the service's replyLimiter.
	replyWindow streamReplyWindow
	// listenerEvents wait for the stream's goroutine.
	listenerEvents []listenerEvent
	// outputShares belong to the replies in output that have one frame.
	outputShares []*replyShare
}

// ServeStream serves a connection after the reply to wire.UpgradeCommand. input holds the bytes that followed that command. It returns
// once the connection has failed or was killed, and none of its requests uses the shard any more. The caller owns conn and closes it.
func (s *Service) ServeStream(
	conn *clientconn.Conn, id wire.RouterID, opener Opener, input []byte, countBytes func(inputBytes, outputBytes int),
) {
	st := &stream{
		service: s, conn: conn, routerID: id, countBytes: countBytes, principals: map[uint32]*principal{0: {}}, calls: map[uint64]*call{},
		input: append(bytepool.Get(inputBufferBytes), input...), resumed: make(chan struct{}, 1),
	}
	st.outputMemory.Budget = s.config.ClientMemory
	lifetime, endLifetime := context.WithCancel(context.Background())
	defer endLifetime()
	st.lifetime = lifetime
	conn.SetAcknowledgementTimeout(wire.AcknowledgementTimeout)
	conn.Handler, st.inputCharge.conn = st, conn
	if opener.Role >= auth.RoleApplication {
		st.writerSession = opener.Session
	}
	st.watchSession(cmp.Or(opener.Session, context.Background()))
	s.states.addStream(st)
	err := st.exchangeFrames()
	s.states.removeStream(st)
	st.stopSessionWatch()
	st.input, st.principals = nil, nil
	s.inputBudget.setCharge(&st.inputCharge, 0, false)
	if err != nil {
		conn.ReadError = err
		s.config.Logger.Debug("a shard stream failed", "router", conn.RemoteAddr(), "error", err)
	}
	st.visitCalls((*call).Kill)
	for st.handleListenerEvents(); st.hasCalls(); st.handleListenerEvents() {
		<-conn.GetSignal()
	}
	// The node's window outlives the stream.
	st.mutex.Lock()
	for _, share := range st.outputShares {
		s.replyLimiter.cancelShare(share)
	}
	st.outputMemory.Release()
	st.mutex.Unlock()
}

func (st *stream) exchangeFrames() error {
	st.endOnError(st.handleInput())
	for !st.hasEnded {
		if st.endOnError(st.conn.SendUnsent(nil)); st.runRound() && st.conn.TryRelease() {
			<-st.resumed
		}
	}
	return st.failure
}

func (st *stream) endOnError(err error) {
	if err != nil && !st.hasEnded {
		st.hasEnded, st.failure = true, err
	}
}

// HandleWake implements clientconn.Handler. Its caller may hold any lock.
func (st *stream) HandleWake() { st.resumed <- struct{}{} }

// HandleReady implements clientconn.Handler.
func (st *stream) HandleReady() {
	st.conn.IsNonBlocking = true
	isIdle := st.runRound()
	// TLS reports the end of the input only at a further read.
	isIdle = isIdle || !st.conn.HasUnsent() && st.runRound()
	st.conn.IsNonBlocking = false
	if !isIdle || !st.conn.TryRelease() {
		st.HandleWake()
	}
}

// Flush implements scheduler.Flusher. It is conn.Wake for a caller that holds no lock.
func (st *stream) Flush() {
	if st.conn.Signal(clientconn.EventWoken) {
		st.HandleReady()
	}
}

// runRound reads once and sends the output. It reports whether only an event can cause more work.
func (st *stream) runRound() (isIdle bool) {
	st.conn.CollectReadiness()
	st.conn.TakeEvent(clientconn.EventWoken)
	if st.conn.IsWriteAborted() {
		st.endOnError(net.ErrClosed)
	}
	if st.endOnError(st.replaceEndedSession()); st.hasEnded {
		return false
	}
	if st.conn.IsKilled() && !st.isDraining {
		st.isDraining = true
		st.visitCalls((*call).drain)
	}
	if st.endOnError(st.receiveFrames()); st.hasEnded {
		return false
	}
	st.handleListenerEvents()
	hasCalls := st.hasCalls()
	st.endOnError(st.sendOutput())
	st.hasEnded = st.hasEnded || st.isDraining && !hasCalls && !st.conn.HasUnsent()
	return !st.hasEnded && !st.conn.HasUnsent() && !st.conn.Stream.HasUnreadInput()
}

func (st *stream) receiveFrames() error {
	if !st.conn.Stream.HasUnreadInput() {
		return nil
	}
	if cap(st.input) < inputBufferBytes {
		st.input = append(bytepool.Get(inputBufferBytes), st.input...)
	}
	byteCount, err := st.conn.Stream.Read(st.input[len(st.input):cap(st.input)])
	if byteCount == 0 && !errors.Is(err, clientconn.ErrWouldBlock) {
		return err
	}
	st.countBytes(byteCount, 0)
	st.credit.recordInput(byteCount, time.Since(st.service.epoch))
	st.input = st.input[:len(st.input)+byteCount]
	return st.handleInput()
}

// handleInput consumes the complete frames, and leaves room for the rest of an incomplete one.
func (st *stream) handleInput() error {
	rest, arrival := st.input, time.Now()
	st.barrier, st.barrierDone = shard.ReadBarrier{}, nil
	for len(rest) > 0 {
		frame, frameBytes, err := wire.ParseFrame(rest)
		if errors.Is(err, wire.ErrIncomplete) {
			st.keepInput(rest, frameBytes)
			return nil
		}
		if err == nil {
			err = st.handleFrame(frame, arrival)
		}
		if err != nil {
			return err
		}
		rest = rest[frameBytes:]
	}
	st.keepInput(nil, 0)
	return nil
}

// keepInput replaces the input by rest, which is its end and begins a frame of frameBytes.
func (st *stream) keepInput(rest []byte, frameBytes int) {
	buffer := st.input
	switch {
	case frameBytes <= unchargedInputBytes/2:
		st.input = bytes.Clone(rest)
		bytepool.Put(buffer)
	case frameBytes > cap(buffer):
		st.input = append(make([]byte, 0, frameBytes), rest...)
		bytepool.Put(buffer)
	default:
		st.input = append(buffer[:0], rest...)
	}
	st.service.inputBudget.setCharge(&st.inputCharge, cap(st.input)+len(st.principals)*principalBytes, len(rest) < len(buffer))
}

func (st *stream) handleFrame(frame wire.Frame, arrival time.Time) (err error) {
	st.isSilent.Store(false)
	switch frame.Type {
	case wire.FrameRequest:
		return st.handleRequest(frame.Body, arrival)
	case wire.FrameLogin:
		return st.handleLogin(frame.Body)
	case wire.FrameCancel:
		var cancel wire.Cancel
		err = cancel.Decode(frame.Body)
		if c := st.findCall(cancel.CallID); err == nil && c != nil {
			c.Kill()
		}
	case wire.FrameCredit:
		var credit wire.Credit
		err = credit.Decode(frame.Body)
		if c := st.findCall(credit.CallID); err == nil && c != nil {
			c.addCredit(credit.ByteCount)
		}
	case wire.FrameData:
		var data wire.Data
		err = data.Decode(frame.Body)
		if c := st.findCall(data.CallID); err == nil && c != nil {
			return c.receiveChunk(data)
		}
	}
	return err
}

func (st *stream) addCall(c *call) error {
	st.mutex.Lock()
	defer st.mutex.Unlock()
	if st.calls[c.request.CallID] != nil {
		return fmt.Errorf("call ID %d is in use", c.request.CallID)
	}
	st.calls[c.request.CallID] = c
	return nil
}

func (st *stream) findCall(id uint64) *call {
	st.mutex.Lock()
	defer st.mutex.Unlock()
	return st.calls[id]
}

func (st *stream) hasCalls() bool {
	st.mutex.Lock()
	defer st.mutex.Unlock()
	return len(st.calls) > 0
}

// visitCalls runs visit without the mutex, so a call may have ended by then.
func (st *stream) visitCalls(visit func(*call)) {
	st.mutex.Lock()
	calls := make([]*call, 0, len(st.calls))
	for _, c := range st.calls {
		calls = append(calls, c)
	}
	st.mutex.Unlock()
	for _, c := range calls {
		visit(c)
	}
}

// lockOutput returns the output, with room for a frame of payloadBytes. The caller appends that for unlockOutput, and wakes the stream.
func (st *stream) lockOutput(payloadBytes int) []byte {
	st.mutex.Lock()
	if previous, byteCount := st.output, len(st.output)+frameOverheadBytes+payloadBytes; byteCount > cap(previous) {
		st.output = append(bytepool.Get(max(byteCount, 2*len(previous), st.lastOutputBytes)), previous...)
		bytepool.Put(previous)
	}
	return st.output
}

func (st *stream) unlockOutput(output []byte) {
	st.outputMemory.Grow(len(output) - len(st.output))
	st.output = output
	st.mutex.Unlock()
}

// sendOutput blocks while the router does not read, and so starts no further request meanwhile.
func (st *stream) sendOutput() (err error) {
	st.mutex.Lock()
	output, shares := st.output, st.outputShares
	st.resumeSenders()
	st.output, st.outputShares = nil, nil
	st.mutex.Unlock()
	if len(output) > 0 {
		_, err = st.conn.Stream.Write(output)
		st.countBytes(0, len(output))
		st.mutex.Lock()
		st.outputMemory.Grow(-len(output))
		for _, share := range shares {
			st.service.replyLimiter.completeShare(share, time.Now())
		}
		st.lastOutputBytes = min(len(output), bytepool.MaxBytes)
		st.mutex.Unlock()
	}
	bytepool.Put(output)
	return err
}
