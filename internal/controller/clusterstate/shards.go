package clusterstate

import (
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/controller/rebalance"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// AddShard builds a shard without slots from spares.
type AddShard struct {
	Nodes []string `json:"nodes,omitempty"`
	// UnusableSpares are peer addresses that count as down. They need cluster version 4.
	UnusableSpares []string `json:"unusable_spares,omitempty"`
}

func (c AddShard) apply(s *State, _ time.Time) ([]uint64, error) {
	if !s.IsFormed() {
		return nil, errNotFormed
	}
	if len(c.Nodes) != 0 && len(c.Nodes) != api.ReplicaCount {
		return nil, Refusef("a shard needs %d nodes, got %d", api.ReplicaCount, len(c.Nodes))
	}
	replicas, err := s.placeReplicas(nil, c.Nodes, c.UnusableSpares, api.ReplicaCount)
	if err != nil {
		return nil, err
	}
	id, waitingNodes := api.ShardID(s.InitialShardCount), s.GroupWaitingNodes()
	for s.Shards[id] != nil || waitingNodes[id] != nil || slices.Contains(s.RemovedShards, id) {
		id++
	}
	s.createShard(id, replicas)
	return []uint64{uint64(id)}, nil
}

// placeReplicas returns the peer addresses of count spares that join the replicas in kept. It
// accepts requested spares only if no others would share fewer machines or zones.
func (s *State) placeReplicas(kept, requested, unusable []string, count int) (addresses []string, err error) {
	var keptNodes, spares, chosen []api.NodeIdentity
	replicaCounts := map[string]int{}
	for _, node := range s.ListNodes() {
		if node.Shard != nil {
			replicaCounts[node.Machine]++
		}
		if slices.Contains(kept, node.PeerAddress) {
			keptNodes = append(keptNodes, node.NodeIdentity)
		} else if node.IsSpare() && !node.IsDown && !slices.Contains(unusable, node.PeerAddress) {
			spares = append(spares, node.NodeIdentity)
		}
	}
	for _, address := range requested {
		node, err := s.FindNode(address)
		switch {
		case err != nil:
			return nil, err
		case slices.Contains(unusable, node.PeerAddress):
			return nil, Refusef("node %s is not a usable spare", address)
		case !slices.Contains(spares, node.NodeIdentity):
			return nil, Refusef("node %s is not a running spare", address)
		case slices.Contains(chosen, node.NodeIdentity):
			return nil, Refusef("node %s is named twice", address)
		}
		chosen = append(chosen, node.NodeIdentity)
	}
	if len(spares) < count {
		return nil, Refusef("the request needs %d running spares, and the cluster has %d", count, len(spares))
	}
	best := rebalance.PlaceReplicas(keptNodes, spares, replicaCounts, count)
	if chosen == nil {
		chosen = best
	} else if rebalance.CountSharing(slices.Concat(keptNodes, chosen)).Compare(rebalance.CountSharing(slices.Concat(keptNodes, best))) > 0 {
		return nil, Refusef("nodes %v would put replicas of one shard on the same machine or zone, and other spares would not", requested)
	}
	for _, node := range chosen {
		addresses = append(addresses, node.PeerAddress)
	}
	return addresses, nil
}

// RemoveShard turns the replicas of a shard without slots into spares.
type RemoveShard api.ShardRequest

func (c RemoveShard) apply(s *State, _ time.Time) ([]uint64, error) {
	if slices.Contains(s.RemovedShards, c.Shard) {
		return nil, nil
	}
	shard, err := s.FindShard(c.Shard)
	if err != nil {
		return nil, err
	}
	if slots := s.Slots.GroupByShard()[c.Shard]; slots != nil {
		return nil, Refusef("shard %d owns %d slots; drain it first", c.Shard, slots.Len())
	}
	for _, migration := range s.ActiveMigrations {
		if migration.Source == c.Shard || migration.Destination == c.Shard {
			return nil, Refusef("shard %d takes part in migration %d", c.Shard, migration.ID)
		}
	}
	for _, address := range shard.ListPeers() {
		s.assignNode(address, nil)
	}
	delete(s.Shards, c.Shard)
	s.recordEvent(api.EventMembership, []api.ShardID{c.Shard}, "shard %d is removed", c.Shard)
	s.RemovedShards = append(s.RemovedShards, c.Shard)
	s.publishAll()
	return nil, nil
}

// IsAbandoned reports whether a migration has ended and one of its shards has been removed. A
// successful migration ends after Activate, so an import that is still live has been aborted.
func (s *State) IsAbandoned(spec api.MigrationSpec) bool {
	return spec.ID <= s.Epoch && s.FindActiveMigration(spec.ID) == nil &&
		(slices.Contains(s.RemovedShards, spec.Source) || slices.Contains(s.RemovedShards, spec.Destination))
}

// UndrainShard lets a shard receive slots again.
type UndrainShard api.ShardRequest

func (c UndrainShard) apply(s *State, _ time.Time) ([]uint64, error) {
	shard, err := s.FindShard(c.Shard)
	if err == nil {
		shard.IsDraining = false
	}
	return nil, err
}

// ReplaceReplica starts to move a replica to a spare. The old replica keeps its data and its vote
// until FinishReplacement.
type ReplaceReplica struct {
	Node  string `json:"node"`
	Spare string `json:"spare,omitempty"`
	// HasOneVoter is set after a forced recovery, whose survivor is a majority by itself. It needs cluster version 4.
	HasOneVoter bool `json:"has_one_voter,omitempty"`
	// IsNonVoter lets a spare that cannot complete a replacement be replaced like a node that is down. It needs cluster version 4.
	IsNonVoter bool `json:"is_non_voter,omitempty"`
	// UnusableSpares is that of AddShard.
	UnusableSpares []string `json:"unusable_spares,omitempty"`
}

func (c ReplaceReplica) apply(s *State, _ time.Time) ([]uint64, error) {
	node, err := s.FindNode(c.Node)
	if err != nil {
		return nil, err
	}
	if node.Shard == nil {
		return nil, Refusef("node %s holds no replica", c.Node)
	}
	shard := s.Shards[*node.Shard]
	kept := slices.DeleteFunc(slices.Clone(shard.Replicas), func(address string) bool { return address == node.PeerAddress })
	runningPeers := slices.DeleteFunc(shard.ListPeers(), func(address string) bool { return s.Nodes[address].IsDown })
	isExpendable := node.IsDown || c.IsNonVoter && len(shard.Retiring) > 0
	switch {
	case len(kept) == len(shard.Replicas):
		return nil, Refusef("node %s is already being replaced", c.Node)
	case shard.Leader == "":
		return nil, Refusef("shard %d has not elected its first leader", shard.ID)
	case len(runningPeers) <= api.ReplicaCount/2 && !c.HasOneVoter:
		return nil, Refusef("shard %d has %d running replicas, and a membership change needs a majority", shard.ID, len(runningPeers))
	case len(shard.Retiring) > 0 && !isExpendable:
		return nil, Refusef("shard %d is still replacing %v", shard.ID, shard.Retiring)
	}
	for _, address := range kept {
		if s.Nodes[address].IsDown && !isExpendable {
			return nil, Refusef("replica %s of shard %d is down; replace it before a running one", s.Nodes[address].ClientAddress, shard.ID)
		}
	}
	var requested []string
	if c.Spare != "" {
		requested = []string{c.Spare}
	}
	added, err := s.placeReplicas(kept, requested, c.UnusableSpares, 1)
	if err != nil {
		return nil, err
	}
	shard.Replicas, shard.Retiring = slices.Concat(kept, added), slices.Concat(shard.Retiring, []string{node.PeerAddress})
	s.publishShard(shard)
	s.assignNode(added[0], node.Shard)
	subject := "replica"
	if node.IsDown {
		subject = "dead replica"
	}
	s.recordEvent(api.EventMembership, []api.ShardID{shard.ID}, "shard %d starts to replace its %s %s by %s", shard.ID, subject, node.ClientAddress, s.NameNode(added[0]))
	return []uint64{uint64(shard.ID)}, nil
}

// FinishReplacement releases the retiring replicas of a shard, whose leader has reported Voters
// as the complete membership while it held the map of MapVersion.
type FinishReplacement struct {
	Shard      api.ShardID `json:"shard"`
	Voters     []string    `json:"voters"`
	MapVersion uint64      `json:"map_version"`
}

// IsDue reports whether the command would release replicas. The map version rules out a report
// that describes an earlier membership with the same addresses.
func (c FinishReplacement) IsDue(s *State) bool {
	shard := s.Shards[c.Shard]
	if shard == nil || len(shard.Retiring) == 0 || len(c.Voters) != len(shard.Replicas) {
		return false
	}
	return !slices.ContainsFunc(shard.Replicas, func(address string) bool {
		return !slices.Contains(c.Voters, address) || s.Nodes[address].AssignedVersion > c.MapVersion
	})
}

func (c FinishReplacement) apply(s *State, _ time.Time) ([]uint64, error) {
	if c.IsDue(s) {
		shard := s.Shards[c.Shard]
		for _, address := range shard.Retiring {
			s.assignNode(address, nil)
		}
		s.recordEvent(api.EventMembership, []api.ShardID{shard.ID}, "shard %d has replaced %v, and its replicas are %v", shard.ID, s.nameNodes(shard.Retiring), s.nameNodes(shard.Replicas))
		shard.Retiring = nil
		s.publishShard(shard)
	}
	return nil, nil
}
