package replica

import "github.com/slotkv/slotkv/internal/raft/core"

// ReadRound is documented in package core.
type ReadRound = core.ReadRound

// Outcomes of a ReadRound.
const (
	ReadAllowed     = core.ReadAllowed
	ReadInterrupted = core.ReadInterrupted
	ReadRefused     = core.ReadRefused
)

// WaitForReadRound waits, for at most 400 ms, until this follower has applied every commit that precedes the call.
func (r *Replica) WaitForReadRound() *ReadRound {
	r.mutex.Lock()
	round := r.node.JoinReadRound()
	r.finishStep()
	<-round.Done
	return round
}

// IsStopped reports whether the replica has been closed or has failed. Its state machine may then be incomplete.
func (r *Replica) IsStopped() bool { return r.lifetime.Err() != nil }
