package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/slotkv/slotkv/internal/controller"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// forceRecovery also relays to controllers, because the CLI reaches only client ports.
func (h *shardHost) forceRecovery(ctx context.Context, request api.ForceRecoveryRequest) (api.ForceRecoveryResponse, error) {
	if request.Controller != "" {
		if !slices.Contains(h.config.Controllers, request.Controller) {
			return api.ForceRecoveryResponse{}, fmt.Errorf("%s is not among the controllers %v", request.Controller, h.config.Controllers)
		}
		status, err := replica.GetForceRecoveryMethod(controller.GroupName).Call(ctx, h.endpoint, request.Controller, struct{}{})
		return api.ForceRecoveryResponse{Replica: request.Controller, LastIndex: status.LastIndex}, err
	}
	s := h.getShard()
	if s == nil {
		return api.ForceRecoveryResponse{}, errors.New("the node holds no replica")
	}
	err := s.GetReplica().ForceRecovery(ctx)
	return api.ForceRecoveryResponse{Replica: h.endpoint.GetAddress(), LastIndex: s.GetReplica().GetStatus().LastIndex}, err
}
