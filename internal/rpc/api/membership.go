package api

import (
	"time"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	// HeartbeatInterval is the period of the heartbeats of a shard's leader, which carry its load.
	HeartbeatInterval = time.Second
	// FollowerHeartbeatInterval is the period for idle followers and spares.
	FollowerHeartbeatInterval = 2 * HeartbeatInterval
)

// Error codes of the controller.
const (
	// CodeRefused marks a request that is invalid or unsafe, and has changed nothing.
	CodeRefused transport.Code = "refused"
	// CodeUnknownNode asks the sender of a heartbeat to register.
	CodeUnknownNode transport.Code = "unknown_node"
)

// RegisterRequest adds a node to the cluster or updates its identity.
type RegisterRequest struct {
	NodeIdentity
	// Shard asks for membership of a shard that does not exist yet. It is ignored for a known node.
	Shard *ShardID `json:"shard,omitempty"`
	// IsSpareIfFormed cancels Shard if the cluster has formed. It is not stored.
	IsSpareIfFormed bool `json:"is_spare_if_formed,omitempty"`
	// MapVersion is that of the node's map. It shows the controller whether it is behind, and is not stored.
	MapVersion uint64          `json:"map_version,omitempty"`
	Process    ProcessIdentity `json:"process,omitzero"`
	// MayExchangeAddress is set by the controllers' leader. It is false in log entries below cluster version 6.
	MayExchangeAddress bool `json:"may_exchange_address,omitempty"`
}

// Registration is the response to a RegisterRequest.
type Registration struct {
	ClusterID string `json:"cluster_id"`
	// MapVersion is a map version that includes the node.
	MapVersion uint64 `json:"map_version"`
}

// Heartbeat reports that a node is alive.
type Heartbeat struct {
	PeerAddress string `json:"peer_address"`
	MapVersion  uint64 `json:"map_version"`
	// Replica is nil for a spare.
	Replica *ReplicaReport `json:"replica,omitempty"`
	// DiskID tells the file systems of a machine apart, and DiskReserveBytes is the free space below which the node refuses writes.
	// Both are 0 if unknown.
	DiskID           uint64 `json:"disk_id,omitempty"`
	DiskReserveBytes int64  `json:"disk_reserve_bytes,omitempty"`
	// DiskFreeBytes is the space available on the file system of the data directory, if known.
	DiskFreeBytes *int64        `json:"disk_free_bytes,omitempty"`
	Process       ProcessReport `json:"process,omitzero"`
	// Usage is zero for a spare, and from release 0.6.0.
	Usage UsageReport `json:"usage,omitzero"`
	// IsFinal announces that the process exits after a planned stop.
	IsFinal bool `json:"is_final,omitempty"`
}

// ReplicaReport is the state of a node's replica.
type ReplicaReport struct {
	Shard ShardID `json:"shard"`
	// Leader is the peer address of the leader of Term, or empty.
	Leader       string `json:"leader,omitempty"`
	Term         uint64 `json:"term"`
	AppliedIndex uint64 `json:"applied_index"`
	IsDiskFull   bool   `json:"is_disk_full,omitempty"`
	// DataFault says why the replica could not serve all data.
	DataFault string `json:"data_fault,omitempty"`
	// Degradation is replica.Status.Degradation.
	Degradation string `json:"degradation,omitempty"`
	// Detail says what a replica without a leader is waiting for.
	Detail     string `json:"detail,omitempty"`
	LacksProof bool   `json:"lacks_proof,omitempty"`
	// HasNoVote is also true for a member of the voters whose disk is not proven.
	HasNoVote bool `json:"has_no_vote,omitempty"`
	// FollowerLoad covers the reads that the replica answers while it does not lead.
	FollowerLoad Rates `json:"follower_load,omitzero"`
	// Leadership is set only by a leader that serves requests.
	Leadership *LeaderReport `json:"leadership,omitempty"`
}

// LeaderReport is the state of a shard as its leader sees it.
type LeaderReport struct {
	Voters   []string `json:"voters"`
	Learners []string `json:"learners,omitempty"`
	// InactiveMembers have no connection to the leader, or have not answered it for a second.
	InactiveMembers []string `json:"inactive_members,omitempty"`
	// LogOnlyMembers have lost their stores.
	LogOnlyMembers []string `json:"log_only_members,omitempty"`
	// Candidates are the other voters that could take over at once.
	Candidates []string  `json:"candidates,omitempty"`
	Load       ShardLoad `json:"load"`
	// Successor is the member that campaigns first after this leader, or empty.
	Successor string `json:"successor,omitempty"`
	// HighestEpoch is the ID of the newest migration in the shard's log.
	HighestEpoch Epoch `json:"highest_epoch,omitempty"`
	OwnsSlots    bool  `json:"owns_slots,omitempty"`
	// FencedSlots refuse commands because a restore or a live import is incomplete.
	FencedSlots slot.Set `json:"fenced_slots,omitzero"`
	// Deferral is nil unless a replacement waits for the archive.
	Deferral *DeferredReplacement `json:"deferral,omitempty"`
}

