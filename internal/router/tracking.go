package router

import (
	"maps"
	"slices"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/session"
	"github.com/slotkv/slotkv/internal/shardclient"
)

// trackedKeyOverheadBytes estimates the map entries that join a connection and a trackedKey.
const trackedKeyOverheadBytes = 192

func init() {
	registerCommands(map[string]commandEntry{
		"client|tracking": {handler: handleClientTracking},
		"client|caching":  {handler: handleClientCaching},
	})
}

// trackingState implements CLIENT TRACKING. The first read of a key returns a watch token, with which a trackedKey awaits its change.
type trackingState struct {
	mode session.TrackingMode
	// overrideCount counts down the commands that CLIENT CACHING covers: itself and the next.
	overrideCount int
	keys          map[string]cachedKey
	shrinker      membudget.MapShrinker
	keysBySlot    map[slot.ID]map[string]struct{}
	memory        membudget.Reservation
	// pendingReadCount counts the unanswered requests that ask for a token.
	pendingReadCount int
	readCount        uint64
	// lastWriteNumbers holds for each slot the readCount of the latest write that has followed a pending read.
	lastWriteNumbers map[slot.ID]uint64
}

func handleClientTracking(c *connection, _ *command.Command, args [][]byte) error {
	mode, err := session.ParseTrackingMode(args[3:])
	switch {
	case err != nil:
		return err
	case command.IsKeyword(args[2], "off"):
		c.stopTracking()
	case !command.IsKeyword(args[2], "on"):
		return command.ErrSyntax
	case c.protocol != resp.Protocol3:
		return command.Error("ERR CLIENT TRACKING requires RESP3; send HELLO 3 first")
	case c.tracking == nil:
		c.startTracking(mode)
	case c.tracking.mode != mode:
		return session.ErrTrackingModeChange
	}
	return c.queueStatus("OK")
}

func (c *connection) startTracking(mode session.TrackingMode) {
	c.acquirePushQueue()
	c.tracking = &trackingState{
		mode: mode, keys: map[string]cachedKey{}, keysBySlot: map[slot.ID]map[string]struct{}{},
		lastWriteNumbers: map[slot.ID]uint64{}, memory: membudget.Reservation{Budget: &c.router.listenerMemory},
	}
}

func handleClientCaching(c *connection, _ *command.Command, args [][]byte) error {
	mode := session.TrackAll
	if c.tracking != nil {
		mode = c.tracking.mode
	}
	err := mode.CheckCaching(args)
	if err != nil {
		return err
	}
	c.tracking.overrideCount = 2
	return c.queueStatus("OK")
}

// cachedKey is a connection's share of a trackedKey, whose token is not newer than its reads from firstReadNumber on.
type cachedKey struct {
	*trackedKey
	firstReadNumber uint64
}

// accessedKeys lists the declared keys that a request reads for the client's cache, and those that it may write.
type accessedKeys struct {
	read, written []string
	// runsNestedCommands marks a cached request whose reads only the node knows.
	runsNestedCommands bool
	// writesUndeclaredKeys marks a request that may write any key of its slot.
	writesUndeclaredKeys bool
}

// collectKeys adds the keys of the current command, unless the connection has no cache.
func (c *connection) collectKeys(keys *accessedKeys, cmd *command.Command, args [][]byte) {
	t := c.tracking
	if t == nil || c.protocol != resp.Protocol3 {
		return
	}
	isCached := (t.mode == session.TrackOptIn) == (t.overrideCount > 0)
	isNesting := isScriptCommand(cmd) || cmd.Name == "once"
	if isCached && isNesting {
		keys.runsNestedCommands = true
	} else if isCached && cmd.Has(command.ReadOnly) {
		keys.read = appendDeclaredKeys(keys.read, cmd, args)
	}
	if cmd.Has(command.Write) {
		keys.written = appendDeclaredKeys(keys.written, cmd, args)
		keys.writesUndeclaredKeys = keys.writesUndeclaredKeys || isNesting
	}
}

func appendDeclaredKeys(keys []string, cmd *command.Command, args [][]byte) []string {
	for _, key := range cmd.AppendKeys(nil, args) {
		keys = append(keys, string(key))
	}
	return keys
}

// prepareTracking directly precedes the queuing of r on slot id.
func (c *connection) prepareTracking(r *request, id slot.ID, keys accessedKeys) {
	t := c.tracking
	if t == nil {
		return
	}
	t.readCount++
	needsReport, isWrite := keys.runsNestedCommands, len(keys.written) > 0 || keys.writesUndeclaredKeys
	for _, key := range keys.read {
		// A write forgets all keys of its slot before its reply, so its own reads need new tokens.
		if !isWrite && !t.hasKey(key) && !c.router.listenerMemory.IsUnderPressure() {
			t.addKey(c.router.joinTrackedKey(key, c.pushes), t.readCount)
		}
		needsReport = needsReport || isWrite || !t.hasKey(key)
	}
	if needsReport {
		r.tracking, r.readNumber = t, t.readCount
		t.pendingReadCount++
	}
	// The invalidation of a client's own write leaves with the reply, or its cache would answer the next read.
	var invalidated []string
	for _, key := range keys.written {
		if t.hasKey(key) || t.pendingReadCount > 0 {
			invalidated = append(invalidated, key)
			c.forgetKey(key)
		}
	}
	if isWrite {
		c.invalidateSlotBeforeWrite(id)
	}
	r.invalidation = c.encodeInvalidation(invalidated)
}

