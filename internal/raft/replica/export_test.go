package replica

// IsRaftTransferring reports whether the Raft library has been told to transfer leadership.
func (r *Replica) IsRaftTransferring() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.node.BasicStatus().LeadTransferee != 0
}
