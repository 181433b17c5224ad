package shardclient

import (
	"bytes"
	"fmt"
	"time"

	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/shardclient/retry"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// maxStaleRedirects is the number of redirects without a newer owner after which a call asks for the map.
const maxStaleRedirects = 3

func (st *stream) handleReplyFrame(body []byte, now time.Time) error {
	reply := &st.reply
	err := reply.Decode(body)
	if err != nil {
		return err
	}
	st.recordCommitIndex(reply.CommitIndex)
	st.shard.client.clock.ObserveRemote(reply.Timestamp)
	st.answerSharers(reply, now)
	x := st.exchanges[reply.CallID]
	if reply.Status != wire.StatusRunning && reply.Status != wire.StatusListening {
		st.credit.recordAdmission(reply.Admission, x, now)
	}
	switch {
	case x == nil:
	case x.transfer != nil && x.transfer.hasReply:
		if reply.Status != wire.StatusRunning {
			return fmt.Errorf("call %d has two replies", reply.CallID)
		}
	case reply.Status == wire.StatusRunning:
		x.recordProgress(executionProgress, now)
	case reply.Status == wire.StatusListening:
		return st.startListening(x)
	case reply.ResultCount > max(x.call.Request.CommandCount, 1) && !x.call.retry.IsAbandoned:
		return fmt.Errorf("call %d has %d commands and %d results", reply.CallID, x.call.Request.CommandCount, reply.ResultCount)
	case reply.HasMore:
		if x.admitReply(len(reply.Payload), now) {
			x.beginDownload(reply)
			x.recordProgress(downloadProgress, now)
		}
	default:
		st.shard.handleReply(x, reply, now)
	}
	return nil
}

// recordCommitIndex also adopts a lower index, because a forced recovery may have shortened the log.
func (st *stream) recordCommitIndex(index uint64) {
	if index != 0 && st.isMember {
		st.shard.commitIndex = index
	}
}

// classifyReply returns the event of a final reply to an attempt or a fence.
func classifyReply(reply *wire.Reply, isFence bool) retry.Event {
	if isFence {
		switch {
		case reply.Status == wire.StatusEvicted:
			return retry.RecordLost
		case reply.Status != wire.StatusFenced:
			// A refused fence says nothing about the attempt.
			return retry.ReplyLost
		case reply.ResultCount > 0 || reply.Err.Kind != 0:
			return retry.ResultReceived
		default:
			return retry.AttemptRejected
		}
	}
	switch reply.Status {
	case wire.StatusOK, wire.StatusBlocked, wire.StatusDenied:
		return retry.ResultReceived
	case wire.StatusError:
		if reply.Err.Kind == outcome.Unknown {
			return retry.ReplyLost
		}
		return retry.ResultReceived
	case wire.StatusNotLeader, wire.StatusMoved, wire.StatusEvicted:
		if reply.ResultCount > 0 {
			return retry.ResultReceived
		}
		return retry.AttemptRejected
	default:
		return retry.ReplyLost
	}
}

// handleReply closes the exchange of a final reply.
func (s *shardClient) handleReply(x *exchange, reply *wire.Reply, now time.Time) {
	call, sender, sentAt := x.call, x.stream.replica, x.sentAt
	event := classifyReply(reply, x == &call.fence)
	isOverload := x == &call.attempt && isOverloadRefusal(call, reply)
	if isOverload && reply.ResultCount == 0 {
		call.recordOverload(reply.Err, now)
		event, call.retryCount, sentAt = retry.AttemptRejected, max(call.retryCount, minOverloadRetryCount), now
	}
	if x == &call.fence && (event == retry.RecordLost || reply.Err.Kind != 0) && call.attempt.isReceivingReply(now) {
		// The fence lacks the result that is arriving. dispatchCall repeats the fence only if the attempt's reply is lost.
		event = retry.ReplyLost
	}
	x.closeExchange()
	switch {
	case sender != s.leader || !call.needsLeader:
	case reply.Status == wire.StatusNotLeader && reply.ResultCount == 0:
		s.breaker.RecordDenial()
	default:
		s.breaker.Reset()
	}
	if reply.Moved != nil {
		s.client.observeMove(reply.Moved)
	}
	switch {
	case call.needsLeader:
	case event != retry.ResultReceived && s.client.findShard(&call.Request) == s:
		// A follower that lacks the slot refuses faster than the others answer.
		sender.latency, sender.measuredAt = max(sender.latency, now.Sub(sentAt)+refusalPenalty), now
		call.needsLeader = !s.isAnyNode()
	default:
		sender.recordLatency(now.Sub(sentAt), now)
	}
	if event == retry.ResultReceived {
		if call.setResult(reply); isOverload {
			call.Result.Err = outcome.Error{} // The caller submits the rest again, which then waits for credit.
		}
		call.Result.WaitDuration = now.Sub(call.submittedAt) - min(now.Sub(sentAt), call.work.duration+2*wire.RunningInterval)
	} else if reply.Status != wire.StatusFenced && (!call.needsLeader || sender == s.leader) {
		call.delayRetry(sentAt)
	}
	switch reply.Status {
	case wire.StatusDenied:
		s.client.principals.recordDenial(call.Request.Principal)
	case wire.StatusNotLeader, wire.StatusMoved:
		s.client.counters.redirects.Add(1)
		if reply.Status == wire.StatusMoved && call.retryCount > maxStaleRedirects {
			sendSignal(s.client.routes.refreshRequested)
		}
	}
	s.handleEvent(call, event, now)
}

func (c *Call) setResult(reply *wire.Reply) {
	result := &c.Result
	result.Count, result.Payload, result.Lengths = reply.ResultCount, reply.Payload, append(result.Lengths[:0], reply.ResultLengths...)
	result.Detail, result.LastSlot, result.Reads, result.HasReads = reply.Detail, reply.LastSlot, reply.Reads, reply.HasReads
	result.WatchToken, result.ClientTimeout = bytes.Clone(reply.WatchToken), reply.ClientTimeout
	result.IsBlocked, result.IsDenied = reply.Status == wire.StatusBlocked, reply.Status == wire.StatusDenied
	if reply.Status == wire.StatusError || reply.Status == wire.StatusDenied || reply.Status == wire.StatusFenced {
		result.Err = wire.ExplainUnsupportedMode(reply.Err)
	}
}

// handleLostReply closes an exchange whose reply will not arrive, or will not be completed.
func (s *shardClient) handleLostReply(x *exchange, now time.Time) {
	call, sentAt := x.call, x.sentAt
	if call == nil {
		x.transfer.result.endStream(errResultInterrupted)
	}
	x.closeExchange()
	if call != nil {
		call.delayRetry(sentAt)
		s.handleEvent(call, retry.ReplyLost, now)
	}
}
