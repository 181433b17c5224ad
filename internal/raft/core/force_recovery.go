package core

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/raft/raftlog"
)

// termsPerGeneration puts the terms of a generation above any that the previous one reaches, so that
// routing, which compares terms, never prefers a superseded leader.
const termsPerGeneration = 1_000_000

// ForcedRecovery is what a survivor has learned from its peers.
type ForcedRecovery struct {
	// HasIntactQuorum means that the peers may yet elect a leader.
	HasIntactQuorum bool

	membership       Membership
	term, generation uint64
}

// PlanForcedRecovery refuses while any peer is a leader or has a later log.
func PlanForcedRecovery(own Report, peers map[string]Report) (ForcedRecovery, error) {
	plan := ForcedRecovery{membership: own.Membership, term: own.Term, generation: own.GetNewestGeneration().Generation}
	if own.IsLogOnly {
		return plan, errors.New("this replica has lost its store; force the recovery on one that has its data")
	}
	intactCount := 0
	if own.isIntactVoter(own.Membership) {
		intactCount++
	}
	for address, peer := range peers {
		if peer.IsLeader {
			return plan, fmt.Errorf("the group needs no recovery: %s is its leader", address)
		}
		if own.Last.IsBefore(peer.Last) && !peer.IsLogOnly {
			return plan, fmt.Errorf("%s has a later log, up to index %d; force the recovery there", address, peer.Last.Index)
		}
		if isNewerMembership(peer.Membership, plan.membership) && !isOtherGroup(plan.membership, peer.Membership) {
			plan.membership = peer.Membership
		}
		plan.term, plan.generation = max(plan.term, peer.Term), max(plan.generation, peer.GetNewestGeneration().Generation)
		if peer.isIntactVoter(own.Membership) {
			intactCount++
		}
	}
	plan.HasIntactQuorum = intactCount > len(own.Membership.listVoters())/2
	return plan, nil
}

func (p *Report) isIntactVoter(m Membership) bool {
	return m.isVoter(p.MemberID) && !p.IsStale && p.SupersededBy == 0
}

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
	// The log or the state machine may rely on Release020, which no membership records.
	version := max(clusterversion.Release030, previous.Version, n.metadata.Membership.Version)
	updated := n.makeMetadata(only.ID, Membership{
		Version: version, GroupID: previous.GroupID, Generation: plan.generation + 1, RecoveredGroupID: previous.GroupID,
		Addresses: slices.Compact(sortAddresses(append(slices.Clone(addresses), only.Address))), Members: []Member{only},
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
		var unapplied []Membership
		if unapplied, err = readMembershipsAfter(d.log, d.metadata.Membership.Index); err != nil {
			return err
		}
		for _, membership := range unapplied {
			updated.Membership.Version = max(updated.Membership.Version, membership.Version)
		}
		if err = d.log.Append(state, nil); err == nil {
			err = d.saveMetadata(updated)
		}
	} else {
		// Only the state machine is left, and it may rely on any version.
		updated.Membership.Version = clusterversion.Latest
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
