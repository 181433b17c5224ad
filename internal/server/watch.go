package server

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/server/compat"
	"github.com/slotkv/slotkv/internal/server/refusal"
	"github.com/slotkv/slotkv/internal/server/transaction"
	"github.com/slotkv/slotkv/internal/shard"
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
	// allowsRedirects is set if the client takes the first WATCH for failed, and sends no UNWATCH.
	allowsRedirects bool
	// isStale is set once an error has replaced a redirect, and isRestarting once the next WATCH has got errStaleWatch.
	isStale, isRestarting bool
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
// redis-py and go-redis send no UNWATCH after their first WATCH has failed, so that watch must not suppress redirects.
func (w *watchSet) abortAfterRefusal(kind refusal.RequestKind) {
	w.abort()
	if kind == refusal.FirstWatch && w.client.hasBehavior(compat.OmitsUnwatchAfterError) {
		w.allowsRedirects = true
	}
}

func (w *watchSet) releaseSlots() {
	for _, id := range w.slots {
		w.client.server.watchCounts[id].Add(-1)
	}
	w.slots = nil
}

// suppressesRedirects accepts a nil set.
func (w *watchSet) suppressesRedirects() bool { return w != nil && !w.allowsRedirects }

// markStale follows an error that replaces a redirect. It accepts a nil set.
func (w *watchSet) markStale() {
	if w != nil {
		w.isStale = true
	}
}

// refuseWatch reports whether a WATCH of slot id gets errStaleWatch. A client that restarts without UNWATCH needs a redirect
// to learn the map. But this WATCH may be the second of its transaction, so only the one after the error counts as the first.
func (w *watchSet) refuseWatch(id slot.ID, local *shard.Shard) bool {
	if !w.isStale || w.isRestarting || local != nil && local.IsOpen(id) {
		return false
	}
	w.abort()
	w.isRestarting = true
	return true
}

// recordWatch precedes each WATCH, and returns the kind of its route.
func (w *watchSet) recordWatch() refusal.RequestKind {
	if w.isRestarting || w.allowsRedirects {
		w.abort()
		w.releaseSlots()
		w.isStale, w.isRestarting, w.allowsRedirects = false, false, false
	}
	if len(w.slots) > 0 {
		return refusal.LaterWatch
	}
	return refusal.FirstWatch
}

// wouldRedirectDropWatch reports whether a connection of this node watches slot id or any slot that has moved.
// ioredis reads the whole map after any MOVED.
func (s *Server) wouldRedirectDropWatch(id slot.ID) bool {
	local := s.config.Shard()
	for watched := range slot.ID(slot.Count) {
		if s.watchCounts[watched].Load() > 0 && (watched == id || local == nil || !local.OwnsSlot(watched)) {
			return true
		}
	}
	return false
}

// markRedirected follows MOVED for the first WATCH, after which a client sends no UNWATCH.
func (w *watchSet) markRedirected() {
	w.allowsRedirects = true
	if w.client.watches == w {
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
	case c.transaction.HasToken:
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
		c.server.watchingCount.Add(1)
	}
	if c.watches.refuseWatch(id, c.server.config.Shard()) {
		c.replies.writeError(&c.batch.output, route{slot: id, hasSlot: true, library: c.replies.library}, errStaleWatch)
		return nil
	}
	target := route{slot: id, hasSlot: true, kind: c.watches.recordWatch()}
	if index, isListed := slices.BinarySearch(c.watches.slots, id); !isListed {
		c.watches.slots = slices.Insert(c.watches.slots, index, id)
		c.server.watchCounts[id].Add(1)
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

// observeRejection follows the error of a command that has reached no slot.
func (c *client) observeRejection(args [][]byte) {
	c.hasRejectedWatch = c.hasRejectedWatch || transaction.IsWatchCommand(args)
}

func (c *client) clearWatches() {
	c.hasRejectedWatch = false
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

// registrationOverheadBytes estimates the map entries of a key here and in the shard.
const registrationOverheadBytes = 192

var errWatchMemory = outcome.NewRefusal(outcome.Memory).WithDetailf("the memory for watched keys and subscriptions is exhausted")

// keyRegistrations is the set of keys for which one watcher is registered with the shard.
type keyRegistrations struct {
	byKey    map[string]*shard.Registration
	shrinker membudget.MapShrinker
	kind     shard.WatchKind
	memory   membudget.Reservation
}

func (s *Server) newKeyRegistrations(kind shard.WatchKind) keyRegistrations {
	return keyRegistrations{byKey: map[string]*shard.Registration{}, kind: kind, memory: membudget.Reservation{Budget: &s.watchBudget}}
}

// add registers watcher for key unless it is registered already. It runs inside
// the current operation of b, and fails if the budget is exhausted.
func (r *keyRegistrations) add(b *batch, key []byte, watcher shard.Watcher) error {
	if _, isRegistered := r.byKey[string(key)]; isRegistered {
		return nil
	}
	if err := r.reserveMemory(key); err != nil {
		return err
	}
	r.byKey[string(key)] = b.operation.shard.Watch(&b.context, key, r.kind, watcher)
	return nil
}

func (r *keyRegistrations) reserveMemory(key []byte) error {
	if !r.memory.TryGrow(2*len(key) + registrationOverheadBytes) {
		return errWatchMemory
	}
	return nil
}

func (r *keyRegistrations) remove(key string) {
	if registration, isRegistered := r.byKey[key]; isRegistered {
		registration.Cancel()
		r.byKey = membudget.DeleteAndShrink(&r.shrinker, r.byKey, key)
		r.memory.Grow(-2*len(key) - registrationOverheadBytes)
	}
}

func (r *keyRegistrations) removeAll() {
	for key := range r.byKey {
		r.remove(key)
	}
}
