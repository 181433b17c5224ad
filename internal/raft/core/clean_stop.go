package core

import (
	"cmp"
	"log/slog"
)

// A member of three that stops beside an absent voter writes two tokens as the last batch of its log. One is from the
// remaining voter, the witness, and one from the stop registry. Both exist only in memory, so no restore brings them back, and each
// serves one incarnation. Every copy of the stopped disk has the tokens too, so no process starts Raft from such a disk before it
// has used up one of them. A process that gets both therefore knows that its disk is current. The processes on one host share
// an incarnation until one of them starts Raft, so a crash uses up no token. spec/clean_stop.pml models this.

const (
	cleanStopVoterCount = 3
	// unprovenWitnessToken is no result of NewStopToken.
	unprovenWitnessToken = 1
)

// CleanStop is the record on the disk.
type CleanStop struct {
	Witness       Member `json:"witness"`
	WitnessToken  uint64 `json:"witness_token"`
	RegistryToken uint64 `json:"registry_token"`
}

// StopToken is what the witness or the registry holds. The holder draws Value, so a delayed request cannot restore a used token.
type StopToken struct {
	Value uint64 `json:"value"`
	// ClaimedBy is the first incarnation that has asked for it, or 0.
	ClaimedBy uint64 `json:"claimed_by,omitempty"`
	// IsContested means that another incarnation has asked since, and may have started Raft.
	IsContested bool `json:"is_contested,omitempty"`
}

// NewStopToken takes a random number. Its Value is even, unlike those of release 0.5.0, which never sets IsContested.
func NewStopToken(random uint64) StopToken { return StopToken{Value: random&^1 | 2} }

// Claim reports whether the token is value and belongs to incarnation.
func (t *StopToken) Claim(value, incarnation uint64) bool {
	if t.Value == value {
		t.ClaimedBy = cmp.Or(t.ClaimedBy, incarnation)
		t.IsContested = t.IsContested || t.ClaimedBy != incarnation
	}
	return t.isGranted(value, incarnation)
}

func (t StopToken) isGranted(value, incarnation uint64) bool {
	return t == StopToken{Value: value, ClaimedBy: incarnation}
}

// ChooseIncarnation returns Config.Incarnation. It is drawn, unless an earlier process may have claimed the tokens of the same record.
func (s StoredState) ChooseIncarnation(log DurableLog, drawn uint64) uint64 {
	if record := s.metadata.CleanStop; record == nil || (record.WitnessToken|record.RegistryToken)&1 != 0 {
		return drawn
	}
	return log.KeepIncarnation(drawn)
}

// WitnessRequest announces the stop of a process.
type WitnessRequest struct {
	MemberID    uint64 `json:"member_id"`
	Incarnation uint64 `json:"incarnation"`
}

// StopClaim is the registry's answer to a process that has asked for its token.
type StopClaim int

// Answers of the registry. After each but ClaimUnanswered, no other incarnation gets the token.
const (
	ClaimUnanswered StopClaim = iota
	ClaimRefused
	ClaimGranted
)

type cleanStopState struct {
	// token was issued for witnessed.
	witnessed WitnessRequest
	token     StopToken
	// reachesMarker means that only metadata.CleanStop has kept the node from starting with its durability marker.
	reachesMarker bool
	claim         StopClaim
}

// IsClaimingStop reports whether the node may have used up the tokens of its record, and has yet to start Raft.
func (n *Node) IsClaimingStop() bool { return n.metadata.CleanStop != nil && !n.isClosed }

// PlanCleanStop returns the voters that are to get request, or none if the node needs no record.
func (n *Node) PlanCleanStop() (voters []Member, request WitnessRequest) {
	current := &n.metadata.Membership
	if !n.isProven() || n.isBelowMinVersion() || !current.isVoter(n.metadata.MemberID) ||
		len(current.listVoters()) != cleanStopVoterCount || current.isJoint() {
		return nil, request
	}
	for _, voter := range current.listVoters() {
		if voter.ID != n.metadata.MemberID {
			voters = append(voters, voter)
		}
	}
	return voters, WitnessRequest{n.metadata.MemberID, n.config.Incarnation}
}

