package controller

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// staleness is the evidence that the replicated state is behind the cluster.
type staleness struct {
	reason string
	// reporter is the peer address of the node that supplied it.
	reporter string
}

// newError returns nil for a nil s, which is a current state.
func (s *staleness) newError() error {
	if s == nil {
		return nil
	}
	return transport.Errorf(transport.CodeUnavailable, "the controllers are behind the cluster and are rebuilding their state from the nodes: %s", s.reason)
}

// checkStaleness fails while the state is behind the cluster, and starts a rebuild if heartbeat shows that.
func (t *term) checkStaleness(ctx context.Context, heartbeat api.Heartbeat) error {
	findReason := func(state *clusterstate.State) (string, error) {
		if rebuild, report := state.LastRebuild, heartbeat.Replica; rebuild != nil && report != nil && report.Leadership != nil &&
			slices.Contains(rebuild.UnreportedShards, report.Shard) && time.Since(rebuild.Time).Abs() > unreportedShardRetryInterval {
			return fmt.Sprintf("shard %d had not answered during the previous rebuild", report.Shard), nil
		}
		return state.FindStaleness(heartbeat), nil
	}
	reason, _ := readState(t, findReason)
	if previous := t.staleness.Load(); reason != "" && previous != nil {
		// The previous reporter may have stopped.
		t.staleness.CompareAndSwap(previous, &staleness{reason: previous.reason, reporter: heartbeat.PeerAddress})
	} else if reason != "" {
		// A follower may have published a command that this replica has not applied, or it is deposed.
		reason, err := queryState(ctx, t, findReason)
		if err != nil {
			return err
		}
		if reason != "" {
			t.markStale(reason, heartbeat.PeerAddress)
		}
	}
	t.checkHighestEpoch(heartbeat)
	return t.staleness.Load().newError()
}

// markStale starts a rebuild, and reports false if one is under way.
func (t *term) markStale(reason, reporter string) bool {
	isMarked := t.staleness.CompareAndSwap(nil, &staleness{reason: reason, reporter: reporter})
	if isMarked {
		t.config.Logger.Error("the controllers are behind the cluster", "reason", reason)
	}
	return isMarked
}

// checkCommand keeps a state that is behind from changing. A command that assigns an ID or releases
// a replica first lets a new leader hear from the shards.
func (t *term) checkCommand(ctx context.Context, command clusterstate.Command) error {
	switch command.(type) {
	case clusterstate.Rebuild, clusterstate.AdoptCluster:
		return nil
	case clusterstate.Admit, clusterstate.AddShard, clusterstate.RemoveShard, clusterstate.ReplaceReplica, clusterstate.StartPlan:
		t.waitForReports(ctx)
	}
	var err error
	if _, addsShard := command.(clusterstate.AddShard); addsShard {
		err = clock.Retry(ctx, reportingPeriod, reportPollInterval, t.checkShardIDsAreKnown)
	}
	return cmp.Or(t.staleness.Load().newError(), ctx.Err(), err)
}
