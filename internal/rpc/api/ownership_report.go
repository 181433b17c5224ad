package api

import "github.com/slotkv/slotkv/internal/rpc/transport"

// NodeReportRequest names the newest map version that the controller has found so far.
type NodeReportRequest struct {
	MapVersion uint64 `json:"map_version"`
}

// NodeReport is what a node contributes to the rebuild of the controller's state.
type NodeReport struct {
	NodeIdentity
	// Map is nil unless it is newer than the request's version.
	Map *MapUpdate `json:"map,omitempty"`
	// Replica is nil unless the node holds one.
	Replica       *Assignment `json:"replica,omitempty"`
	RetiredShards []ShardID   `json:"retired_shards,omitempty"`
	// Leadership is set by a shard's leader whom a quorum has confirmed.
	Leadership *OwnershipReport `json:"leadership,omitempty"`
}

// OwnershipReport is the replicated state of a shard that the controller's state must agree with.
type OwnershipReport struct {
	Term uint64 `json:"term"`
	// Members are the peer addresses of the Raft group.
	Members []string `json:"members"`
	// IsRecovered means that the shard has had a forced recovery.
	IsRecovered bool `json:"is_recovered,omitempty"`
	// Slots are the owned slots. Each epoch is at least that of the slot's arrival, and below that
	// of its next departure.
	Slots        []Ownership `json:"slots,omitempty"`
	HighestEpoch Epoch       `json:"highest_epoch"`
	Migrations   []Migration `json:"migrations,omitempty"`
	// ForgottenEpoch is the highest ID of the ended migrations that Migrations may lack.
	ForgottenEpoch Epoch `json:"forgotten_epoch,omitempty"`
}

// RebuildRequest is evidence that the cluster map is wrong.
type RebuildRequest struct {
	Reason string `json:"reason"`
	// Node is the peer address of the sender.
	Node string `json:"node"`
}

// ClusterAdoption names the cluster that controllers with empty directories take over.
type ClusterAdoption struct {
	ClusterID string `json:"cluster_id"`
	// Node is the peer address at which the rebuild starts.
	Node string `json:"node"`
}

const (
	// GetNodeReport is served by every node.
	GetNodeReport = transport.Method[NodeReportRequest, NodeReport]("node.survey")
	// RecoverControllers is served by every node, which calls AdoptCluster with its own cluster ID.
	RecoverControllers = transport.Method[Empty, Empty]("node.recover_controllers")
	// RequestRebuild is served by the controller's leader, which then takes the slots' owners from the shards.
	RequestRebuild = transport.Method[RebuildRequest, Empty]("cluster.request_rebuild")
	// AdoptCluster is served by the controller's leader, and refused if it has formed another cluster.
	AdoptCluster = transport.Method[ClusterAdoption, Empty]("cluster.adopt")
)