// WitnessStop returns a new token, which replaces the previous one.
func (n *Node) WitnessStop(request WitnessRequest) uint64 {
	n.cleanStop.witnessed, n.cleanStop.token = request, NewStopToken(n.config.Random.Uint64())
	return n.cleanStop.token.Value
}

// claimWitnessedStop precedes the answer to each probe, so that any answer of the witness uses up its token.
func (n *Node) claimWitnessedStop(request ProbeRequest) {
	if s := &n.cleanStop; request.IsRestarting && request.MemberID == s.witnessed.MemberID && request.Incarnation != s.witnessed.Incarnation {
		s.token.Claim(s.token.Value, request.Incarnation)
	}
}

func (n *Node) getStopToken(memberID uint64) StopToken {
	if memberID != n.cleanStop.witnessed.MemberID {
		return StopToken{}
	}
	return n.cleanStop.token
}

// MakeCleanStopTransition returns the transition that writes record and closes the node.
func (n *Node) MakeCleanStopTransition(request WitnessRequest, record CleanStop) *Transition {
	return &Transition{
		isValid: func() bool { return n.isProven() && n.metadata.MemberID == request.MemberID },
		write: func(d *disk) error {
			updated := d.metadata
			// The durability marker accepts a log without its last batch. Such a copy must use up a token too, so the record first lacks its proof.
			updated.CleanStop = &CleanStop{Witness: record.Witness, WitnessToken: unprovenWitnessToken, RegistryToken: record.RegistryToken}
			if err := d.saveMetadata(updated); err != nil {
				return err
			}
			updated.CleanStop = &record
			return d.saveMetadata(updated)
		},
		finish: func() {
			n.host.Log(slog.LevelInfo, "recorded a clean stop", "witness", record.Witness.Address)
			n.Close("the replica has stopped")
		},
	}
}

// GetUnclaimedToken returns the token to ask the registry for before the next PlanRecovery, or 0. A node with a
// durability marker tries its witness first, so that silent controllers do not delay it.
func (n *Node) GetUnclaimedToken() uint64 {
	if s := &n.cleanStop; n.metadata.CleanStop == nil || s.claim != ClaimUnanswered || s.reachesMarker && n.recovery.detail == "" {
		return 0
	}
	return n.metadata.CleanStop.RegistryToken
}

// SetStopClaim takes the registry's answer.
func (n *Node) SetStopClaim(claim StopClaim) { n.cleanStop.claim = claim }

// stopEvidence is what one attempt of recovery knows about metadata.CleanStop.
type stopEvidence struct {
	// provesDisk means that this process has both tokens.
	provesDisk bool
	// allowsMarker means that no other incarnation has had both, or can get them.
	allowsMarker bool
	// allowsTrust means that no other incarnation can get both.
	allowsTrust bool
}

func (n *Node) evaluateCleanStop(attempt *RecoveryAttempt, peers map[string]Report) stopEvidence {
	record, s := n.metadata.CleanStop, &n.cleanStop
	if record == nil {
		return stopEvidence{allowsTrust: true}
	}
	witness, hasAnswered := peers[record.Witness.Address]
	isIntact := witness.MemberID == record.Witness.ID && !witness.IsStale && !isOtherGroup(n.metadata.Membership, witness.Membership)
	isClaimedByOther := witness.StopToken.Value != 0 && witness.StopToken.ClaimedBy != n.config.Incarnation
	hasCopyResumed := max(findKnownResumptionCount(&attempt.Own, peers), n.config.GetResumptionCount(n.metadata.MemberID)) > n.metadata.ResumptionCount
	return stopEvidence{
		provesDisk:   s.claim == ClaimGranted && witness.StopToken.isGranted(record.WitnessToken, n.config.Incarnation) && !attempt.Own.HasTornTail,
		allowsMarker: s.reachesMarker && n.metadata.SupersededBy == 0 && !hasCopyResumed && (s.claim == ClaimGranted || isIntact && !isClaimedByOther),
		allowsTrust:  hasAnswered || s.claim != ClaimUnanswered,
	}
}