// invalidateSlotBeforeWrite precedes the reply to a write on slot id. That may grant a lock, and pass the invalidations of what the
// lock's last holder has written.
func (c *connection) invalidateSlotBeforeWrite(id slot.ID) {
	t := c.tracking
	if t.pendingReadCount > 0 {
		t.lastWriteNumbers[id] = t.readCount
	} else {
		clear(t.lastWriteNumbers)
	}
	if keys := slices.Sorted(maps.Keys(t.keysBySlot[id])); len(keys) > 0 {
		c.queueInvalidation(keys)
	}
}

// queueInvalidation forgets keys, and tells the client after the replies that are due.
func (c *connection) queueInvalidation(keys []string) {
	for _, key := range keys {
		c.forgetKey(key)
	}
	c.work.scratch.WriteRaw(c.encodeInvalidation(keys))
	_ = c.queueScratchReply() // It cannot fail.
}

// finishTracking follows the result of r, which has resultIndex. A key that cannot be tracked is invalidated right after the reply.
func (c *connection) finishTracking(r *request, result *shardclient.Result, resultIndex int) {
	t := r.tracking
	if t == nil || t != c.tracking {
		return
	}
	if !result.HasReads {
		session.WriteValue(&c.work.scratch, session.Push{"invalidate", nil})
		r.invalidation = c.work.takeScratch(nil)
		return
	}
	var invalidated []string
	for _, read := range result.Reads {
		if read.ResultIndex != resultIndex {
			continue
		}
		switch cached, isCached := t.keys[string(read.Key)]; {
		case isCached && cached.firstReadNumber <= r.readNumber:
		case isCached || r.readNumber < t.lastWriteNumbers[slot.HashKey(read.Key)] || len(read.Token) == 0 || c.router.listenerMemory.IsUnderPressure():
			invalidated = append(invalidated, string(read.Key))
		default:
			t.addKey(c.startTrackedKey(read.Watch), r.readNumber)
		}
	}
	r.invalidation = append(r.invalidation, c.encodeInvalidation(invalidated)...)
}

// encodeBlockingInvalidation returns the push that follows the reply of a blocking command, whose keys are not tracked.
// It queues the one that precedes it, which covers the written keys however the command ends.
func (c *connection) encodeBlockingInvalidation(cmd *command.Command, args [][]byte) []byte {
	var keys accessedKeys
	c.collectKeys(&keys, cmd, args)
	for _, key := range keys.written {
		c.invalidateSlotBeforeWrite(slot.HashKey([]byte(key)))
	}
	if keys.runsNestedCommands {
		keys.read = append(keys.read, keys.written...)
	}
	return c.encodeInvalidation(keys.read)
}

func (t *trackingState) hasKey(key string) bool { return t.keys[key].trackedKey != nil }

// addKey does nothing if tracked is nil.
func (t *trackingState) addKey(tracked *trackedKey, firstReadNumber uint64) {
	if tracked != nil {
		t.keys[tracked.key] = cachedKey{tracked, firstReadNumber}
		t.memory.Grow(trackedKeyOverheadBytes)
		id := slot.HashKey([]byte(tracked.key))
		if t.keysBySlot[id] == nil {
			t.keysBySlot[id] = map[string]struct{}{}
		}
		t.keysBySlot[id][tracked.key] = struct{}{}
	}
}

func (c *connection) forgetKey(key string) {
	if t := c.tracking; t.hasKey(key) {
		t.keys[key].removeReader(c.pushes)
		t.keys = membudget.DeleteAndShrink(&t.shrinker, t.keys, key)
		t.memory.Grow(-trackedKeyOverheadBytes)
		id := slot.HashKey([]byte(key))
		delete(t.keysBySlot[id], key)
		if len(t.keysBySlot[id]) == 0 {
			delete(t.keysBySlot, id)
		}
	}
}

func (c *connection) deliverInvalidation(tracked *trackedKey) {
	if c.tracking != nil && c.tracking.keys[tracked.key].trackedKey == tracked {
		c.queueInvalidation([]string{tracked.key})
	}
}

// invalidateWatchedKeys precedes the reply to WATCH, which could pass the invalidation of an earlier write. The client would then
// read its cached value, and EXEC would see no conflict. It covers untracked keys too, because a pool's connections may share a cache.
func (c *connection) invalidateWatchedKeys(args [][]byte) {
	if c.tracking == nil {
		return
	}
	keys := make([]string, len(args))
	for index, key := range args {
		keys[index] = string(key)
	}
	c.queueInvalidation(keys)
}

// invalidateAllKeys follows the client's own flush.
func (c *connection) invalidateAllKeys() {
	if c.tracking != nil {
		for _, cached := range c.tracking.keys {
			c.deliverInvalidation(cached.trackedKey)
		}
	}
}

func (c *connection) stopTracking() {
	if c.tracking != nil {
		for key := range c.tracking.keys {
			c.forgetKey(key)
		}
		c.tracking = nil
	}
}

func (c *connection) encodeInvalidation(keys []string) []byte {
	if len(keys) == 0 || c.protocol != resp.Protocol3 {
		return nil
	}
	session.WriteValue(&c.work.scratch, session.Push{"invalidate", keys})
	return c.work.takeScratch(nil)
}
