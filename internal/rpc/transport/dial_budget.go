package transport

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/backoff"
)

// maxSilentPeerCount exceeds the processes of a cluster. At that limit all budgets start anew.
const maxSilentPeerCount = 1 << 14

// silentPeerDialDelays separate the dials of all calls to a peer that has timed out.
var silentPeerDialDelays = backoff.Exponential{Min: 100 * time.Millisecond, Max: time.Second}

// callerKey is the key of the caller's context in that of its request.
type callerKey struct{}

// dialBudgets limits the dials to each peer from a timeout until the peer's next answer or request.
// A peer that refuses connections needs no limit, because it does no work for them.
type dialBudgets struct {
	mutex       sync.Mutex
	silentPeers map[string]*silentPeer
}

type silentPeer struct {
	budget   backoff.Budget
	answered chan struct{}
}

func (b *dialBudgets) recordTimeout(address string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.silentPeers == nil || len(b.silentPeers) >= maxSilentPeerCount {
		b.silentPeers = map[string]*silentPeer{}
	}
	if b.silentPeers[address] == nil {
		b.silentPeers[address] = &silentPeer{backoff.Budget{Delays: silentPeerDialDelays}, make(chan struct{})}
	}
}

func (b *dialBudgets) recordAnswer(address string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if peer := b.silentPeers[address]; peer != nil {
		close(peer.answered)
		delete(b.silentPeers, address)
	}
}

// claimDial returns a delay of 0 if address may be dialed now.
func (b *dialBudgets) claimDial(address string) (delay time.Duration, answered <-chan struct{}) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if peer := b.silentPeers[address]; peer != nil {
		return peer.budget.ClaimAttempt(time.Now()), peer.answered
	}
	return 0, nil
}

// dialForCall waits for the budget of address. Meanwhile the call takes any connection that becomes idle.
func (e *Endpoint) dialForCall(ctx context.Context, _, address string) (net.Conn, error) {
	caller := ctx.Value(callerKey{}).(context.Context)
	for caller.Err() == nil {
		delay, answered := e.dialBudgets.claimDial(address)
		if delay == 0 {
			return e.dial(ctx, address)
		}
		select {
		case <-time.After(delay):
		case <-answered:
		case <-caller.Done():
		}
	}
	return nil, caller.Err()
}
