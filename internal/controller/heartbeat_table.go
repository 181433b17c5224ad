package controller

import (
	"slices"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/controller/liveness"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

type receivedHeartbeat struct {
	api.Heartbeat
	receivedAt time.Time
	// clockTime is the reading of heartbeatTable.clock at receivedAt.
	clockTime time.Duration
	flaps     liveness.FlapHistory
}

// heartbeatTable holds the last heartbeat of each node. It is safe for concurrent use.
type heartbeatTable struct {
	mutex  sync.Mutex
	latest map[string]receivedHeartbeat
	runs   map[string]runHistory
	clock  liveness.Clock
	// sessionTimes has the reading of clock at the last heartbeat that each node has sent on its own session with this controller.
	sessionTimes map[string]time.Duration
	// quorumTimes has the reading of clock at the last heartbeat that has shown a quorum of each shard.
	quorumTimes map[api.ShardID]time.Duration
}

func newHeartbeatTable(now time.Time) *heartbeatTable {
	return &heartbeatTable{
		latest: map[string]receivedHeartbeat{}, runs: map[string]runHistory{}, clock: liveness.NewClock(now),
		sessionTimes: map[string]time.Duration{}, quorumTimes: map[api.ShardID]time.Duration{},
	}
}

// record ignores a heartbeat that its process's final one has overtaken.
func (t *heartbeatTable) record(heartbeat api.Heartbeat, now time.Time) (isCurrent bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	latest := t.latest[heartbeat.PeerAddress]
	isSameProcess := latest.Process.StartedAt.Equal(heartbeat.Process.StartedAt)
	if latest.IsFinal && !heartbeat.IsFinal && isSameProcess {
		return false
	}
	received := receivedHeartbeat{Heartbeat: heartbeat, receivedAt: now, clockTime: t.clock.ReadTime(now)}
	if isSameProcess {
		received.flaps = latest.flaps
	}
	t.latest[heartbeat.PeerAddress] = received
	if showsQuorum(heartbeat) {
		t.quorumTimes[heartbeat.Replica.Shard] = received.clockTime
	}
	return true
}

// showsQuorum reports whether the sender follows a leader, or leads with a majority of active voters.
func showsQuorum(heartbeat api.Heartbeat) bool {
	report := heartbeat.Replica
	if report == nil || report.Leadership == nil {
		return report != nil && report.Leader != "" && report.Leader != heartbeat.PeerAddress
	}
	activeCount := 0
	for _, voter := range report.Leadership.Voters {
		if !slices.Contains(report.Leadership.InactiveMembers, voter) {
			activeCount++
		}
	}
	return 2*activeCount > len(report.Leadership.Voters)
}

// measureTimeWithoutQuorum returns how long this leader has listened since showsQuorum last held for a shard, or 0 if it never has.
func (t *heartbeatTable) measureTimeWithoutQuorum(id api.ShardID, now time.Time) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if shownAt, isKnown := t.quorumTimes[id]; isKnown {
		return t.clock.ReadTime(now) - shownAt
	}
	return 0
}

func (t *heartbeatTable) recordSessionUse(peerAddress string, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sessionTimes[peerAddress] = t.clock.ReadTime(now)
}

// hasLiveSession reports whether a shard's leader has sent its last due heartbeat without a relay.
func (t *heartbeatTable) hasLiveSession(peerAddress string, now time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	usedAt, isKnown := t.sessionTimes[peerAddress]
	return isKnown && t.clock.ReadTime(now)-usedAt <= api.HeartbeatInterval+heartbeatMargin
}

func (t *heartbeatTable) recordReturn(peerAddress string, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	latest := t.latest[peerAddress]
	latest.flaps.RecordReturn(now)
	t.latest[peerAddress] = latest
}

func (t *heartbeatTable) get(peerAddress string) receivedHeartbeat {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.latest[peerAddress]
}

func (t *heartbeatTable) recordCheck(now time.Time, hasBacklog bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.clock.RecordCheck(now, hasBacklog)
}

// measureTimeBehind returns 0 unless this leader may have heartbeats that it has not read.
func (t *heartbeatTable) measureTimeBehind(now time.Time) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.clock.MeasureTimeBehind(now)
}

// measureSilence returns how long this leader has listened without hearing from the node.
func (t *heartbeatTable) measureSilence(peerAddress string, now time.Time) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.clock.ReadTime(now) - t.latest[peerAddress].clockTime
}

// getLeaderReport returns the latest report of the shard's current leader, or nil if the shard is
// not known to be serving.
func (t *heartbeatTable) getLeaderReport(shard *clusterstate.Shard, now time.Time) *api.LeaderReport {
	heartbeat := t.get(shard.Leader)
	report := heartbeat.Replica
	if report == nil || report.Shard != shard.ID || report.Term != shard.Term || now.Sub(heartbeat.receivedAt) > nodeTimeout {
		return nil
	}
	return report.Leadership
}

// hasReportedVote is false without a report. A leader lists a voter whether or not that one can vote.
func (t *heartbeatTable) hasReportedVote(shard *clusterstate.Shard, peerAddress string) bool {
	report := t.get(peerAddress).Replica
	return report != nil && report.Shard == shard.ID && !report.HasNoVote
}

// isOverdue reports whether a replica of shard has missed a heartbeat.
func (t *heartbeatTable) isOverdue(shard *clusterstate.Shard, peerAddress string, now time.Time) bool {
	interval := api.FollowerHeartbeatInterval
	if peerAddress == shard.Leader {
		interval = api.HeartbeatInterval
	}
	return t.measureSilence(peerAddress, now) > interval+heartbeatMargin
}

// isLeaderLost reports whether the leader of shard is overdue, and another replica has since reported
// that it has no leader. Without a majority, no election replaces that leader's report before nodeTimeout.
func (t *heartbeatTable) isLeaderLost(shard *clusterstate.Shard, now time.Time) bool {
	return t.isOverdue(shard, shard.Leader, now) && slices.ContainsFunc(shard.ListPeers(), func(address string) bool {
		heartbeat := t.get(address)
		report := heartbeat.Replica
		return report != nil && report.Leader == "" && report.Term >= shard.Term && heartbeat.receivedAt.After(t.get(shard.Leader).receivedAt)
	})
}

// isFollowing reports whether a current heartbeat of the node at peerAddress names the leader of shard.
func (t *heartbeatTable) isFollowing(shard *clusterstate.Shard, peerAddress string, now time.Time) bool {
	heartbeat := t.get(peerAddress)
	report := heartbeat.Replica
	return report != nil && report.Leader == shard.Leader && report.Term == shard.Term &&
		now.Sub(heartbeat.receivedAt) <= api.FollowerHeartbeatInterval+heartbeatMargin
}
