package core

// Verification says whether the contents of the state machine are known to be right.
type Verification uint8

// A replica that is not Verified votes and applies, but answers no read as a follower, and as the leader hands over to one that is.
const (
	Verified Verification = iota
	// Unverified also begins no leader term and sends no snapshot.
	Unverified
	// UnverifiedFallback does both, because no other replica can.
	UnverifiedFallback
)

// SetVerification changes what Status.IsUnverified reports. It ends no leader term.
func (n *Node) SetVerification(verification Verification) {
	if n.applier.verification = verification; verification != Unverified {
		n.host.RequestTask(TaskApply) // A leader term may be due.
	}
}
