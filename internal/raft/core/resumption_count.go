package core

import (
	"log/slog"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
)

// A durability marker still proves a directory after a copy of it has run on another host or under another user ID.
// That copy had no marker, so it has resumed with the positions of the other voters. It first makes them store a
// higher resumption count, and they then refuse the former directory, which has a lower one.
//
// A trusted disk resumes without the silent voters. So it also announces the count to the registries, and each check
// for a newer generation fetches the counts from them and from the peers.

// ResumptionCounts is part of the handshake of a connection. The recipient's host stores Sender before
// AcceptConnection, because the recipient may have missed its announcement.
type ResumptionCounts struct {
	// Sender is the count of the dialing member, and Recipient the highest that it knows of the other.
	Sender, Recipient uint64
}

// GetResumptionCounts returns the counts for a new connection of l. Both are 0 below cluster version Release040.
func (n *Node) GetResumptionCounts(l *Link) ResumptionCounts {
	return ResumptionCounts{Sender: n.metadata.ResumptionCount, Recipient: n.config.GetResumptionCount(l.Peer.ID)}
}

func (n *Node) involvesFormerCopy(senderID uint64, counts ResumptionCounts) bool {
	return counts.Sender < n.config.GetResumptionCount(senderID) || n.metadata.ResumptionCount < counts.Recipient
}

func findKnownResumptionCount(own *Report, peers map[string]Report) (highest uint64) {
	for _, peer := range peers {
		if !isOtherGroup(own.Membership, peer.Membership) {
			highest = max(highest, peer.KnownResumptionCount)
		}
	}
	return highest
}

// chooseResumptionCount reports whether another attempt must announce a count before the node may resume.
func (n *Node) chooseResumptionCount(attempt *RecoveryAttempt, peers map[string]Report) (needsAnnouncement bool) {
	newest := (&recoveryInput{own: attempt.Own, peers: peers}).findNewestMembership()
	knownCount := max(findKnownResumptionCount(&attempt.Own, peers), n.config.GetResumptionCount(attempt.Own.MemberID))
	if n.recovery.hasStartedRaft || newest.Version < clusterversion.Release040 || attempt.announcedCount >= max(knownCount, 1) {
		return false
	}
	n.recovery.announcedCount = max(knownCount, n.metadata.ResumptionCount) + 1
	return true
}

// detectFormerCopy makes a running node stale if another copy of its directory has resumed since.
func (n *Node) detectFormerCopy(attempt *RecoveryAttempt, peers map[string]Report) (isDetected bool) {
	if !attempt.isRunning || attempt.Own.MemberID != n.metadata.MemberID || findKnownResumptionCount(&attempt.Own, peers) <= n.metadata.ResumptionCount {
		return false
	}
	n.markFormerCopy()
	return true
}

func (n *Node) markFormerCopy() {
	n.recovery.isStale = true
	n.host.Log(slog.LevelError, "another copy of this directory has run since; the replica will rejoin as a new member")
}

func (n *Node) listResumptionCounts() map[uint64]uint64 {
	counts := map[uint64]uint64{}
	for _, member := range n.metadata.Membership.Members {
		count := n.config.GetResumptionCount(member.ID)
		if member.ID == n.metadata.MemberID {
			count = max(count, n.metadata.ResumptionCount)
		}
		if count != 0 {
			counts[member.ID] = count
		}
	}
	return counts
}

// DisconnectMember follows a rise of the stored count of memberID, so that new handshakes compare the counts.
func (n *Node) DisconnectMember(memberID uint64) {
	n.dropConnection(n.findAccepted(memberID))
	if l := n.findLink(memberID); l != nil {
		n.dropConnection(l.connection)
	}
}

// MakeFormerCopyFence returns a transition that leaves Raft if the host has stored a higher count for this member, or else nil.
func (n *Node) MakeFormerCopyFence() *Transition {
	isFormerCopy := func() bool {
		return n.raft != nil && !n.recovery.isStale && n.metadata.ResumptionCount < n.config.GetResumptionCount(n.metadata.MemberID)
	}
	if !isFormerCopy() {
		return nil
	}
	return &Transition{isValid: isFormerCopy, write: func(*disk) error { return nil }, finish: func() {
		n.markFormerCopy()
		n.host.RequestTask(TaskRecovery)
	}}
}
