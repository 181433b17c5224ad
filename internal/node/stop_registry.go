package node

import (
	"context"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

// IssueStopToken implements replica.StopRegistry.
func (h *shardHost) IssueStopToken(ctx context.Context, absentAddress string) (uint64, error) {
	return api.IssueStopToken.CallLeader(ctx, h.controllers, api.StopTokenRequest{PeerAddress: h.endpoint.GetAddress(), AbsentAddress: absentAddress})
}

// ClaimStopToken implements replica.StopRegistry.
func (h *shardHost) ClaimStopToken(ctx context.Context, token, incarnation uint64) (bool, error) {
	return api.ClaimStopToken.CallLeader(ctx, h.controllers, api.StopTokenClaim{PeerAddress: h.endpoint.GetAddress(), Token: token, Incarnation: incarnation})
}

func (h *shardHost) recordCleanStop() {
	if s := h.getShard(); s != nil {
		if err := s.GetReplica().RecordCleanStop(); err != nil {
			h.config.Logger.Info("stopping without a record; after a reboot, the replica needs both other voters or 'slotkv trust-disks'", "error", err)
		}
	}
}
