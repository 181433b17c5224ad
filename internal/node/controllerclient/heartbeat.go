package controllerclient

import (
	"context"
	"time"

	"golang.org/x/sys/unix"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	// startupReportInterval is the heartbeat interval of a leader that does not serve yet.
	startupReportInterval = 50 * time.Millisecond
	// windowReportMargin lets the end of a window precede the regular timer, which still covers a window that is missed.
	windowReportMargin = 100 * time.Millisecond
	// announceTimeout bounds the delay of a shutdown by silent controllers.
	announceTimeout = time.Second
	// outageLogDelay keeps an election of the controllers out of every node's log.
	outageLogDelay = 2 * time.Second
)

// sendHeartbeats reports to the controller's leader until ctx ends. Only a refusal of the process's
// first registration is fatal: a serving node outlives controllers that have lost their state.
func (a *agent) sendHeartbeats(ctx context.Context) error {
	hasEverRegistered := a.isRegistered.Load()
	var loggedOutage *outage
	timer := time.NewTimer(0)
	defer timer.Stop()
	for isVoteUnreported, isBusy := false, false; ; {
		var voteCheckDue, windowEnded <-chan time.Time
		if isBusy {
			windowEnded = time.After(a.usage.ComputeTimeUntilDue(time.Now()))
		}
		if isVoteUnreported {
			voteCheckDue = time.After(startupReportInterval)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-voteCheckDue:
			if isVoteUnreported = !a.getReplicaStatus().CanVote(); isVoteUnreported {
				continue
			}
		case <-windowEnded:
			if !a.usage.IsReportDue(time.Now()) {
				continue
			}
		case <-timer.C:
		case <-a.reportDue:
		}
		if !a.isRegistered.Load() {
			err := a.registerAgain(ctx)
			if !hasEverRegistered && (transport.HasCode(err, api.CodeRefused) || transport.HasCode(err, transport.CodeWrongCluster)) {
				return err
			}
			hasEverRegistered = hasEverRegistered || err == nil
		}
		interval := clock.AlignPeriod(api.HeartbeatInterval)
		if a.isRegistered.Load() {
			heartbeat := a.buildHeartbeat()
			// The windows of a busy node set its regular period.
			if interval, isBusy = clock.AlignPeriod(selectInterval(heartbeat)), heartbeat.Usage.IsBusy(); isBusy && interval > queueingReportInterval {
				interval = selectInterval(heartbeat) + windowReportMargin
			}
			isVoteUnreported = heartbeat.Replica != nil && heartbeat.Replica.HasNoVote
			a.sessions.SubmitHeartbeat(heartbeat)
		}
		timer.Reset(interval)
		if current := a.outage.Load(); current != nil && current != loggedOutage && time.Since(current.startedAt) > outageLogDelay {
			loggedOutage = current
			a.config.Logger.Warn("cannot report to the controller", "error", current.cause)
		}
	}
}

func (a *agent) registerAgain(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 3*api.HeartbeatInterval)
	defer cancel()
	_, err := a.register(ctx)
	a.isRegistered.Store(err == nil)
	a.recordControllerAnswer(err)
	return err
}

// outage is a time in which no heartbeat reaches the controllers' leader.
type outage struct {
	startedAt time.Time
	cause     error
}

func (a *agent) recordControllerAnswer(err error) {
	a.isLeaderReachable.Store(err == nil)
	if err == nil {
		a.outage.Store(nil)
	} else if a.outage.CompareAndSwap(nil, &outage{time.Now(), err}) {
		concurrent.Signal(a.outageBegun)
	}
}

// receiveAnswer implements session.Config.OnAnswer.
func (a *agent) receiveAnswer(heartbeat api.Heartbeat, reply api.HeartbeatReply, err error) {
	a.raiseNewestVersion(reply.MapVersion)
	a.config.Controllers.AdoptAddresses(reply.Controllers)
	a.recordControllerAnswer(err)
	if report := heartbeat.Replica; err == nil && report != nil && report.Leader == heartbeat.PeerAddress {
		a.elections.RecordPublication(report.Term)
	}
	if transport.HasCode(err, api.CodeUnknownNode) {
		a.isRegistered.Store(false)
	}
}

// announceStop spares the controller the wait for the node's timeout.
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
	case report != nil && report.FollowerLoad.OperationsPerSecond > 0 && report.Leader != heartbeat.PeerAddress:
		return api.HeartbeatInterval // The planner must see the end of a burst of reads as early as on a leader.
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
	if warning := a.linkWarning.Load(); warning != nil {
		heartbeat.Process.Warnings = append(heartbeat.Process.Warnings, *warning)
	}
	var fileSystem unix.Statfs_t
	if unix.Statfs(a.config.Directory, &fileSystem) == nil && fileSystem.Blocks > 0 {
		heartbeat.DiskFreeBytes = new(int64(fileSystem.Bavail * uint64(fileSystem.Bsize)))
		heartbeat.DiskID = uint64(uint32(fileSystem.Fsid.Val[0]))<<32 | uint64(uint32(fileSystem.Fsid.Val[1]))
		heartbeat.DiskReserveBytes = replica.Config{DiskReserveBytes: a.config.DiskReserveBytes}.ComputeDiskReserve(int64(fileSystem.Blocks * uint64(fileSystem.Bsize)))
	}
	a.useShard(func(shard *openShard) {
		status := shard.GetReplica().GetStatus()
		report := &api.ReplicaReport{
			Shard: shard.assignment.Shard, Leader: status.Leader, Term: status.Term,
			AppliedIndex: status.AppliedIndex, IsDiskFull: status.IsDiskFull, Detail: status.Detail, LacksProof: status.LacksProof,
			DataFault: status.DescribeDataFault(), Degradation: status.Degradation, HasNoVote: !status.CanVote(),
		}
		heartbeat.Usage = a.usage.MeasureUsage()
		heartbeat.Usage.LinkDelayMicros, heartbeat.Usage.LogWriteMicros = status.LinkDelay.Microseconds(), status.LogWriteDelay.Microseconds()
		heartbeat.Replica, heartbeat.Process.Warnings = report, append(heartbeat.Process.Warnings, status.ListVersionWarnings()...)
		if !shard.IsLeader() || status.Leader != heartbeat.PeerAddress {
			report.FollowerLoad = a.load.update(shard, false, time.Now()).Rates
			heartbeat.Usage.Load = a.load.getRecentLoad()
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
		report.Leadership.Deferral = a.deferralCheck.Load().getDeferral()
		report.Leadership.Load = a.load.update(shard, true, time.Now())
		heartbeat.Usage.Load = a.load.getRecentLoad()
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
