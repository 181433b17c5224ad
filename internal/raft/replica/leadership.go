package replica

import (
	"context"

	"github.com/slotkv/slotkv/internal/raft/core"
)

// TransferLeadership hands leadership to the voter at peerAddress, or to the best one if that is
// empty, and waits for the new leader. The leader term ends only once the voter has caught up.
func (r *Replica) TransferLeadership(ctx context.Context, peerAddress string) error {
	return r.transferLeadership(ctx, core.TransferRequest{Address: peerAddress, Cause: core.CauseTransfer})
}

// SetSuccessor names the voter that should lead next, or none if peerAddress is "". The leader tells its followers.
func (r *Replica) SetSuccessor(peerAddress string) {
	r.runStep(func() { r.node.SetSuccessor(peerAddress) })
}

// SetIncomplete says whether the state machine still fetches data of applied entries. Meanwhile no
// leadership is transferred to this replica.
func (r *Replica) SetIncomplete(isIncomplete bool) {
	r.runStep(func() { r.node.SetIncomplete(isIncomplete) })
}

// MarkVerified ends Config.IsUnverified.
func (r *Replica) MarkVerified() { r.runStep(func() { r.node.SetUnverified(false) }) }

// SetFallbackTerm is that of core.Node.
func (r *Replica) SetFallbackTerm(term uint64) { r.runStep(func() { r.node.SetFallbackTerm(term) }) }

// SetStopping excludes this replica from later transfers of leadership.
func (r *Replica) SetStopping() { r.runStep(r.node.SetStopping) }

// WaitForElectionResult waits while this replica is a candidate. It reports whether the replica is then the Raft leader,
// even if its leader term has not begun.
func (r *Replica) WaitForElectionResult(ctx context.Context) (isLeader bool) {
	err := r.waitUntil(ctx, func() (isDone bool, _ error) {
		isDone, isLeader = r.node.PollCandidacy()
		return isDone, nil
	})
	return err == nil && isLeader
}

func (r *Replica) transferLeadership(ctx context.Context, request core.TransferRequest) error {
	return r.waitUntil(ctx, func() (bool, error) { return r.node.PollTransfer(&request) })
}

// SetMembers makes peerAddresses the voters of the group, and waits until they are. The list is
// replicated, so the next leader continues if this one returns ErrNotLeader or is not listed. New
// replicas ask to join once they are opened; others are removed after those have been promoted.
func (r *Replica) SetMembers(ctx context.Context, peerAddresses []string) error {
	request := core.MembersRequest{Addresses: peerAddresses}
	return r.waitUntil(ctx, func() (bool, error) { return r.node.PollMembers(&request) })
}

// WaitUntilMembershipApplied waits until a quorum has applied the leader's membership. Only then may a
// removed member delete its data.
func (r *Replica) WaitUntilMembershipApplied(ctx context.Context) error {
	return r.waitUntil(ctx, r.node.PollMembershipApplied)
}

func (r *Replica) serveJoin(ctx context.Context, request core.JoinRequest) (admitted core.Membership, err error) {
	if err := r.checkJoinSender(ctx, request); err != nil {
		return admitted, err
	}
	err = r.waitUntil(ctx, func() (isDone bool, err error) {
		admitted, isDone, err = r.node.PollJoin(&request)
		return isDone, err
	})
	return admitted, err
}
