package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/backoff"
	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/redis/topology"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	clockProbeInterval = 30 * time.Second
	stepCheckInterval  = time.Second
	// minClockStep is the step of the wall clock that causes a probe at once.
	minClockStep      = time.Millisecond
	openProbeTimeout  = 100 * time.Millisecond
	clockProbeTimeout = 2 * time.Second
	// A probe with a round trip above preciseRoundTrip is repeated up to maxProbeCount times, and above maxRoundTrip it gives no answer.
	preciseRoundTrip = time.Millisecond
	maxRoundTrip     = 500 * time.Millisecond
	maxProbeCount    = 3
	// maxClockOffset is the offset above which a node warns.
	maxClockOffset = 100 * time.Millisecond
)

type clockMethod = transport.Method[api.Empty, hlc.Timestamp]

const (
	readWallClock = clockMethod("node.read_wall_clock")
	// readConfirmedClock fails on release 0.5.0, which then counts as unconfirmed.
	readConfirmedClock = clockMethod("node.read_confirmed_clock")
	// reportClockStep makes the receiver probe within stepCheckInterval.
	reportClockStep = transport.Method[api.Empty, api.Empty]("node.report_clock_step")
)

// clockMonitor compares the node's wall clock with those of its shard and of the next one. That links all shards at a constant cost for each node.
// It gives the commit timestamps and expiry the time of the majority of the machines, so that one wrong clock does not reach them.
type clockMonitor struct {
	endpoint *transport.Endpoint
	view     *topology.View
	physical *hlc.PhysicalClock
	// initialMembers are the replicas of the shard at its opening. They stand in for a view that lacks the shard.
	initialMembers atomic.Pointer[[]string]
	// offsetNanos is positive if this node is ahead.
	offsetNanos atomic.Int64
	// hasPeerStepped is set by reportClockStep, and cleared by the next probe.
	hasPeerStepped atomic.Bool
}

func (m *clockMonitor) getOffset() time.Duration { return time.Duration(m.offsetNanos.Load()) }

func (m *clockMonitor) measureOffsets(ctx context.Context) {
	defer readWallClock.Handle(m.endpoint, func(context.Context, api.Empty) (hlc.Timestamp, error) { return hlc.ReadWallClock(), nil })()
	defer readConfirmedClock.Handle(m.endpoint, m.serveConfirmedClock)()
	defer reportClockStep.Handle(m.endpoint, func(context.Context, api.Empty) (api.Empty, error) {
		m.hasPeerStepped.Store(true)
		return api.Empty{}, nil
	})()
	var reports sync.WaitGroup
	defer reports.Wait()
	checkedOrigin := m.physical.ReadWallOrigin()
	var probeDueAt time.Time
	delays := backoff.Exponential{Min: stepCheckInterval / 2, Max: clockProbeInterval}
	for clock.Sleep(ctx, clock.AlignPeriod(stepCheckInterval)) == nil {
		origin := m.physical.ReadWallOrigin()
		hasStepped, hasPeerStepped := origin.GetDurationSince(checkedOrigin).Abs() >= minClockStep, m.hasPeerStepped.Swap(false)
		if hasStepped {
			reports.Go(func() { m.reportStep(ctx) })
		} else if m.physical.IsConfirmed() && !hasPeerStepped && time.Now().Before(probeDueAt) {
			continue
		}
		checkedOrigin, probeDueAt = origin, time.Now().Add(delays.DrawDelay())
		if m.synchronizeWithPeers(ctx, m.listNodes(), clockProbeTimeout) {
			probeDueAt = time.Now().Add(clockProbeInterval)
			delays.Reset()
		}
	}
}

// reportStep calls the nodes that probe this one, because its step may have changed their majority. A lost call delays that by clockProbeInterval.
func (m *clockMonitor) reportStep(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, clockProbeTimeout)
	defer cancel()
	peers := m.excludeSelf(m.listReplicas(-1))
	concurrent.Collect(peers, len(peers)+1, func(address string) (api.Empty, error) {
		return reportClockStep.Call(ctx, m.endpoint, address, api.Empty{})
	})
}

func (m *clockMonitor) excludeSelf(nodes []string) []string {
	return slices.DeleteFunc(slices.Clone(nodes), func(address string) bool { return address == m.endpoint.GetAddress() })
}

func (m *clockMonitor) serveConfirmedClock(context.Context, api.Empty) (hlc.Timestamp, error) {
	if reading := m.physical.ReadState(); reading.IsConfirmed {
		return reading.Time, nil
	}
	return 0, errors.New("the clock of this node is unconfirmed")
}

