package core

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/slotkv/slotkv/internal/raft/raftlog"
)

const (
	forcedMessage = "forced a recovery; this replica is the only voter"
	fencedMessage = "a forced recovery has superseded this replica; it will discard its state and rejoin"
)

// generations is the simulation's state of forced recoveries.
type generations struct {
	// newest is the generation that simulation.committed belongs to.
	newest uint64
	// superseded holds what each earlier generation has committed, which may still grow.
	superseded map[uint64][]committedEntry
	// registered is the record of a registry that every process reaches, if hasRegistry.
	registered  GenerationRecord
	hasRegistry bool
	isForcing   bool
}

// getAssignment is constant for a group without spares, as for the controllers. A shard may survive on a former spare
// alone, and its nodes learn from the map where that is and that the shard has had a leader.
func (s *simulation) getAssignment(v *server) (peers []string, mayBootstrap bool) {
	if s.generations.newest == 0 || len(s.servers) == len(s.peers) {
		return s.peers, slices.Contains(s.peers, v.address)
	}
	for _, other := range s.servers {
		peers = append(peers, other.address)
	}
	return peers, false
}

// runInGeneration runs one step of p against the history of its own generation.
func (s *simulation) runInGeneration(p *process, step func()) {
	generation := p.node.metadata.Membership.Generation
	if generation >= s.generations.newest {
		step()
		return
	}
	current := s.committed
	s.committed = s.generations.superseded[generation]
	step()
	s.generations.superseded[generation], s.committed = s.committed, current
}

// checkGeneration is the counterpart of that of replica.Replica.
func (p *process) checkGeneration(finish func()) {
	own := p.node.MakeReport(0)
	p.probePeers(own.MakeProbe(), func(peers map[string]Report) {
		records := []GenerationRecord{p.exchangeWithRegistry()}
		for _, address := range slices.Sorted(maps.Keys(peers)) {
			peer := peers[address]
			records = append(records, peer.GetNewestGeneration())
		}
		for _, record := range records {
			if fence := p.node.MakeFence(record); fence != nil {
				p.queueJob(func() { p.runTransition(fence, finish) })
				return
			}
		}
		finish()
	})
}

func (p *process) exchangeWithRegistry() GenerationRecord {
	g, own := &p.simulation.generations, p.node.MakeReport(0)
	if published := own.GetNewestGeneration(); g.hasRegistry && published.Generation > g.registered.Generation {
		g.registered = published
	}
	return g.registered
}

// runGenerationCheck omits the checks before the first forced recovery, which would find nothing.
func (p *process) runGenerationCheck() {
	finish := func() { p.isRequested[TaskGenerationCheck] = false }
	if p.simulation.generations.newest == 0 {
		finish()
		return
	}
	p.schedule(0, func() { p.checkGeneration(func() { p.schedule(500*time.Millisecond, finish) }) })
}

// checkFencing requires that a process that could learn of a forced recovery at its start stays out of the old generation.
func (p *process) checkFencing() {
	p.simulation.require(p.node.metadata.Membership.Generation >= p.knownGeneration, "a restarted replica of a superseded generation neither votes nor acknowledges")
}

// forceRecovery is the counterpart of replica.Replica.ForceRecovery.
func (p *process) forceRecovery() {
	s, own := p.simulation, p.node.MakeReport(0)
	p.probePeers(own.MakeProbe(), func(peers map[string]Report) {
		plan, err := PlanForcedRecovery(own, peers)
		if err != nil || p.node.hasLeader() || !s.generations.isForcing {
			s.counts["refused recoveries"]++
			return
		}
		transition := p.node.MakeForcedTransition(plan, []GenerationRecord{p.exchangeWithRegistry()})
		write := transition.write
		transition.write = func(d *disk) error {
			// The failure of a write would leave it open whether a generation has begun.
			p.writesUntilFailure = 0
			err := write(d)
			s.schedule(nil, 0, func() { s.beginGeneration(p.server, d.metadata.Membership.Generation, own.Membership.Generation) })
			return err
		}
		p.queueJob(func() { p.runTransition(transition, func() { p.exchangeWithRegistry() }) })
	})
}

// beginGeneration declares the whole log of survivor committed, so that the new generation must apply exactly that.
func (s *simulation) beginGeneration(survivor *server, generation, survivorGeneration uint64) {
	g := &s.generations
	s.require(generation > g.newest, "a forced recovery starts a new generation")
	g.superseded[g.newest], g.newest = s.committed, generation
	previous := g.superseded[survivorGeneration]
	s.committed = slices.Clone(previous[:survivor.disk.base.Index+1])
	for _, entry := range survivor.disk.entries {
		s.committed = append(s.committed, committedEntry{entry.GetTerm(), string(entry.GetData())})
	}
	last := raftlog.Position{Term: previous[len(previous)-1].term, Index: uint64(len(previous) - 1)}
	if s.getLastCommitted().IsBefore(last) {
		s.counts["recoveries that lost entries"]++
	}
	s.requests = slices.DeleteFunc(s.requests, func(r *writeRequest) bool { return r.outcome == Dropped })
	for _, v := range s.servers {
		if v != survivor {
			s.noteDamage(v)
		}
	}
}

// loseMajority cuts off a survivor and forces a recovery there. The other replicas return later, with or without their disks.
func (f *faultInjector) loseMajority(survivor *server, duration time.Duration) {
	if !slices.Contains(f.addresses, survivor.address) || !f.runUntil(5*time.Second, func() bool { return f.isIntact(f.damagedIndex) }) {
		return
	}
	const outage = 4 * time.Second
	f.isolate(survivor, outage+duration)
	f.runFor(f.drawDuration(300 * time.Millisecond))
	others, isPartition := slices.DeleteFunc(slices.Clone(f.servers), func(v *server) bool { return v == survivor }), f.drawChance(30)
	for _, v := range others {
		if !isPartition {
			v.kill(0)
			v.hasMarker = v.hasMarker && f.drawChance(70)
		}
	}
	f.runFor(time.Second)
	previous := f.generations.newest
	if p := survivor.process; p != nil {
		f.generations.isForcing = true
		p.schedule(0, p.forceRecovery)
		f.runFor(2 * time.Second)
		f.generations.isForcing = false
		f.runUntil(time.Minute, func() bool { return !p.isRunning() || len(p.applierJobs) == 0 })
	}
	for _, v := range others {
		if v.process == nil && f.generations.newest > previous && f.drawChance(30) {
			v.disk = diskContent{}
		}
		f.schedule(nil, f.drawDuration(duration), v.start)
	}
}

// TestSimulationWithForcedRecoveries takes the flags of TestSimulation.
func TestSimulationWithForcedRecoveries(t *testing.T) {
	runSchedules(t, (*scheduleCount+3)/4, func(t testing.TB, seed uint64) *simulation {
		lossOfMajority := fault{"loss of a majority", func(f *faultInjector, v *server, duration time.Duration) {
			f.generations.hasRegistry = seed/8%2 == 0
			f.loseMajority(v, duration)
		}}
		return runSchedule(t, seed, lossOfMajority, lossOfMajority)
	}, forcedMessage, fencedMessage, "recoveries that lost entries")
}
