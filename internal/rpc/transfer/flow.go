package transfer

import (
	"context"
	"crypto/rand"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/rpc/transfer/pacing"
)

const (
	// unassignedRate, in bytes per second, applies until a node has assigned one.
	unassignedRate = 48 << 20
	// burstBytes is small, because a burst delays the Raft messages on the same link.
	burstBytes         = 2 * blockBytes
	rateRequestTimeout = time.Second
	baselineInterval   = time.Second
)

// RateRequest asks a node for the rate of one Flow.
type RateRequest struct {
	FlowID string `json:"flow_id"`
	// SentBytes counts from the previous request.
	SentBytes int64 `json:"sent_bytes"`
}

// RateSource returns the bytes per second that the clients of one node tolerate.
type RateSource func(context.Context, RateRequest) (float64, error)

// Regulator runs the pacing.Pacer of a node. It is safe for concurrent use.
type Regulator struct {
	// ReadLatencies returns the cumulative latencies of the node's clients.
	ReadLatencies func() pacing.Histogram

	mutex sync.Mutex
	pacer pacing.Pacer
}

// Run keeps the baseline current until ctx ends.
func (r *Regulator) Run(ctx context.Context) {
	for clock.Sleep(ctx, baselineInterval) == nil {
		r.mutex.Lock()
		r.pacer.ObserveLatencies(time.Now(), r.ReadLatencies())
		r.mutex.Unlock()
	}
}

// AssignRate is the RateSource of this node.
func (r *Regulator) AssignRate(_ context.Context, request RateRequest) (float64, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.pacer.AssignRate(time.Now(), r.ReadLatencies(), request.FlowID, request.SentBytes), nil
}

// Flow holds the bytes of one transfer to the lowest rate of its sources. It is safe for concurrent use.
type Flow struct {
	limiter   *rate.Limiter
	sentBytes atomic.Int64

	mutex sync.Mutex
	// rates holds the latest answer of each source, and then the maximum.
	rates []float64
}

// StartFlow returns a Flow of at most maxRate, which asks its sources until ctx ends.
func StartFlow(ctx context.Context, maxRate float64, sources ...RateSource) *Flow {
	f := &Flow{rates: append(slices.Repeat([]float64{unassignedRate}, len(sources)), maxRate)}
	f.limiter = rate.NewLimiter(rate.Limit(slices.Min(f.rates)), burstBytes)
	f.limiter.AllowN(time.Now(), burstBytes)
	for index, source := range sources {
		go f.followSource(ctx, index, source)
	}
	return f
}

// followSource keeps the last rate of a source that does not answer.
func (f *Flow) followSource(ctx context.Context, index int, source RateSource) {
	id := rand.Text()
	for reportedBytes := int64(0); ctx.Err() == nil; _ = clock.Sleep(ctx, pacing.Interval) {
		sentBytes := f.sentBytes.Load()
		attempt, cancel := context.WithTimeout(ctx, rateRequestTimeout)
		assigned, err := source(attempt, RateRequest{id, sentBytes - reportedBytes})
		cancel()
		if err == nil && assigned > 0 {
			f.mutex.Lock()
			f.rates[index], reportedBytes = assigned, sentBytes
			f.limiter.SetLimit(rate.Limit(slices.Min(f.rates)))
			f.mutex.Unlock()
		}
	}
}

// GetRate returns the current bytes per second.
func (f *Flow) GetRate() float64 { return float64(f.limiter.Limit()) }

// WaitToSend waits until byteCount more bytes may be sent.
func (f *Flow) WaitToSend(ctx context.Context, byteCount int) error {
	for ; byteCount > 0; byteCount -= blockBytes {
		if err := f.limiter.WaitN(ctx, min(byteCount, blockBytes)); err != nil {
			return err
		}
		f.sentBytes.Add(int64(min(byteCount, blockBytes)))
	}
	return nil
}

// PaceWriter returns a writer that passes its data to output one block at a time, at the rate of f.
func (f *Flow) PaceWriter(ctx context.Context, output io.Writer) io.Writer {
	return pacedWriter{ctx, f, output}
}

type pacedWriter struct {
	ctx    context.Context
	flow   *Flow
	output io.Writer
}

func (w pacedWriter) Write(data []byte) (writtenBytes int, _ error) {
	for block := range slices.Chunk(data, blockBytes) {
		if err := w.flow.WaitToSend(w.ctx, len(block)); err != nil {
			return writtenBytes, err
		}
		count, err := w.output.Write(block)
		if writtenBytes += count; err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}
