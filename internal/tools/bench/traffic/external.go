package traffic

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/tools/bench/workload"
)

// MaxGoodLatency is the latency, from the intended send time, above which a successful operation counts as bad.
const MaxGoodLatency = 2 * time.Second

var errNoReply = errors.New("the client reported a success without a reply")

// ExternalClient replaces the engine's connections, routing and retries, so that a stock client can carry the traffic.
// It sends commands for one slot, and passes their replies to handleReplies, both in RESP2. An error reply is a failure.
type ExternalClient func(ctx context.Context, commands []byte, handleReplies ReplyHandler) *ExternalFailure

// ExternalFailure is the error that an ExternalClient returned to the application.
type ExternalFailure struct {
	Err    error
	Reason string
	// IsUnexecuted means that no attempt of the client can have taken effect.
	IsUnexecuted bool
}

// ReplyHandler returns the transaction to send on the same connection if the commands included WATCH, and otherwise nil.
// Nil replies announce an attempt at those commands, which a cluster client may repeat.
type ReplyHandler func(replies []byte) (transaction []byte)

var freeEncoders = sync.Pool{New: func() any { return new(workload.Encoder) }}

// runExternalRequest repeats r only after a conflict of WATCH.
func (e *Engine) runExternalRequest(r *request) {
	defer e.releaseRequest(r)
	encoder := freeEncoders.Get().(*workload.Encoder)
	defer freeEncoders.Put(encoder)
	encodeRequest := func() []byte {
		encoder.Reset()
		r.Encode(encoder)
		return encoder.Bytes()
	}
	ctx, cancel := context.WithDeadline(e.ctx, e.origin.Add(r.intendedAt+e.config.Timeout))
	defer cancel()
	var conflictTimes []time.Duration
	for {
		checkErr := errNoReply
		failure := e.config.ExternalClient(ctx, encodeRequest(), func(replies []byte) []byte {
			if replies == nil {
				r.Restart()
				return nil
			}
			checkErr = r.Check(encoder, replies)
			if errors.Is(checkErr, workload.ErrUnfinished) && r.IsWatching() {
				return encodeRequest()
			}
			return nil
		})
		if failure != nil || !errors.Is(checkErr, workload.ErrUnfinished) {
			e.recordExternalOutcome(r, failure, checkErr, conflictTimes)
			return
		}
		conflictTimes = append(conflictTimes, (e.getTime() - r.intendedAt).Round(time.Millisecond))
		e.recorder.recordRetry(ReasonConflict, 0)
	}
}

func (e *Engine) recordExternalOutcome(r *request, failure *ExternalFailure, checkErr error, conflictTimes []time.Duration) {
	switch latency := e.getTime() - r.intendedAt; {
	case failure != nil:
		e.abandonRequest(r, failure.Reason, r.MayApply() && !failure.IsUnexecuted, failure.Err.Error)
	case errors.Is(checkErr, workload.ErrConflict):
		e.recorder.recordConflict()
	case checkErr != nil:
		e.recorder.RecordWrongAnswer(checkErr.Error())
	default:
		e.recorder.recordSamples([]sample{{e.classify(r), latency, r.PayloadBytes}})
		if latency > MaxGoodLatency {
			e.recorder.RecordProblems(Problems{SlowOperations: []string{fmt.Sprintf("%s, due at %s, took %s, with WATCH conflicts after %v",
				r, e.origin.Add(r.intendedAt).UTC().Format("15:04:05.000"), latency.Round(time.Millisecond), conflictTimes)}})
		}
	}
}
