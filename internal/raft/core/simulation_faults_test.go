package core

import (
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/extended"
)

var (
	scheduleCount = flag.Int("schedules", defaultScheduleCount, "number of simulated schedules")
	firstSeed     = flag.Uint64("first-seed", 0, "seed of the first schedule")
	isSerial      = flag.Bool("serial", false, "run the schedules one at a time")
)

var defaultScheduleCount = extended.ChooseCount(400, 2000)

const faultsPerSchedule = 14

// faultInjector damages the disks of a minority only, which is the limit of the guarantees.
type faultInjector struct {
	*simulation
	copies    map[*server]diskContent
	hasFormed bool
	// hasLostStore means that loseStore has run since the group was last intact.
	hasLostStore bool
}

type fault struct {
	name   string
	inject func(f *faultInjector, target *server, duration time.Duration)
}

var faults = []fault{
	{"kill", func(f *faultInjector, v *server, duration time.Duration) {
		v.kill(0)
		f.schedule(nil, duration, v.start)
	}},
	{"reboot", (*faultInjector).reboot},
	{"reboot of all", func(f *faultInjector, _ *server, duration time.Duration) {
		for _, v := range f.servers {
			f.reboot(v, f.drawDuration(duration/4))
		}
	}},
	{"pause", func(f *faultInjector, v *server, duration time.Duration) { f.pause(v, duration) }},
	{"CPU starvation", func(f *faultInjector, v *server, duration time.Duration) { f.starve(v, 2*duration) }},
	{"starved readers", func(f *faultInjector, v *server, duration time.Duration) { v.readStalledUntil = f.now + 2*duration }},
	{"isolation", func(f *faultInjector, v *server, duration time.Duration) { f.isolate(v, duration) }},
	{"blocked input", func(f *faultInjector, v *server, duration time.Duration) {
		for _, other := range f.servers {
			f.blockTraffic(other, v, duration)
		}
	}},
	{"blocked output", func(f *faultInjector, v *server, duration time.Duration) {
		for _, other := range f.servers {
			f.blockTraffic(v, other, duration)
		}
	}},
	{"blocked path", func(f *faultInjector, v *server, duration time.Duration) {
		f.blockTraffic(v, f.drawServer(), 2*duration)
	}},
	{"connection reset", func(f *faultInjector, v *server, _ time.Duration) {
		if p := v.process; p != nil && len(p.streams) > 0 {
			p.streams[f.random.IntN(len(p.streams))].Close()
		}
	}},
	{"message loss", func(f *faultInjector, _ *server, duration time.Duration) {
		f.lossPercent = 1 + f.random.IntN(30)
		f.schedule(nil, 2*duration, func() { f.lossPercent = 0 })
	}},
	{"stalled disk", func(f *faultInjector, v *server, duration time.Duration) { v.diskStalledUntil = f.now + duration }},
	{"slow disk", func(f *faultInjector, v *server, duration time.Duration) {
		v.diskDelay = 100 * time.Millisecond
		f.schedule(nil, 2*duration, func() { v.diskDelay = time.Millisecond })
	}},
	{"stalled apply", func(f *faultInjector, v *server, duration time.Duration) { v.applyStalledUntil = f.now + 2*duration }},
	{"full disk", func(f *faultInjector, v *server, duration time.Duration) {
		v.isDiskFull = true
		f.schedule(nil, 2*duration, func() { v.isDiskFull = false })
	}},
	{"failed write", func(f *faultInjector, v *server, _ time.Duration) { v.writesUntilFailure = 1 + f.random.IntN(5) }},
	{"transfer", func(f *faultInjector, v *server, _ time.Duration) {
		if leader := f.findLeader(); leader != nil {
			leader.process.requestTransfer(TransferRequest{Address: []string{"", v.address}[f.random.IntN(2)], Cause: CauseTransfer}, func(error) {})
		}
	}},
	{"membership change", (*faultInjector).replaceMember},
	{"disk loss", (*faultInjector).damageDisk},
	{"disk loss", (*faultInjector).damageDisk},
	{"loss of a commit's second copy", (*faultInjector).damageSecondCopy},
	{"loss of a commit's second copy", (*faultInjector).damageSecondCopy},
	{"idle period", func(f *faultInjector, _ *server, duration time.Duration) {
		if interval := f.requestInterval; interval != 0 {
			f.requestInterval = 0
			f.schedule(nil, 3*duration, func() { f.requestInterval = interval })
		}
	}},
}