// synchronizeWithPeers leaves the physical clock unchanged unless the answers of nodes, which may include this one, show which time is right.
// Without a majority, an unconfirmed clock takes the time of the peers that a majority has confirmed earlier.
func (m *clockMonitor) synchronizeWithPeers(ctx context.Context, nodes []string, timeout time.Duration) (hasMajority bool) {
	if len(nodes) == 0 {
		return false
	}
	origin, ownAddress := m.physical.ReadWallOrigin(), m.endpoint.GetAddress()
	peers := m.excludeSelf(nodes)
	var confirmedAnswers clockAnswers
	var probes sync.WaitGroup
	if !m.physical.IsConfirmed() {
		probes.Go(func() { confirmedAnswers = m.probePeers(ctx, readConfirmedClock, peers, timeout) })
	}
	answers := m.probePeers(ctx, readWallClock, peers, timeout)
	probes.Wait()
	m.offsetNanos.Store(int64(answers.findMedianOffset()))
	if m.physical.ReadWallOrigin().GetDurationSince(origin).Abs() >= minClockStep {
		return false
	}
	var presentOffset time.Duration
	if m.physical.IsConfirmed() {
		presentOffset = origin.GetDurationSince(m.physical.GetOrigin())
	}
	offsets := answers.selectNearestOffsets(presentOffset) // So the delay of an answer does not move a confirmed clock.
	offsets[ownAddress] = 0
	offset, hasMajority := m.groupByMachine(offsets, peers).findMajorityOffset()
	if hasMajority = hasMajority || len(peers) == 0; hasMajority {
		m.physical.Synchronize(origin.AddDuration(-offset))
	} else if len(confirmedAnswers) > 0 && !m.physical.IsConfirmed() {
		m.physical.Synchronize(origin.AddDuration(-confirmedAnswers.findMedianOffset()))
	}
	return hasMajority
}

// groupByMachine gives each node a vote of its own if all peers are on the machine of this one.
func (m *clockMonitor) groupByMachine(offsets map[string]time.Duration, peers []string) clockVotes {
	ownMachine := m.view.GetMachine(m.endpoint.GetAddress())
	hasOtherMachine := slices.ContainsFunc(peers, func(address string) bool { return m.view.GetMachine(address) != ownMachine })
	votes := clockVotes{}
	for voter, offset := range offsets {
		if hasOtherMachine {
			voter = m.view.GetMachine(voter)
		}
		votes[voter] = append(votes[voter], offset)
	}
	return votes
}

// synchronizeBeforeOpen gives a replica the time of its shard. A silent peer delays it only briefly.
func (m *clockMonitor) synchronizeBeforeOpen(members []string) {
	m.initialMembers.Store(&members)
	m.synchronizeWithPeers(context.Background(), members, openProbeTimeout)
}

// confirmBeforeLeading usually spares the archive an inexact interval, because a majority of the shard has just answered.
func (m *clockMonitor) confirmBeforeLeading(logger *slog.Logger) {
	if !m.physical.IsConfirmed() {
		m.synchronizeWithPeers(context.Background(), m.listNodes(), maxRoundTrip)
	}
	if !m.physical.IsConfirmed() {
		logger.Warn("leading with a clock that no majority has confirmed")
	}
}

// listNodes returns the replicas of this node's shard and of the next one.
func (m *clockMonitor) listNodes() []string { return m.listReplicas(1) }

// listReplicas returns those of this node's shard and of the next one if direction is 1, or of the previous one if it is -1.
// A spare, which answers TIME too, gets those of the first shard.
func (m *clockMonitor) listReplicas(direction int) (addresses []string) {
	self, ids := m.view.GetSelf(), m.view.ListShardIDs()
	if self.Shard == nil || !slices.Contains(ids, *self.Shard) {
		if members := m.initialMembers.Load(); members != nil && !m.physical.IsConfirmed() {
			return *members
		} else if self.Shard == nil && len(ids) > 0 {
			shard, _ := m.view.GetShard(slices.Min(ids))
			return shard.ListPeers()
		}
		return nil
	}
	slices.Sort(ids)
	for _, id := range slices.Compact([]api.ShardID{*self.Shard, ids[(slices.Index(ids, *self.Shard)+len(ids)+direction)%len(ids)]}) {
		shard, _ := m.view.GetShard(id)
		addresses = append(addresses, shard.ListPeers()...)
	}
	return addresses
}

func (m *clockMonitor) probePeers(ctx context.Context, method clockMethod, peers []string, timeout time.Duration) clockAnswers {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return concurrent.Collect(peers, len(peers)+1, func(address string) (offsetRange, error) { return m.probePeer(ctx, method, address) })
}

// probePeer returns the answer with the shortest round trip.
func (m *clockMonitor) probePeer(ctx context.Context, method clockMethod, address string) (best offsetRange, _ error) {
	bestRoundTrip := maxRoundTrip
	for count := 0; count < maxProbeCount && bestRoundTrip > preciseRoundTrip; count++ {
		sentAt := hlc.ReadWallClock()
		remote, err := method.Call(ctx, m.endpoint, address, api.Empty{})
		if err != nil {
			break
		}
		answer := offsetRange{sentAt.GetDurationSince(remote), hlc.ReadWallClock().GetDurationSince(remote)}
		if roundTrip := (answer.highest - answer.lowest).Abs(); roundTrip < bestRoundTrip {
			best, bestRoundTrip = answer, roundTrip
		}
	}
	if bestRoundTrip == maxRoundTrip {
		return best, fmt.Errorf("%s did not answer within %s", address, maxRoundTrip)
	}
	return best, nil
}

// describeNode adds the warnings of the clock and the archive to describeProcess.
func (h *shardHost) describeNode() api.ProcessReport {
	report := h.describeProcess()
	if h.clocks.getOffset().Abs() > maxClockOffset {
		report.Warnings = append(report.Warnings, fmt.Sprintf(
			"the clock differs from those of other nodes by over %s, so expiry and restores to a time depend on the other clocks; synchronize it", maxClockOffset))
	}
	if hosted := h.current.Load(); hosted != nil {
		report.Warnings = append(report.Warnings, hosted.archiver.ListWarnings()...)
	}
	return report
}
