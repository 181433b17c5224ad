package shard

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
)

// Watcher is told that a key may have changed.
type Watcher interface {
	// Notify runs at most once per registration, before the change commits. It must not block,
	// and must not call Watch or Cancel. key is valid only during the call.
	Notify(key []byte)
}

// WatchKind selects the changes of a key that notify a Watcher.
type WatchKind uint8

// The kinds of watches.
const (
	WatchModifications WatchKind = iota
	// WatchReadiness omits the changes that cannot end the wait of a blocked command.
	WatchReadiness
	// WatchOwnership omits all changes, so only a handoff or the end of the leader term notifies.
	WatchOwnership
)

type watchKey struct {
	key  string
	kind WatchKind
}

// Registration is one watch of one key.
type Registration struct {
	table   *watchTable
	key     watchKey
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
	oldest   map[watchKey]*Registration
	shrinker membudget.MapShrinker
}

// Watch notifies watcher when key is next modified, or its slot is flushed or handed off, or the
// leader term ends. It must be called from Request.Run, and key must be in the request's slot. A key's
// watchers are notified in the order of their registration.
func (s *Shard) Watch(c *command.Context, key []byte, kind WatchKind, watcher Watcher) *Registration {
	x := c.Host.(*execution)
	watches := &x.locks.state.watches
	if watches.Load() == nil {
		watches.CompareAndSwap(nil, &watchTable{oldest: map[watchKey]*Registration{}})
	}
	table := watches.Load()
	registration := &Registration{table: table, key: watchKey{string(key), kind}, watcher: watcher}
	table.add(registration)
	if x.IsAborted() || x.leader.hasEnded() {
		// The loss of the slot or of leadership may already have notified the earlier watchers.
		table.mutex.Lock()
		defer table.mutex.Unlock()
		if registration.next != nil {
			table.remove(registration)
			watcher.Notify(key)
		}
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
		t.oldest = membudget.DeleteAndShrink(&t.shrinker, t.oldest, r.key)
		t.keyCount.Add(-1)
	case t.oldest[r.key] == r:
		t.oldest[r.key] = r.next
	}
	r.previous.next, r.next.previous = r.next, r.previous
	r.previous, r.next = nil, nil
}

func (t *watchTable) notifyKey(key []byte, kind WatchKind) {
	t.notifyKeyExcept(key, kind, nil)
}

func (t *watchTable) notifyKeyExcept(key []byte, kind WatchKind, exempt Watcher) {
	for r := t.oldest[watchKey{string(key), kind}]; r != nil; r = t.oldest[watchKey{string(key), kind}] {
		if r.watcher == exempt {
			if r.next == r {
				return
			}
			r = r.next
		}
		t.remove(r)
		r.watcher.Notify(key)
	}
}

func (t *watchTable) notifyModified(c *command.Context, exempt Watcher) {
	if t == nil || t.keyCount.Load() == 0 {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if c.IsSlotFlushed {
		for watched := range t.oldest {
			if watched.kind != WatchOwnership {
				t.notifyKey([]byte(watched.key), watched.kind)
			}
		}
	}
	for _, key := range c.ModifiedKeys {
		t.notifyKeyExcept(key, WatchModifications, exempt)
	}
	for _, key := range c.ReadyKeys {
		t.notifyKey(key, WatchReadiness)
	}
}

func (t *watchTable) notifyAll() {
	if t == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for watched := range t.oldest {
		t.notifyKey([]byte(watched.key), watched.kind)
		// Cancel runs on the workers that serve all slots.
		t.mutex.Unlock()
		t.mutex.Lock()
	}
}

// watchNotification notifies the watchers of lost slots, and then closes done.
type watchNotification struct {
	slots slot.Set
	done  chan struct{}
}

// startWatchNotification uses another goroutine, because the work grows with the number of tracked keys,
// and the cutover and all writes wait for apply.
func (l *Leader) startWatchNotification(lost slot.Set) {
	done := make(chan struct{})
	l.watchNotifications = append(l.watchNotifications, watchNotification{lost, done})
	go func() {
		defer close(done)
		for id := range lost.All() {
			l.slots[id].watches.Load().notifyAll()
		}
	}()
}

// waitForWatchNotifications keeps a slot from returning while a watch from before its loss is still valid.
func (l *Leader) waitForWatchNotifications(owned slot.Set) {
	l.watchNotifications = slices.DeleteFunc(l.watchNotifications, func(notification watchNotification) bool {
		if notification.slots.Overlaps(owned) {
			<-notification.done
		}
		select {
		case <-notification.done:
			return true
		default:
			return false
		}
	})
}