func (s *simulation) drawServer() *server { return s.servers[s.random.IntN(len(s.servers))] }

func (s *simulation) pause(v *server, duration time.Duration) {
	if v.process != nil {
		v.process.pausedUntil = s.now + duration
	}
}

// starve lets v run for only 30 of every 380 ms.
func (s *simulation) starve(v *server, duration time.Duration) {
	for delay := time.Duration(0); delay < duration; delay += 380 * time.Millisecond {
		s.schedule(nil, delay, func() { s.pause(v, 350*time.Millisecond) })
	}
}

func (f *faultInjector) reboot(v *server, duration time.Duration) {
	v.losePower()
	f.schedule(nil, duration, v.start)
}

func (f *faultInjector) replaceMember(v *server, _ time.Duration) {
	spare, leader := f.drawServer(), f.findLeader()
	if slices.Contains(f.addresses, spare.address) {
		spare = f.servers[len(f.servers)-1]
	}
	if index := slices.Index(f.addresses, v.address); index >= 0 && leader != nil && !slices.Contains(f.addresses, spare.address) {
		f.addresses = sortAddresses(slices.Replace(slices.Clone(f.addresses), index, index+1, spare.address))
		leader.process.requestMembers()
	}
}

// beginDiskDamage stops v, or returns false if damage to its disk would exceed the guarantees.
func (f *faultInjector) beginDiskDamage(v *server) bool {
	if f.isIntact(f.damagedIndex) {
		f.damaged, f.hasFormed, f.hasLostStore = nil, true, false
	}
	otherCount := len(slices.DeleteFunc(slices.Clone(f.damaged), func(other *server) bool { return other == v }))
	if !f.hasFormed || otherCount >= len(f.peers)/2 || f.hasLostStore && !f.hasOtherStore(v) {
		return false
	}
	f.noteDamage(v)
	if v.kill(0); f.drawChance(60) {
		v.losePower()
	}
	return true
}

func (f *faultInjector) damageDisk(v *server, duration time.Duration) {
	if !f.beginDiskDamage(v) {
		return
	}
	kind := f.random.IntN(6)
	f.trace("disk loss of kind %d, keeps marker: %t", kind, v.hasMarker)
	switch checkpointIndex := v.disk.checkpointIndex; kind {
	case 0:
		v.disk = diskContent{}
	case 1:
		v.disk.checkpointIndex = 0
	case 2:
		v.disk = f.copies[v]
		v.disk.checkpointIndex = checkpointIndex
	default:
		v.disk = f.copies[v]
	}
	f.counts["damaged disks"]++
	f.schedule(nil, duration/4, v.start)
}

// damageSecondCopy lets a bare quorum commit, and then damages one of its followers while the leader fails.
func (f *faultInjector) damageSecondCopy(_ *server, duration time.Duration) {
	leader := f.findLeader()
	if leader == nil {
		return
	}
	followers := f.listOthers(leader)
	f.random.Shuffle(len(followers), func(i, j int) { followers[i], followers[j] = followers[j], followers[i] })
	f.copies[followers[0]] = followers[0].disk
	for _, lagging := range followers[len(followers)-len(f.peers)/2:] {
		f.isolate(lagging, duration)
	}
	f.runFor(duration)
	f.damageDisk(followers[0], 0)
	f.runFor(f.drawDuration(10 * f.networkDelay))
	switch downtime := f.drawDuration(2 * time.Second); f.random.IntN(3) {
	case 0:
		f.isolate(leader, downtime)
	case 1:
		f.reboot(leader, downtime)
	}
}

// runSchedule enables a random subset of faults, and all of extraFaults.
func runSchedule(t testing.TB, seed uint64, extraFaults ...fault) *simulation {
	return runScheduleWithSpares(t, seed, int(seed/4%2), extraFaults)
}

