package core

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/slotkv/slotkv/internal/raft/raftlog"
)

// termsPerGeneration puts the terms of a generation above any that the previous one reaches, so that
// routing, which compares terms, never prefers a superseded leader.
const termsPerGeneration = 1_000_000

// Survivors that know nothing of each other must choose different generations, and the later one should win. So a
// generation is at least generationsPerSecond for each second since generationEpochSeconds, and its remainder
// modulo generationsPerSecond is the survivor's index among the replicas.
const (
	generationEpochSeconds = 1_767_225_600 // The Unix time of 2026-01-01.
	generationsPerSecond   = 4
	// minTimedGeneration exceeds the generations of releases before 0.4.0, which count forced recoveries from 1.
	minTimedGeneration = 1 << 16
)

// ForcedRecovery is what a survivor has learned from its peers.
type ForcedRecovery struct {
	membership       Membership
	term, generation uint64
}

// PlanForcedRecovery refuses if a leader, a quorum of intact voters or newer data is within reach, or if own lacks data.
func PlanForcedRecovery(own Report, peers map[string]Report) (ForcedRecovery, error) {
	plan := ForcedRecovery{membership: own.Membership, term: own.Term, generation: own.GetNewestGeneration().Generation}
	reports := []Report{own}
	for _, address := range slices.Sorted(maps.Keys(peers)) {
		peer := peers[address]
		reports = append(reports, peer)
		if isNewerMembership(peer.Membership, plan.membership) && !isOtherGroup(plan.membership, peer.Membership) {
			plan.membership = peer.Membership
		}
		plan.term, plan.generation = max(plan.term, peer.Term), max(plan.generation, peer.GetNewestGeneration().Generation)
	}
	return plan, cmp.Or(checkQuorumIsLost(reports), checkSurvivorData(own, reports))
}

// checkQuorumIsLost counts the voters of each reported membership, because the own one, in reports[0], may be outdated.
func checkQuorumIsLost(reports []Report) error {
	if i := slices.IndexFunc(reports, func(report Report) bool { return report.IsLeader }); i >= 0 {
		return fmt.Errorf("the group needs no recovery: %s is its leader", reports[i].Address)
	}
	// A replica without its data cannot be the survivor, so only an election, even with torn logs, preserves its later entries.
	countsTornLogs := slices.ContainsFunc(reports, func(peer Report) bool { return (peer.IsLogOnly || peer.IsIncomplete) && reports[0].isBehind(peer) })
	for _, candidate := range reports {
		// A replaced member may still report the membership that it has left, which can commit nothing.
		if slices.ContainsFunc(reports, func(report Report) bool { return report.Membership.isSuccessorOf(candidate.Membership) }) {
			continue
		}
		var addresses []string
		isIntact := map[uint64]bool{}
		command := "slotkv trust-disks"
		for _, report := range reports {
			if report.isIntactVoter(candidate.Membership) && (!report.HasTornTail || countsTornLogs) {
				isIntact[report.MemberID] = true
				if addresses = append(addresses, report.Address); report.HasTornTail {
					command = acceptTornLogsCommand
				}
			}
		}
		// A recovery takes nothing from a quorum of only the own replica.
		if candidate.Membership.hasQuorum(func(id uint64) bool { return isIntact[id] }) && !slices.Equal(addresses, []string{reports[0].Address}) {
			return fmt.Errorf("the group needs no recovery: %v are a quorum of intact voters; wait for their election, "+
				"or run '%s' if they wait for a lost voter", sortAddresses(addresses), command)
		}
	}
	return nil
}

func (p *Report) isIntactVoter(m Membership) bool {
	return m.isVoter(p.MemberID) && !p.IsStale && p.SupersededBy == 0 && !isOtherGroup(m, p.Membership)
}

