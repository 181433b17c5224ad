package shardclient

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/shardclient/retry"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const (
	// The retry intervals apply only while nothing changes. A new leader or owner gets a call at once.
	minRetryInterval = 5 * time.Millisecond
	maxRetryInterval = 160 * time.Millisecond
	// waitCheckInterval replaces tickInterval for the sent waits, which may be many, and which their node ends on time.
	waitCheckInterval = 250 * time.Millisecond
	// maxRetainedWaitResultBytes is the part of a shard's deduplication table for each of its 65,536 lanes.
	maxRetainedWaitResultBytes = 2 << 10
)

// shardClient holds the streams and the calls of one shard.
type shardClient struct {
	client *Client
	id     api.ShardID
	// route and isRemoved are set by the routing table, which cannot take the mutex.
	route     atomic.Pointer[wire.Route]
	isRemoved atomic.Bool
	// acceptsShardPipelines follows the latest wire.ShardState.
	acceptsShardPipelines atomic.Bool
	// isActive is true while the shard gets ticks.
	isActive atomic.Bool

	// mutex guards the remaining fields, the replicas with their streams, and the calls in the lists.
	mutex        sync.Mutex
	adoptedRoute *wire.Route
	replicas     []*replica
	// leader is the one that a connected replica has named for the highest term.
	leader *replica
	// relay is a second path to the leader, or nil.
	relay *replica
	// isRelayEarly is set if relay has started before relayDelay.
	isRelayEarly bool
	// pausedLeaderAt is when the leader's own stream last had input before a relay could replace it. slowLeaderAt omits early relays.
	pausedLeaderAt, slowLeaderAt time.Time
	sequences                    retry.Sequences
	lanes                        retry.Lanes
	breaker                      retry.Breaker
	outage                       outage
	losses                       retry.Losses
	// commitIndex is the last one that a replica has reported.
	commitIndex uint64
	// queuedCalls have an attempt or a fence to send. The other two lists expect a reply.
	queuedCalls, sentCalls, sentWaits callList
	waitsCheckedAt                    time.Time
	// departingCalls have finished or belong to another shard. They are passed on when the mutex is released.
	departingCalls callList
}

func (s *shardClient) isAnyNode() bool { return s == s.client.anyNode }

func (s *shardClient) isClosed() bool { return s.client.lifetime.Err() != nil }

func (s *shardClient) requestTicks() {
	if !s.isActive.Load() && !s.isActive.Swap(true) {
		s.client.addActiveShard(s)
	}
}

// unlockAndNotify releases the mutex, and then calls the handlers of the finished calls.
func (s *shardClient) unlockAndNotify() { s.client.deliverCalls(s.unlockAndTakeCalls()) }

// unlockAndNotifyLater is unlockAndNotify for a caller that may hold a lock of a handler.
func (s *shardClient) unlockAndNotifyLater() {
	if first := s.unlockAndTakeCalls(); first != nil {
		go s.client.deliverCalls(first)
	}
}

func (s *shardClient) unlockAndTakeCalls() (first *Call) {
	first, s.departingCalls = s.departingCalls.first, callList{}
	s.mutex.Unlock()
	return first
}

func (c *Client) deliverCalls(first *Call) {
	for first != nil {
		call := first
		first, call.list, call.previous, call.next = call.next, nil, nil, nil
		if call.retry.Phase == retry.Finished {
			call.Handler.HandleResult(call)
		} else {
			c.routeCall(call, time.Now())
		}
	}
}

func (s *shardClient) removeCall(call *Call) {
	call.shard.Store(nil)
	s.departingCalls.pushCall(call)
}

// handleEvent performs what the retry protocol decides. For retry.ResultReceived, the caller has set call.Result.
func (s *shardClient) handleEvent(call *Call, event retry.Event, now time.Time) (hasActed bool) {
	if call.isListening {
		event = retry.ResultReceived
	}
	action := call.retry.HandleEvent(event)
	s.updateWaitOrder(call)
	if phase := call.retry.Phase; phase == retry.Unsent || phase == retry.Finished {
		hasLargeRow := call.id.Lane != 0 && len(call.Result.Payload) > maxRetainedWaitResultBytes
		s.resolveAttempt(call)
		if hasLargeRow {
			s.releaseStoredResult(call, now)
		}
	}
	switch action {
	case retry.NoAction:
		return false
	case retry.SendAttempt, retry.SendFence:
		s.dispatchCall(call, now)
	case retry.AnswerResult:
		s.removeCall(call)
	case retry.AnswerNotExecuted:
		s.setNotExecuted(call)
		s.removeCall(call)
	case retry.AnswerUnknown:
		call.Result.Err = errRecordLost
		s.removeCall(call)
	case retry.Abandon:
		s.abandonCall(call, now)
	case retry.ReleaseSuccessors:
		call.leaveList()
		s.client.barriers.removeBarrier(&call.Request)
	}
	return true
}

