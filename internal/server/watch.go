package server

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/server/compat"
	"github.com/slotkv/slotkv/internal/server/refusal"
	"github.com/slotkv/slotkv/internal/shard"
)

// ioredis sends UNWATCH to a random node, so a watch can outlive its use. A redirect may drop a watch only if it is
// older than maxActiveWatchAge, and the node has refused commands or cannot forward them fast enough.
const (
	maxActiveWatchAge = time.Minute
	// abandonedWatchTimeout is the least time for which errors replace redirects.
	abandonedWatchTimeout = 10 * time.Second
	// maxBacklogDelay bounds the total time in which commands wait behind forwarded ones.
	maxBacklogDelay = 5 * time.Second
	// maxWatchForwardingCost bounds the sequential calls that forward commands while a redirect keeps the watch. A read
	// of a watched slot costs 1, and any other command, which a check-and-set rarely has, unusualForwardingCost.
	maxWatchForwardingCost = 1024
	unusualForwardingCost  = 32
)

var errStaleWatch = outcome.NewRefusal(outcome.WatchActive).WithDetailf(
	"the slot is not served here; restart the transaction from its first WATCH")

const watchDrainInterval = 5 * time.Millisecond

func init() {
	watch := markLinear("the keys", newCommand("watch", -2, command.Fast|stateful, handleWatch,
		"After a cutover, a failover or a refused command, EXEC returns null."))
	watch.Keys = command.AllKeys
	command.RegisterGroup("transactions", watch, newCommand("unwatch", 1, command.Fast, handleUnwatch, ""))
}

// watchSet is the state of WATCH until the next EXEC, DISCARD or UNWATCH. Meanwhile the connection gets no
// MOVED for any slot: clients would read the map, and send the transaction to a node where nothing is watched.
type watchSet struct {
	client *client
	keys   keyRegistrations
	// slots is sorted.
	slots      []slot.ID
	isModified atomic.Bool
	// isRedirected is set if the first WATCH got MOVED, so that the client watches on another connection.
	isRedirected bool
	// blocksForwarding is set if the slots count in forwardingState.readOnlyWatchCounts.
	blocksForwarding bool
	// watchedAt is the time of the last WATCH.
	watchedAt  time.Time
	forwarding watchForwardingState
}

// watchForwardingState describes the commands on slots that are not served here, since the first WATCH.
type watchForwardingState struct {
	// unservedAt is the time of the first such command, and refusedAt that of the first error instead of a redirect.
	unservedAt, refusedAt time.Time
	cost                  int
	// backlogEnd is the offset up to which input had arrived at backlogSampledAt.
	backlogEnd       int64
	backlogSampledAt time.Time
	// backlogDelay belongs to that sample, and earlierBacklogDelay sums the previous ones.
	backlogDelay, earlierBacklogDelay time.Duration
	// hasExceededBacklogDelay is set once their sum has reached maxBacklogDelay.
	hasExceededBacklogDelay bool
	// hasRefusedWatch is set if the last WATCH got errStaleWatch.
	hasRefusedWatch bool
	// hasExpired ends the effect of the watch on redirects.
	hasExpired bool
}

// Notify implements shard.Watcher.
func (w *watchSet) Notify([]byte) { w.markConflict() }

func (w *watchSet) isWatched(key []byte) bool {
	_, isRegistered := w.keys.byKey[string(key)]
	return isRegistered
}

// markConflict accepts a nil set.
func (w *watchSet) markConflict() {
	if w != nil {
		w.isModified.Store(true)
	}
}

// abort is markConflict that also releases the keys.
func (w *watchSet) abort() {
	if w != nil {
		w.markConflict()
		w.keys.removeAll()
	}
}

// abortAfterRefusal follows an error for a command of the given kind. It accepts a nil set.
// redis-py sends no UNWATCH after its first WATCH has failed, so that watch must not suppress redirects.
func (w *watchSet) abortAfterRefusal(kind refusal.RequestKind) {
	w.abort()
	if kind == refusal.FirstWatch && w.client.hasBehavior(compat.OmitsUnwatchAfterError) {
		w.forwarding.hasExpired = true
	}
}

