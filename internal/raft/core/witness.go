package core

import (
	"log/slog"
	"maps"
	"slices"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
)

// A clean shutdown leaves a proof of a current disk that outlasts a reboot and is usable once. The member stores
// its incarnation, a random number of its process, as its last write, and so does one peer, the witness. The
// witness's record is redeemed by the first other incarnation that it sees at that address. Only that one gets the proof.
//
// A copy of the disk has no second use, because no process starts Raft from it under its member ID before the
// witness has answered. That also holds with a durability marker, so a member names a witness only if its group is
// losing its quorum anyway. See journal/clean-shutdown.md.

// witnessedGroupSize is the only size in which a member and its witness are a majority, and so are not both outdated.
const witnessedGroupSize = 3

// CleanShutdown is stored by a member that has left Raft with all that it had acknowledged.
type CleanShutdown struct {
	Witness     Member `json:"witness"`
	Incarnation uint64 `json:"incarnation"`
}

// WitnessRecord is what a witness stores about another member.
type WitnessRecord struct {
	Incarnation uint64 `json:"incarnation"`
	// RedeemedBy is the next incarnation, or zero.
	RedeemedBy uint64 `json:"redeemed_by,omitempty"`
}

// WitnessRecords is keyed by address, and is never modified in place.
type WitnessRecords map[string]WitnessRecord

type witnessState struct {
	isStopping bool
	// stoppedWitnesses have announced their stop together with a record of this incarnation.
	stoppedWitnesses []Member
}

// WitnessChange is evidence that Incarnation runs, or has run, at Address.
type WitnessChange struct {
	Address     string
	Incarnation uint64
	// Replaced, if set, asks for a new record in place of this one. The condition keeps a delayed request from
	// restoring a record that has been redeemed.
	Replaced *WitnessRecord
}

// GetWitnessChange returns the change that must be durable before the request is answered at ownAddress.
func (r *ProbeRequest) GetWitnessChange(ownAddress string) WitnessChange {
	change := WitnessChange{Address: r.Address, Incarnation: r.Incarnation}
	if replaced, isRequested := r.ReplacedRecords[ownAddress]; isRequested {
		change.Replaced = &replaced
	}
	return change
}

// GetWitnessChange returns the change that must be durable before the report of a peer is used.
func (p *Report) GetWitnessChange() WitnessChange {
	return WitnessChange{Address: p.Address, Incarnation: p.Incarnation}
}

// WitnessUpdate is a change of the witness records. The host saves Metadata and calls ApplyWitnessUpdate, with no
// ApplyBatch, restore or transition in progress since MakeWitnessUpdate.
type WitnessUpdate struct {
	Metadata []byte

	records WitnessRecords
}

// MakeWitnessUpdate returns nil if change needs no write.
func (n *Node) MakeWitnessUpdate(change WitnessChange) *WitnessUpdate {
	record, isRecorded := n.metadata.WitnessRecords[change.Address]
	next := record
	switch {
	case change.Incarnation == 0 || n.isClosed:
	case change.Replaced != nil && *change.Replaced == record && n.mayUseWitness():
		next = WitnessRecord{Incarnation: change.Incarnation}
	case isRecorded && record.RedeemedBy == 0 && record.Incarnation != change.Incarnation:
		next.RedeemedBy = change.Incarnation
	}
	if next == record {
		return nil
	}
	updated := n.metadata
	updated.WitnessRecords = WitnessRecords{}
	maps.Copy(updated.WitnessRecords, n.metadata.WitnessRecords)
	maps.DeleteFunc(updated.WitnessRecords, func(address string, _ WitnessRecord) bool { return updated.Membership.findAddress(address) == nil })
	updated.WitnessRecords[change.Address] = next
	return &WitnessUpdate{Metadata: updated.encode(), records: updated.WitnessRecords}
}

// ApplyWitnessUpdate makes a saved update take effect.
func (n *Node) ApplyWitnessUpdate(update *WitnessUpdate) { n.metadata.WitnessRecords = update.records }

func (n *Node) mayUseWitness() bool {
	m := &n.metadata.Membership
	return n.isProven() && m.isVoter(n.metadata.MemberID) && len(m.Addresses) == witnessedGroupSize && m.Version >= clusterversion.Release030
}

func (n *Node) isWitnessedIn(records WitnessRecords) bool {
	return records[n.config.Address] == WitnessRecord{Incarnation: n.config.Incarnation}
}

func (n *Node) noteStoppedWitness(request ProbeRequest) {
	w := &n.witness
	w.stoppedWitnesses = slices.DeleteFunc(w.stoppedWitnesses, func(m Member) bool { return m.Address == request.Address })
	if request.IsStopping && n.isWitnessedIn(request.WitnessRecords) && n.metadata.Membership.isVoter(request.MemberID) {
		w.stoppedWitnesses = append(w.stoppedWitnesses, Member{ID: request.MemberID, Address: request.Address, IsVoter: true})
	}
}