// finishCall ends an unsent call with call.Result.
func (s *shardClient) finishCall(call *Call, now time.Time) {
	s.handleEvent(call, retry.ResultReceived, now)
}

func (s *shardClient) resolveAttempt(call *Call) {
	call.attempt.cancelExchange()
	call.fence.cancelExchange()
	if call.id.Lane != 0 {
		s.lanes.ReleaseLane(call.id.Lane)
	} else if call.id.Sequence != 0 {
		s.sequences.ResolveSequence(call.id.Sequence)
	}
	call.id = wire.RequestID{}
}

// releaseStoredResult fences a further sequence of the lane that call has just released, which deletes the lane's earlier row.
// Until the lane's next wait, that row would displace results that are still needed.
func (s *shardClient) releaseStoredResult(call *Call, now time.Time) {
	s.dispatchCall(&Call{
		Request: Request{Mode: wire.ModeWait, Slot: call.Request.Slot, Principal: call.Request.Principal},
		callState: callState{
			retry: retry.State{Phase: retry.InDoubt, IsWrite: true, IsStopping: true, IsAbandoned: true},
			id:    s.allocateRequestID(wire.ModeWait), needsLeader: true,
		},
	}, now)
}

// abandonCall returns call to its caller, and leaves the fence to a copy.
func (s *shardClient) abandonCall(call *Call, now time.Time) {
	request := &call.Request
	abandoned := &Call{
		Request: Request{
			Mode: request.Mode, Slot: request.Slot, LastSlot: request.LastSlot, OtherSlots: slices.Clone(request.OtherSlots),
			ConnectionID: request.ConnectionID, Principal: request.Principal,
		},
		callState: callState{retry: call.retry, id: call.id, needsLeader: true},
	}
	call.attempt.cancelExchange()
	if st := call.fence.stream; st != nil && call.fence.transfer == nil {
		// A second fence would only double the load of a shard that is late with the first.
		abandoned.fence, call.fence = call.fence, exchange{}
		abandoned.fence.call, st.exchanges[abandoned.fence.callID] = abandoned, &abandoned.fence
		s.sentCalls.pushCall(abandoned)
	}
	call.fence.cancelExchange()
	call.retry.Phase, call.Result.Err = retry.Finished, errAbandoned
	s.removeCall(call)
	s.client.counters.abandonedWrites.Add(1)
	s.client.barriers.addBarrier(request)
	s.dispatchCall(abandoned, now)
}

// checkDeadline handles a cancellation, the deadline, and the end of the client. After an action, call may have left the shard.
func (s *shardClient) checkDeadline(call *Call, now time.Time) (hasActed bool) {
	switch {
	case s.isClosed():
		return s.handleEvent(call, retry.DeadlineReached, now)
	case call.retry.IsWrite && !call.isPastMaxExtension(now) && (call.attempt.isReceivingReply(now) || call.fence.isReceivingReply(now) && !call.retry.IsAbandoned):
		return false
	case call.isCancelled.Load() && !call.retry.IsStopping:
		if call.Request.Mode == wire.ModeWait {
			if limit := now.Add(s.client.config.RequestTimeout); call.deadline.IsZero() || limit.Before(call.deadline) {
				call.deadline = limit // It bounds the fence.
			}
			call.extendDeadline(now.Add(maxFenceMargin / 2))
		}
		return s.handleEvent(call, retry.Cancelled, now)
	case call.deadline.IsZero() || call.deadline.Sub(now) > call.fenceMargin:
		return false
	case call.retry.IsWrite && !call.retry.IsStopping:
		// The fence needs time for a commit, also after a pause of this process or if the call was submitted just before its deadline.
		call.extendDeadline(now.Add(maxFenceMargin / 2))
		return s.handleEvent(call, retry.DeadlineApproached, now)
	default:
		return !now.Before(call.deadline) && s.handleEvent(call, retry.DeadlineReached, now)
	}
}

func (c *Call) isPastMaxExtension(at time.Time) bool {
	return c.Request.MaxExtension > 0 && !c.Request.Deadline.IsZero() && at.Sub(c.Request.Deadline) >= c.Request.MaxExtension
}

func (c *Call) extendDeadline(deadline time.Time) {
	if c.isPastMaxExtension(deadline) {
		deadline = c.Request.Deadline.Add(c.Request.MaxExtension)
	}
	if !c.deadline.IsZero() && deadline.After(c.deadline) {
		c.deadline = deadline
	}
}