func (w *watchSet) addToWatchCounts(id slot.ID, delta int32) {
	state := &w.client.server.forwarding
	if state.watchCounts[id].Add(delta); w.blocksForwarding {
		state.readOnlyWatchCounts[id].Add(delta)
	}
}

func (w *watchSet) releaseSlots() {
	for _, id := range w.slots {
		w.addToWatchCounts(id, -1)
	}
	w.slots = nil
}

// isActive accepts a nil set.
func (w *watchSet) isActive() bool { return w != nil && !w.isRedirected }

// measureSinceFirstCall sets startedAt if it is zero.
func measureSinceFirstCall(startedAt *time.Time) time.Duration {
	if startedAt.IsZero() {
		*startedAt = time.Now()
	}
	return time.Since(*startedAt)
}

// measureBacklogDelay returns a lower bound of the total time with a backlog, or 0 if the current command starts a new sample.
func (w *watchSet) measureBacklogDelay() time.Duration {
	state := &w.forwarding
	if w.client.input.ConsumedBytes > state.backlogEnd {
		state.backlogEnd, state.backlogSampledAt = w.client.replies.measureInput().ArrivedEnd, time.Now()
		state.backlogDelay, state.earlierBacklogDelay = 0, state.earlierBacklogDelay+state.backlogDelay
		return 0
	}
	state.backlogDelay = measureSinceFirstCall(&state.backlogSampledAt)
	return state.earlierBacklogDelay + state.backlogDelay
}

func (w *watchSet) acceptsAsk() bool { return w.client.hasBehavior(compat.KeepsWatchAfterAsk) }

func (w *watchSet) usesOnlyWatchedSlot() bool {
	return w.client.hasBehavior(compat.UsesOnlyWatchedSlot)
}

// mayBeAbandoned excludes phpredis and redis-py, which get redirects that keep their watch.
func (w *watchSet) mayBeAbandoned() bool { return !w.acceptsAsk() && !w.usesOnlyWatchedSlot() }

func (w *watchSet) expireIfOld() {
	if time.Since(w.watchedAt) >= maxActiveWatchAge && w.mayBeAbandoned() {
		w.forwarding.hasExpired = true
	}
}

// admitForwarding reports whether cmd on slot id may be forwarded.
func (w *watchSet) admitForwarding(cmd *command.Command, id slot.ID, local *shard.Shard) bool {
	state := &w.forwarding
	measureSinceFirstCall(&state.unservedAt)
	switch isRedirectSafe := w.acceptsAsk() || w.usesOnlyWatchedSlot() || w.isServedHere(local); {
	case state.hasExpired:
		return false
	case w.isDroppedByRedirect(id):
		return true
	case !isRedirectSafe:
		if w.measureBacklogDelay() >= maxBacklogDelay {
			state.hasExceededBacklogDelay = true
			w.expireIfOld()
		}
		return !state.hasExpired
	case cmd.Has(command.ReadOnly) && slices.Contains(w.slots, id):
		state.cost++
	default:
		state.cost += unusualForwardingCost
	}
	return state.cost <= maxWatchForwardingCost
}

// isDroppedByRedirect reports whether the client would continue without its watch even after ASK for slot id.
// redis-py does, and it sends no command of another slot while it watches.
func (w *watchSet) isDroppedByRedirect(id slot.ID) bool {
	return w.usesOnlyWatchedSlot() && slices.Contains(w.slots, id)
}

// isServedHere reports whether all watched slots are open on this node. It accepts a nil set.
func (w *watchSet) isServedHere(local *shard.Shard) bool {
	return w != nil && local != nil && !slices.ContainsFunc(w.slots, func(id slot.ID) bool { return !local.IsOpen(id) })
}

// suppressRedirect reports whether an error must replace the redirect of slot id. It accepts a nil set.
func (w *watchSet) suppressRedirect(id slot.ID, local *shard.Shard) bool {
	switch {
	case !w.isActive(), w.forwarding.hasExpired:
		return false
	case w.usesOnlyWatchedSlot():
		return w.isDroppedByRedirect(id)
	case w.forwarding.cost > maxWatchForwardingCost && w.acceptsAsk(), w.isServedHere(local) && !local.OwnsSlot(id):
		return false
	}
	if hasTimedOut := w.recordRefusal(); w.acceptsAsk() {
		return !hasTimedOut
	}
	return !w.forwarding.hasExpired
}

