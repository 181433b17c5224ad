package api

import (
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
)

// ReplicaCount is the number of replicas of a shard.
const ReplicaCount = 3

// NodeIdentity is what a node says about itself.
type NodeIdentity struct {
	PeerAddress   string `json:"peer_address"`
	ClientAddress string `json:"client_address"`
	Machine       string `json:"machine,omitempty"`
	Zone          string `json:"zone,omitempty"`
}

// NodeRecord is a node's entry in the cluster map.
type NodeRecord struct {
	NodeIdentity
	// Shard is nil for a spare.
	Shard *ShardID `json:"shard,omitempty"`
	// AssignedVersion is the map version that last set Shard.
	AssignedVersion uint64 `json:"assigned_version,omitempty"`
	// IsDown is true while the controller receives no heartbeats from the node.
	IsDown bool `json:"is_down,omitempty"`
}

// ShardRecord is a shard's entry in the cluster map.
type ShardRecord struct {
	ID ShardID `json:"id"`
	// Replicas are the peer addresses that the shard's Raft membership converges to.
	Replicas []string `json:"replicas"`
	// Retiring are replaced replicas, which run until the Raft membership equals Replicas.
	Retiring []string `json:"retiring,omitempty"`
	// Leader is the peer address of the leader of Term. It is empty until the first election.
	Leader string `json:"leader,omitempty"`
	Term   uint64 `json:"term,omitempty"`
	// InitialSlots is nil for a shard that was added to a formed cluster.
	InitialSlots *slot.Range `json:"initial_slots,omitempty"`
}

// ListPeers returns the peer addresses of all nodes that hold a replica of the shard.
func (s ShardRecord) ListPeers() []string { return slices.Concat(s.Replicas, s.Retiring) }

// Ownership says that Shard has owned the slots of Range since Epoch.
type Ownership struct {
	slot.Range
	Shard ShardID `json:"shard"`
	Epoch Epoch   `json:"epoch"`
}

// MapUpdate brings a cluster map up to Version. Unless IsComplete, it holds only the entries that
// changed after the receiver's version.
type MapUpdate struct {
	ClusterID string `json:"cluster_id,omitempty"`
	Version   uint64 `json:"version"`
	// IsComplete means that nodes and shards missing from the update have been removed.
	IsComplete bool          `json:"is_complete,omitempty"`
	Nodes      []NodeRecord  `json:"nodes,omitempty"`
	Shards     []ShardRecord `json:"shards,omitempty"`
	Slots      []Ownership   `json:"slots,omitempty"`
	// RemovedShards is set if IsComplete. It lets every node keep rebuilt controllers from reusing an ID.
	RemovedShards []ShardID `json:"removed_shards,omitempty"`
}

// MovesOnlySlots reports whether the update changes no node and no shard.
func (u MapUpdate) MovesOnlySlots() bool { return !u.IsComplete && len(u.Nodes)+len(u.Shards) == 0 }

// KeepaliveInterval is the longest silence of a watch on SessionStream. An update without entries is a keepalive.
const KeepaliveInterval = 10 * time.Second

// PushDelayPerWatcher times the watchers of a controller separates its pushes to each, which bounds its writes a second.
const PushDelayPerWatcher = 400 * time.Microsecond

// WatchRequest names the map version that the client has, or 0.
type WatchRequest struct {
	Version uint64 `json:"version"`
}
