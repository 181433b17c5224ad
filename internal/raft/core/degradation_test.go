package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/raft/degradation"
)

const (
	degradedMessage  = "the replica is degraded"
	detectionTimeout = 7 * time.Second
	recoveryTimeout  = 15 * time.Second
)

// resources are the properties of a server that only degradation.Monitor notices.
type resources struct {
	// linkDelay and lostSegmentPercent apply to both directions.
	linkDelay          time.Duration
	lostSegmentPercent int
	// usage has grown by usagePerSecond until measuredAt.
	usage, usagePerSecond degradation.Usage
	measuredAt            time.Duration
}

func (v *server) measureUsage() degradation.Usage {
	millis := (v.simulation.now - v.measuredAt).Milliseconds()
	if v.ownLoad.IsSaturated {
		v.usagePerSecond = makeUsage(1)
	}
	v.usage.CPUMicros += v.usagePerSecond.CPUMicros * millis / 1000
	v.usage.DiskBytes += v.usagePerSecond.DiskBytes * millis / 1000
	v.usage.NetworkBytes += v.usagePerSecond.NetworkBytes * millis / 1000
	v.measuredAt = v.simulation.now
	return v.usage
}

func (c *simulatedStream) countSegment() {
	c.segments.Sent++
	if percent := c.owner.lostSegmentPercent + c.peer.owner.lostSegmentPercent; percent > 0 && c.owner.simulation.drawChance(percent) {
		c.segments.Lost++
	}
}

func (c *simulatedStream) TakeSegmentCounts() (counts degradation.SegmentCounts) {
	counts, c.segments = c.segments, degradation.SegmentCounts{}
	return counts
}

// degradations are below the limits of a stall.
var degradations = map[Cause]func(v *server, duration time.Duration){
	CauseSlowDisk: func(v *server, duration time.Duration) {
		v.minDiskDelay = 60 * time.Millisecond
		v.simulation.schedule(nil, duration, func() { v.minDiskDelay = 0 })
	},
	CauseSlowLink: func(v *server, duration time.Duration) {
		v.linkDelay = 30 * time.Millisecond
		v.simulation.schedule(nil, duration, func() { v.linkDelay = 0 })
	},
	CausePacketLoss: func(v *server, duration time.Duration) {
		v.lostSegmentPercent = 3
		v.simulation.schedule(nil, duration, func() { v.lostSegmentPercent = 0 })
	},
}

// throttle lets v run for a tenth of each tick.
func (v *server) throttle(duration time.Duration) {
	for delay := time.Duration(0); delay < duration; delay += TickInterval {
		v.simulation.schedule(nil, delay, func() { v.simulation.pause(v, TickInterval*9/10) })
	}
}

func runDegradationScenario(t *testing.T, run func(t *testing.T, s scenario, cause Cause)) {
	for cause := range degradations {
		t.Run(string(cause), func(t *testing.T) { runScenario(t, func(t *testing.T, s scenario) { run(t, s, cause) }) })
	}
}

func (v *server) getDegradation() Cause { return Cause(v.process.node.GetStatus().Degradation) }

func makeUsage(factor int64) degradation.Usage {
	return degradation.Usage{CPUMicros: factor * 1_000_000, DiskBytes: factor * 50 << 20, NetworkBytes: factor * 50 << 20}
}

func TestDegradedLeaderHandsOverAndRecoversWithoutRequests(t *testing.T) {
	runDegradationScenario(t, func(t *testing.T, s scenario, cause Cause) {
		endsAt := s.now + 30*time.Second
		degradations[cause](s.leader, endsAt-s.now)
		s.waitForSuccessor(detectionTimeout, cause)
		s.requestInterval = 0
		s.requireNoElection(endsAt - s.now)
		require.Equal(t, cause, s.leader.getDegradation())
		s.requireNoElection(recoveryTimeout)
		require.Empty(t, s.leader.getDegradation())
		require.Equal(t, 1, s.counts[degradedMessage])
		s.runFor(10 * time.Second)
		for _, v := range s.listOthers() {
			require.False(t, v.process.node.degradation.isSampling)
			for _, member := range v.process.node.GetStatus().Members {
				require.False(t, member.IsDegraded)
			}
		}
	})
}

func TestDegradedFollowerIsTheLastChoiceAsLeader(t *testing.T) {
	runDegradationScenario(t, func(t *testing.T, s scenario, cause Cause) {
		degradations[cause](s.first, 15*time.Second)
		s.requireNoElection(detectionTimeout)
		require.Equal(t, cause, s.first.getDegradation())
		s.requestInterval = 0
		s.runFor(time.Second)
		s.leader.process.requestTransfer(TransferRequest{Cause: CauseTransfer}, func(error) {})
		s.waitUntil(time.Second, "the healthy follower serves", s.second.isServing)
		s.runFor(time.Second)
		s.second.process.requestTransfer(TransferRequest{Cause: CauseTransfer}, func(error) {})
		s.runFor(time.Second)
		s.leader.kill(0)
		s.waitUntil(time.Second, "the healthy follower wins the election", s.second.isServing)
		require.Len(t, s.leaders, 4)
		require.Equal(t, 1, s.counts[degradedMessage])
	})
}

