package controller

import (
	"fmt"
	"slices"

	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// Controllers with an old state assign IDs again while the shards that know them are silent. Their counters
// have then caught up, so only the use of an ID shows that the state is behind.

// findMigrationSpec returns the active or finished migration of an ID.
func (t *term) findMigrationSpec(id api.Epoch) (spec api.MigrationSpec, isFound bool) {
	t.machine.read(func(state *clusterstate.State) {
		if active := state.FindActiveMigration(id); active != nil {
			spec, isFound = active.MigrationSpec, true
		} else if finished := state.FindFinishedMigration(id); finished != nil {
			spec, isFound = finished.MigrationSpec, true
		}
	})
	return spec, isFound
}

// checkReportedMigration reports whether the state has another migration with the ID of report. It then fails
// until a rebuild has taken the slots' owners from the shards.
func (t *term) checkReportedMigration(report api.Migration) (isOtherMigration bool, err error) {
	if recorded, isFound := t.findMigrationSpec(report.ID); !isFound || recorded.IsSameMigration(&report.MigrationSpec) {
		return false, nil
	}
	verb := "had ended"
	if report.IsActive() {
		verb = "ran"
	}
	var reporter string
	if len(report.SourcePeers) > 0 {
		reporter = report.SourcePeers[0]
	}
	t.requestRebuildOnce(fmt.Sprintf("shard %d %s another migration with the ID %d", report.Source, verb, report.ID), reporter)
	return true, t.staleness.Load().newError()
}

// checkHighestEpoch starts a rebuild if the newest migration of a shard has the ID of one between other shards.
func (t *term) checkHighestEpoch(heartbeat api.Heartbeat) {
	report := heartbeat.Replica
	if report == nil || report.Leadership == nil {
		return
	}
	if _, hasReported := t.reportedShards.Load(report.Shard); hasReported {
		return // Later IDs are new. A forced recovery also copies those of other shards from the map.
	}
	spec, isFound := t.findMigrationSpec(report.Leadership.HighestEpoch)
	if !isFound || spec.Source == report.Shard || spec.Destination == report.Shard {
		return
	}
	isRebuilt, _ := readState(t, func(state *clusterstate.State) (bool, error) {
		return state.LastRebuild != nil && state.LastRebuild.Time.After(spec.CreatedAt), nil
	})
	if !isRebuilt {
		t.requestRebuildOnce(fmt.Sprintf("shard %d had seen another migration with the ID %d", report.Shard, spec.ID), heartbeat.PeerAddress)
	}
}

// requestRebuildOnce is for evidence that outlasts the rebuild, because the state keeps one migration for each ID.
func (t *term) requestRebuildOnce(reason, reporter string) {
	if _, isHandled := t.rebuildReasons.Load(reason); !isHandled && t.markStale(reason, reporter) {
		t.rebuildReasons.Store(reason, nil)
	}
}

// checkRequestedShard makes a new node wait while the shard that it would form may exist, and refuses it under a hold of the cluster version.
func (t *term) checkRequestedShard(request api.RegisterRequest) error {
	formsShard, _ := readState(t, func(state *clusterstate.State) (bool, error) {
		return state.IsFormed() && request.Shard != nil && state.Shards[*request.Shard] == nil && state.Nodes[request.PeerAddress] == nil, nil
	})
	if !formsShard {
		return nil
	}
	if err := t.checkNoVersionHold(); err != nil {
		return err
	}
	if err := t.checkShardIDsAreKnown(); err != nil {
		return transport.Errorf(transport.CodeUnavailable, "%v", err)
	}
	return nil
}

// checkShardIDsAreKnown fails unless this leader has heard from every shard that owns slots. A shard that
// the state lacks can have received its slots only from one of them.
func (t *term) checkShardIDsAreKnown() error {
	var silentShards []api.ShardID
	t.machine.read(func(state *clusterstate.State) {
		for id := range state.Slots.GroupByShard() {
			if state.IsFormed() && !t.isShardConfirmed(state, id) {
				silentShards = append(silentShards, id)
			}
		}
	})
	if len(silentShards) == 0 {
		return nil
	}
	slices.Sort(silentShards)
	return clusterstate.Refusef("shards %v have no leader that has reported to the controllers, so a new shard's ID may be in use; bring them back first", silentShards)
}

// isShardConfirmed reports whether a leader of shard id has shown this leader that it agrees with state.
func (t *term) isShardConfirmed(state *clusterstate.State, id api.ShardID) bool {
	_, hasReported := t.reportedShards.Load(id)
	return hasReported && (state.LastRebuild == nil || !slices.Contains(state.LastRebuild.UnreportedShards, id))
}
