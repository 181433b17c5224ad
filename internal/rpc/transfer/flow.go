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
)

// RateRequest asks a node for the rate of one Flow.
type RateRequest = pacing.Request

// RateSource returns the bytes per second that the clients of one node tolerate.
type RateSource func(context.Context, RateRequest) (float64, error)

// Flow holds the bytes of one transfer to the lowest rate of its sources. It is safe for concurrent use.
type Flow struct {
	id        string
	limiter   *rate.Limiter
	sentBytes atomic.Int64

	mutex sync.Mutex
	// rates holds the latest answer of each source, and then the maximum.
	rates []float64
}

// StartFlow returns a Flow of at most maxRate, which asks its sources until ctx ends.
func StartFlow(ctx context.Context, maxRate float64, sources ...RateSource) *Flow {
	f := &Flow{id: rand.Text(), rates: append(slices.Repeat([]float64{unassignedRate}, len(sources)), maxRate)}
	f.limiter = rate.NewLimiter(rate.Limit(slices.Min(f.rates)), burstBytes)
	f.limiter.AllowN(time.Now(), burstBytes)
	for index, source := range sources {
		go f.followSource(ctx, index, source)
	}
	return f
}

// followSource keeps the last rate of a source that does not answer.
func (f *Flow) followSource(ctx context.Context, index int, source RateSource) {
	for ; ctx.Err() == nil; _ = clock.Sleep(ctx, pacing.Interval) {
		attempt, cancel := context.WithTimeout(ctx, rateRequestTimeout)
		assigned, err := source(attempt, RateRequest{FlowID: f.id, SentBytes: f.sentBytes.Load()})
		cancel()
		if err == nil && assigned > 0 {
			f.mutex.Lock()
			f.rates[index] = assigned
			f.limiter.SetLimit(rate.Limit(slices.Min(f.rates)))
			f.mutex.Unlock()
		}
	}
}

// GetRate returns the current bytes per second.
func (f *Flow) GetRate() float64 { return float64(f.limiter.Limit()) }

// GetConcurrency returns how many files the current rate needs in flight.
func (f *Flow) GetConcurrency() int { return pacing.ChooseConcurrency(f.GetRate()) }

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
