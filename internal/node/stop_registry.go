package node

import (
	"context"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	// stopTokenTimeout bounds the delay of a stop without controllers.
	stopTokenTimeout = 1500 * time.Millisecond
	// failureDetectionTimeout covers the time in which a new leader of the controllers marks a silent node down.
	failureDetectionTimeout = 4 * api.FollowerHeartbeatInterval
	failurePollInterval     = 100 * time.Millisecond
)

// IssueStopToken implements replica.StopRegistry.
func (h *shardHost) IssueStopToken(ctx context.Context, absentAddress string) (uint64, error) {
	request := api.StopTokenRequest{PeerAddress: h.endpoint.GetAddress(), AbsentAddress: absentAddress}
	for deadline := time.Now().Add(failureDetectionTimeout); ; {
		attemptContext, cancel := context.WithTimeout(ctx, stopTokenTimeout)
		token, err := api.IssueStopToken.CallLeader(attemptContext, h.controllers, request)
		cancel()
		if !transport.HasCode(err, api.CodeFailureUndecided) || time.Now().After(deadline) || clock.Sleep(ctx, failurePollInterval) != nil {
			return token, err
		}
	}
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
