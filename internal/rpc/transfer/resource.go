package transfer

import (
	"context"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/rpc/transfer/pacing"
)

const (
	// MaxDelay bounds the wait of one step of bulk work, so that none runs into a timeout.
	MaxDelay = 500 * time.Millisecond
	// The first waiter polls, because a probe may change the rate meanwhile.
	minPollInterval, maxPollInterval = 500 * time.Microsecond, 5 * time.Millisecond
	// probingTimeout is the time without work after which a resource gets no more probes.
	probingTimeout = 300 * time.Millisecond
)

// probeResult is what a probe has learned beside its delay.
type probeResult struct {
	// SyncDuration is the disk's part of the delay.
	SyncDuration time.Duration `json:"sync_ns"`
	// Pause is the rest of a pause of the probed process.
	Pause time.Duration `json:"pause_ns,omitzero"`
}

// resource runs the pacing.Pacer of a disk, or of the link to a peer and that peer's disk, and probes it while it has work.
type resource struct {
	lifetime context.Context
	address  string
	isLocal  bool
	probe    func() (probeResult, error)
	// turn is held by the first waiter. The others queue for it in order.
	turn chan struct{}

	mutex     sync.Mutex
	pacer     *pacing.Pacer
	usedAt    time.Time
	isProbing bool
	// limit names the part that delayed the last late probe most.
	limit string
}

func describeDisk(address string) string { return "the disk of " + address }

func describeLink(address string) string { return "the link to " + address }

// waitForTurn charges byteCount once the pacer admits it, or after maxDelay.
func (r *resource) waitForTurn(ctx context.Context, byteCount int, maxDelay time.Duration) {
	if maxDelay > 0 && len(r.turn) == 0 && r.admitBytes(byteCount) == 0 || maxDelay > 0 && r.pollInTurn(ctx, byteCount, maxDelay) {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pacer.Charge(r.startProbing(), byteCount)
}

func (r *resource) pollInTurn(ctx context.Context, byteCount int, maxDelay time.Duration) (isAdmitted bool) {
	ctx, cancel := context.WithTimeout(ctx, min(maxDelay, MaxDelay))
	defer cancel()
	select {
	case r.turn <- struct{}{}:
		defer func() { <-r.turn }()
	case <-ctx.Done():
		return false
	}
	for delay := r.admitBytes(byteCount); delay > 0; delay = r.admitBytes(byteCount) {
		if clock.Sleep(ctx, min(max(delay, minPollInterval), maxPollInterval)) != nil {
			return false
		}
	}
	return true
}

func (r *resource) admitBytes(byteCount int) (retryDelay time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.pacer.Admit(r.startProbing(), byteCount)
}

// startProbing returns the current time. r.mutex is held.
func (r *resource) startProbing() time.Time {
	if r.usedAt = time.Now(); !r.isProbing {
		r.isProbing = true
		go r.runProbes()
	}
	return r.usedAt
}

func (r *resource) runProbes() {
	for r.beginProbe() {
		r.endProbe(r.probe())
		if clock.Sleep(r.lifetime, pacing.ProbeInterval) != nil {
			return
		}
	}
}

func (r *resource) beginProbe() (isNeeded bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isProbing = time.Since(r.usedAt) < probingTimeout; r.isProbing {
		r.pacer.BeginProbe(time.Now(), r.isLocal)
	}
	return r.isProbing
}

func (r *resource) endProbe(result probeResult, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	if err != nil {
		r.pacer.AbandonProbe(now)
		return
	}
	if isLate, isDiskSlow := r.pacer.EndProbe(now, result.SyncDuration); isLate {
		if r.limit = describeLink(r.address); isDiskSlow || r.isLocal {
			r.limit = describeDisk(r.address)
		}
	}
	if result.Pause > 0 {
		r.pacer.Pause(now, min(result.Pause, maxPause))
	}
}

func (r *resource) getState() (bytesPerSecond float64, limit string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.pacer.GetRemainingPause(time.Now()) > 0 {
		return r.pacer.GetRate(), "a cutover on " + r.address
	}
	return r.pacer.GetRate(), r.limit
}