// AnnounceShutdown makes the reports say that the process is about to stop.
func (n *Node) AnnounceShutdown() { n.witness.isStopping = true }

// Shutdown is an attempt to leave a proof. The host calls
//
//  1. BeginShutdown, and probes the peers with Own.MakeProbe,
//  2. PlanShutdown, and saves each change that it returns,
//  3. MakeWitnessProbe, and probes the peers again,
//  4. MakeShutdownTransition.
//
// It may give up at any point.
type Shutdown struct {
	Own Report

	replacedRecords WitnessRecords
}

// BeginShutdown returns nil if the member cannot leave a proof.
func (n *Node) BeginShutdown() *Shutdown {
	n.AnnounceShutdown()
	if !n.mayUseWitness() {
		return nil
	}
	return &Shutdown{Own: n.MakeReport(0), replacedRecords: WitnessRecords{}}
}

// PlanShutdown reports whether a voter is absent or stopping. The changes make this member a witness for the
// others, which may stop after it.
func (s *Shutdown) PlanShutdown(peers map[string]Report) (changes []WitnessChange, needsProof bool) {
	for _, voter := range s.Own.Membership.listVoters() {
		if voter.ID == s.Own.MemberID {
			continue
		}
		peer := peers[voter.Address]
		if needsProof = needsProof || peer.MemberID != voter.ID || peer.IsStopping; peer.MemberID == voter.ID {
			s.replacedRecords[voter.Address] = peer.WitnessRecords[s.Own.Address]
			changes = append(changes, WitnessChange{voter.Address, peer.Incarnation, new(s.Own.WitnessRecords[voter.Address])})
		}
	}
	return changes, needsProof
}

// MakeWitnessProbe asks the voters that have answered for a record of this incarnation.
func (n *Node) MakeWitnessProbe(s *Shutdown) Probe {
	own := n.MakeReport(0)
	probe := own.MakeProbe()
	probe.Addresses, probe.Request.ReplacedRecords = slices.Sorted(maps.Keys(s.replacedRecords)), s.replacedRecords
	return probe
}

// MakeShutdownTransition returns a transition that closes the node, or nil if no peer is a witness. It prefers one
// that keeps running, and then the lowest address, so that two of three members that stop together name each other.
func (n *Node) MakeShutdownTransition(peers map[string]Report) *Transition {
	var running []Member
	stopping := slices.Clone(n.witness.stoppedWitnesses)
	for _, voter := range n.metadata.Membership.listVoters() {
		switch peer := peers[voter.Address]; {
		case peer.MemberID != voter.ID || !n.isWitnessedIn(peer.WitnessRecords):
		case peer.IsStopping:
			stopping = append(stopping, voter)
		default:
			running = append(running, voter)
		}
	}
	slices.SortFunc(stopping, compareAddresses)
	witnesses := append(running, stopping...)
	if len(witnesses) == 0 {
		return nil
	}
	shutdown := &CleanShutdown{Witness: witnesses[0], Incarnation: n.config.Incarnation}
	return &Transition{
		isValid: n.mayUseWitness,
		write: func(d *disk) error {
			updated := d.metadata
			updated.CleanShutdown = shutdown
			return d.saveMetadata(updated)
		},
		finish: func() {
			n.host.Log(slog.LevelInfo, "left a proof of the clean shutdown with a peer", "witness", shutdown.Witness.Address)
			n.Close("the replica has shut down")
		},
	}
}

// planAfterShutdown is for a disk with a CleanShutdown. It prefers the positions of all voters to the witness's
// proof, because they also expose two outdated disks.
func (in *recoveryInput) planAfterShutdown(newest Membership) recoveryPlan {
	shutdown := in.own.CleanShutdown
	witness, hasAnswered := in.peers[shutdown.Witness.Address]
	if !hasAnswered && !in.isTrusted {
		return planWaitForProof("the proof that the disk is current was left with %s; waiting for it or for a leader", shutdown.Witness.Address)
	}
	if in.reachesMarker {
		return recoveryPlan{action: actionResumeProven}
	}
	plan := in.planResumption(newest)
	redeemed := WitnessRecord{Incarnation: shutdown.Incarnation, RedeemedBy: in.own.Incarnation}
	if plan.lacksProof && witness.MemberID == shutdown.Witness.ID && !witness.IsStale && witness.WitnessRecords[in.own.Address] == redeemed {
		return recoveryPlan{action: actionResumeProven}
	}
	return plan
}
