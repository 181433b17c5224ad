package simulation

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

const (
	earlyExpiry, lateExpiry = "expired early", "expired late"
	disputeEvent            = "a shard refuses a TTL while its clocks disagree"
	lockTTL                 = 4 * time.Second
	// lockTolerance covers an accepted disagreement of the leader that stores a lock, and of the one that expires it.
	lockTolerance = 2*hlc.MaxDisagreement + 100*time.Millisecond
)

// timedLock is a key with lockTTL, or a ONCE token with that TTL, whose first acquisition was acknowledged.
type timedLock struct {
	slot                   slot.ID
	key                    string
	isToken                bool
	sentAt, acknowledgedAt time.Time
}

// wrongZone holds the clocks of the one zone whose clocks are wrong.
var wrongZone struct {
	index      int
	nodes      []*member
	wallOffset time.Duration
	skews      []clock.Skew
	// isBusy keeps the faults of the clocks apart, so that the monotonic clock never goes back.
	isBusy bool
	// lastStop is the latest of skews that has stopped the clocks.
	lastStop clock.Skew
	// mayBeDisputed is set once a zone with right clocks has been down, after which keys may expire late.
	mayBeDisputed bool
}

var timedLocks []*timedLock

func init() {
	useOnlyLocks := func(s *settings) {
		s.activities, s.flushes, s.locateNode = []activity{(*workload).useTimedLock}, false, locateNodeInZone
		s.breakpointShare, s.thinkTime = 0, 150*time.Millisecond
		wrongZone.index = simulator.Choose(0, 1, 2)
	}
	registerFeature(feature{
		name: "clocks",
		profiles: map[string]func(*settings){
			"wrong clocks": func(s *settings) {
				useOnlyLocks(s)
				s.faults = []fault{
					{"clock stop", (*injector).stopClocks}, {"clock drift", (*injector).driftClocks}, {"monotonic jump", (*injector).jumpClocks},
					{"wrong zone", (*injector).isolateWrongZone}, {"wrong leaders", (*injector).moveLeadersToWrongZone},
					{"kill in the wrong zone", (*injector).killInWrongZone}, transferFault,
				}
				s.faultInterval, s.scenario = 700*time.Millisecond, func(*schedule) { time.Sleep(3 * faultPhaseDuration) }
			},
			"disputed clocks": func(s *settings) {
				useOnlyLocks(s)
				s.faults, s.migrates, s.scenario = nil, false, (*schedule).stopClocksBesideDeadZone
			},
		},
		addProcesses:    (*cluster).installWrongClocks,
		checkFinalState: (*schedule).checkLongLivedKeys,
		start: func(s *schedule) {
			for _, id := range dataSlots {
				s.executeCommand("SET", findTag("clocks", id)+"lock:long", "1", "EX", "3000")
			}
		},
		ownsKey: func(key string) bool { return strings.Contains(key, "lock:") },
		mutants: []mutant{
			{"a leader compares no clocks", "wrong clocks", "expired", []edit{{"shard/shard.go", "s.readExpiryMillis, s.clock.Source", "s.readExpiryMillis, nil"}}},
			{"a command uses a clock during its check", "wrong clocks", earlyExpiry, []edit{{"shard/clock_check.go", "return verdict != hlc.Checking", "return true"}}},
			{"a disputed clock sets a TTL", "disputed clocks", earlyExpiry, []edit{
				{"shard/clock_check.go", "verdict == hlc.Disputed", "false"},
				{"shard/clock_check.go", "leader.beginExpiryCorrection()", ""}, // It would repair those TTLs.
			}},
			{"two machines are a majority", "wrong clocks", "the time of", []edit{
				{"node/clock_votes.go", "hasEnoughZones && index >= len(machines)/2", "index >= max(len(votes)/2, 1)"},
			}},
		},
	})
}

// locateNodeInZone gives each zone one machine for each shard.
func locateNodeInZone(index int) (machine, zone string) {
	return fmt.Sprint("m", index), fmt.Sprint("z", index%api.ReplicaCount)
}

// setClockShift replaces the readings of all processes. lowerThresholds supplies its body.
func setClockShift(shift func(t time.Time, isWall bool) time.Time) { _ = shift }

// observeConfirmations runs observe in each process that confirms its clock. lowerThresholds supplies its body.
func observeConfirmations(observe func()) { _ = observe }

func (c *cluster) listZoneNodes(zoneIndex int) (nodes []*member) {
	for index := zoneIndex; index < len(c.nodes); index += api.ReplicaCount {
		nodes = append(nodes, c.nodes[index])
	}
	return nodes
}

