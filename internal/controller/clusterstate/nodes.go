package clusterstate

import (
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/controller/capacity"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// maxNodeCount bounds the map, which every node holds.
const maxNodeCount = 10_000

// Initialize names the cluster and fixes the number of shards that form it. Only the first one
// takes effect.
type Initialize struct {
	ClusterID  string `json:"cluster_id"`
	ShardCount int    `json:"shard_count"`
}

// ValidateShardCount returns an error unless a cluster can form with shardCount shards.
func ValidateShardCount(shardCount int) error {
	if limit := maxNodeCount / api.ReplicaCount; shardCount < 1 || shardCount > limit {
		return Refusef("shard count %d is not between 1 and %d", shardCount, limit)
	}
	return nil
}

func (c Initialize) apply(s *State, _ time.Time) ([]uint64, error) {
	if s.ClusterID != "" {
		return nil, nil
	}
	if err := ValidateShardCount(c.ShardCount); err != nil {
		return nil, err
	}
	s.ClusterID, s.InitialShardCount = c.ClusterID, c.ShardCount
	return nil, nil
}

// Register adds a node or updates its identity. A new shard forms when all of its replicas have
// registered, and the initial shards form together.
type Register api.RegisterRequest

func (c Register) apply(s *State, now time.Time) ([]uint64, error) {
	if err := c.validate(s); err != nil {
		return nil, err
	}
	node := s.Nodes[c.PeerAddress]
	if node == nil {
		node = &Node{RequestedShard: c.Shard}
		s.Nodes[c.PeerAddress] = node
	} else if node.ClientAddress != c.ClientAddress {
		s.vacateClientAddress(c.ClientAddress, node.ClientAddress, now)
	}
	wasDown := node.IsDown
	// A restart of the whole cluster must not send every node's record to every node.
	if node.NodeIdentity != c.NodeIdentity || node.IsDown {
		node.NodeIdentity, node.IsDown = c.NodeIdentity, false
		s.publishNode(node)
	}
	if isNewProcess(node.Process, c.Process) {
		if !node.Process.StartedAt.IsZero() && !wasDown {
			s.recordNodeEvent(node, "has crashed, or could not announce its stop")
		}
		node.Process = c.Process
		s.recordNodeEvent(node, "started with version "+c.Process.Version)
	} else if wasDown {
		s.recordNodeEvent(node, "answers again")
	}
	if node.RequestedShard != nil {
		s.formShards()
	}
	return nil, nil
}

// vacateClientAddress gives the node with address, which is down, freeAddress until it registers. Client addresses name nodes, so they stay unique.
func (s *State) vacateClientAddress(address, freeAddress string, now time.Time) {
	for _, node := range s.Nodes {
		if node.ClientAddress == address {
			s.recordNodeEvent(node, "is listed as "+freeAddress+" until it returns, because another node has its client address")
			// A process that still runs must register again, or its next heartbeat would mark this record as up.
			node.ClientAddress, node.Process.StartedAt = freeAddress, now
			s.publishNode(node)
		}
	}
}

func (c Register) validate(s *State) error {
	for _, address := range []string{c.PeerAddress, c.ClientAddress} {
		host, portText, err := net.SplitHostPort(address)
		port, portErr := strconv.ParseUint(portText, 10, 16)
		if err != nil || portErr != nil || port == 0 || host == "" || strings.ContainsAny(host, " \r\n") || net.ParseIP(host).IsUnspecified() {
			return Refusef("advertised address %q is not a reachable HOST:PORT", address)
		}
	}
	waitingCount := 0
	for _, node := range s.Nodes {
		mayExchange := c.MayExchangeAddress && node.IsDown && s.Nodes[c.PeerAddress] != nil
		if node.ClientAddress == c.ClientAddress && node.PeerAddress != c.PeerAddress && !mayExchange {
			return Refusef("client address %s belongs to the node with peer address %s", c.ClientAddress, node.PeerAddress)
		}
		if c.Shard != nil && node.RequestedShard != nil && *node.RequestedShard == *c.Shard {
			waitingCount++
		}
	}
	switch {
	case s.Nodes[c.PeerAddress] != nil:
		return nil
	case len(s.Nodes) >= maxNodeCount:
		return Refusef("the cluster has reached its limit of %d nodes", maxNodeCount)
	case c.Shard == nil:
		return nil
	case slices.Contains(s.RemovedShards, *c.Shard):
		return Refusef("shard %d was removed, and shard IDs are not reused", *c.Shard)
	case s.Shards[*c.Shard] != nil || waitingCount >= api.ReplicaCount:
		return Refusef("shard %d already has %d replicas; start node %s without a shard to make it a spare", *c.Shard, api.ReplicaCount, c.PeerAddress)
	}
	return nil
}

// GroupWaitingNodes returns the peer addresses of the nodes that wait for each shard to form.
func (s *State) GroupWaitingNodes() map[api.ShardID][]string {
	groups := map[api.ShardID][]string{}
	for _, node := range s.ListNodes() {
		if node.RequestedShard != nil {
			groups[*node.RequestedShard] = append(groups[*node.RequestedShard], node.PeerAddress)
		}
	}
	return groups
}

func (s *State) formShards() {
	if !s.IsFormed() && len(s.Nodes) < s.InitialShardCount*api.ReplicaCount {
		return // Otherwise each registration would sort all nodes.
	}
	groups := s.GroupWaitingNodes()
	if !s.IsFormed() {
		for index := range s.InitialShardCount {
			if len(groups[api.ShardID(index)]) < api.ReplicaCount {
				return
			}
		}
		s.Epoch = api.InitialEpoch
		s.publishAll()
		s.spreadFirstLeaders(groups)
	}
	for _, id := range slices.Sorted(maps.Keys(groups)) {
		if replicas := groups[id]; len(replicas) == api.ReplicaCount {
			s.createShard(id, replicas)
		}
	}
}

func (s *State) createShard(id api.ShardID, replicas []string) {
	shard := &Shard{ShardRecord: api.ShardRecord{ID: id, Replicas: replicas}}
	if index := int(id); index < s.InitialShardCount {
		shard.InitialSlots = &slot.Range{
			First: slot.ID(index * slot.Count / s.InitialShardCount),
			Last:  slot.ID((index+1)*slot.Count/s.InitialShardCount - 1),
		}
		s.Slots.Merge(api.Ownership{Range: *shard.InitialSlots, Shard: id, Epoch: api.InitialEpoch})
	}
	s.Shards[id] = shard
	s.publishShard(shard)
	s.recordEvent(api.EventMembership, []api.ShardID{id}, "shard %d is formed from %v", id, s.nameNodes(replicas))
	for _, address := range replicas {
		s.assignNode(address, &id)
	}
}

// assignNode makes a node a replica of shard, or a spare if shard is nil.
func (s *State) assignNode(peerAddress string, shard *api.ShardID) {
	node := s.Nodes[peerAddress]
	node.Shard, node.RequestedShard, node.AssignedVersion = shard, nil, s.Version+1
	node.IsVacated = node.IsVacated && shard == nil
	s.publishNode(node)
}

// Leadership says that Leader was elected in Term.
type Leadership struct {
	Shard  api.ShardID `json:"shard"`
	Leader string      `json:"leader"`
	Term   uint64      `json:"term"`
}

// IsNewLeadership reports whether leadership would change the map.
func (s *State) IsNewLeadership(leadership Leadership) bool {
	shard := s.Shards[leadership.Shard]
	return shard != nil && leadership.Term > shard.Term && slices.Contains(shard.ListPeers(), leadership.Leader)
}

// Observe records what the controller's leader has learned from heartbeats or their absence.
type Observe struct {
	Leaderships []Leadership `json:"leaderships,omitempty"`
	UpNodes     []string     `json:"up_nodes,omitempty"`
	DownNodes   []string     `json:"down_nodes,omitempty"`
	// MachineLimits replaces the limits of these machines. A zero value deletes them.
	MachineLimits map[string]capacity.Limits `json:"machine_limits,omitempty"`
	// The other fields change only the History, and release 0.1.0 ignores them.
	IsPlannedStop     bool                `json:"is_planned_stop,omitempty"`
	Controllers       []Controller        `json:"controllers,omitempty"`
	Action            *api.OperatorAction `json:"action,omitempty"`
	IsBackupCompleted bool                `json:"is_backup_completed,omitempty"`
	// Events get the time of the command.
	Events []api.Event `json:"events,omitempty"`
	// ReservedStops are peer addresses.
	ReservedStops []string  `json:"reserved_stops,omitempty"`
	ReservedUntil time.Time `json:"reserved_until,omitzero"`
	// GrantedStops, by peer address, and ExpiredStops replace ReservedStops from cluster version 4 on.
	GrantedStops map[string]StopGrant `json:"granted_stops,omitempty"`
	ExpiredStops []string             `json:"expired_stops,omitempty"`
}

func (c Observe) apply(s *State, now time.Time) ([]uint64, error) {
	for _, leadership := range c.Leaderships {
		if s.IsNewLeadership(leadership) {
			shard := s.Shards[leadership.Shard]
			shard.Leader, shard.Term = leadership.Leader, leadership.Term
			s.recordEvent(api.EventElection, []api.ShardID{shard.ID}, "%s leads shard %d in term %d", s.NameNode(shard.Leader), shard.ID, shard.Term)
			s.publishShard(shard)
		}
	}
	downChange := "is down: its heartbeats have ceased"
	if c.IsPlannedStop {
		downChange = "stopped as planned"
	}
	s.setLiveness(c.DownNodes, true, downChange)
	for _, address := range c.DownNodes {
		if node := s.Nodes[address]; node != nil {
			node.IsStopPlanned = c.IsPlannedStop
		}
	}
	s.setLiveness(c.UpNodes, false, "answers again")
	for _, controller := range c.Controllers {
		s.observeController(controller)
	}
	s.pendingEvents = append(s.pendingEvents, c.Events...)
	if c.Action != nil {
		s.recordAction(*c.Action)
	}
	if c.IsBackupCompleted {
		s.LastBackupAt = now
	}
	for _, address := range c.ReservedStops {
		s.reserveStop(address, c.ReservedUntil, now)
	}
	for address, grant := range c.GrantedStops {
		s.grantStop(address, grant)
	}
	for machine, limits := range c.MachineLimits {
		s.recordLimits(machine, limits, now)
	}
	for _, address := range c.ExpiredStops {
		delete(s.StopReservations, address)
	}
	return nil, nil
}

func (s *State) setLiveness(peerAddresses []string, isDown bool, change string) {
	for _, address := range peerAddresses {
		if node := s.Nodes[address]; node != nil && node.IsDown != isDown {
			node.IsDown = isDown
			s.recordNodeEvent(node, change)
			s.publishNode(node)
		}
	}
}

// ForgetNode removes a stopped node that holds no replica.
type ForgetNode struct {
	Node string `json:"node"`
}

func (c ForgetNode) apply(s *State, _ time.Time) ([]uint64, error) {
	node, err := s.FindNode(c.Node)
	switch {
	case err != nil:
		return nil, err
	case node.Shard != nil:
		return nil, Refusef("node %s is a replica of shard %d; replace it first", c.Node, *node.Shard)
	case !node.IsDown:
		return nil, Refusef("node %s is not marked down yet; stop it first, and wait until 'slotkv status' shows it as down", c.Node)
	}
	delete(s.Nodes, node.PeerAddress)
	s.recordEvent(api.EventMembership, nil, "node %s is forgotten", node.ClientAddress)
	s.publishAll()
	return nil, nil
}