// checkSurvivorData accepts an empty survivor only if every replica is known to be empty.
func checkSurvivorData(own Report, reports []Report) error {
	const advice = "force the recovery on a replica that has its data, or else empty all directories of the group first and restore a backup afterwards"
	switch {
	case own.IsLogOnly:
		return errors.New("this replica has lost its store; " + advice)
	case own.IsIncomplete:
		return errors.New("this replica lacks imported tables; " + advice)
	}
	for _, peer := range reports {
		switch {
		case peer.isEmpty():
		case peer.IsLogOnly || peer.IsIncomplete:
			if own.isEmpty() {
				return fmt.Errorf("this replica has no data, and %s has some; %s", peer.Address, advice)
			}
		case own.isBehind(peer) && peer.Last.Index == 0:
			return fmt.Errorf("%s has a later store, up to index %d; force the recovery there", peer.Address, peer.StoreIndex)
		case own.isBehind(peer):
			return fmt.Errorf("%s has a later log, up to index %d; force the recovery there", peer.Address, peer.Last.Index)
		}
	}
	for _, address := range own.Peers {
		if own.isEmpty() && !slices.ContainsFunc(reports, func(report Report) bool { return report.Address == address }) {
			return fmt.Errorf("this replica has no data, and %s does not answer; start that replica, with an empty directory if its data is lost", address)
		}
	}
	return nil
}

func (p *Report) getDataIndex() uint64 { return cmp.Or(p.Last.Index, p.StoreIndex) }

func (p *Report) isEmpty() bool { return p.getDataIndex() <= genesis.Index }

// isBehind compares only indexes if a log is missing, because a store records no term.
func (p *Report) isBehind(other Report) bool {
	if p.Last.Index == 0 || other.Last.Index == 0 {
		return p.getDataIndex() < other.getDataIndex()
	}
	return p.Last.IsBefore(other.Last)
}

// chooseGeneration returns a generation above knownGeneration for the survivor at replicaIndex.
func chooseGeneration(knownGeneration uint64, replicaIndex int, unixMilliseconds int64) uint64 {
	seconds := uint64(max(unixMilliseconds/1000-generationEpochSeconds, 0)) + minTimedGeneration/generationsPerSecond
	return max(seconds, knownGeneration/generationsPerSecond+1)*generationsPerSecond + uint64(replicaIndex%generationsPerSecond)
}

// isTimedGeneration reports whether generation is a result of chooseGeneration.
func isTimedGeneration(generation uint64) bool { return generation >= minTimedGeneration }

// MakeForcedTransition makes this node the only voter of a generation above those of plan and records.
func (n *Node) MakeForcedTransition(plan ForcedRecovery, records []GenerationRecord) *Transition {
	for _, record := range records {
		plan.generation = max(plan.generation, record.Generation)
	}
	previous, only := plan.membership, Member{ID: n.generateMemberID(), Address: n.config.Address, IsVoter: true}
	addresses := previous.Addresses
	if len(addresses) == 0 {
		addresses = n.config.Peers
	}
	addresses = slices.Compact(sortAddresses(append(slices.Clone(addresses), only.Address)))
	generation := chooseGeneration(plan.generation, slices.Index(addresses, only.Address), n.config.ReadClock())
	// The only member runs this binary, and its log may hold a change of the version that it does not know to be committed.
	updated := n.makeMetadata(only.ID, Membership{
		Version: max(previous.Version, n.getVersionLimit()), GroupID: previous.GroupID, Generation: generation, RecoveredGroupID: previous.GroupID,
		Addresses: addresses, Members: []Member{only},
	})
	return &Transition{
		write: func(d *disk) error { return d.becomeOnlyVoter(updated, plan.term) },
		finish: func() {
			n.host.Log(slog.LevelWarn, "forced a recovery; this replica is the only voter", "last_index", n.last.Index)
		},
	}
}

func (d *disk) becomeOnlyVoter(updated metadata, term uint64) (err error) {
	state := d.log.GetState()
	state.Term, state.Vote = max(state.Term, term, updated.Membership.Generation*termsPerGeneration)+1, raft.None
	if _, last := d.log.GetBounds(); last.Index != 0 {
		updated.Membership.Index = last.Index
		if err = d.log.Append(state, nil); err == nil {
			err = d.saveMetadata(updated)
		}
	} else {
		// Only the state machine is left.
		base := genesis
		if appliedIndex := d.machine.GetAppliedIndex(); appliedIndex > genesis.Index {
			base = raftlog.Position{Term: state.Term, Index: appliedIndex}
		}
		updated.Membership.Index, state.Commit = base.Index, base.Index
		err = d.resetLog(base, state, updated)
	}
	if err != nil {
		return err
	}
	return d.startProven()
}
