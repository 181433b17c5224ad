package server

import (
	"context"
	"time"

	"github.com/slotkv/slotkv/internal/redis/outcome"
)

const (
	// maxRelayedCount bounds the concurrent calls of one kind. Each needs a descriptor here and one of the peer port
	// that it calls, and several while the controllers are silent.
	maxRelayedCount = 32
	// abandonedDialDuration is the transport's dial timeout. net/http continues the dials of a call that has timed out.
	abandonedDialDuration = 2 * time.Second
	// relayQueueTimeout bounds the wait of a command without keys for its call.
	relayQueueTimeout = 2 * time.Second
)

var errRelayLimit = outcome.NewRefusal(outcome.Overloaded).WithDetailf(
	"too many commands are being relayed by this node; the command was not executed")

// limiter is a semaphore with the capacity of the channel.
type limiter chan struct{}

func (l limiter) acquire(ctx context.Context) (isAcquired bool) {
	select {
	case l <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

func (l limiter) acquireWithin(timeout time.Duration) (isAcquired bool) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return l.acquire(ctx)
}

func (l limiter) release() { <-l }

// relayLimits separates the kinds of calls that clients cause, so that polled reports exclude no operator.
type relayLimits struct {
	reports, controllerCalls, keylessCommands, transactions limiter
}

func newRelayLimits() relayLimits {
	return relayLimits{
		reports: make(limiter, maxRelayedCount), controllerCalls: make(limiter, maxRelayedCount),
		keylessCommands: make(limiter, maxRelayedCount), transactions: make(limiter, maxForwardingCount),
	}
}
