package topology

import (
	"maps"
	"slices"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// announcerCount shards announce a leader change. If all did, one change would cost a message on
// every connection of the cluster.
const announcerCount = 2

// LeaderChange says that the clients of Slots must go from one client address to another.
type LeaderChange struct {
	Shard                       api.ShardID
	Term                        uint64
	PreviousAddress, NewAddress string
	Slots                       slot.Set
}

// LeaderTracker finds the leader changes that a node announces to its clients. Its zero value is ready for use.
type LeaderTracker struct {
	clientAddresses map[api.ShardID]string
}

// ListChanges returns the changes since the previous call in the announcerCount shards that precede the
// node's own. It skips shards without slots, to which no client connects.
func (t *LeaderTracker) ListChanges(v *View) (changes []LeaderChange) {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	previousAddresses := t.clientAddresses
	t.clientAddresses = make(map[api.ShardID]string, len(v.shards))
	for id, entry := range v.shards {
		previous, current := previousAddresses[id], v.nodes[entry.record.Leader].ClientAddress
		if t.clientAddresses[id] = current; previous != "" && current != "" && current != previous {
			changes = append(changes, LeaderChange{Shard: id, Term: entry.record.Term, PreviousAddress: previous, NewAddress: current})
		}
	}
	if len(changes) == 0 || v.self.Shard == nil {
		return nil
	}
	slotsByShard := v.slots.GroupByShard()
	owners := slices.Sorted(maps.Keys(slotsByShard))
	ownIndex := slices.Index(owners, *v.self.Shard)
	changes = slices.DeleteFunc(changes, func(change LeaderChange) bool {
		index := slices.Index(owners, change.Shard)
		return ownIndex < 0 || index < 0 || index == ownIndex || (ownIndex-index+len(owners))%len(owners) > announcerCount
	})
	for i := range changes {
		changes[i].Slots = *slotsByShard[changes[i].Shard]
	}
	return changes
}
