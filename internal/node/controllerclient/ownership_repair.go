package controllerclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const minRepairRetryDelay, maxRepairRetryDelay = 10 * time.Millisecond, time.Second

// repairOwnership runs protocol.State.PlanRepair on the leader of a shard that a forced recovery has affected.
func (a *agent) repairOwnership(ctx context.Context) error {
	var loggedError string
	var plan protocol.RepairPlan
	// settledTerm is the term of the last plan if that was final, and unsettledTerm otherwise.
	var settledTerm, unsettledTerm uint64
	for delay := minRepairRetryDelay; ctx.Err() == nil; delay = min(2*delay, maxRepairRetryDelay) {
		changed := a.config.View.GetChangeSignal()
		var retry <-chan time.Time
		if status := a.getReplicaStatus(); status.Role == replica.RoleLeader {
			in, needsRepair := a.beginRepair(status.RepairsOwnership)
			if needsRepair || unsettledTerm == status.Term || status.RepairsOwnership && settledTerm != status.Term {
				var err error
				in.Misassigned = plan.Misassigned
				plan, err = a.attemptRepair(ctx, in, status)
				if settledTerm, unsettledTerm = status.Term, 0; err != nil || !plan.IsFinal() {
					settledTerm, unsettledTerm, retry = 0, status.Term, time.After(delay)
				}
				if err != nil && err.Error() != loggedError {
					loggedError = err.Error()
					a.config.Logger.Info("cannot yet check the slots of the recovered shard", "error", err)
				}
			}
		}
		select {
		case <-ctx.Done():
		case <-changed:
			delay = minRepairRetryDelay
		case <-a.repairDue:
		case <-retry:
		}
	}
	return nil
}

// holdOutdatedSlots follows the map even while repairOwnership waits for an answer.
func (a *agent) holdOutdatedSlots(ctx context.Context) error {
	for ctx.Err() == nil {
		changed := a.config.View.GetChangeSignal()
		if a.getReplicaStatus().RepairsOwnership {
			// Until the repair has committed, only the map keeps a restarted leader from serving those slots.
			if _, needsRepair := a.beginRepair(true); needsRepair {
				a.saveMap()
			}
		}
		select {
		case <-ctx.Done():
		case <-changed:
		}
	}
	return nil
}

// beginRepair returns the part of the input that needs no call.
func (a *agent) beginRepair(isRecovered bool) (in protocol.RepairInput, needsRepair bool) {
	a.useShard(func(shard *openShard) {
		in = protocol.RepairInput{Shard: shard.assignment.Shard, LostHandoffs: shard.GetOwnership().ListLostHandoffs()}
		if isRecovered {
			in.Owners = a.config.View.Export().Slots
		}
		needsRepair = shard.GetOwnership().NeedsRepair(in.Owners) || len(in.LostHandoffs) > 0
	})
	return in, needsRepair
}

func (a *agent) attemptRepair(ctx context.Context, in protocol.RepairInput, status replica.Status) (plan protocol.RepairPlan, err error) {
	in.Owners = a.config.View.Export().Slots
	listErr := a.fetchListedSlots(ctx, &in)
	surveyErr := a.collectReports(ctx, &in)
	err = a.useLeader(func(shard *openShard) (err error) {
		if shard.assignment.Shard != in.Shard || shard.GetReplica().GetStatus().Term != status.Term {
			return replica.ErrNotLeader
		}
		plan, err = shard.GetOwnership().RepairOwnership(ctx, in)
		return err
	})
	if err != nil {
		return plan, err
	}
	if plan.Entry != nil {
		a.config.Logger.Warn("repeated changes of ownership that a forced recovery has lost; restore the empty slots from a backup",
			"empty_slots", plan.Emptied.String(), "released_slots", plan.Released.String(), "kept_slots", plan.Kept.String())
		a.requestReport()
	} else if plan.NeedsRebuild {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		reason := fmt.Sprintf("shard %d found in term %d that slots %s had another owner after a forced recovery", in.Shard, status.Term, plan.Misassigned)
		_, err = api.RequestRebuild.CallLeader(ctx, a.controllers, api.RebuildRequest{Reason: reason, Node: a.config.Endpoint.GetAddress()})
	}
	if !plan.Unresolved.IsEmpty() {
		err = errors.Join(err, fmt.Errorf("the controllers or other shards have not confirmed the owners of slots %s", plan.Unresolved))
	}
	return plan, errors.Join(err, listErr, surveyErr)
}

// fetchListedSlots sets in.Listed, unless the controllers are behind the map of this node.
func (a *agent) fetchListedSlots(ctx context.Context, in *protocol.RepairInput) error {
	if !a.isLeaderReachable.Load() {
		return errors.New("the controllers do not answer")
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	mapVersion := a.config.View.GetVersion()
	status, err := api.GetClusterStatus.CallLeader(ctx, a.controllers, api.Empty{})
	if err != nil {
		return err
	} else if status.MapVersion < mapVersion {
		return fmt.Errorf("the controllers have map version %d, and this node has %d", status.MapVersion, mapVersion)
	}
	in.Listed, in.ControllerEpoch = map[api.ShardID]*slot.Set{}, status.Epoch
	for i := range status.Shards {
		in.Listed[status.Shards[i].ID] = &status.Shards[i].Slots
	}
	return nil
}

// collectReports sets in.Reports, and fails if a shard does not answer. It adds to the map any handoff that only
// its destination still knows of.
func (a *agent) collectReports(ctx context.Context, in *protocol.RepairInput) error {
	ids := slices.DeleteFunc(a.config.View.ListShardIDs(), func(id api.ShardID) bool { return id == in.Shard })
	reports, errs := make([]*api.OwnershipReport, len(ids)), make([]error, len(ids))
	var calls sync.WaitGroup
	for i, id := range ids {
		calls.Go(func() {
			if reports[i], errs[i] = a.fetchOwnershipReport(ctx, id); errs[i] == nil {
				a.config.View.ObserveRanges(reports[i].Slots)
			}
		})
	}
	calls.Wait()
	in.Reports = map[api.ShardID]*api.OwnershipReport{}
	for i, report := range reports {
		if report != nil {
			in.Reports[ids[i]] = report
		}
	}
	return errors.Join(errs...)
}

// fetchOwnershipReport asks all replicas, because the leader in the map may be outdated.
func (a *agent) fetchOwnershipReport(ctx context.Context, id api.ShardID) (*api.OwnershipReport, error) {
	shard, _ := a.config.View.GetShard(id)
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	reports := make(chan *api.OwnershipReport, len(shard.Replicas))
	for _, address := range shard.Replicas {
		go func() {
			report, err := api.GetNodeReport.Call(ctx, a.config.Endpoint, address, api.NodeReportRequest{MapVersion: a.config.View.GetVersion()})
			if err != nil || report.Leadership == nil || report.Replica.Shard != id {
				reports <- nil
				return
			}
			reports <- report.Leadership
		}()
	}
	for range shard.Replicas {
		if report := <-reports; report != nil {
			return report, nil
		}
	}
	return nil, fmt.Errorf("the leader of shard %d does not answer", id)
}
