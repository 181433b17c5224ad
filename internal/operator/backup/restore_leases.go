package backup

import (
	"context"
	"fmt"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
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
	requiredVersion := clusterversion.MinPeer
	if r.manifest != nil {
		requiredVersion = max(requiredVersion, r.manifest.ClusterVersion)
	}
	if err == nil && response.Refusal == "" && response.ClusterVersion < requiredVersion {
		response = api.RestoreResponse{Refusal: fmt.Sprintf("its cluster version is below %d; finish the upgrade first", requiredVersion)}
	}
	return response, address, err
}