func TestSharedOrBriefFaultDegradesNoReplica(t *testing.T) {
	runDegradationScenario(t, func(t *testing.T, s scenario, cause Cause) {
		for range 3 {
			degradations[cause](s.leader, 1500*time.Millisecond)
			s.requireNoElection(7 * time.Second)
		}
		for _, v := range s.listOthers() {
			degradations[cause](v, 20*time.Second)
		}
		s.requireNoElection(25 * time.Second)
		require.Zero(t, s.counts[degradedMessage])
	})
}

func TestLeaderIsDegradedOnlyIfItsLoadIsNotTheCause(t *testing.T) {
	runDegradationScenario(t, func(_ *testing.T, s scenario, cause Cause) {
		s.leader.usagePerSecond = makeUsage(2)
		s.runFor(10 * time.Second)
		degradations[cause](s.leader, 25*time.Second)
		s.requireNoElection(15 * time.Second)
		s.leader.usagePerSecond = makeUsage(1)
		s.waitForSuccessor(detectionTimeout, cause)
	})
}

func TestOnlyAHigherLoadExplainsASevereDelay(t *testing.T) {
	runScenario(t, func(_ *testing.T, s scenario) {
		s.leader.usagePerSecond = makeUsage(1)
		s.runFor(10 * time.Second)
		s.leader.minDiskDelay, s.leader.usagePerSecond = 200*time.Millisecond, makeUsage(2)
		s.requireNoElection(15 * time.Second)
		s.leader.usagePerSecond = makeUsage(1)
		s.waitForSuccessor(detectionTimeout, CauseSlowDisk)
	})
}

// The controllers move leaders by CPU time, which also delays log writes and pings.
func TestLackOfCPUTimeDegradesNoReplica(t *testing.T) {
	for name, inject := range map[string]func(s scenario, v *server){
		"late ticks":   func(s scenario, v *server) { s.starve(v, 20*time.Second) },
		"late samples": func(_ scenario, v *server) { v.throttle(20 * time.Second) },
	} {
		for _, isLeader := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/leader=", isLeader), func(t *testing.T) {
				runScenario(t, func(t *testing.T, s scenario) {
					inject(s, map[bool]*server{false: s.first, true: s.leader}[isLeader])
					s.requireNoElection(20 * time.Second)
					require.Zero(t, s.counts[degradedMessage])
				})
			})
		}
	}
}

func TestLoadThatItsPeersShareDoesNotExplainTheDelayOfAFollower(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		s.first.usagePerSecond = makeUsage(1)
		degradations[CauseSlowDisk](s.first, 2*detectionTimeout)
		s.requireNoElection(detectionTimeout)
		require.Empty(t, s.first.getDegradation())
		s.leader.usagePerSecond, s.second.usagePerSecond = makeUsage(2), makeUsage(1)
		s.requireNoElection(detectionTimeout)
		require.Equal(t, CauseSlowDisk, s.first.getDegradation())
	})
}

func TestFaultThatFollowsTheLeadershipCausesOneTransfer(t *testing.T) {
	runScenario(t, func(_ *testing.T, s scenario) {
		s.leader.minDiskDelay = 60 * time.Millisecond
		s.waitForSuccessor(detectionTimeout, CauseSlowDisk)
		s.findLeader().minDiskDelay, s.leader.minDiskDelay = s.leader.minDiskDelay, 0
		s.requireNoElection(time.Minute)
	})
}

// TestSimulationWithDegradedMachines lets the other faults meet the pings, the empty writes and the transfers.
func TestSimulationWithDegradedMachines(t *testing.T) {
	var extraFaults []fault
	for _, inject := range []func(*server, time.Duration){
		degradations[CauseSlowDisk], degradations[CauseSlowLink], degradations[CausePacketLoss], (*server).throttle,
	} {
		extraFaults = append(extraFaults, fault{"degradation", func(f *faultInjector, v *server, duration time.Duration) {
			inject(v, 5*time.Second+4*duration)
			f.runFor(3 * time.Second)
		}})
	}
	runSchedules(t, *scheduleCount/4, func(t testing.TB, seed uint64) *simulation { return runSchedule(t, seed, extraFaults...) },
		degradedMessage, "the replica is no longer degraded")
}