func (c *cluster) installWrongClocks() {
	wrongZone.nodes = c.listZoneNodes(wrongZone.index)
	observeConfirmations(func() {
		for _, m := range wrongZone.nodes {
			if m.Process == c.GetProcess() {
				m.confirmedProcess = m.Process
			}
		}
	})
	setClockShift(func(t time.Time, isWall bool) time.Time {
		if machine := c.GetProcess().Machine; !slices.ContainsFunc(wrongZone.nodes, func(m *member) bool { return m.Machine == machine }) {
			return t
		}
		if t = t.Add(clock.SumSkews(wrongZone.skews, t)); isWall {
			return t.Add(wrongZone.wallOffset)
		}
		return t
	})
}

// skewClocks returns when the skew is complete.
func (i *injector) skewClocks(duration, amount time.Duration) {
	if wrongZone.isBusy {
		return
	}
	skew := clock.Skew{Start: time.Now(), Duration: duration, Amount: amount}
	i.Logf("the clocks of zone %d gain %v in %v", wrongZone.index, amount, duration)
	wrongZone.skews, wrongZone.isBusy = append(wrongZone.skews, skew), true
	if amount == -duration {
		wrongZone.lastStop = skew
		for _, m := range wrongZone.nodes {
			m.Process.SetStopped(true)
			defer m.Process.SetStopped(false)
		}
	}
	time.Sleep(duration)
	wrongZone.isBusy = false
}

func (i *injector) stopClocks(*member) {
	duration := simulator.ChooseDuration(100*time.Millisecond, 6*time.Second)
	i.skewClocks(duration, -duration)
}

func (i *injector) driftClocks(*member) {
	duration := simulator.ChooseDuration(time.Second, 10*time.Second)
	i.skewClocks(duration, duration/simulator.Choose[time.Duration](10, -10))
}

func (i *injector) jumpClocks(*member) {
	i.skewClocks(0, simulator.ChooseDuration(2*time.Second, 24*time.Hour))
}

// isolateWrongZone steps the wall clocks of the zone while its nodes reach only each other. They must keep the agreed time.
// A process has none before its clock is first confirmed.
func (i *injector) isolateWrongZone(*member) {
	for _, m := range wrongZone.nodes {
		for _, other := range i.listMembers() {
			if !slices.Contains(wrongZone.nodes, other) {
				defer i.Cut(m.Machine, other.Machine)()
				defer i.Cut(other.Machine, m.Machine)()
			}
		}
	}
	m, checker := simulator.Choose(wrongZone.nodes...), newClient(i.cluster, maxClientCount-1)
	process, skewCount, wasBusy := m.confirmedProcess, len(wrongZone.skews), wrongZone.isBusy
	before, wasRead := checker.measureClockOffset(m)
	wrongZone.wallOffset += simulator.Choose(24*time.Hour, -24*time.Hour)
	time.Sleep(simulator.ChooseDuration(time.Second, 6*time.Second))
	after, isRead := checker.measureClockOffset(m)
	isComparable := wasRead && isRead && process == m.Process && !wasBusy && skewCount == len(wrongZone.skews)
	if isComparable && before.Abs() < lockTolerance && after.Abs() > lockTolerance {
		i.fail("the time of the isolated %s is off by %v", m.Name, after)
	}
}

// measureClockOffset returns how far the reply of m to TIME is outside the interval of the request.
func (c *client) measureClockOffset(m *member) (offset time.Duration, isRead bool) {
	conn := c.connectToNode(m)
	if conn == nil {
		return 0, false
	}
	defer c.disconnect(conn)
	sentAt := time.Now()
	replies := c.exchange(conn, []string{"TIME"})
	if len(replies) == 0 || replies[0].Kind != resp.KindArray {
		return 0, false
	}
	seconds, _ := strconv.ParseInt(string(replies[0].Elements[0].Bytes), 10, 64)
	micros, _ := strconv.ParseInt(string(replies[0].Elements[1].Bytes), 10, 64)
	reported := time.Unix(seconds, micros*1000)
	return min(reported.Sub(sentAt), 0) + max(reported.Sub(replies[0].arrivedAt), 0), true
}

func (i *injector) moveLeadersToWrongZone(*member) {
	for _, m := range wrongZone.nodes {
		for _, peer := range i.listPeers(m) {
			i.yieldLeadership(peer, m.peerAddress)
		}
	}
}

