package node

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/backoff"
	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/redis/topology"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/shard"
)

const (
	clockProbeInterval = 30 * time.Second
	stepCheckInterval  = time.Second
	// minClockStep is the step of the wall clock that causes a comparison at once.
	minClockStep = time.Millisecond
	// minRequestedProbeInterval bounds the load of a clock that drifts fast.
	minRequestedProbeInterval = 20 * time.Millisecond
	openProbeTimeout          = 100 * time.Millisecond
	// requestedProbeTimeout ends a leader's check within shard.MaxHold.
	requestedProbeTimeout = 400 * time.Millisecond
	clockProbeTimeout     = 2 * time.Second
	// maxClockOffset is the offset above which a node warns.
	maxClockOffset = 100 * time.Millisecond
)

// clockMonitor compares the node's clock with those of its shard and of the next one. That links all shards at a constant cost for each node.
// It gives the commit timestamps and expiry the time of the majority of the machines. See docs/design/clocks.md.
type clockMonitor struct {
	endpoint *transport.Endpoint
	view     *topology.View
	physical *hlc.PhysicalClock
	getShard func() *shard.Shard
	logger   *slog.Logger
	// initialMembers are the replicas of the shard at its opening. They stand in for a view that lacks the shard.
	initialMembers atomic.Pointer[[]string]
	// offsetNanos is positive if this node's wall clock is ahead.
	offsetNanos atomic.Int64
	// isInDispute is set on all replicas from a leader's dispute until a majority of the machines agrees. It outlasts the leader term,
	// so that a replica that restarts meanwhile does not adopt a time that may be wrong.
	isInDispute atomic.Bool

	// mutex serializes the decisions of concurrent comparisons.
	mutex sync.Mutex
	// decidedStartedAt is the uptime at which the comparison of the last decision started.
	decidedStartedAt time.Duration
}

func (m *clockMonitor) getOffset() time.Duration { return time.Duration(m.offsetNanos.Load()) }

// runComparisons compares the clocks periodically, after each step of the wall clock and on request, until ctx ends.
func (m *clockMonitor) runComparisons(ctx context.Context) {
	defer m.handleProbes().Remove()
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	goroutines.Go(func() { m.runRequestedComparisons(ctx) })
	checkedOrigin := m.physical.ReadWallOrigin()
	var probeDueAt time.Time
	delays := backoff.Exponential{Min: stepCheckInterval / 2, Max: clockProbeInterval}
	for clock.Sleep(ctx, clock.AlignPeriod(stepCheckInterval)) == nil {
		origin := m.physical.ReadWallOrigin()
		if origin.GetDurationSince(checkedOrigin).Abs() >= minClockStep {
			// The step may have changed the majority of the nodes that list this one.
			goroutines.Go(func() { m.notifyVoters(ctx, reportClockStep, m.listVoters(-1)) })
		} else if m.hasAgreedTime() && time.Now().Before(probeDueAt) {
			continue
		}
		checkedOrigin, probeDueAt = origin, time.Now().Add(delays.DrawDelay())
		if m.compareClocks(ctx, m.listVoters(1), clockProbeTimeout, nil) {
			probeDueAt = time.Now().Add(clockProbeInterval)
			delays.Reset()
		}
		m.reportDispute(ctx, &goroutines)
	}
}

// runRequestedComparisons has a goroutine of its own, because a periodic comparison may be waiting for a silent peer.
func (m *clockMonitor) runRequestedComparisons(ctx context.Context) {
	var requests sync.WaitGroup
	defer requests.Wait()
	for {
		select {
		case <-ctx.Done():
			return
		case <-m.physical.GetComparisonRequests():
		}
		m.beginQuorumRoundIfChecking()
		voters := m.listVoters(1)
		if addresses := m.physical.TakeDifferingPeers(); len(addresses) > 0 {
			differing := slices.DeleteFunc(slices.Clone(voters), func(voter clockVoter) bool { return !slices.Contains(addresses, voter.address) })
			requests.Go(func() { m.notifyVoters(ctx, reportClockStep, differing) })
		}
		m.compareClocks(ctx, voters, requestedProbeTimeout, nil)
		m.reportDispute(ctx, &requests)
		_ = clock.Sleep(ctx, minRequestedProbeInterval) // The next iteration finds the end of ctx.
	}
}

func (m *clockMonitor) hasAgreedTime() bool { return m.physical.IsConfirmed() && !m.isInDispute.Load() }

// reportDispute tells the other replicas if this leader's clock is disputed.
func (m *clockMonitor) reportDispute(ctx context.Context, goroutines *sync.WaitGroup) {
	if m.physical.GetVerdict() == hlc.Disputed {
		replicas := slices.DeleteFunc(m.listVoters(1), func(voter clockVoter) bool { return !voter.isReplica })
		goroutines.Go(func() { m.notifyVoters(ctx, reportClockDispute, replicas) })
	}
}

// beginQuorumRoundIfChecking gets the followers' times without waiting for the next heartbeat.
func (m *clockMonitor) beginQuorumRoundIfChecking() {
	hosted := m.getShard()
	if hosted == nil || m.physical.GetVerdict() != hlc.Checking {
		return
	}
	if leader, startedAt := hosted.GetLeader(), m.physical.ReadUptime(); leader != nil {
		leader.Confirm(func(isConfirmed bool) {
			if isConfirmed {
				m.physical.RecordQuorumRound(startedAt)
			}
		})
	}
}

