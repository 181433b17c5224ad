package controllerclient

import (
	"context"
	"time"

	"golang.org/x/sys/unix"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	// startupReportInterval is the heartbeat interval of a leader that does not serve yet.
	startupReportInterval = 50 * time.Millisecond
	// announceTimeout bounds the delay of a shutdown by silent controllers.
	announceTimeout = time.Second
)

// sendHeartbeats reports to the controller's leader until ctx ends. Only a refusal of the process's
// first registration is fatal: a serving node outlives controllers that have lost their state.
func (a *agent) sendHeartbeats(ctx context.Context, isRegistered bool) error {
	hasEverRegistered, wasReachable := isRegistered, true
	interval := api.HeartbeatInterval
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-timer.C:
			if !a.isMapCurrent() && interval >= api.HeartbeatInterval {
				a.switchController() // The version of the previous reply has not been pushed.
			}
		case <-a.reportDue:
		}
		startedAt := time.Now()
		// A short timeout keeps the report that finally arrives from being stale.
		callContext, cancel := context.WithTimeout(ctx, 3*api.HeartbeatInterval)
		var err error
		if !isRegistered {
			_, err = a.register(callContext)
			if !hasEverRegistered && (transport.HasCode(err, api.CodeRefused) || transport.HasCode(err, transport.CodeWrongCluster)) {
				cancel()
				return err
			}
			isRegistered = err == nil
			hasEverRegistered = hasEverRegistered || isRegistered
		}
		if isRegistered {
			interval, err = a.sendHeartbeat(callContext)
			isRegistered = !transport.HasCode(err, api.CodeUnknownNode)
		}
		cancel()
		timer.Reset(min(interval-time.Since(startedAt), clock.AlignPeriod(interval)))
		if err != nil && wasReachable && ctx.Err() == nil {
			a.config.Logger.Warn("cannot report to the controller", "error", err)
		}
		wasReachable = err == nil
	}
}

// sendHeartbeat builds the report anew for each attempt, so that a retry carries the latest leader.
func (a *agent) sendHeartbeat(ctx context.Context) (interval time.Duration, err error) {
	interval, err = transport.FindLeader(ctx, a.controllers, func(ctx context.Context, route transport.Route) (time.Duration, error) {
		heartbeat := a.buildHeartbeat()
		reply, err := api.SendHeartbeat.CallRoute(ctx, a.config.Endpoint, route, heartbeat)
		if err != nil {
			a.isLeaderReachable.Store(false)
			a.reportOutage()
			return 0, err
		}
		a.newestVersion.Store(max(a.newestVersion.Load(), reply.MapVersion))
		a.switchControllerUnlessPushed(reply.MapVersion)
		return selectInterval(heartbeat), nil
	})
	if a.isLeaderReachable.Store(err == nil); err != nil {
		return api.HeartbeatInterval, err
	}
	return interval, nil
}

// announceStop spares the controller the wait for the node's timeout. A controller of release 0.1.0
// takes it for an ordinary heartbeat.
func (a *agent) announceStop() {
	ctx, cancel := context.WithTimeout(context.Background(), announceTimeout)
	defer cancel()
	heartbeat := a.buildHeartbeat()
	heartbeat.IsFinal, heartbeat.Replica, heartbeat.Process.Warnings = true, nil, nil
	if _, err := api.SendHeartbeat.CallLeader(ctx, a.controllers, heartbeat); err != nil {
		a.config.Logger.Info("stopping without notice to the controller", "error", err)
	}
}

// selectInterval returns the time from heartbeat to the next one.
func selectInterval(heartbeat api.Heartbeat) time.Duration {
	switch report := heartbeat.Replica; {
	case report == nil || report.Leader != "" && report.Leader != heartbeat.PeerAddress:
		return api.FollowerHeartbeatInterval
	case report.Leader != "" && report.Leadership == nil:
		return startupReportInterval
	case report.Leadership != nil && report.Leadership.Load.IsQueueing:
		return queueingReportInterval
	}
	return api.HeartbeatInterval
}

func (a *agent) buildHeartbeat() api.Heartbeat {
	heartbeat := api.Heartbeat{PeerAddress: a.config.Endpoint.GetAddress(), MapVersion: a.config.View.GetVersion(), Process: a.config.DescribeProcess()}
	var fileSystem unix.Statfs_t
	if unix.Statfs(a.config.Directory, &fileSystem) == nil && fileSystem.Blocks > 0 {
		heartbeat.DiskFreeBytes = new(int64(fileSystem.Bavail * uint64(fileSystem.Bsize)))
	}
	a.useShard(func(shard *openShard) {
		status := shard.GetReplica().GetStatus()
		report := &api.ReplicaReport{
			Shard: shard.assignment.Shard, Leader: status.Leader, Term: status.Term,
			AppliedIndex: status.AppliedIndex, IsDiskFull: status.IsDiskFull, Detail: status.Detail, LacksProof: status.LacksProof,
			DataFault: status.DescribeDataFault(),
		}
		heartbeat.Replica, heartbeat.Process.Warnings = report, append(heartbeat.Process.Warnings, status.ListVersionWarnings()...)
		if !shard.IsLeader() || status.Leader != heartbeat.PeerAddress {
			a.load.reset()
			return
		}
		// Until a majority has stored the group ID, another group with this shard ID could release that majority.
		if status.GroupID == 0 || shard.GetOwnedSlots().IsEmpty() && a.isAwaitingInitialSlots(shard) {
			return
		}
		fences := a.fences.Load()
		if fences.term != status.Term {
			concurrent.Signal(a.fenceScanDue) // Until then, it is unknown whether the slots serve commands.
			return
		}
		report.Leadership = describeMembers(status)
		report.Leadership.HighestEpoch, report.Leadership.OwnsSlots = shard.GetOwnership().GetHighestEpoch(), !shard.GetOwnedSlots().IsEmpty()
		report.Leadership.FencedSlots = fences.slots.Intersect(shard.GetOwnedSlots())
		report.Leadership.Load = a.load.update(shard, time.Now())
	})
	return heartbeat
}

// isAwaitingInitialSlots tells a shard whose first ownership entry is still to come from one that
// has exported all of its slots.
func (a *agent) isAwaitingInitialSlots(shard *openShard) bool {
	first, hasInitialSlots := shard.assignment.InitialSlots.FindNext(0)
	owner, _ := a.config.View.GetOwner(first)
	return hasInitialSlots && owner.Epoch == api.InitialEpoch
}