// dispatchCall sends the attempt or the fence that call needs, or queues the call.
func (s *shardClient) dispatchCall(call *Call, now time.Time) {
	if s.checkDeadline(call, now) || call.fence.stream != nil {
		return
	}
	isUnsent := call.retry.Phase == retry.Unsent
	if isUnsent && s.client.findShard(&call.Request) != s {
		if call.Request.EndsAtMove {
			s.finishCall(call, now)
			return
		}
		call.retryAt, call.retryCount = time.Time{}, 0
		s.removeCall(call)
		return
	}
	if s.isRemoved.Load() && !isUnsent {
		s.handleEvent(call, retry.RecordLost, now)
		return
	}
	if s.isRemoved.Load() && call.Request.Mode == wire.ModeShard {
		call.Result.Err = ErrShardRemoved
		s.finishCall(call, now)
		return
	}
	if isUnsent && (s.refuseIfDown(call, now) || s.refuseIfOverloaded(call, now)) {
		return
	}
	var target *replica
	if mode := call.Request.Mode; s.isAnyNode() && mode != wire.ModeMap && mode != wire.ModePing {
		sendSignal(s.client.routes.refreshRequested)
	} else if !now.Before(call.retryAt) && (!isUnsent || !s.client.barriers.hasBarrier(&call.Request)) {
		target = s.selectReplica(call, now)
	}
	switch {
	case target == nil, call.attempt.isReceivingReply(now), isUnsent && s.client.waitOrder.delaysRequest(&call.Request, target.Address, now),
		call.needsLeader && !call.bypassesBreaker(target) && !s.breaker.AdmitCall(now):
		if !s.hasLeader() {
			call.overloadedSince = time.Time{} // An outage is no overload.
		}
		// A full socket does not cost the call its turn.
		if st := call.creditStream; st == nil || st.isClosed || !st.replica.isReachable() || target != nil {
			call.leaveCreditQueue()
		}
		s.queueCall(call, now)
	case isUnsent && call.Request.Mode == wire.ModeShardPipeline && !target.stream.state.AcceptsShardPipelines:
		s.acceptsShardPipelines.Store(false)
		s.finishCall(call, now)
	case isUnsent:
		if !s.waitForCredit(call, target.stream, now) {
			s.sendAttempt(call, target.stream, now)
		}
	default:
		s.sendFence(call, target.stream, now)
	}
}

// bypassesBreaker reports whether the call's next message goes to leader even after a denial.
func (c *Call) bypassesBreaker(leader *replica) bool {
	switch {
	case c.retryCount == 0 && leader.stream.state.Leader == leader.Address:
		// A node that names itself as the leader may have denied only other calls.
		return true
	case c.retry.Phase == retry.InDoubt:
		// A delayed fence would leave its caller with an unknown outcome. The deadline bounds the number of these.
		return !c.retry.IsAbandoned
	default:
		// The reply to a wait or a listener comes too late to show that the leader serves.
		return c.Request.Mode == wire.ModeWait || c.Request.Mode.Listens()
	}
}

func (s *shardClient) queueCall(call *Call, now time.Time) {
	if call.list == &s.queuedCalls {
		return
	}
	s.queuedCalls.pushCall(call)
	if s.queuedCalls.length == 1 {
		s.addMissingReplicas()
		s.dialReplicas(now)
	}
}

func (s *shardClient) dispatchQueuedCalls(now time.Time) {
	for call := range s.queuedCalls.iterateCalls {
		s.dispatchCall(call, now)
	}
}

// delayRetry spaces the messages of a call whose previous one, sent at sentAt, has changed nothing.
func (c *Call) delayRetry(sentAt time.Time) {
	c.retryAt = sentAt.Add(min(minRetryInterval<<min(c.retryCount, 16), maxRetryInterval))
	c.retryCount++
}

// handleTick reports whether the shard needs no further ticks.
func (s *shardClient) handleTick() (isIdle bool) {
	s.mutex.Lock()
	defer s.unlockAndNotify()
	now := time.Now()
	s.maintainReplicas(now)
	s.updateOutage(now)
	s.checkSentCalls(&s.sentCalls, now)
	if now.Sub(s.waitsCheckedAt) >= waitCheckInterval {
		s.waitsCheckedAt = now
		s.checkSentCalls(&s.sentWaits, now)
	}
	s.dispatchQueuedCalls(now)
	if s.queuedCalls.length+s.sentCalls.length+s.sentWaits.length > 0 || s.hasOpenExchanges() || !s.outage.start.IsZero() {
		return false
	}
	s.isActive.Store(false)
	return true
}

func (s *shardClient) checkSentCalls(calls *callList, now time.Time) {
	for call := range calls.iterateCalls {
		if s.checkDeadline(call, now) {
			continue
		}
		// The attempt of a write stays open, because a deposed leader often still answers it.
		if call.retry.Phase == retry.Sent && s.isReplyUnlikely(&call.attempt, now) {
			s.handleEvent(call, retry.ReplyLost, now)
		} else if call.retry.Phase == retry.InDoubt && s.isReplyUnlikely(&call.fence, now) {
			call.fence.cancelExchange()
			s.handleEvent(call, retry.ReplyLost, now)
		}
	}
}
