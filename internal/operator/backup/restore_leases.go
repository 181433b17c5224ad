package backup

import (
	"context"
	"fmt"

	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// acquireLease runs the inspection request with a lease. The returned shard lists only the leader that has granted it,
// which is the only node that may get the leased request.
func (r *restorer) acquireLease(ctx context.Context, shard api.ShardStatus, request api.RestoreStepRequest) (api.RestoreResponse, api.ShardStatus, error) {
	request.Step, request.AcquiresLease = api.RestoreStepInspect, true
	response, address, err := r.inspectSlots(ctx, shard, request)
	for id, slots := range response.Inspection.SlotsByRestoreID {
		changed := slots.Intersect(response.Committed).Subtract(r.inspectedIDs[id]).Subtract(r.slotsWithUnknownID)
		if r.inspectedIDs != nil && id != r.restoreID && !changed.IsEmpty() {
			response.Refusal = fmt.Sprintf("another restore or import has written to slots %s since this one began", changed)
		}
	}
	return response, api.ShardStatus{ID: shard.ID, Leader: address}, err
}

// inspectSlots refuses a leader of a release before 0.3.0, which would load records that it misreads. Later ones
// check their shard's cluster version themselves.
func (r *restorer) inspectSlots(ctx context.Context, shard api.ShardStatus, request api.RestoreStepRequest) (api.RestoreResponse, string, error) {
	response, address, err := callLeader(ctx, r, shard, api.RunRestoreStep, request)
	if _, isChecked := r.checkedLeaders.Load(address); err != nil || response.ClusterVersion != 0 || isChecked {
		return response, address, err
	}
	// Release 0.3.0 reports no version here, but is the first with this method.
	if _, err := callNode(ctx, r.client, address, api.GetDirectStatus, api.Empty{}); admin.IsRefusal(err) {
		return api.RestoreResponse{Refusal: fmt.Sprintf("node %s runs a release before 0.3.0 (%v); finish the upgrade first", address, err)}, address, nil
	} else if err != nil {
		return api.RestoreResponse{}, address, err
	}
	r.checkedLeaders.Store(address, true)
	return response, address, nil
}
