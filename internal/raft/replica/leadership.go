package replica

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/slotkv/slotkv/internal/raft/raftlog"
)

const (
	// transferTimeoutTicks keeps the write pause of a failed transfer under the 450 ms hold.
	transferTimeoutTicks = 4
	// A leader whose log write or Apply takes this long hands over to a follower.
	stalledWriteTicks = 5
	stalledApplyTicks = 30
)

// leadershipState is reset whenever the replica stops being the leader.
type leadershipState struct {
	// ctx is cancelled when the leadership ends.
	ctx    context.Context
	cancel context.CancelFunc
	// leaderTerm is nil until the leader has applied its whole log, and during a transfer.
	leaderTerm *LeaderTerm
	readRound  uint64
	// isCheckingGeneration defers the first leader term; see checkGenerationBeforeLeaderTerm.
	isCheckingGeneration bool

	transferee    uint64
	transferTicks int
	// isDraining defers the transfer until the leader has applied its whole log.
	isDraining bool
	// recentCommits holds the commit index at each of the last ticks, newest first. A member is
	// caught up if it has stored the newest and applied the oldest.
	recentCommits [10]uint64

	pendingChangeIndex uint64
	requests           membershipRequests
}

func (r *Replica) beginLeadership() {
	l := &r.leadership
	l.ctx, l.cancel = context.WithCancel(r.lifetime)
	l.recentCommits[0] = r.last.Index
	l.requests.joins = map[string]uint64{}
	r.checkGenerationBeforeLeaderTerm()
}

func (r *Replica) endLeadership() {
	r.endLeaderTerm()
	if r.leadership.cancel != nil {
		r.leadership.cancel()
	}
	r.leadership = leadershipState{}
	r.isQuorumDiskFull.Store(false)
}

func (r *Replica) tickLeader() {
	l := &r.leadership
	if l.transferee != 0 {
		// Naming the leader itself aborts the transfer. Naming the transferee again repeats
		// MsgTimeoutNow, which a follower ignores while it applies a membership change.
		r.node.TransferLeader(r.metadata.MemberID)
		if l.transferTicks++; l.transferTicks < transferTimeoutTicks {
			r.continueTransfer()
		} else {
			r.logger.Warn("the leadership transfer timed out")
			l.transferee, l.isDraining = 0, false
			r.applySignal.notify()
			r.announceChange()
		}
	} else if r.appender.writeTicks >= stalledWriteTicks || r.applyTicks >= stalledApplyTicks {
		r.transferFromStalledLeader()
	} else if r.isOwnDiskFull.Load() {
		r.transferFromFullLeader()
	}
	r.isQuorumDiskFull.Store(!r.hasQuorumWithSpace())
	r.reconcileMembership()
	copy(l.recentCommits[1:], l.recentCommits[:])
	l.recentCommits[0] = r.state.Commit
	r.sendDeferredAppends()
	r.node.Tick()
}

func (r *Replica) transferFromStalledLeader() {
	transferee, matchIndex := r.chooseTransferee("")
	_, durable := r.log.GetBounds()
	// A follower that is no further than this log has an equally slow disk.
	if transferee != 0 && (matchIndex > durable.Index || !r.appender.isWriting) {
		r.logger.Warn("the disk or the state machine is stalled; transferring leadership")
		r.beginTransfer(transferee)
	}
}

// listCaughtUpMembers returns the match indexes of the other members that replicate without lag.
func (r *Replica) listCaughtUpMembers() map[uint64]uint64 {
	matchIndexes, commits := map[uint64]uint64{}, &r.leadership.recentCommits
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if r.isMemberActive(id) && progress.State == tracker.StateReplicate && progress.Match >= commits[0] &&
			r.network.links[id].condition.appliedIndex >= commits[len(commits)-1] {
			matchIndexes[id] = progress.Match
		}
	})
	return matchIndexes
}

// chooseTransferee returns the caught-up voter at address, or the best one if address is empty.
// The ID is zero if there is none.
func (r *Replica) chooseTransferee(address string) (id, matchIndex uint64) {
	matchIndexes := r.listCaughtUpMembers()
	for _, m := range r.metadata.Membership.Members {
		isEligible := m.Address == address || address == "" && slices.Contains(r.metadata.Membership.Addresses, m.Address)
		isBetter := matchIndexes[m.ID] > matchIndex
		if id != 0 && r.isMemberDiskFull(id) != r.isMemberDiskFull(m.ID) {
			isBetter = matchIndexes[m.ID] > 0 && r.isMemberDiskFull(id)
		}
		if m.IsVoter && isEligible && isBetter {
			id, matchIndex = m.ID, matchIndexes[m.ID]
		}
	}
	return id, matchIndex
}

func (r *Replica) beginTransfer(transferee uint64) {
	r.endLeaderTerm()
	r.leadership.transferee, r.leadership.transferTicks = transferee, 0
	r.continueTransfer()
}