// recordRefusal follows an error that replaces a redirect, and reports whether the first one is abandonedWatchTimeout old.
func (w *watchSet) recordRefusal() (hasTimedOut bool) {
	measureSinceFirstCall(&w.forwarding.unservedAt)
	if hasTimedOut = measureSinceFirstCall(&w.forwarding.refusedAt) >= abandonedWatchTimeout; hasTimedOut {
		w.expireIfOld()
	}
	return hasTimedOut
}

// isAbandoned reports whether a client keeps watching without an EXEC, which would end the forwarding.
func (w *watchSet) isAbandoned() bool {
	state := &w.forwarding
	if state.unservedAt.IsZero() || !w.mayBeAbandoned() {
		return false
	}
	if !state.refusedAt.IsZero() || state.hasExceededBacklogDelay {
		return time.Since(state.unservedAt) >= abandonedWatchTimeout
	}
	return time.Since(state.unservedAt) >= maxActiveWatchAge && time.Since(w.watchedAt) < maxActiveWatchAge
}

// refuseWatch reports whether an error must precede the MOVED for a WATCH of slot id, which may be the second of its transaction.
func (w *watchSet) refuseWatch(id slot.ID, local *shard.Shard) bool {
	if w.forwarding.hasRefusedWatch || w.forwarding.hasExpired || !w.isAbandoned() || w.isServedHere(local) && local.IsOpen(id) {
		return false
	}
	w.abort()
	w.forwarding.hasRefusedWatch = true
	return true
}

// recordWatch precedes each WATCH, and returns the kind of its route. After refuseWatch it may get MOVED,
// or a client that watches often and never commits would keep its slot map.
func (w *watchSet) recordWatch(local *shard.Shard) refusal.RequestKind {
	if w.forwarding.hasRefusedWatch || w.forwarding.hasExpired {
		w.abort()
		w.releaseSlots()
		w.forwarding = watchForwardingState{}
	}
	if w.watchedAt = time.Now(); len(w.slots) > 0 {
		return refusal.LaterWatch
	}
	return refusal.FirstWatch
}

// markRedirected follows MOVED for the first WATCH, after which a client sends no UNWATCH.
func (w *watchSet) markRedirected() {
	if w.isRedirected = true; w.client.watches == w {
		w.client.clearWatches()
	}
}

// expireKeys locks the tags of keys, and reports whether one of them has expired since WATCH.
func expireKeys(context *command.Context, keys []string) (hasExpired bool) {
	for _, key := range keys {
		context.Expire([]byte(key))
	}
	return len(context.ModifiedKeys) > 0
}

// submitWatched is submit for the operation of EXEC under WATCH.
func (c *client) submitWatched(op *operation) (pendingReply, shard.Result) {
	w := c.watches
	if !op.route.hasSlot {
		op.route.slot, op.route.hasSlot = w.slots[0], true
	}
	op.route.queuedCount = 0
	switch {
	case c.transaction.hasToken:
		op.route.kind = refusal.TokenExec
	case slices.Contains(w.slots, op.route.slot):
		op.route.kind = refusal.WatchedExec
	default:
		op.route.kind = refusal.CrossSlotExec
	}
	keysBySlot := map[slot.ID][]string{}
	for key := range w.keys.byKey {
		id := slot.HashKey([]byte(key))
		keysBySlot[id] = append(keysBySlot[id], key)
	}
	ownKeys := keysBySlot[op.route.slot]
	var crossSlotWatch *shard.CrossSlotWatch
	if delete(keysBySlot, op.route.slot); len(keysBySlot) > 0 && !w.isModified.Load() {
		for id, keys := range keysBySlot {
			c.verifyWatchedSlot(id, keys)
		}
		keysBySlot[op.route.slot] = nil
		crossSlotWatch = &shard.CrossSlotWatch{Slots: slices.Sorted(maps.Keys(keysBySlot)), HasConflict: &w.isModified}
	}
	op.run = func(c *client) error {
		hasConflict := expireKeys(&c.batch.context, ownKeys) || w.isModified.Load()
		if !hasConflict {
			c.batch.request.CrossSlotWatch = crossSlotWatch
		}
		return c.runQueue(command.Transaction{IsWatched: w.isWatched, HasConflict: hasConflict})
	}
	return c.submit(op)
}