func (i *injector) killInWrongZone(*member) {
	m := simulator.Choose(wrongZone.nodes...)
	i.keepDown(m, m.Process.Kill)
}

// stopClocksBesideDeadZone leaves two zones that disagree, of which the wrong one leads. The third then returns and decides.
func (s *schedule) stopClocksBesideDeadZone() {
	s.injector.moveLeadersToWrongZone(nil)
	time.Sleep(time.Second)
	deadNodes := s.listZoneNodes((wrongZone.index + 1) % api.ReplicaCount)
	wrongZone.mayBeDisputed = true
	for _, m := range deadNodes {
		m.downCount++
		m.Process.Kill()
	}
	time.Sleep(time.Second)
	if simulator.WithProbability(0.7) {
		s.injector.skewClocks(3*time.Second, -3*time.Second)
	} else {
		s.injector.jumpClocks(nil)
	}
	time.Sleep(2 * time.Second)
	s.requireWrites()
	for _, m := range deadNodes {
		m.downCount--
	}
	if time.Sleep(lockTTL); !s.events[disputeEvent] {
		s.fail("no shard has refused a TTL while its clocks disagreed")
	}
}

func (l *timedLock) buildCommand() []string {
	if l.isToken {
		return []string{"ONCE", l.key, fmt.Sprint(lockTTL.Seconds()), "INCR", l.key + ":count"}
	}
	return []string{"SET", l.key, "1", "NX", "PX", fmt.Sprint(lockTTL.Milliseconds())}
}

func (w *workload) useTimedLock(c *client, g *group) {
	if len(timedLocks) > 0 && simulator.WithProbability(0.7) {
		c.checkTimedLock(simulator.Choose(timedLocks[max(len(timedLocks)-100, 0):]...))
		return
	}
	l := &timedLock{slot: g.slot, key: fmt.Sprint(findTag("clocks", g.slot), "lock:", w.makeNumber()), isToken: simulator.WithProbability(0.3), sentAt: time.Now()}
	reply := c.exchangeOnSlot(l.slot, l.buildCommand())
	if reply.Kind == resp.KindError {
		if strings.Contains(string(reply.Bytes), "clocks") {
			c.recordEvent(disputeEvent)
		}
		return
	}
	l.acknowledgedAt = time.Now()
	node := c.routes[l.slot]
	c.Logf("%s has acknowledged %s", node.Name, l.key)
	timedLocks = append(timedLocks, l)
}

// checkTimedLock requires that l lasts for its TTL by the right clocks.
func (c *client) checkTimedLock(l *timedLock) {
	sentAt := time.Now()
	reply := c.exchangeOnSlot(l.slot, []string{"EXISTS", l.key})
	switch {
	case reply.Kind != resp.KindInteger:
	case reply.Integer == 0 && time.Since(l.sentAt) < lockTTL-lockTolerance:
		c.fail("%s has %s, %v into its TTL of %v", l.key, earlyExpiry, time.Since(l.sentAt), lockTTL)
	case reply.Integer == 1 && !l.isToken && !wrongZone.mayBeDisputed && sentAt.Sub(l.acknowledgedAt) > lockTTL+lockTolerance+measureUnnoticedStop(c.routes[l.slot], sentAt):
		c.fail("%s has %s: it exists %v after the start of its TTL of %v", l.key, lateExpiry, sentAt.Sub(l.acknowledgedAt), lockTTL)
	}
}

// measureUnnoticedStop returns the duration of the last stop of the clock of node, if a request from sentAt may precede its next heartbeat.
func measureUnnoticedStop(node *member, sentAt time.Time) time.Duration {
	if stop := wrongZone.lastStop; slices.Contains(wrongZone.nodes, node) && sentAt.Before(stop.Start.Add(stop.Duration+200*time.Millisecond)) {
		return stop.Duration
	}
	return 0
}

// checkLongLivedKeys also requires that every shard accepts TTLs again, and that every node has the right time.
func (s *schedule) checkLongLivedKeys() {
	for _, id := range dataSlots {
		if key := findTag("clocks", id) + "lock:long"; s.executeCommand("EXPIRE", key, "3000").Integer != 1 {
			s.fail("%s has %s", key, earlyExpiry)
		}
	}
	for _, m := range s.nodes {
		s.waitUntil(m.Name+" has the right time", func(context.Context) error {
			if offset, isRead := s.checker.measureClockOffset(m); !isRead || offset.Abs() > hlc.MaxDisagreement {
				return fmt.Errorf("its offset is %v", offset)
			}
			return nil
		})
	}
}
