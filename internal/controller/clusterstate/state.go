// Package clusterstate is the controller's replicated state and the commands that change it. It has
// no I/O and no clock: every replica that applies the same commands holds the same state.
package clusterstate

import (
	"cmp"
	"maps"
	"slices"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/controller/quarantine"
	"github.com/slotkv/slotkv/internal/redis/topology"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// Node is a registered node.
type Node struct {
	api.NodeRecord
	// RequestedShard is set while the node waits for the other replicas of a new shard.
	RequestedShard *api.ShardID `json:"requested_shard,omitempty"`
	// IsVacated is set from when an operator moves the replica to another machine until the node gets a new one.
	IsVacated bool `json:"is_vacated,omitempty"`
	// Process is that of the last registration. Like History, it affects only events.
	Process api.ProcessIdentity `json:"process,omitzero"`
	// IsStopPlanned says why the node was last marked down. No command reads it.
	IsStopPlanned bool `json:"is_stop_planned,omitempty"`
}

// IsSpare reports whether the node is free to become a replica.
func (n *Node) IsSpare() bool { return n.Shard == nil && n.RequestedShard == nil }

// Shard is a formed shard. Commands replace its slices and never modify them, so copies may share
// them.
type Shard struct {
	api.ShardRecord
	// IsDraining bars the shard from receiving slots.
	IsDraining bool `json:"is_draining,omitempty"`
	// ReplacementReason is ReplaceReplica.Reason until FinishReplacement.
	ReplacementReason api.MoveReason `json:"replacement_reason,omitempty"`
}

// State is not safe for concurrent use. Only commands may modify it.
type State struct {
	ClusterID         string `json:"cluster_id"`
	InitialShardCount int    `json:"initial_shard_count"`
	// Version counts the changes of the map. It is 0 until the cluster is formed.
	Version       uint64                 `json:"version"`
	Epoch         api.Epoch              `json:"epoch"`
	Nodes         map[string]*Node       `json:"nodes"`
	Shards        map[api.ShardID]*Shard `json:"shards"`
	RemovedShards []api.ShardID          `json:"removed_shards"`
	Slots         topology.SlotTable     `json:"-"`
	// ActiveMigrations and FinishedMigrations are in order of admission and of completion.
	ActiveMigrations   []*Migration    `json:"active_migrations"`
	FinishedMigrations []api.Migration `json:"finished_migrations"`
	// Plans are in order of creation. Only the last one can be active.
	Plans    []*api.Plan  `json:"plans"`
	Settings api.Settings `json:"settings"`
	Receipts []receipt    `json:"receipts"`
	// Catalog is empty below clusterversion.Catalog.
	Catalog catalog.Catalog `json:"catalog,omitempty"`
	// Drains is replaced, never modified.
	Drains []Drain `json:"drains,omitempty"`
	// IsBalanceRequested is that of api.PlacementReport.
	IsBalanceRequested bool `json:"is_balance_requested,omitempty"`
	// RetiredControllers maps the address of each replaced controller to that of its successor.
	RetiredControllers map[string]string `json:"retired_controllers,omitempty"`
	// DegradedMachines is keyed by NodeIdentity.GetMachine.
	DegradedMachines map[string]quarantine.Record `json:"degraded_machines,omitempty"`
	// LastRebuild is nil unless the state has been rebuilt from the nodes.
	LastRebuild *RebuildRecord `json:"last_rebuild,omitempty"`
	History

	// pendingUpdate collects the map changes of the command being applied.
	pendingUpdate api.MapUpdate
}

// New returns the state before the first command.
func New() *State {
	return &State{Nodes: map[string]*Node{}, Shards: map[api.ShardID]*Shard{}, Settings: defaultSettings}
}

// IsFormed reports whether the slots have been dealt.
func (s *State) IsFormed() bool { return s.Epoch >= api.InitialEpoch }

// ListNodes returns the nodes in order of peer address.
func (s *State) ListNodes() []*Node {
	return slices.SortedFunc(maps.Values(s.Nodes), func(a, b *Node) int { return cmp.Compare(a.PeerAddress, b.PeerAddress) })
}

// ListShards returns the shards in order of ID.
func (s *State) ListShards() []*Shard {
	return slices.SortedFunc(maps.Values(s.Shards), func(a, b *Shard) int { return cmp.Compare(a.ID, b.ID) })
}

// FindNode returns the node with the given peer or client address.
func (s *State) FindNode(address string) (*Node, error) {
	if node := s.Nodes[address]; node != nil {
		return node, nil
	}
	for _, node := range s.ListNodes() {
		if node.ClientAddress == address {
			return node, nil
		}
	}
	return nil, Refusef("no node has the address %q", address)
}

// FindShard returns the shard with the given ID.
func (s *State) FindShard(id api.ShardID) (*Shard, error) {
	if shard := s.Shards[id]; shard != nil {
		return shard, nil
	}
	return nil, Refusef("shard %d does not exist", id)
}

// ExportMap returns the complete map.
func (s *State) ExportMap() api.MapUpdate {
	update := api.MapUpdate{ClusterID: s.ClusterID, Version: s.Version, IsComplete: true, Slots: s.Slots.ListRanges(nil), RemovedShards: slices.Clone(s.RemovedShards)}
	for _, node := range s.ListNodes() {
		update.Nodes = append(update.Nodes, node.NodeRecord)
	}
	for _, shard := range s.ListShards() {
		update.Shards = append(update.Shards, shard.ShardRecord)
	}
	return update
}

func (s *State) publishNode(node *Node) {
	s.pendingUpdate.Nodes = append(s.pendingUpdate.Nodes, node.NodeRecord)
}

func (s *State) publishShard(shard *Shard) {
	s.pendingUpdate.Shards = append(s.pendingUpdate.Shards, shard.ShardRecord)
}

// publishAll serves the changes that a delta cannot express.
func (s *State) publishAll() { s.pendingUpdate.IsComplete = true }

// takeUpdate ends a command. Nothing is published before formation, when no node can use the map.
func (s *State) takeUpdate() *api.MapUpdate {
	update := s.pendingUpdate
	s.pendingUpdate = api.MapUpdate{}
	if !s.IsFormed() || !update.IsComplete && len(update.Nodes)+len(update.Shards)+len(update.Slots) == 0 {
		return nil
	}
	s.Version++
	if update.IsComplete {
		update = s.ExportMap()
	}
	update.Version = s.Version
	return &update
}

// Refusef returns the error of a request that is invalid or unsafe.
func Refusef(format string, arguments ...any) error {
	return transport.Errorf(api.CodeRefused, format, arguments...)
}

// keepLast drops the oldest elements beyond limit. It moves none, and a later append releases their memory.
func keepLast[T any](elements []T, limit int) []T {
	return elements[max(len(elements)-limit, 0):]
}
