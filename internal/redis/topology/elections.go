package topology

import (
	"slices"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

// ListElections returns the last known election of each shard that has had one, in no order.
func (v *View) ListElections() []api.Election {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	elections := make([]api.Election, 0, len(v.shards))
	for id, entry := range v.shards {
		if entry.record.Leader != "" {
			elections = append(elections, api.Election{Shard: id, Leader: entry.record.Leader, Term: entry.record.Term})
		}
	}
	return elections
}

// ObserveElections merges what another node knows. It ignores a leader that is no replica in this map,
// because restored controllers may have given the shard's ID to a Raft group with unrelated terms.
func (v *View) ObserveElections(elections []api.Election) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	isChanged := false
	for _, election := range elections {
		entry := v.shards[election.Shard]
		if entry != nil && election.Term > entry.record.Term && slices.Contains(entry.record.ListPeers(), election.Leader) {
			entry.record.Leader, entry.record.Term, isChanged = election.Leader, election.Term, true
		}
	}
	if isChanged {
		v.publishChange()
	}
}

// ListNodesBetween returns the nodes with IDs from firstID to lastID, in no order.
func (v *View) ListNodesBetween(firstID, lastID string) (nodes []Node) {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	for _, node := range v.nodes {
		if firstID <= node.ID && node.ID <= lastID {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// CountNodes returns the number of nodes, spares included.
func (v *View) CountNodes() int {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	return len(v.nodes)
}
