package transfer

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/slotkv/slotkv/internal/rpc/transfer/pacing"
)

// burstBytes is small, because a burst delays the Raft messages on the same link.
const burstBytes = 2 * blockBytes

// FlowOptions bound the bytes per second of a Flow.
type FlowOptions struct {
	// MaxRate is unlimited if it is 0.
	MaxRate float64
	// GetMinRate, if set, returns the rate up to which the flow waits for no resource. It keeps a transfer ahead of
	// the writes that it must catch up with.
	GetMinRate func(sentBytes int64) float64
}

// Flow is one transfer. It waits for the resources that its bytes use. It is safe for concurrent use.
type Flow struct {
	regulator *Regulator
	options   FlowOptions
	limiter   *rate.Limiter
	limits    limitMeter

	sentBytes, waitingBytes, fileCount atomic.Int64
	// resourceRate is the lowest rate of the resources of the last block, as math.Float64bits.
	resourceRate atomic.Uint64
}

// NewFlow returns a Flow that shares the resources with the other bulk work of r.
func (r *Regulator) NewFlow(options FlowOptions) *Flow {
	f := &Flow{regulator: r, options: options, limiter: rate.NewLimiter(rate.Inf, burstBytes)}
	if options.MaxRate > 0 {
		f.limiter.SetLimit(rate.Limit(options.MaxRate))
		f.limiter.AllowN(time.Now(), burstBytes)
	}
	f.resourceRate.Store(math.Float64bits(pacing.InitialRate))
	return f
}

// GetRate returns the bytes per second that the flow may reach now.
func (f *Flow) GetRate() float64 {
	return min(max(math.Float64frombits(f.resourceRate.Load()), f.getMinRate()), float64(f.limiter.Limit()))
}

// GetConcurrency returns how many files the current rate needs in flight.
func (f *Flow) GetConcurrency() int { return pacing.ChooseConcurrency(f.GetRate()) }

// GetLimit names what the flow has recently spent most time on, or returns "" before its first block.
func (f *Flow) GetLimit() string { return f.limits.getLimit() }

func (f *Flow) getMinRate() float64 {
	if f.options.GetMinRate == nil {
		return 0
	}
	return f.options.GetMinRate(f.sentBytes.Load())
}

// WaitToSend waits until byteCount more bytes may pass this process's disk and reach each of recipients.
func (f *Flow) WaitToSend(ctx context.Context, byteCount int, recipients ...string) error {
	resources := f.regulator.listPeers(recipients, false)
	if f.regulator != nil {
		resources = append(resources, f.regulator.disk)
	}
	for ; byteCount > 0; byteCount -= blockBytes {
		if err := f.waitForBlock(ctx, min(byteCount, blockBytes), resources); err != nil {
			return err
		}
	}
	return nil
}

func (f *Flow) waitForBlock(ctx context.Context, byteCount int, resources []*resource) error {
	startedAt := time.Now()
	if err := f.limiter.WaitN(ctx, byteCount); err != nil {
		return err
	}
	f.limits.addTime("the rate limit for its size", time.Since(startedAt))
	waitingBytes := f.waitingBytes.Add(int64(byteCount))
	defer f.waitingBytes.Add(-int64(byteCount))
	deadline := time.Now().Add(time.Duration(min(float64(waitingBytes)/f.getMinRate(), MaxDelay.Seconds()) * float64(time.Second)))
	lowestRate := float64(pacing.MaxRate)
	for _, used := range resources {
		startedAt = time.Now()
		used.waitForTurn(ctx, byteCount, deadline.Sub(startedAt))
		resourceRate, limit := used.getState()
		f.limits.addTime(limit, time.Since(startedAt))
		lowestRate = min(lowestRate, resourceRate)
	}
	f.resourceRate.Store(math.Float64bits(lowestRate))
	f.sentBytes.Add(int64(byteCount))
	return context.Cause(ctx)
}
