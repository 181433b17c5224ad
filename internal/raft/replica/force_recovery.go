package replica

import (
	"context"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/slotkv/slotkv/internal/raft/raftlog"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	// electionWait is how long ForceRecovery lets a reachable quorum elect a leader.
	electionWait = 3 * time.Second
	// termsPerGeneration puts the terms of a generation above any that the previous one reaches, so
	// that routing, which compares terms, never prefers a superseded leader.
	termsPerGeneration = 1_000_000
)

// GetForceRecoveryMethod returns the peer method that runs ForceRecovery on a replica of group.
func GetForceRecoveryMethod(group string) transport.Method[struct{}, Status] {
	return transport.Method[struct{}, Status](formatName(group, "force-recovery"))
}

func (r *Replica) serveForceRecovery(ctx context.Context, _ struct{}) (Status, error) {
	err := r.ForceRecovery(ctx)
	return r.GetStatus(), err
}

// ForceRecovery is the operator's override for a group that has lost its quorum for good. It makes
// this replica the only voter; the other replicas discard their state and rejoin. Acknowledged
// writes that this replica lacks are lost. It refuses while any peer has a leader or a later log.
func (r *Replica) ForceRecovery(ctx context.Context) error {
	own, err := r.makeReport(0)
	if err != nil {
		return err
	}
	if address, _ := r.GetLeader(); address != "" {
		return fmt.Errorf("the group needs no recovery: %s is its leader", address)
	}
	next, term, intactCount := own.Membership, own.Term, 0
	generation := own.getNewestGeneration().Generation
	if own.isIntactVoter(own.Membership) {
		intactCount++
	}
	for address, peer := range r.probePeers(ctx, own, nil, false) {
		if peer.IsLeader {
			return fmt.Errorf("the group needs no recovery: %s is its leader", address)
		}
		if own.Last.IsBefore(peer.Last) {
			return fmt.Errorf("%s has a later log, up to index %d; force the recovery there", address, peer.Last.Index)
		}
		if isNewerMembership(peer.Membership, next) && !isOtherGroup(next, peer.Membership) {
			next = peer.Membership
		}
		term, generation = max(term, peer.Term), max(generation, peer.getNewestGeneration().Generation)
		if peer.isIntactVoter(own.Membership) {
			intactCount++
		}
	}
	if intactCount > len(own.Membership.listVoters())/2 {
		if address := r.waitForLeader(ctx); address != "" {
			return fmt.Errorf("the group needs no recovery: %s is its leader", address)
		}
	}
	for _, record := range r.exchangeWithRegistries(ctx, own) {
		generation = max(generation, record.Generation)
	}
	err = r.runOnApplier(ctx, func() error {
		r.stopNode()
		err := r.becomeOnlyVoter(next, term, generation+1)
		if err != nil {
			r.stopFatally(err)
		}
		return err
	})
	if err == nil {
		own, _ = r.makeReport(0) // An error leaves only PendingVoters incomplete.
		r.exchangeWithRegistries(ctx, own)
	}
	return err
}

func (p *report) isIntactVoter(m membership) bool {
	return m.isVoter(p.MemberID) && !p.IsStale && p.SupersededBy == 0
}

// waitForLeader returns the leader's address, or "" if there is none within electionWait.
func (r *Replica) waitForLeader(ctx context.Context) (address string) {
	ctx, cancel := context.WithTimeout(ctx, electionWait)
	defer cancel()
	_ = r.waitUntil(ctx, func() (bool, error) {
		address, _ = r.GetLeader()
		return address != "", nil
	})
	return address
}

func (r *Replica) becomeOnlyVoter(previous membership, term, generation uint64) (err error) {
	_, last := r.log.GetBounds()
	only := member{ID: generateMemberID(), Address: r.config.Endpoint.GetAddress(), IsVoter: true}
	addresses := previous.Addresses
	if len(addresses) == 0 {
		addresses = r.config.Peers
	}
	next := membership{
		Version: membershipVersion, Index: last.Index, GroupID: previous.GroupID, Generation: generation, RecoveredGroupID: previous.GroupID,
		Addresses: slices.Compact(sortAddresses(append(slices.Clone(addresses), only.Address))), Members: []member{only},
	}
	state := r.log.GetState()
	state.Term, state.Vote = max(state.Term, term, generation*termsPerGeneration)+1, raft.None
	if last.Index != 0 {
		if err = r.log.Append(state, nil); err == nil {
			err = r.saveMetadata(r.makeMetadata(only.ID, next))
		}
	} else {
		// Only the state machine is left.
		base := genesis
		if appliedIndex := r.config.StateMachine.GetAppliedIndex(); appliedIndex > genesis.Index {
			base = raftlog.Position{Term: state.Term, Index: appliedIndex}
		}
		next.Index, state.Commit = base.Index, base.Index
		err = r.resetLog(base, state, r.makeMetadata(only.ID, next))
	}
	if err != nil {
		return err
	}
	r.logger.Warn("forced a recovery; this replica is the only voter", "last_index", next.Index)
	return r.startProvenNode()
}
