package core

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// placementHistory follows the committed memberships of generation 0.
type placementHistory struct {
	last Membership
	// sourceAddresses is the list of addresses before the running moves.
	sourceAddresses []string
}

// addressSet has one bit for each server. It stands for any machine or zone, or for what survives its loss.
type addressSet uint

func (set addressSet) isMajorityOf(addresses []string) bool {
	count := 0
	for _, address := range addresses {
		count += int(set >> (address[0] - 'a') & 1)
	}
	return count > len(addresses)/2
}

// isQuorumOf counts as the library does.
func (set addressSet) isQuorumOf(m Membership) bool {
	state := m.makeConfState()
	return !slices.ContainsFunc([][]uint64{state.Voters, state.VotersOutgoing}, func(ids []uint64) bool {
		var addresses []string
		for _, id := range ids {
			addresses = append(addresses, m.findMember(id).Address)
		}
		return len(ids) > 0 && !set.isMajorityOf(addresses)
	})
}

// checkMembershipStep requires that no step is less safe than both the membership before it and its target.
func (p *process) checkMembershipStep(entry *raftpb.Entry) {
	s, history := p.simulation, &p.simulation.placement
	_, next, err := decodeMembershipEntry(entry)
	s.require(err == nil, "a membership entry decodes")
	previous := history.last
	if p.node.metadata.Membership.Generation > 0 || next.Index <= previous.Index {
		return
	}
	if history.last = next; !next.hasRetiringVoter() {
		history.sourceAddresses = next.Addresses
	}
	if next.isJoint() {
		s.counts["joint changes"]++
	}
	// A member that rejoins has lost its vote before its removal.
	isRejoin := slices.ContainsFunc(previous.listVoters(), func(m Member) bool { return next.findMember(m.ID) == nil && !previous.isRetiring(m) })
	for set := range addressSet(1) << len(s.servers) {
		if set.isQuorumOf(next) {
			s.require(set.isMajorityOf(history.sourceAddresses) || set.isMajorityOf(next.Addresses), "no step of a move gives a minority of the replicas a quorum")
		} else if previous.Index > 0 && !isRejoin {
			s.require(!set.isQuorumOf(previous) || !set.isMajorityOf(next.Addresses), "no step of a move takes a quorum away")
		}
	}
}

// runUntilStep is runUntil for states that last less than a round trip.
func (s *simulation) runUntilStep(timeout time.Duration, isDone func() bool) bool {
	for deadline := s.now + timeout; !isDone(); s.runFor(s.networkDelay / 20) {
		if s.now >= deadline {
			return false
		}
	}
	return true
}

// interruptJointChange starts a move, and injects up to three faults around its joint change.
func (f *faultInjector) interruptJointChange(v *server, duration time.Duration) {
	for _, other := range f.servers {
		f.copies[other] = other.disk
	}
	if f.replaceMember(v, 0); f.drawChance(25) {
		f.replaceMember(f.drawServer(), 0)
	}
	var leader *server
	isEarly := f.drawChance(30)
	if !f.runUntilStep(2*time.Second, func() bool {
		if leader = f.findLeader(); leader == nil {
			return false
		}
		n := leader.process.node
		current := &n.metadata.Membership
		isProposed := current.hasRetiringVoter() && len(current.Members) > len(current.Addresses) && n.leadership.pendingChangeIndex > current.Index
		return current.isJoint() || isEarly && isProposed
	}) {
		return
	}
	f.counts["faults during a joint change"]++
	for range 1 + f.random.IntN(3) {
		target, next := f.drawServer(), jointChangeFaults[f.random.IntN(len(jointChangeFaults))]
		if f.drawChance(40) {
			target = leader
		}
		f.trace("FAULT %s on %s during a joint change", next.name, target.address)
		next.inject(f, target, duration)
		f.runFor(f.drawDuration(f.networkDelay))
	}
}

var jointChangeFaults = slices.DeleteFunc(slices.Clone(faults), func(candidate fault) bool {
	return !slices.Contains([]string{
		"kill", "reboot", "reboot of all", "pause", "isolation", "blocked output", "blocked path", "stalled apply", "failed write", "transfer",
		"membership change", "disk loss", "loss of a commit's second copy",
	}, candidate.name)
})

// TestSimulationWithJointChanges takes the flags of TestSimulation.
func TestSimulationWithJointChanges(t *testing.T) {
	interruption := fault{"interrupted move", (*faultInjector).interruptJointChange}
	runSchedules(t, (*scheduleCount+1)/2, func(t testing.TB, seed uint64) *simulation {
		otherFaults := [][]fault{nil, nil, shutdownFaults, slices.Repeat([]fault{{"store loss", (*faultInjector).loseStore}}, 4)}[seed/8%4]
		return runScheduleWithSpares(t, seed, 1+int(seed/4%2), append(slices.Repeat([]fault{interruption}, 12), otherFaults...))
	}, "joint changes", "faults during a joint change", "damaged disks", "adopted a committed membership from a peer")
}
