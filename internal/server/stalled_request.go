package server

import (
	"sync/atomic"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/shard"
)

// The states of a stallGuard. Each check of a stalled store increments one from guardArmed up to guardCancelled.
const (
	guardDisarmed = 0
	guardArmed    = 1
	// guardCancelled allows for three checks, which outlast a hold and a forwarded read.
	guardCancelled = guardArmed + 3
)

// stallGuard lets another goroutine cancel a request whose worker is blocked in a read of the store.
// It is armed only while the client could resend all of its unanswered commands without harm.
type stallGuard struct{ state atomic.Uint32 }

// recordCheck reports whether it has cancelled the request.
func (g *stallGuard) recordCheck() (isCancelled bool) {
	state := g.state.Load()
	return state != guardDisarmed && state != guardCancelled && g.state.CompareAndSwap(state, state+1) && state+1 == guardCancelled
}

// disarm fails if the request has been cancelled.
func (g *stallGuard) disarm() (isDisarmed bool) {
	for {
		state := g.state.Load()
		if state == guardDisarmed || state == guardCancelled || g.state.CompareAndSwap(state, guardDisarmed) {
			return state != guardCancelled
		}
	}
}

// disconnectStalledRequests makes the clients of blocked workers turn to the shard's leader.
func (s *Server) disconnectStalledRequests() {
	for _, c := range s.listClients() {
		if c.stallGuard.recordCheck() {
			c.socket.Disconnect()
		}
	}
}

// executeCancellably is executeOnSlot under the stallGuard. After a disconnect, a client would repeat a write
// whose reply it has not received, and send a transaction without its WATCH.
func (c *client) executeCancellably(op *operation) shard.Result {
	if c.watches == nil && !c.replies.hasUnsentWrite {
		c.stallGuard.state.Store(guardArmed)
	}
	result := c.executeOnSlot(op)
	if !c.stallGuard.disarm() {
		c.replies.isClosing = true
		return shard.Result{Status: shard.Unavailable}
	}
	return result
}

// mayCommit is the MayCommit of b.request.
func (b *batch) mayCommit() bool { return b.client == nil || b.client.stallGuard.disarm() }

// mayHaveEffects reports whether a repetition of op could be observed.
func (op *operation) mayHaveEffects() bool {
	return op.flags&(command.Write|command.PubSub|command.MayRunScript) != 0
}
