package node

import (
	"context"
	"fmt"
	"slices"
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
	// maxClockOffset is the offset above which a node warns.
	maxClockOffset = 100 * time.Millisecond
)

const readWallClock = transport.Method[api.Empty, hlc.Timestamp]("node.read_wall_clock")

// clockMonitor compares the node's wall clock with those of its shard and of the next one. That links all shards at a constant cost for each node.
// It gives the commit timestamps the time of the majority, so that one wrong clock does not reach them.
type clockMonitor struct {
	endpoint *transport.Endpoint
	view     *topology.View
	physical *hlc.PhysicalClock
	// offsetNanos is positive if this node is ahead.
	offsetNanos atomic.Int64
}

func (m *clockMonitor) getOffset() time.Duration { return time.Duration(m.offsetNanos.Load()) }

func (m *clockMonitor) measureOffsets(ctx context.Context) {
	defer readWallClock.Handle(m.endpoint, func(context.Context, api.Empty) (hlc.Timestamp, error) { return hlc.ReadWallClock(), nil })()
	var checkedOrigin hlc.Timestamp
	var probeDueAt time.Time
	delays := backoff.Exponential{Min: stepCheckInterval / 2, Max: clockProbeInterval}
	for clock.Sleep(ctx, clock.AlignPeriod(stepCheckInterval)) == nil {
		origin := m.physical.ReadWallOrigin()
		if origin.GetDurationSince(checkedOrigin).Abs() < minClockStep && time.Now().Before(probeDueAt) {
			continue
		}
		checkedOrigin, probeDueAt = origin, time.Now().Add(delays.DrawDelay())
		if m.synchronizeWithPeers(ctx, m.listPeers()) {
			probeDueAt = time.Now().Add(clockProbeInterval)
			delays.Reset()
		}
	}
}

// synchronizeWithPeers leaves the physical clock unchanged unless the answers show which time is right.
func (m *clockMonitor) synchronizeWithPeers(ctx context.Context, peers []string) (isSynchronized bool) {
	origin := m.physical.ReadWallOrigin()
	var offsets []time.Duration
	for _, offset := range concurrent.Collect(peers, len(peers)+1, func(address string) (time.Duration, error) { return m.probePeer(ctx, address) }) {
		offsets = append(offsets, *offset)
	}
	m.offsetNanos.Store(int64(findMedianOffset(offsets)))
	isTie := len(offsets) == 1 && offsets[0].Abs() > maxClockOffset
	if len(offsets) == 0 || isTie || m.physical.ReadWallOrigin().GetDurationSince(origin).Abs() >= minClockStep {
		return false
	}
	m.physical.Synchronize(origin.AddDuration(-findMedianOffset(append(offsets, 0))))
	return true
}

// synchronizeBeforeOpen keeps a replica that starts with a wrong clock from leading with it. A silent peer delays it only briefly.
func (m *clockMonitor) synchronizeBeforeOpen(members []string) {
	ctx, cancel := context.WithTimeout(context.Background(), openProbeTimeout)
	defer cancel()
	m.synchronizeWithPeers(ctx, slices.DeleteFunc(slices.Clone(members), func(address string) bool { return address == m.endpoint.GetAddress() }))
}

func (m *clockMonitor) listPeers() (addresses []string) {
	self, ids := m.view.GetSelf(), m.view.ListShardIDs()
	if self.Shard == nil || len(ids) == 0 {
		return nil
	}
	slices.Sort(ids)
	for _, id := range slices.Compact([]api.ShardID{*self.Shard, ids[(slices.Index(ids, *self.Shard)+1)%len(ids)]}) {
		shard, _ := m.view.GetShard(id)
		for _, node := range append(shard.Followers, shard.Primary) {
			if node.PeerAddress != "" && node.PeerAddress != self.PeerAddress {
				addresses = append(addresses, node.PeerAddress)
			}
		}
	}
	return addresses
}

// probePeer returns the smallest offset that explains the answer, so a slow call never causes a warning.
func (m *clockMonitor) probePeer(ctx context.Context, address string) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, clockProbeTimeout)
	defer cancel()
	sentAt := hlc.ReadWallClock()
	remote, err := readWallClock.Call(ctx, m.endpoint, address, api.Empty{})
	return min(max(remote, sentAt), hlc.ReadWallClock()).GetDurationSince(remote), err
}

// findMedianOffset takes the smaller of two middle values, so that a node is not blamed for the clock of one peer.
func findMedianOffset(offsets []time.Duration) time.Duration {
	if len(offsets) == 0 {
		return 0
	}
	slices.Sort(offsets)
	return min(max(0, offsets[(len(offsets)-1)/2]), offsets[len(offsets)/2])
}

// describeNode adds the warnings of the clock and the archive to describeProcess.
func (h *shardHost) describeNode() api.ProcessReport {
	report := h.describeProcess()
	if h.clocks.getOffset().Abs() > maxClockOffset {
		report.Warnings = append(report.Warnings, fmt.Sprintf(
			"the clock differs from those of other nodes by over %s, so expiry and restores to a time are inexact; synchronize it", maxClockOffset))
	}
	if hosted := h.current.Load(); hosted != nil {
		report.Warnings = append(report.Warnings, hosted.archiver.ListWarnings()...)
	}
	return report
}