// compareClocks decides as soon as a majority agrees, and again when all peers have answered or timeout has passed.
// It returns earlier once isDone, which may be nil, holds.
func (m *clockMonitor) compareClocks(ctx context.Context, voters []clockVoter, timeout time.Duration, isDone func() bool) (isAgreed bool) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	m.physical.FollowWallClock()
	startedAt, wasConfirmed := m.physical.ReadUptime(), m.physical.IsConfirmed()
	c := &clockComparison{voters: voters, ownAddress: m.endpoint.GetAddress(), wallAnswers: clockAnswers{}, confirmedAnswers: clockAnswers{}}
	for probe := range m.probePeers(ctx, voters, wasConfirmed) {
		if probe.wall.Time != 0 {
			c.wallAnswers[probe.address] = probe.wall
		}
		if probe.confirmed.Time != 0 {
			c.confirmedAnswers[probe.address] = probe.confirmed
		}
		m.applyComparison(c, startedAt, false)
		if probe.isReplica && probe.confirmed.Time != 0 {
			m.physical.RecordAnswer(probe.address, probe.confirmed)
		} else if probe.isReplica && probe.wall.Time != 0 && !m.hasAgreedTime() {
			m.physical.RecordAnswer(probe.address, probe.wall) // Neither replica has an agreed time.
		}
		if isDone != nil && isDone() {
			return false
		}
	}
	wallOrigin := m.physical.ReadWallOrigin()
	m.offsetNanos.Store(int64(wallOrigin.GetDurationSince(c.wallAnswers.findMedian(wallOrigin))))
	return m.applyComparison(c, startedAt, true)
}

// applyComparison acts on an incomplete comparison only if a majority agrees.
func (m *clockMonitor) applyComparison(c *clockComparison, startedAt time.Duration, isComplete bool) (isAgreed bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if startedAt < m.decidedStartedAt {
		return false // The answers may precede a stop of the clock that the later comparison has corrected.
	}
	c.isConfirmed, c.ownOrigin, c.wallOrigin = m.physical.IsConfirmed(), m.physical.GetOrigin(), m.physical.ReadWallOrigin()
	origin, isAgreed := c.chooseOrigin()
	if !isAgreed && !isComplete {
		return false
	}
	if origin != 0 {
		m.decidedStartedAt = startedAt
		m.physical.Synchronize(origin)
		if correction := origin.GetDurationSince(c.ownOrigin); c.isConfirmed && correction.Abs() > hlc.MaxDisagreement {
			m.logger.Warn("corrected the clock to the time of most machines", "correction", correction.String())
		}
	}
	wasDisputed := m.physical.GetVerdict() == hlc.Disputed
	if m.physical.FinishComparison(startedAt, isAgreed); !wasDisputed && m.physical.GetVerdict() == hlc.Disputed {
		m.logger.Warn(disputedClockWarning)
	}
	if isAgreed || m.physical.GetVerdict() == hlc.Disputed {
		m.isInDispute.Store(!isAgreed)
	}
	return isAgreed
}

// synchronizeBeforeOpen gives a replica the time of its shard. A silent peer delays it only briefly.
func (m *clockMonitor) synchronizeBeforeOpen(members []string) {
	m.initialMembers.Store(&members)
	m.compareClocks(context.Background(), m.listVoters(1), openProbeTimeout, nil)
}

// confirmBeforeLeading has nothing to do if the response that has committed the leader's first entry had an agreeing time.
func (m *clockMonitor) confirmBeforeLeading() {
	isUsable := func() bool { return m.physical.IsConfirmed() && m.physical.GetVerdict() != hlc.Checking }
	if isUsable() {
		return
	}
	m.physical.RecordQuorumRound(m.physical.ReadUptime())
	m.compareClocks(context.Background(), m.listVoters(1), maxRoundTrip, isUsable)
	if !m.physical.IsConfirmed() {
		m.logger.Warn("leading with a clock that no majority has confirmed")
	}
}

// listVoters returns the replicas of this node's shard and of the next one if direction is 1, or of the previous one if it is -1.
// A spare, which answers TIME too, gets those of the first shard.
func (m *clockMonitor) listVoters(direction int) []clockVoter {
	self, ids := m.view.GetSelf(), m.view.ListShardIDs()
	listPeers := func(id api.ShardID) []string {
		shard, _ := m.view.GetShard(id)
		return shard.ListPeers()
	}
	var replicas, others []string
	if members := m.initialMembers.Load(); self.Shard != nil && slices.Contains(ids, *self.Shard) {
		replicas, others = listPeers(*self.Shard), listPeers(ids[(slices.Index(ids, *self.Shard)+len(ids)+direction)%len(ids)])
	} else if members != nil && (self.Shard != nil || m.getShard() != nil || len(ids) == 0) {
		replicas = *members
	} else if len(ids) > 0 {
		others = listPeers(ids[0])
	}
	var voters []clockVoter
	for _, address := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(replicas, others)))) {
		node, _ := m.view.GetNode(address)
		voters = append(voters, clockVoter{address, m.view.GetMachine(address), node.Zone, slices.Contains(replicas, address)})
	}
	return voters
}

const disputedClockWarning = "the clocks of the shard's replicas disagree and no majority of the machines decides, " +
	"so the shard refuses relative TTLs, ONCE and TIME; synchronize the clocks or start the missing nodes"

// describeNode adds the warnings of the clock and the archive to describeProcess.
func (h *shardHost) describeNode() api.ProcessReport {
	report := h.describeProcess()
	if h.clocks.getOffset().Abs() > maxClockOffset {
		report.Warnings = append(report.Warnings, fmt.Sprintf(
			"the clock differs from those of other nodes by over %s, so expiry and restores to a time depend on the other clocks; synchronize it", maxClockOffset))
	}
	if h.clocks.physical.GetVerdict() == hlc.Disputed {
		report.Warnings = append(report.Warnings, disputedClockWarning)
	}
	if hosted := h.current.Load(); hosted != nil {
		report.Warnings = append(report.Warnings, hosted.archiver.ListWarnings()...)
	}
	return report
}
