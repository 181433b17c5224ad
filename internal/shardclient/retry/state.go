// Package retry holds the decisions that make a write apply at most once and its answer true. It has no I/O and no clock.
// spec/retry.pml models them together with the shard's part.
package retry

// Phase is the client's knowledge of a call's latest attempt.
type Phase uint8

const (
	// Unsent means that no attempt has taken effect or can do so.
	Unsent Phase = iota
	// Sent means that the reply to an attempt is expected.
	Sent
	// InDoubt means that an attempt of a write needs a fence at the shard that received it.
	InDoubt
	// Finished means that the call needs no further message.
	Finished
)

// Event is an input of a State.
type Event uint8

const (
	// AttemptSent follows SendAttempt, and starts a call.
	AttemptSent Event = iota
	// ResultReceived is a reply to the attempt or its fence that the caller must get: results, or a refusal such as overload.
	ResultReceived
	// AttemptRejected is a redirect, or a committed fence that has found no effect.
	AttemptRejected
	// ReplyLost means that no usable reply to the attempt or its fence is expected: the stream has closed, another replica leads, or
	// the reply has left the outcome open.
	ReplyLost
	// RecordLost means that the attempt can take no further effect, but that the shard has evicted its row or has been removed.
	RecordLost
	// DeadlineApproached leaves only the time for a fence.
	DeadlineApproached
	// DeadlineReached needs an answer at once.
	DeadlineReached
	// Cancelled means that the caller no longer needs the call to be executed.
	Cancelled
)

// Action is what the client must do after an event.
type Action uint8

const (
	// NoAction leaves the call as it is.
	NoAction Action = iota
	// SendAttempt sends the request under a new sequence to the slot's current owner.
	SendAttempt
	// SendFence sends a fence to the leader of the shard that received the attempt.
	SendFence
	// AnswerResult gives the received reply to the caller.
	AnswerResult
	// AnswerNotExecuted tells the caller that the call has had no effect and will have none.
	AnswerNotExecuted
	// AnswerUnknown tells the caller that the call may have had an effect. It will have no further one.
	AnswerUnknown
	// Abandon tells the caller that the outcome is unknown, and goes on fencing. Until ReleaseSuccessors, no later call of the
	// connection on the slot may be sent to any shard.
	Abandon
	// ReleaseSuccessors ends an abandoned call.
	ReleaseSuccessors
)

// State is the state of one call. The zero value is a read that needs SendAttempt.
type State struct {
	Phase   Phase
	IsWrite bool
	// IsStopping forbids further attempts.
	IsStopping  bool
	IsAbandoned bool
}

// HandleEvent advances the state.
func (s *State) HandleEvent(event Event) Action {
	switch {
	case s.Phase == Finished:
		return NoAction
	case event == AttemptSent:
		s.Phase = Sent
		return NoAction
	case event == ResultReceived:
		return s.finishCall(AnswerResult)
	case s.IsWrite:
		return s.handleWriteEvent(event)
	default:
		return s.handleReadEvent(event)
	}
}

func (s *State) handleReadEvent(event Event) Action {
	switch event {
	case DeadlineApproached:
		return NoAction
	case DeadlineReached, Cancelled:
		return s.finishCall(AnswerNotExecuted)
	default:
		s.Phase = Unsent
		return SendAttempt
	}
}

func (s *State) handleWriteEvent(event Event) Action {
	if event == DeadlineApproached || event == DeadlineReached || event == Cancelled {
		s.IsStopping = true
	}
	switch {
	case s.Phase == Unsent, event == AttemptRejected:
		if s.IsStopping {
			return s.finishCall(AnswerNotExecuted)
		}
		s.Phase = Unsent
		return SendAttempt
	case event == RecordLost:
		return s.finishCall(AnswerUnknown)
	case event == DeadlineReached && !s.IsAbandoned:
		s.Phase, s.IsAbandoned = InDoubt, true
		return Abandon
	case s.Phase == Sent, event == ReplyLost:
		s.Phase = InDoubt
		return SendFence
	default:
		return NoAction
	}
}

func (s *State) finishCall(answer Action) Action {
	s.Phase = Finished
	if s.IsAbandoned {
		return ReleaseSuccessors
	}
	return answer
}
