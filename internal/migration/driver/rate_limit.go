package driver

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// burstDuration is the unused time that a limiter credits, which absorbs late wake-ups.
const burstDuration = 20 * time.Millisecond

// setRate makes limiter admit perSecond tokens, or any number if that is 0.
func setRate(limiter *rate.Limiter, perSecond float64) {
	limit := rate.Limit(perSecond)
	if perSecond == 0 {
		limit = rate.Inf
	}
	if limit != limiter.Limit() {
		limiter.SetBurst(1 + int(min(perSecond*burstDuration.Seconds(), 1<<30)))
		limiter.SetLimit(limit)
	}
}

// importLimiter enforces the shard's import limit over all of its streams.
type importLimiter struct{ keys, bytes *rate.Limiter }

func newImportLimiter() *importLimiter {
	return &importLimiter{rate.NewLimiter(rate.Inf, 1), rate.NewLimiter(rate.Inf, 1)}
}

func (l *importLimiter) setLimit(limit api.ImportLimit) {
	setRate(l.keys, float64(limit.KeysPerSecond))
	setRate(l.bytes, float64(limit.BytesPerSecond))
}

// waitForPayload waits until both limits admit payload, a burst at a time, so that a change of the
// limit takes effect at once. It adds the bytes of each delayed burst to delayedBytes, unless that is nil.
func (l *importLimiter) waitForPayload(ctx context.Context, payload protocol.Payload, delayedBytes *atomic.Uint64) error {
	keyCount, byteCount := int(payload.OperationCount), int(payload.ByteCount)
	for keyCount > 0 || byteCount > 0 {
		previousByteCount := byteCount
		delay := max(reserveBurst(l.keys, &keyCount), reserveBurst(l.bytes, &byteCount))
		if err := clock.Sleep(ctx, delay); err != nil {
			return err
		}
		if delay > 0 && delayedBytes != nil {
			delayedBytes.Add(uint64(previousByteCount - byteCount))
		}
	}
	return nil
}

// reserveBurst takes up to a burst of the remaining tokens, and returns how long to wait for them.
func reserveBurst(limiter *rate.Limiter, remaining *int) time.Duration {
	if limiter.Limit() == rate.Inf || *remaining == 0 {
		*remaining = 0
		return 0
	}
	count := min(*remaining, limiter.Burst())
	reservation := limiter.ReserveN(time.Now(), count)
	if !reservation.OK() {
		return 0 // The burst has just been lowered.
	}
	*remaining -= count
	return reservation.Delay()
}