// DeferredReplacement has peer addresses. Spare does not join while only LogHolder has the log entries that the archive lacks.
type DeferredReplacement struct {
	LogHolder string `json:"log_holder"`
	Spare     string `json:"spare"`
}

// HeartbeatReply is the response to a Heartbeat.
type HeartbeatReply struct {
	// MapVersion is the newest map version.
	MapVersion uint64 `json:"map_version"`
	// Controllers is the result of ListControllers. It is empty until a controller has been replaced.
	Controllers []string `json:"controllers,omitempty"`
}

// RouteRequest has the slots that the caller attributes to the callee's shard.
type RouteRequest struct {
	Slots slot.Set `json:"slots"`
	// IncludesCatalog asks for ShardRoute.Catalog.
	IncludesCatalog bool `json:"includes_catalog,omitempty"`
}

// ShardRoute is what a replica knows about its shard's leader and slots, and about the owners of
// the slots in a RouteRequest.
type ShardRoute struct {
	Shard  ShardID     `json:"shard"`
	Leader string      `json:"leader"`
	Term   uint64      `json:"term"`
	Slots  []Ownership `json:"slots"`
	// Catalog is the one that the replica enforces.
	Catalog catalog.Catalog `json:"catalog,omitempty"`
}

// AddShardRequest builds a shard without slots from spare nodes.
type AddShardRequest struct {
	// RequestID makes a retry return the shard that the first attempt added.
	RequestID string `json:"request_id"`
	// Nodes are the addresses of the spares. If it is empty, the controller chooses them.
	Nodes []string `json:"nodes,omitempty"`
	// AllowsUnsafePlacement accepts a majority of the replicas on one machine or in one zone.
	AllowsUnsafePlacement bool `json:"allows_unsafe_placement,omitempty"`
}

// ShardRequest names a shard.
type ShardRequest struct {
	Shard ShardID `json:"shard"`
}

// ReplaceReplicaRequest moves a replica to a spare. An address is a client or a peer address.
type ReplaceReplicaRequest struct {
	RequestID string `json:"request_id"`
	Node      string `json:"node"`
	// Spare is chosen by the controller if it is empty.
	Spare string `json:"spare,omitempty"`
	// AllowsUnsafePlacement accepts a majority of the replicas on one machine or in one zone.
	AllowsUnsafePlacement bool `json:"allows_unsafe_placement,omitempty"`
}

// ForgetNodeRequest names a node by its client or peer address.
type ForgetNodeRequest struct {
	RequestID string `json:"request_id,omitempty"`
	Node      string `json:"node"`
}

// TransferLeadershipRequest moves the leadership of a shard.
type TransferLeadershipRequest struct {
	Shard ShardID `json:"shard"`
	// Node is the client or peer address of the new leader. If it is empty, any follower will do.
	Node string `json:"node,omitempty"`
	// Term, if not 0, is the term to end. A retry after that term transfers nothing, which matters
	// if Node is empty.
	Term uint64 `json:"term,omitempty"`
	// IsUrgent shortens the warming of the new leader, because the present one fails requests.
	IsUrgent bool `json:"is_urgent,omitempty"`
}

// SuccessorRequest names the replica that is to campaign first when the shard loses its leader.
type SuccessorRequest struct {
	Shard ShardID `json:"shard"`
	// Node is a peer address, or empty for none.
	Node string `json:"node,omitempty"`
}

// Methods of the controller's leader.
const (
	RegisterNode   = transport.Method[RegisterRequest, Registration]("node.register")
	SendHeartbeat  = transport.Method[Heartbeat, HeartbeatReply]("node.heartbeat")
	ForgetNode     = transport.Method[ForgetNodeRequest, Empty]("node.forget")
	AddShard       = transport.Method[AddShardRequest, ShardRecord]("shard.add")
	RemoveShard    = transport.Method[ShardRequest, Empty]("shard.remove")
	ReplaceReplica = transport.Method[ReplaceReplicaRequest, ShardRecord]("replica.replace")
	// TransferLeadership returns the shard once the map names its new leader.
	TransferLeadership = transport.Method[TransferLeadershipRequest, ShardRecord]("shard.transfer_leadership")
)

// Methods of a node.
const (
	// GetRoute lets nodes follow elections and migrations while no controller is reachable.
	GetRoute = transport.Method[RouteRequest, ShardRoute]("node.route")
	// YieldLeadership is served by a shard's leader. Its Node is a peer address.
	YieldLeadership = transport.Method[TransferLeadershipRequest, Empty]("node.yield_leadership")
	// DesignateSuccessor is served by a shard's leader.
	DesignateSuccessor = transport.Method[SuccessorRequest, Empty]("node.designate_successor")
)

// GetClusterID is served by every controller replica. It returns "" until the cluster has an ID.
const GetClusterID = transport.Method[Empty, string]("cluster.id")

// NewAssignment returns the assignment of the nodes of shard.
func NewAssignment(shard ShardRecord) Assignment {
	assignment := Assignment{Shard: shard.ID, Peers: shard.ListPeers(), MayBootstrap: shard.Leader == ""}
	if initial := shard.InitialSlots; initial != nil {
		assignment.InitialSlots = slot.NewRangeSet(initial.First, initial.Last)
	}
	return assignment
}
