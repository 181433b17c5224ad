package core

import (
	"slices"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
)

const maxNotedPeers = 16

// ProbeRequest asks a peer for its Report.
type ProbeRequest struct {
	MemberID uint64 `json:"member_id"`
	// IsRestarting means that the member's earlier connections belong to a previous process.
	IsRestarting bool `json:"is_restarting"`
	// IsLeader means that the leader checks for a newer generation, which its followers then do too.
	IsLeader bool `json:"is_leader"`
	// ResumptionCount, unless it is 0, must be stored for MemberID before HandleProbe.
	ResumptionCount uint64 `json:"resumption_count,omitempty"`

	// Address and Incarnation are those of the sender's Report. They make a recipient of release 0.3.0
	// invalidate the proof of a clean shutdown that it holds for the sender's disk.
	Address     string `json:"address,omitempty"`
	Incarnation uint64 `json:"incarnation,omitempty"`
}

// HandleProbe precedes the MakeReport that answers request, in an earlier step.
func (n *Node) HandleProbe(request ProbeRequest) {
	n.claimWitnessedStop(request)
	if l := n.findLink(request.MemberID); l != nil && request.IsRestarting {
		// An acknowledgement still buffered there must not count after this report.
		n.dropConnection(l.connection)
	}
	if request.MemberID != 0 && (n.metadata.MemberID == 0 && n.config.MayBootstrap || n.isAtGenesis() && n.isFirstPeer()) {
		n.noteBootstrappedPeer(request.MemberID)
	}
	if request.IsLeader && !n.isLeader() {
		n.host.RequestTask(TaskGenerationCheck)
	}
}

// SetPeers replaces Config.Peers for a group that has had a leader, so it also ends Config.MayBootstrap.
func (n *Node) SetPeers(peers []string) {
	n.config.Peers, n.config.MayBootstrap = slices.Clone(peers), false
}

func (n *Node) isFirstPeer() bool {
	return len(n.config.Peers) > 0 && n.config.Peers[0] == n.config.Address
}

// noteBootstrappedPeer cuts the probe interval short, once for each peer.
func (n *Node) noteBootstrappedPeer(memberID uint64) {
	if s := &n.recovery; !slices.Contains(s.bootstrappedIDs, memberID) && len(s.bootstrappedIDs) < maxNotedPeers {
		s.bootstrappedIDs = append(s.bootstrappedIDs, memberID)
		n.host.RequestTask(TaskRecovery)
	}
}

// MakeReport returns the report for the member askingID, which may be zero. LoadPendingVoters completes it.
func (n *Node) MakeReport(askingID uint64) Report {
	own := Report{
		Address: n.config.Address, MemberID: n.metadata.MemberID, Peers: sortAddresses(n.config.Peers),
		IsFresh: (n.metadata.MemberID == 0 || n.isAtGenesis() && !n.recovery.isStale) && !n.recovery.hasHistory,
		IsStale: n.recovery.isStale, Term: n.state.Term, Last: n.last, Membership: n.metadata.Membership, IsLeader: n.isLeader(),
		SupersededBy: n.metadata.SupersededBy, IsLogOnly: n.applier.isLogOnly, SupportedVersion: clusterversion.Latest,
		Incarnation: n.config.Incarnation, IsIncomplete: n.applier.isIncomplete, ResumptionCounts: n.listResumptionCounts(),
		HasTornTail: n.recovery.hasTornTail && !n.isProven(), KnownResumptionCount: n.config.GetResumptionCount(askingID),
		StopToken: n.getStopToken(askingID),
	}
	// A replica that has joined a later generation has a superseded store until its snapshot arrives.
	if n.last.Index == 0 && n.metadata.Membership.Generation == 0 {
		own.StoreIndex = n.recovery.storeIndex
	}
	own.Acknowledged.Index = n.getMatchIndex(askingID)
	// An unknown term never matches, which makes the asking replica rejoin.
	own.Acknowledged.Term, _ = n.log.Term(own.Acknowledged.Index)
	return own
}

// LoadPendingVoters reads the log, outside of any step. It also advances Membership past the changes that
// are committed and not applied yet: a peer ignores the pending voters of a membership older than its own.
func (p *Report) LoadPendingVoters(log DurableLog) error {
	commitIndex := log.GetState().Commit
	pending, err := readMembershipsAfter(log, p.Membership.Index)
	for _, next := range pending {
		if next.Index <= commitIndex {
			p.Membership = next
		} else {
			p.PendingVoters = append(p.PendingVoters, next.listVoters()...)
		}
	}
	return err
}

func (p *Report) listAddresses() []string {
	addresses := slices.Clone(p.Membership.Addresses)
	for _, m := range slices.Concat(p.Membership.Members, p.PendingVoters) {
		addresses = append(addresses, m.Address)
	}
	return addresses
}

// Probe is a request to several peers. Its result holds the reports of those that answer, by address.
type Probe struct {
	Addresses []string     `json:"addresses"`
	Request   ProbeRequest `json:"request"`
}

// MakeProbe addresses the peers that the own report p names, and otherAddresses.
func (p *Report) MakeProbe(otherAddresses ...string) Probe {
	addresses := slices.Compact(sortAddresses(slices.Concat(p.Peers, p.listAddresses(), otherAddresses)))
	addresses = slices.DeleteFunc(addresses, func(address string) bool { return address == p.Address })
	return Probe{addresses, ProbeRequest{MemberID: p.MemberID, IsLeader: p.IsLeader, Address: p.Address, Incarnation: p.Incarnation}}
}

// RestrictToActiveMembers returns the part of probe that this node relays. Only a leader knows which members
// are inactive, so any other node probes all members.
func (n *Node) RestrictToActiveMembers(probe Probe) Probe {
	probe.Addresses = slices.DeleteFunc(slices.Clone(probe.Addresses), func(address string) bool {
		member := n.metadata.Membership.findAddress(address)
		return member == nil || n.isLeader() && !n.isMemberActive(member.ID)
	})
	return probe
}
