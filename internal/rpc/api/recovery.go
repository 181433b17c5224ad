package api

import "github.com/slotkv/slotkv/internal/rpc/transport"

// ForceRecoveryRequest names the replica that becomes the only voter of its group.
type ForceRecoveryRequest struct {
	// Controller is the address of a controller, or empty for the node's own shard replica.
	Controller string `json:"controller,omitempty"`
}

// ForceRecoveryResponse describes the log from which the group continues.
type ForceRecoveryResponse struct {
	// Replica is the peer address of the only voter.
	Replica   string `json:"replica"`
	LastIndex uint64 `json:"last_index"`
}

// ForceRecovery is served by every node. It overrides the wait for a quorum.
const ForceRecovery = transport.Method[ForceRecoveryRequest, ForceRecoveryResponse]("replica.force_recovery")
