package server

import (
	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/shard"
)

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
