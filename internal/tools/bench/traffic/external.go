package traffic

import (
	"context"
	"fmt"
	"sync"

	"github.com/slotkv/slotkv/internal/tools/bench/workload"
)

const reasonExternalClient = "client"

// ExternalClient replaces the engine's connections, routing and retries, so that a stock client can carry the traffic.
// It receives commands for one slot and returns their replies, both in RESP2. An error reply is an error.
type ExternalClient func(ctx context.Context, commands []byte) (replies []byte, err error)

var freeEncoders = sync.Pool{New: func() any { return new(workload.Encoder) }}

func (e *Engine) runExternalRequest(r *request) {
	defer e.releaseRequest(r)
	encoder := freeEncoders.Get().(*workload.Encoder)
	defer freeEncoders.Put(encoder)
	encoder.Reset()
	r.Encode(encoder)
	ctx, cancel := context.WithDeadline(e.ctx, e.origin.Add(r.intendedAt+e.config.Timeout))
	defer cancel()
	replies, err := e.config.ExternalClient(ctx, encoder.Bytes())
	if err != nil {
		r.Abandon(r.MayApply())
		e.recorder.recordFailure(reasonExternalClient, r.MayApply(), fmt.Sprintf("%s: %v", r, err))
	} else if err := r.Check(encoder, replies); err != nil {
		e.recorder.RecordWrongAnswer(err.Error())
	} else {
		e.recorder.recordSamples([]sample{{e.classify(r), e.getTime() - r.intendedAt, r.PayloadBytes}})
	}
}
