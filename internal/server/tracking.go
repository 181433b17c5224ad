package server

import (
	"sync/atomic"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/session"
	"github.com/slotkv/slotkv/internal/shard"
)

// trackingState implements CLIENT TRACKING. A key is invalidated when it is
// modified, and when this node stops serving its slot.
type trackingState struct {
	client *client
	mode   session.TrackingMode
	keys   keyRegistrations
	// overrideCount counts down the commands that CLIENT CACHING covers: itself and the next.
	overrideCount int
}

type invalidation struct {
	tracking *trackingState
	key      string
}

// invalidationCounters reveal a connection that delivers no invalidations.
type invalidationCounters struct {
	queuedCount, takenCount atomic.Uint64
	// checkedCount is the queuedCount of the last disconnectStaleCaches.
	checkedCount atomic.Uint64
}

// disconnectStaleCaches disconnects the clients with an invalidation that has waited since the last call, so that they drop their caches.
func (s *Server) disconnectStaleCaches() {
	for _, c := range s.listClients() {
		if counters := &c.invalidations; counters.checkedCount.Swap(counters.queuedCount.Load()) > counters.takenCount.Load() {
			c.socket.Disconnect()
		}
	}
}

// Notify implements shard.Watcher.
func (t *trackingState) Notify(key []byte) {
	t.client.invalidations.queuedCount.Add(1)
	t.client.enqueueEvent(pushEvent{invalidation: &invalidation{tracking: t, key: string(key)}})
}

func (t *trackingState) finishCommand(isInTransaction bool) {
	if t.overrideCount > 0 && !isInTransaction {
		t.overrideCount--
	}
}

// isTrackingCommand reports whether the keys that the current command reads are tracked.
func (c *client) isTrackingCommand() bool {
	t := c.tracking
	return t != nil && (t.mode == session.TrackOptIn) == (t.overrideCount > 0)
}

func (b *batch) trackKeys(cmd *command.Command, args [][]byte) {
	if b.routed != nil {
		b.routed.collectReadKeys(cmd, args)
		return
	}
	c := b.client
	if !c.isTrackingCommand() {
		return
	}
	t := c.tracking
	b.keys = cmd.AppendKeys(b.keys[:0], args)
	for _, key := range b.keys {
		// A cache can do without a key, so it leaves half of the budget to WATCH, subscriptions and blocked commands.
		if c.followerReads.isRunning || t.keys.byKey[string(key)] == nil && (c.server.watchBudget.IsUnderPressure() || t.keys.add(b, key, t) != nil) {
			// A key that cannot be tracked is invalidated right after its reply.
			t.Notify(key)
		}
	}
}

// writeInvalidation forgets the key at the same position in the output as the
// client does, so a later read registers it again.
func (c *client) writeInvalidation(item *invalidation) {
	if c.invalidations.takenCount.Add(1); item.tracking != c.tracking {
		return
	}
	c.tracking.keys.remove(item.key)
	if c.batch.output.IsRESP3() {
		session.WriteValue(&c.batch.output, push{"invalidate", []string{item.key}})
	}
}

func handleClientTracking(c *client, args [][]byte) error {
	mode, err := session.ParseTrackingMode(args[3:])
	switch {
	case err != nil:
		return err
	case command.IsKeyword(args[2], "off"):
		c.stopTracking()
	case !command.IsKeyword(args[2], "on"):
		return command.ErrSyntax
	case c.replies.protocol != resp.Protocol3:
		return command.Error("ERR CLIENT TRACKING requires RESP3; send HELLO 3 first")
	case c.tracking == nil:
		c.tracking = &trackingState{client: c, mode: mode, keys: c.server.newKeyRegistrations(shard.WatchModifications)}
		c.server.counters.TrackingClientCount.Add(1)
	case c.tracking.mode != mode:
		return session.ErrTrackingModeChange
	}
	return replyOK(c, nil)
}

func handleClientCaching(c *client, args [][]byte) error {
	t := c.tracking
	mode := session.TrackAll
	if t != nil {
		mode = t.mode
	}
	if err := mode.CheckCaching(args); err != nil {
		return err
	}
	t.overrideCount = 2
	return replyOK(c, nil)
}

func (c *client) stopTracking() {
	if c.tracking != nil {
		c.tracking.keys.removeAll()
		c.tracking = nil
		c.server.counters.TrackingClientCount.Add(-1)
	}
}
