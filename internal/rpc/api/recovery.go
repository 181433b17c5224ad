package api

import (
	"fmt"

	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// ForceRecoveryRequest names the replica that becomes the only voter of its group.
type ForceRecoveryRequest struct {
	// Controller is the address of a controller, or empty for the node's own shard replica.
	Controller string `json:"controller,omitempty"`
	// AcceptsStaleMap recovers a shard although the survivor cannot confirm the owners of its slots.
	AcceptsStaleMap bool `json:"accepts_stale_map,omitempty"`
}

// ForceRecoveryResponse describes the log from which the group continues.
type ForceRecoveryResponse struct {
	// Replica is the peer address of the only voter.
	Replica   string `json:"replica"`
	LastIndex uint64 `json:"last_index"`
}

// ForceRecovery is served by every node. It overrides the wait for a quorum.
const ForceRecovery = transport.Method[ForceRecoveryRequest, ForceRecoveryResponse]("replica.force_recovery")

// TrustRequest is the argument of TrustDisks and TrustOwnDisk.
type TrustRequest struct {
	// AcceptsTornLogs also resumes a log whose end may have lost acknowledged writes.
	AcceptsTornLogs bool `json:"accepts_torn_logs,omitempty"`
}

// TrustedDisks has the client address of each node, and the address of each controller.
type TrustedDisks struct {
	// Trusted were waiting for a proof that their disks are current.
	Trusted     []string `json:"trusted"`
	Unreachable []string `json:"unreachable"`
	// WaitReasons has the status detail of each other replica that cannot vote.
	WaitReasons map[string]string `json:"wait_reasons,omitempty"`
}

const (
	// TrustDisks is served by every node, which calls TrustOwnDisk on each node and controller.
	TrustDisks = transport.Method[TrustRequest, TrustedDisks]("cluster.trust_disks")
	// TrustOwnDisk returns whether the replica was waiting for a proof.
	TrustOwnDisk = transport.Method[TrustRequest, bool]("replica.trust_disk")
)

// ListMissingProofWarnings returns one warning if replicaCount replicas wait for a proof, and none for zero.
func ListMissingProofWarnings(replicaCount int) []string {
	if replicaCount == 0 {
		return nil
	}
	return []string{fmt.Sprintf("replicas that cannot prove that their disks are current while a peer is down: %d; "+
		"start that peer, or run 'slotkv trust-disks' if no disk was restored from a copy", replicaCount)}
}
