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
	PreviousPeerAddress         string
	Slots                       slot.Set
}

// LeaderTracker finds the leader changes that a node announces to its clients. Its zero value is ready for use.
type LeaderTracker struct {
	leaders map[api.ShardID]Node
}

// ListChanges returns the changes since the previous call in the announcerCount shards that precede the
// node's own. It skips shards without slots, to which no client connects.
func (t *LeaderTracker) ListChanges(v *View) (changes []LeaderChange) {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	previousLeaders := t.leaders
	t.leaders = make(map[api.ShardID]Node, len(v.shards))
	for id, entry := range v.shards {
		previous, current := previousLeaders[id], v.nodes[entry.record.Leader]
		if entry.record.Leader == "" {
			current = v.selectPrimary(&entry.record)
		}
		if t.leaders[id] = current; previous.ClientAddress != "" && current.ClientAddress != "" && current.ClientAddress != previous.ClientAddress {
			changes = append(changes, LeaderChange{Shard: id, Term: entry.record.Term, PreviousAddress: previous.ClientAddress, NewAddress: current.ClientAddress, PreviousPeerAddress: previous.PeerAddress})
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

// HideFollower lists the node at peerAddress as down while it is a follower, until restore is called.
func (v *View) HideFollower(peerAddress string) (restore func()) {
	update := func(change int) {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		if v.hiddenCounts[peerAddress] += change; v.hiddenCounts[peerAddress] == 0 {
			delete(v.hiddenCounts, peerAddress)
		}
		v.publishSlotChange()
	}
	update(1)
	return func() { update(-1) }
}
