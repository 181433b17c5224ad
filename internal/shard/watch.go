package shard

import (
	"sync"
	"sync/atomic"

	"github.com/slotkv/slotkv/internal/redis/command"
)

// Watcher is told that a key may have changed.
type Watcher interface {
	// Notify runs at most once per registration, before the change commits. It must not block,
	// and must not call Watch or Cancel. key is valid only during the call.
	Notify(key []byte)
}

// Registration is one watch of one key.
type Registration struct {
	table   *watchTable
	key     string
	watcher Watcher
	// previous and next link the key's registrations in a ring, oldest first; both are nil once
	// the registration has been notified or cancelled.
	previous, next *Registration
}

// watchTable holds the watches of one slot. It has its own lock, so that Cancel never waits for a
// command. A nil table has no watches.
type watchTable struct {
	// keyCount lets a write skip the lock.
	keyCount atomic.Int32
	mutex    sync.Mutex
	oldest   map[string]*Registration
}

// Watch notifies watcher when key is next modified, or its slot is flushed or handed off, or the
// leader term ends. It must be called from Request.Run, and key must be in the request's slot. A key's
// watchers are notified in the order of their registration.
func (s *Shard) Watch(c *command.Context, key []byte, watcher Watcher) *Registration {
	x := c.Host.(*execution)
	watches := &x.locks.state.watches
	if watches.Load() == nil {
		watches.CompareAndSwap(nil, &watchTable{oldest: map[string]*Registration{}})
	}
	table := watches.Load()
	registration := &Registration{table: table, key: string(key), watcher: watcher}
	table.add(registration)
	if x.IsAborted() || x.leader.hasEnded() {
		// The loss of the slot or of leadership has already notified the earlier watchers.
		table.notifyAll()
	}
	return registration
}

// Cancel removes the registration. Notify is not running and will not run once Cancel returns.
func (r *Registration) Cancel() {
	r.table.mutex.Lock()
	defer r.table.mutex.Unlock()
	r.table.remove(r)
}

func (t *watchTable) add(r *Registration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	oldest := t.oldest[r.key]
	if oldest == nil {
		r.previous, r.next = r, r
		t.oldest[r.key] = r
		t.keyCount.Add(1)
		return
	}
	r.previous, r.next = oldest.previous, oldest
	r.previous.next, oldest.previous = r, r
}

func (t *watchTable) remove(r *Registration) {
	switch {
	case r.next == nil:
		return
	case r.next == r:
		delete(t.oldest, r.key)
		t.keyCount.Add(-1)
	case t.oldest[r.key] == r:
		t.oldest[r.key] = r.next
	}
	r.previous.next, r.next.previous = r.next, r.previous
	r.previous, r.next = nil, nil
}

func (t *watchTable) notifyKey(key []byte) {
	for r := t.oldest[string(key)]; r != nil; r = t.oldest[string(key)] {
		t.remove(r)
		r.watcher.Notify(key)
	}
}

func (t *watchTable) notifyModified(c *command.Context) {
	if t == nil || t.keyCount.Load() == 0 {
		return
	}
	if c.IsSlotFlushed {
		t.notifyAll()
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, key := range c.ModifiedKeys {
		t.notifyKey(key)
	}
}

func (t *watchTable) notifyAll() {
	if t == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for key := range t.oldest {
		t.notifyKey([]byte(key))
	}
}
