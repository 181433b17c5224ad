package replica

import "github.com/slotkv/slotkv/internal/raft/raftlog"

// GetLogEnd returns the position of the last stored entry.
func (r *Replica) GetLogEnd() raftlog.Position {
	_, last := r.log.GetBounds()
	return last
}

// IsAppendedAfter reports whether the entry at index was certainly absent when GetLogEnd returned end.
// An entry that has replaced a discarded one can have a lower index than end, but has a higher term.
func (r *Replica) IsAppendedAfter(index uint64, end raftlog.Position) bool {
	term, err := r.log.Term(index)
	return index > end.Index || err == nil && term > end.Term
}
