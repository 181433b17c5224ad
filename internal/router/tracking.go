package router

import (
	"slices"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/session"
)

const (
	// trackedKeyOverheadBytes estimates the two map entries that join a connection and a trackedKey.
	trackedKeyOverheadBytes = 96
	// maxRequestedKeyBytes bounds the keys for which one request asks for a token.
	maxRequestedKeyBytes = 128 << 10
)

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
	keys          map[string]*trackedKey
	shrinker      membudget.MapShrinker
	memory        membudget.Reservation
	// pendingReadCount counts the unanswered requests that ask for a token.
	pendingReadCount int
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
		c.tracking = &trackingState{mode: mode, keys: map[string]*trackedKey{}, memory: membudget.Reservation{Budget: &c.router.listenerMemory}}
	case c.tracking.mode != mode:
		return session.ErrTrackingModeChange
	}
	return c.queueStatus("OK")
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

// accessedKeys lists what a request reads for the client's cache, and what it may write.
type accessedKeys struct{ read, written []string }

// collectKeys adds the keys of the current command, unless the connection has no cache.
func (c *connection) collectKeys(keys *accessedKeys, cmd *command.Command, args [][]byte) {
	t := c.tracking
	if t == nil || c.protocol != resp.Protocol3 {
		return
	}
	isCached := (t.mode == session.TrackOptIn) == (t.overrideCount > 0) && (cmd.Has(command.ReadOnly) || isScriptCommand(cmd))
	for _, key := range cmd.AppendKeys(nil, args) {
		if isCached {
			keys.read = append(keys.read, string(key))
		}
		if cmd.Has(command.Write) {
			keys.written = append(keys.written, string(key))
		}
	}
}

// prepareTracking directly precedes the queuing of r.
func (c *connection) prepareTracking(r *request, keys accessedKeys) {
	t := c.tracking
	if t == nil {
		return
	}
	var invalidated []string
	requestedBytes := 0
	for _, key := range keys.read {
		switch {
		case t.keys[key] != nil:
		case requestedBytes+len(key) > maxRequestedKeyBytes || c.router.listenerMemory.IsUnderPressure():
			invalidated = append(invalidated, key)
		default:
			tracked := c.router.joinTrackedKey(key, c.acquirePushQueue())
			if tracked != nil {
				t.addKey(tracked)
			} else {
				r.trackedKeys, requestedBytes = append(r.trackedKeys, []byte(key)), requestedBytes+len(key)+trackedKeyOverheadBytes
			}
		}
	}
	if r.trackedKeys != nil {
		r.tracking = t
		t.pendingReadCount++
	}
	// The invalidation of a client's own write leaves with the reply, or its cache would answer the next read.
	for _, key := range keys.written {
		if t.keys[key] != nil || t.pendingReadCount > 0 {
			invalidated = append(invalidated, key)
			c.forgetKey(key)
		}
	}
	r.invalidation = c.encodeInvalidation(invalidated)
}

// finishTracking follows the result of r. A key that cannot be tracked is invalidated right after the reply.
func (c *connection) finishTracking(r *request, token []byte) {
	t := r.tracking
	if t == nil || t != c.tracking {
		return
	}
	var invalidated []string
	for _, key := range r.trackedKeys {
		switch tracked := t.keys[string(key)]; {
		case tracked != nil && tracked.creator == c.pushes:
		// The token of another connection may be newer than this read.
		case tracked != nil || len(token) == 0 || c.router.listenerMemory.IsUnderPressure():
			invalidated = append(invalidated, string(key))
		default:
			t.addKey(c.startTrackedKey(string(key), token))
		}
	}
	r.invalidation = append(r.invalidation, c.encodeInvalidation(invalidated)...)
}

// encodeBlockingInvalidation returns the push that follows the reply of a blocking command, whose keys are not tracked.
func (c *connection) encodeBlockingInvalidation(cmd *command.Command, args [][]byte) []byte {
	var keys accessedKeys
	c.collectKeys(&keys, cmd, args)
	cachedKeys := slices.DeleteFunc(keys.written, func(key string) bool { return c.tracking.keys[key] == nil })
	return c.encodeInvalidation(append(keys.read, cachedKeys...))
}

func (t *trackingState) addKey(tracked *trackedKey) {
	t.keys[tracked.key] = tracked
	t.memory.Grow(trackedKeyOverheadBytes)
}

func (c *connection) forgetKey(key string) {
	if t := c.tracking; t.keys[key] != nil {
		t.keys[key].removeReader(c.pushes)
		t.keys = membudget.DeleteAndShrink(&t.shrinker, t.keys, key)
		t.memory.Grow(-trackedKeyOverheadBytes)
	}
}

func (c *connection) deliverInvalidation(tracked *trackedKey) {
	if c.tracking != nil && c.tracking.keys[tracked.key] == tracked {
		c.forgetKey(tracked.key)
		c.work.scratch.WriteRaw(c.encodeInvalidation([]string{tracked.key}))
		_ = c.queueScratchReply() // It cannot fail.
	}
}

// invalidateAllKeys follows the client's own flush.
func (c *connection) invalidateAllKeys() {
	if c.tracking != nil {
		for _, tracked := range c.tracking.keys {
			c.deliverInvalidation(tracked)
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