// verifyWatchedSlot marks a conflict if one of keys has expired, or cannot be read.
func (c *client) verifyWatchedSlot(id slot.ID, keys []string) {
	hasExpired := false
	_, result := c.submit(&operation{route: route{slot: id, hasSlot: true}, run: func(c *client) error {
		hasExpired = expireKeys(&c.batch.context, keys)
		return nil
	}})
	if hasExpired || result.Status != shard.Executed || result.Err != nil {
		c.watches.markConflict()
	}
}

func handleWatch(c *client, args [][]byte) error {
	id, _, err := command.FindByFullName(args[0]).FindSlot(args)
	if err != nil {
		return err
	}
	c.awaitPendingWatch()
	if c.watches == nil {
		c.watches = &watchSet{client: c, keys: c.server.newKeyRegistrations(shard.WatchModifications)}
		c.watches.blocksForwarding = c.followerReads.isEnabled && c.hasBehavior(compat.SendsWatchToFollowers)
		c.server.watchingCount.Add(1)
	}
	if c.watches.refuseWatch(id, c.server.config.Shard()) {
		c.replies.writeError(&c.batch.output, route{slot: id, hasSlot: true}, errStaleWatch)
		return nil
	}
	target := route{slot: id, hasSlot: true, kind: c.watches.recordWatch(c.server.config.Shard())}
	if index, isListed := slices.BinarySearch(c.watches.slots, id); !isListed {
		c.watches.slots = slices.Insert(c.watches.slots, index, id)
		c.watches.addToWatchCounts(id, 1)
	}
	reply, result := registerWatches(c, target, args[1:])
	if result.Err != nil {
		// phpredis ignores the reply to WATCH, so EXEC must report the failure.
		c.watches.abortAfterRefusal(target.kind)
	}
	c.recordResult(reply, result)
	return nil
}

// awaitPendingWatch precedes the commands that depend on whether the first WATCH is redirected.
func (c *client) awaitPendingWatch() {
	isFirstWatch := func(reply pendingReply) bool { return reply.route.kind == refusal.FirstWatch }
	if c.watches != nil && slices.ContainsFunc(c.batch.pending, isFirstWatch) {
		c.replies.resolvePendingReplies()
	}
}

// registerWatches adds keys to c.watches. After a failure, some may remain.
func registerWatches(c *client, target route, keys [][]byte) (pendingReply, shard.Result) {
	hasExpiredKeys := false
	op := operation{route: target, key: keys[0], run: func(c *client) error {
		b := c.batch
		for _, key := range keys {
			b.context.Expire(key)
		}
		// Deleting a key that had expired before WATCH must not count as a conflict.
		if hasExpiredKeys = len(b.context.ModifiedKeys) > 0; hasExpiredKeys {
			return nil
		}
		for _, key := range keys {
			if err := c.watches.keys.add(b, key, c.watches); err != nil {
				return err
			}
		}
		b.output.WriteOK()
		return nil
	}}
	for {
		if reply, result := c.submit(&op); result.Status != shard.Executed || result.Err != nil || !hasExpiredKeys {
			return reply, result
		}
	}
}

func handleUnwatch(c *client, _ [][]byte) error {
	// Inside a transaction the watches have been checked, and EXEC clears them.
	if !c.transaction.isOpen {
		c.clearWatches()
	}
	return replyOK(c, nil)
}

func (c *client) clearWatches() {
	if c.watches != nil {
		c.watches.keys.removeAll()
		c.watches.releaseSlots()
		c.watches = nil
		c.server.watchingCount.Add(-1)
	}
}

// DrainWatches waits until no connection watches a key, or ctx ends. It precedes Close, because ioredis and redis-py
// send the transaction of a closed connection to another node, without its WATCH.
func (s *Server) DrainWatches(ctx context.Context) {
	for s.watchingCount.Load() > 0 {
		if clock.Sleep(ctx, watchDrainInterval) != nil {
			return
		}
	}
}
