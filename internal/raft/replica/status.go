package replica

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/slotkv/slotkv/internal/raft/raftlog"
)

// GetLeader returns the peer address of the leader, or "" while it is unknown. It takes no lock.
func (r *Replica) GetLeader() (peerAddress string, term uint64) {
	view := r.view.Load()
	return view.LeaderAddress, view.Term
}

// GetFallbackAddresses returns the peer addresses of voters that may know the leader, while this replica
// has stepped down without a quorum and knows none. The result is read-only. It takes no lock.
func (r *Replica) GetFallbackAddresses() []string { return r.view.Load().FallbackAddresses }

func (r *Replica) runLeaderObserver() {
	for r.awaitSignal(r.leaderSignal) {
		r.notifyLeaderObserver()
	}
	r.notifyLeaderObserver()
}

func (r *Replica) notifyLeaderObserver() {
	r.observerMutex.Lock()
	defer r.observerMutex.Unlock()
	view, observed := *r.view.Load(), r.observedView
	r.observedView = view
	isLeaderChanged := view.LeaderAddress != observed.LeaderAddress || view.Term != observed.Term
	if isLeaderChanged || len(view.FallbackAddresses) != len(observed.FallbackAddresses) {
		r.config.StateMachine.ObserveLeader(view.LeaderAddress, view.Term)
	}
	if isLeaderChanged && view.LeaderAddress != "" {
		host{r}.Log(slog.LevelInfo, "the leader changed", "leader", view.LeaderAddress, "term", view.Term)
	}
}

// GetStatus describes the replica.
func (r *Replica) GetStatus() Status {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	status := r.node.GetStatus()
	status.LogBytes, status.SyncCount, status.SyncTime = r.log.CountBytesAfter(0), r.syncCount, r.syncTime
	status.FirstIndex = cmp.Or(r.finalFirstIndex, status.FirstIndex)
	status.IsDamaged = r.isDamaged.Load()
	return status
}

// ReadEntries returns consecutive committed entries from first to at most last, inclusive. It
// returns at least one entry, and no more than fit into maxBytes, unless first is not committed yet.
// Every entry passed to Apply is committed. The entries are valid until buffer is passed again.
func (r *Replica) ReadEntries(buffer *raftlog.ReadBuffer, first, last uint64, maxBytes int) ([]Entry, error) {
	last = min(last, queryNode(r, r.node.GetReadableIndex))
	if r.lifetime.Err() != nil {
		return nil, ErrClosed
	}
	if first > last {
		return nil, nil
	}
	stored, err := r.log.Entries(first, last+1, uint64(max(maxBytes, 0)))
	if err == nil {
		stored, err = r.log.LoadInto(buffer, stored)
	}
	if err != nil && r.lifetime.Err() != nil {
		return nil, ErrClosed // The log may have been closed since the check above.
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
