package clusterstate

import (
	"cmp"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

// AddShard builds a shard without slots from spares.
type AddShard struct {
	Nodes []string `json:"nodes,omitempty"`
	// UnusableSpares are peer addresses that count as down. They need cluster version 4.
	UnusableSpares []string `json:"unusable_spares,omitempty"`
	// IsPlaced means that Place has checked the machines and zones. It is false only in log entries below cluster version 5.
	IsPlaced bool `json:"is_placed,omitempty"`
}

func (c AddShard) validate(s *State) error {
	if !s.IsFormed() {
		return errNotFormed
	}
	if len(c.Nodes) != 0 && len(c.Nodes) != api.ReplicaCount {
		return Refusef("a shard needs %d nodes, got %d", api.ReplicaCount, len(c.Nodes))
	}
	return nil
}

func (c AddShard) apply(s *State, _ time.Time) ([]uint64, error) {
	if err := c.validate(s); err != nil {
		return nil, err
	}
	replicas, err := s.takeSpares(nil, c.Nodes, c.UnusableSpares, api.ReplicaCount, c.IsPlaced)
	if err != nil {
		return nil, err
	}
	return []uint64{uint64(s.addShard(replicas, s.GroupWaitingNodes()))}, nil
}

// AddShards is AddShard for all elements of Replicas, or for none.
type AddShards struct {
	// Replicas holds the peer addresses of each shard.
	Replicas [][api.ReplicaCount]string `json:"replicas"`
}

// NewAddShards takes the result of PlaceShards.
func NewAddShards(shards [][]api.NodeIdentity) (command AddShards) {
	for _, replicas := range shards {
		command.Replicas = append(command.Replicas, [api.ReplicaCount]string(listPeerAddresses(replicas)))
	}
	return command
}

func (c AddShards) apply(s *State, _ time.Time) (ids []uint64, _ error) {
	var addresses []string
	for _, replicas := range c.Replicas {
		addresses = append(addresses, replicas[:]...)
	}
	if _, _, err := s.listSpares(addresses, nil, len(addresses)); err != nil || !s.IsFormed() {
		return nil, cmp.Or(err, errNotFormed)
	}
	waitingNodes := s.GroupWaitingNodes()
	for _, replicas := range c.Replicas {
		ids = append(ids, uint64(s.addShard(replicas[:], waitingNodes)))
	}
	return ids, nil
}

// addShard creates a shard with the lowest unused ID.
func (s *State) addShard(replicas []string, waitingNodes map[api.ShardID][]string) api.ShardID {
	id := api.ShardID(s.InitialShardCount)
	for s.Shards[id] != nil || waitingNodes[id] != nil || slices.Contains(s.RemovedShards, id) {
		id++
	}
	s.createShard(id, replicas)
	return id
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
	// Reason affects only later choices of the leader.
	Reason api.MoveReason `json:"reason,omitempty"`
	// UnusableSpares and IsPlaced are those of AddShard.
	UnusableSpares []string `json:"unusable_spares,omitempty"`
	IsPlaced       bool     `json:"is_placed,omitempty"`
}

// validate returns the node to replace, and the peer addresses of the other replicas.
func (c ReplaceReplica) validate(s *State) (*Node, []string, error) {
	node, err := s.FindNode(c.Node)
	if err != nil {
		return nil, nil, err
	}
	if node.Shard == nil {
		return nil, nil, Refusef("node %s holds no replica", c.Node)
	}
	shard := s.Shards[*node.Shard]
	kept := slices.DeleteFunc(slices.Clone(shard.Replicas), func(address string) bool { return address == node.PeerAddress })
	runningPeers := slices.DeleteFunc(shard.ListPeers(), func(address string) bool { return s.Nodes[address].IsDown })
	isExpendable := node.IsDown || c.IsNonVoter && len(shard.Retiring) > 0
	switch {
	case len(kept) == len(shard.Replicas):
		return nil, nil, Refusef("node %s is already being replaced", c.Node)
	case shard.Leader == "":
		return nil, nil, Refusef("shard %d has not elected its first leader", shard.ID)
	case len(runningPeers) <= api.ReplicaCount/2 && !c.HasOneVoter:
		return nil, nil, Refusef("shard %d has %d running replicas, and a membership change needs a majority", shard.ID, len(runningPeers))
	case len(shard.Retiring) > 0 && !isExpendable:
		return nil, nil, Refusef("shard %d is still replacing %v", shard.ID, shard.Retiring)
	}
	for _, address := range kept {
		if s.Nodes[address].IsDown && !isExpendable {
			return nil, nil, Refusef("replica %s of shard %d is down; replace it before a running one", s.Nodes[address].ClientAddress, shard.ID)
		}
	}
	return node, kept, nil
}

func (c ReplaceReplica) listRequestedSpares() []string {
	if c.Spare == "" {
		return nil
	}
	return []string{c.Spare}
}

func (c ReplaceReplica) apply(s *State, _ time.Time) ([]uint64, error) {
	node, kept, err := c.validate(s)
	if err != nil {
		return nil, err
	}
	shard := s.Shards[*node.Shard]
	added, err := s.takeSpares(kept, c.listRequestedSpares(), c.UnusableSpares, 1, c.IsPlaced)
	if err != nil {
		return nil, err
	}
	shard.Replicas, shard.Retiring = slices.Concat(kept, added), slices.Concat(shard.Retiring, []string{node.PeerAddress})
	s.publishShard(shard)
	s.assignNode(added[0], node.Shard)
	shard.ReplacementReason = c.Reason
	node.IsVacated = c.Reason == api.ReasonOperator && !node.IsDown && node.GetMachine() != s.Nodes[added[0]].GetMachine()
	subject := "replica"
	if node.IsDown {
		subject = "dead replica"
	}
	s.recordEvent(api.EventMembership, []api.ShardID{shard.ID}, "shard %d starts to replace its %s %s by %s (%s)",
		shard.ID, subject, node.ClientAddress, s.NameNode(added[0]), cmp.Or(c.Reason, "no reason recorded"))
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
		shard.Retiring, shard.ReplacementReason = nil, ""
		s.publishShard(shard)
	}
	return nil, nil
}