func runScheduleWithSpares(t testing.TB, seed uint64, spareCount int, extraFaults []fault) *simulation {
	voterCount := []int{3, 3, 3, 5}[seed%4]
	s := newSimulation(t, seed, voterCount, spareCount)
	s.networkDelay = []time.Duration{100 * time.Microsecond, time.Millisecond, 10 * time.Millisecond}[s.random.IntN(3)]
	s.requestInterval = []time.Duration{20, 80, 300}[s.random.IntN(3)] * time.Millisecond
	s.announcesCommits = s.drawChance(25)
	f := &faultInjector{simulation: s, copies: map[*server]diskContent{}}
	for _, v := range s.servers {
		s.schedule(nil, s.drawDuration(10*time.Millisecond), v.start)
	}
	if seed%2 == 1 {
		s.sendFollowerReads()
	}
	if s.drawChance(80) {
		s.waitUntilIntact()
		f.hasFormed = true
	}
	// A schedule that draws from a few kinds of fault repeats them, and so reaches deeper states.
	enabled := slices.Clone(faults)
	s.random.Shuffle(len(enabled), func(i, j int) { enabled[i], enabled[j] = enabled[j], enabled[i] })
	enabled = append(enabled[:3+s.random.IntN(len(enabled)-2)], extraFaults...)
	meanGap := []time.Duration{50, 300, 700}[s.random.IntN(3)] * time.Millisecond
	for range faultsPerSchedule {
		for _, v := range s.servers {
			if s.drawChance(40) {
				f.copies[v] = v.disk
			}
		}
		s.runFor(s.drawDuration(meanGap))
		target, next, duration := s.drawServer(), enabled[s.random.IntN(len(enabled))], s.drawDuration(700*time.Millisecond)
		if leader := s.findLeader(); leader != nil && s.drawChance(40) {
			target = leader
		}
		s.trace("FAULT %s on %s for %v", next.name, target.address, duration)
		next.inject(f, target, duration)
	}
	s.runFor(s.drawDuration(time.Second))
	s.waitUntilIntact()
	s.require(s.runUntil(time.Minute, func() bool {
		s.requestInterval = 0
		return !slices.ContainsFunc(s.requests, func(r *writeRequest) bool { return r.outcome == 0 && r.proposer.isRunning() })
	}), "every proposal of a running process has an outcome")
	s.checkOutcomes()
	return s
}

// TestSimulation runs seeded schedules of faults. To see one, pass -first-seed N -schedules 1 -trace-events.
func TestSimulation(t *testing.T) {
	runSchedules(t, *scheduleCount, func(t testing.TB, seed uint64) *simulation { return runSchedule(t, seed) },
		"committed", "dropped", "unknown", "reads at a deposed leader", "snapshots", "failed writes", "damaged disks", "vote floors reached",
		"resuming with the positions of all other voters", "joined the group as a learner", "transferring leadership",
		"the leadership transfer timed out", "a quorum answers again")
}

// runSchedules requires that the schedules together cover expectedEvents.
func runSchedules(t *testing.T, count int, run func(t testing.TB, seed uint64) *simulation, expectedEvents ...string) {
	var mutex sync.Mutex
	totals := eventCounts{}
	t.Cleanup(func() {
		if t.Failed() || *scheduleCount < defaultScheduleCount {
			return
		}
		for _, name := range expectedEvents {
			t.Logf("%9d %s", totals[name], name)
			require.Positive(t, totals[name], "no schedule covers %q", name)
		}
	})
	for i := range uint64(count) {
		t.Run(fmt.Sprint("seed=", *firstSeed+i), func(t *testing.T) {
			if !*isSerial {
				t.Parallel()
			}
			s := run(t, *firstSeed+i)
			mutex.Lock()
			defer mutex.Unlock()
			for name, count := range s.counts {
				totals[name] += count
			}
		})
	}
}

func TestSimulationIsDeterministic(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		first, second := runSchedule(t, seed), runSchedule(t, seed)
		require.Equal(t, first.eventCount, second.eventCount, "seed %d", seed)
		require.Equal(t, first.committed, second.committed, "seed %d", seed)
	}
}
