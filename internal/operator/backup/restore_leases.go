package backup

import (
	"context"
	"fmt"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

// acquireLease runs the inspection request with a lease. The returned shard lists only the leader that has granted it,
// which is the only node that may get the leased request.
func (r *restorer) acquireLease(ctx context.Context, shard api.ShardStatus, request api.RestoreStepRequest) (api.RestoreResponse, api.ShardStatus, error) {
	request.Step, request.AcquiresLease = api.RestoreStepInspect, true
	response, address, err := r.inspectSlots(ctx, shard, request)
	for id, slots := range response.Inspection.SlotsByRestoreID {
		changed := slots.Intersect(response.Committed).Subtract(r.inspectedIDs[id])
		if r.inspectedIDs != nil && id != r.restoreID && !changed.IsEmpty() {
			response.Refusal = fmt.Sprintf("another restore or import has written to slots %s since this one began", changed)
		}
	}
	return response, api.ShardStatus{ID: shard.ID, Leader: address}, err
}

// inspectSlots precedes every write. It refuses a shard that could misread the records of the backup.
func (r *restorer) inspectSlots(ctx context.Context, shard api.ShardStatus, request api.RestoreStepRequest) (api.RestoreResponse, string, error) {
	response, address, err := callLeader(ctx, r, shard, api.RunRestoreStep, request)
	if err == nil && response.Refusal == "" && r.manifest != nil && response.ClusterVersion < r.manifest.ClusterVersion {
		response = api.RestoreResponse{Refusal: fmt.Sprintf("the backup has cluster version %d, but shard %d has version %d; finish the upgrade first",
			r.manifest.ClusterVersion, shard.ID, response.ClusterVersion)}
	}
	return response, address, err
}
