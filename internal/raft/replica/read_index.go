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

// JoinReadRound returns a round that ends, within 400 ms, once this follower has applied every commit that precedes the call.
func (r *Replica) JoinReadRound() *ReadRound {
	r.mutex.Lock()
	defer r.finishStep()
	return r.node.JoinReadRound()
}

// IsStopped reports whether the replica has been closed or has failed. Its state machine may then be incomplete.
func (r *Replica) IsStopped() bool { return r.lifetime.Err() != nil }
