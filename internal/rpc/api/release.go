package api

import "github.com/slotkv/slotkv/internal/rpc/transport"

// ReleaseRequest asks a peer whether the replica of Shard on Node may be deleted.
type ReleaseRequest struct {
	Shard ShardID `json:"shard"`
	// Node is the peer address of the caller.
	Node string `json:"node"`
	// GroupID is that of the caller's Raft group, or 0 if it knows none. Two groups can have one shard ID.
	GroupID uint64 `json:"group_id,omitempty"`
	// IsShardRemoved asks the shard's leader to retire the shard, which succeeds if it holds no slots.
	IsShardRemoved bool `json:"is_shard_removed,omitempty"`
}

// Release is the proof that a replica may be deleted.
type Release struct {
	// IsShardRetired is false if only the caller has left the Raft group.
	IsShardRetired bool `json:"is_shard_retired,omitempty"`
}

// ConfirmRelease is served by a shard's leader, and by each node that knows the shard to be retired.
// It fails with CodeRefused while the Raft group needs the replica.
const ConfirmRelease = transport.Method[ReleaseRequest, Release]("node.confirm_release")

// IsGroupRetired is served by every node. It returns true if the node has deleted a replica of the
// Raft group with that ID after its retirement. Unlike a shard's ID, a group's is never reused, so any node may be asked.
const IsGroupRetired = transport.Method[uint64, bool]("node.is_group_retired")

// IsImportAbandoned is served by the controller's leader. It returns true for a migration that has
// ended and whose source or destination has been removed, so that no source will send its Discard.
const IsImportAbandoned = transport.Method[MigrationSpec, bool]("migration.is_abandoned")
