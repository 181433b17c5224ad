package router

import (
	"sync"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// keyTracker lets the connections that cache a key share one call of wire.ModeTrack.
type keyTracker struct {
	mutex sync.Mutex
	byKey map[string]*trackedKey
}

// trackedKey lasts until its key may have changed since the token of its call.
type trackedKey struct {
	router *Router
	key    string
	call   shardclient.Call
	memory membudget.Reservation
	// readers is guarded by the tracker's mutex, and nil once the call has its result.
	readers map[*pushQueue]struct{}
}

// joinTrackedKey returns nil if key is not tracked. It must precede the read, which is then newer than the token.
func (r *Router) joinTrackedKey(key string, reader *pushQueue) *trackedKey {
	r.tracker.mutex.Lock()
	defer r.tracker.mutex.Unlock()
	tracked := r.tracker.byKey[key]
	if tracked != nil {
		tracked.readers[reader] = struct{}{}
	}
	return tracked
}

// startTrackedKey follows a read of the connection that has returned watch.
func (c *connection) startTrackedKey(watch wire.Watch) *trackedKey {
	r, key := c.router, string(watch.Key)
	tracked := &trackedKey{router: r, key: key, readers: map[*pushQueue]struct{}{c.pushes: {}}}
	tracked.memory.Budget = &r.listenerMemory
	tracked.memory.Grow(listenerOverheadBytes + 2*len(key))
	tracked.call.Handler, tracked.call.Request = tracked, shardclient.Request{
		Mode: wire.ModeTrack, Slot: slot.HashKey(watch.Key), Watches: []wire.Watch{watch}, Principal: c.principal,
	}
	r.shards.Submit(&tracked.call)

	r.tracker.mutex.Lock()
	defer r.tracker.mutex.Unlock()
	if r.tracker.byKey == nil {
		r.tracker.byKey = map[string]*trackedKey{}
	}
	if tracked.readers != nil {
		r.tracker.byKey[key] = tracked
	}
	return tracked
}

// HandleResult implements shardclient.Handler. Any result invalidates the key.
func (t *trackedKey) HandleResult(*shardclient.Call) {
	t.router.tracker.mutex.Lock()
	defer t.router.tracker.mutex.Unlock()
	t.unlistLocked()
	for reader := range t.readers {
		reader.addPush(push{invalidated: t})
	}
	t.readers = nil
	t.memory.Release()
}

func (t *trackedKey) unlistLocked() {
	if byKey := t.router.tracker.byKey; byKey[t.key] == t {
		delete(byKey, t.key)
	}
}

func (t *trackedKey) removeReader(reader *pushQueue) {
	t.router.tracker.mutex.Lock()
	delete(t.readers, reader)
	isUnused := len(t.readers) == 0
	if isUnused {
		t.unlistLocked()
	}
	t.router.tracker.mutex.Unlock()
	if isUnused {
		t.router.shards.Cancel(&t.call)
	}
}
