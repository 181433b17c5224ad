package replica

// CancelRestore acts as the core does when a restore blocks an election.
func (r *Replica) CancelRestore() { r.runStep(host{r}.CancelRestore) }