func (r *Replica) continueTransfer() {
	if l := &r.leadership; !l.isDraining || r.appliedIndex >= r.last.Index {
		l.isDraining = false
		r.node.TransferLeader(l.transferee)
	}
}

// TransferLeadership hands leadership to the voter at peerAddress, or to the best one if that is
// empty, and waits for the new leader. The leader term ends only once the voter has caught up.
func (r *Replica) TransferLeadership(ctx context.Context, peerAddress string) error {
	hasBegun := false
	return r.waitUntil(ctx, func() (bool, error) {
		leaderAddress, _ := r.GetLeader()
		switch {
		case hasBegun && !r.isLeader() && peerAddress != "" && leaderAddress != "" && leaderAddress != peerAddress:
			return false, fmt.Errorf("%s became the leader instead of %s", leaderAddress, peerAddress)
		case hasBegun && !r.isLeader():
			return leaderAddress != "", nil
		case hasBegun && r.leadership.transferee == 0:
			return false, errors.New("the leadership transfer timed out")
		case !r.isLeader():
			return false, ErrNotLeader
		case peerAddress == leaderAddress:
			return true, nil
		case r.leadership.transferee != 0:
			return false, nil
		}
		if !slices.ContainsFunc(r.metadata.Membership.Members, func(m member) bool {
			return m.IsVoter && (m.Address == peerAddress || peerAddress == "" && r.isMemberActive(m.ID))
		}) {
			return false, fmt.Errorf("no voter can take over leadership: peerAddress is %q", peerAddress)
		}
		if transferee, _ := r.chooseTransferee(peerAddress); transferee != 0 {
			r.beginTransfer(transferee)
			hasBegun = true
		}
		return false, nil
	})
}

// SetMembers makes peerAddresses the voters of the group, and waits until they are. The list is
// replicated, so the next leader continues if this one returns ErrNotLeader or is not listed. New
// replicas ask to join once they are opened; others are removed after those have been promoted.
func (r *Replica) SetMembers(ctx context.Context, peerAddresses []string) error {
	if err := validateAddresses(peerAddresses); err != nil {
		return err
	}
	addresses := sortAddresses(peerAddresses)
	isRequested := false
	return r.waitUntil(ctx, func() (bool, error) {
		current := &r.metadata.Membership
		isListed := slices.Equal(current.Addresses, addresses)
		switch {
		case !r.isLeader():
			return false, ErrNotLeader
		case !isRequested:
			r.leadership.requests.addresses, isRequested = addresses, true
			r.reconcileMembership()
		case !isListed && !slices.Equal(r.leadership.requests.addresses, addresses):
			return false, fmt.Errorf("the change of the members to %v was superseded", addresses)
		}
		return isListed && current.isSettled() && r.leadership.pendingChangeIndex == 0, nil
	})
}

// reconcileMembership proposes the next membership change, if one is needed and none is pending.
func (r *Replica) reconcileMembership() {
	l, current := &r.leadership, &r.metadata.Membership
	if l.leaderTerm == nil || l.pendingChangeIndex > r.appliedIndex {
		return
	}
	l.pendingChangeIndex = 0
	l.requests.dropSatisfied(current)
	if current.GroupID != 0 && current.isSettled() && l.requests.isEmpty() {
		return
	}
	change, isNeeded := planMembershipChange(*current, l.requests, r.listCaughtUpMembers(), r.metadata.MemberID, rand.Uint64()|1)
	switch {
	case !isNeeded:
	case change.memberID == r.metadata.MemberID:
		// The next leader removes this member, possibly before it has heard of any further commit.
		// A proposal that is still open would then never learn its outcome.
		if transferee, _ := r.chooseTransferee(""); transferee != 0 {
			l.isDraining = true
			r.beginTransfer(transferee)
		}
	case r.node.ProposeConfChange(change.encode()) == nil:
		// Ready has not been processed yet, and a second call must see the entry.
		r.last = raftlog.Position{Term: r.state.Term, Index: r.last.Index + 1}
		l.pendingChangeIndex = r.last.Index
	}
}

// serveJoin admits a replica as a learner, replacing the member with the same address.
func (r *Replica) serveJoin(ctx context.Context, request joinRequest) (admitted membership, err error) {
	if request.MemberID == 0 || raft.IsLocalMsgTarget(request.MemberID) {
		return admitted, fmt.Errorf("invalid member ID %d", request.MemberID)
	}
	isRequested := false
	err = r.waitUntil(ctx, func() (bool, error) {
		admitted = r.metadata.Membership
		switch {
		case !r.isLeader():
			return false, ErrNotLeader
		case !slices.Contains(admitted.Addresses, request.Address) || request.Address == r.config.Endpoint.GetAddress():
			return false, fmt.Errorf("%s may not join; the replicas of the group are %v", request.Address, admitted.Addresses)
		case admitted.findMember(request.MemberID) != nil:
			return true, nil
		case !isRequested:
			r.leadership.requests.joins[request.Address], isRequested = request.MemberID, true
			r.reconcileMembership()
		}
		return false, nil
	})
	return admitted, err
}
