package replica

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

type leaderView struct {
	address string
	term    uint64
}

// GetLeader returns the peer address of the leader, or "" while it is unknown. It takes no lock.
func (r *Replica) GetLeader() (peerAddress string, term uint64) {
	view := r.leader.Load()
	return view.address, view.term
}

func (r *Replica) findMemberAddress(id uint64) string {
	if found := r.metadata.Membership.findMember(id); found != nil {
		return found.Address
	}
	if c := r.network.accepted[id]; c != nil {
		return c.address
	}
	return ""
}

func (r *Replica) publishLeader() {
	if view := (leaderView{r.findMemberAddress(r.softState.Lead), r.state.Term}); view != *r.leader.Load() {
		r.leader.Store(&view)
		r.leaderSignal.notify()
		r.announceChange()
	}
}

func (r *Replica) runLeaderObserver() {
	for r.awaitSignal(r.leaderSignal) {
		r.notifyLeaderObserver()
	}
	r.notifyLeaderObserver()
}

func (r *Replica) notifyLeaderObserver() {
	r.observerMutex.Lock()
	defer r.observerMutex.Unlock()
	if view := *r.leader.Load(); view != r.observedLeader {
		r.observedLeader = view
		r.config.StateMachine.ObserveLeader(view.address, view.term)
		if view.address != "" {
			r.logger.Info("the leader changed", "leader", view.address, "term", view.term)
		}
	}
}

// GetStatus describes the replica.
func (r *Replica) GetStatus() Status {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	base, _ := r.log.GetBounds()
	status := Status{
		Role: r.getRole(), Leader: r.leader.Load().address, Term: r.state.Term,
		FirstIndex: base.Index + 1, LastIndex: r.last.Index, CommitIndex: r.state.Commit, AppliedIndex: r.appliedIndex,
		LogBytes: r.log.CountBytesAfter(0), SyncCount: r.appender.syncCount, SyncTime: r.appender.syncTime,
		IsDiskProven: r.isProven(), IsDiskFull: r.isOwnDiskFull.Load(),
	}
	if status.Leader == "" {
		status.Detail = r.recovery.detail
	}
	for _, m := range r.metadata.Membership.Members {
		isActive := r.isLeader() && (m.ID == r.metadata.MemberID || r.isMemberActive(m.ID))
		status.Members = append(status.Members, MemberStatus{m.Address, m.IsVoter, r.getMatchIndex(m.ID), isActive})
	}
	return status
}

func (r *Replica) getMatchIndex(memberID uint64) (matchIndex uint64) {
	if r.isLeader() {
		r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if id == memberID {
				matchIndex = progress.Match
			}
		})
	}
	return matchIndex
}

func (r *Replica) getRole() Role {
	switch {
	case r.node == nil:
		return RoleRecovering
	case r.isLeader():
		return RoleLeader
	case !r.metadata.Membership.isVoter(r.metadata.MemberID):
		return RoleLearner
	case r.softState.RaftState == raft.StateFollower:
		return RoleFollower
	default:
		return RoleCandidate
	}
}

// ReadEntries returns consecutive committed entries from first to at most last, inclusive. It
// returns at least one entry, and no more than fit into maxBytes, unless first is not committed yet.
// Every entry passed to Apply is committed.
func (r *Replica) ReadEntries(first, last uint64, maxBytes int) ([]Entry, error) {
	r.mutex.Lock()
	// Committed entries that are not durable here could still be older ones in the log.
	last = min(last, r.applyingIndex)
	r.mutex.Unlock()
	if r.lifetime.Err() != nil {
		return nil, ErrClosed
	}
	if first > last {
		return nil, nil
	}
	stored, err := r.log.Entries(first, last+1, uint64(max(maxBytes, 0)))
	if err == nil {
		stored, err = r.log.Load(stored)
	}
	if errors.Is(err, raft.ErrCompacted) || errors.Is(err, raft.ErrUnavailable) {
		return nil, fmt.Errorf("%w: first is %d", ErrCompacted, first)
	}
	if err != nil {
		r.stopFatally(err)
		return nil, err
	}
	entries := make([]Entry, len(stored))
	for i, entry := range stored {
		entries[i].Index = entry.GetIndex()
		if entry.GetType() == raftpb.EntryNormal {
			entries[i].Data = entry.GetData()
		}
	}
	return entries, nil
}
