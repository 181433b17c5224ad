package core

import (
	"fmt"
	"slices"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/raft/raftlog"
)

// Report is a replica's answer to a probe. It includes what is not durable yet.
type Report struct {
	Address  string `json:"address"`
	MemberID uint64 `json:"member_id"`
	// Peers is the replica's sorted Config.Peers.
	Peers []string `json:"peers"`
	// IsFresh means that the replica has never voted and holds no data.
	IsFresh bool `json:"is_fresh"`
	// IsStale means that the replica knows that it has lost acknowledged state.
	IsStale bool `json:"is_stale"`
	// HasTornTail means that the replica may have lost acknowledged state, and has no proof to the contrary yet.
	HasTornTail bool `json:"has_torn_tail,omitzero"`
	// IsLogOnly is Status.IsLogOnly.
	IsLogOnly  bool             `json:"is_log_only,omitzero"`
	Term       uint64           `json:"term"`
	Last       raftlog.Position `json:"last"`
	Membership Membership       `json:"membership"`
	// IsIncomplete is Status.IsIncomplete.
	IsIncomplete bool `json:"is_incomplete,omitzero"`
	// StoreIndex is the applied index of a state machine whose log is lost, or zero.
	StoreIndex uint64 `json:"store_index,omitzero"`
	// SupersededBy is metadata.SupersededBy.
	SupersededBy uint64 `json:"superseded_by"`
	// PendingVoters are the voters of the memberships in the log that follow Membership.
	PendingVoters []Member `json:"pending_voters"`
	IsLeader      bool     `json:"is_leader"`
	// Acknowledged is the last entry that the leader counts as stored by the asking member.
	Acknowledged raftlog.Position `json:"acknowledged"`
	// KnownResumptionCount is Config.GetResumptionCount of the asking member.
	KnownResumptionCount uint64 `json:"known_resumption_count,omitzero"`
	// StopToken is the one that the replica holds for the asking member.
	StopToken StopToken `json:"stop_token,omitzero"`
	// ResumptionCounts holds the highest known count, unless it is 0, of each member ID in Membership.
	ResumptionCounts map[uint64]uint64 `json:"resumption_counts,omitempty"`

	// Incarnation identifies the process. It is zero for release 0.2.0.
	Incarnation uint64 `json:"incarnation,omitempty"`
	// SupportedVersion is that of the replica's binary.
	SupportedVersion clusterversion.Version `json:"supported_version"`
}

type recoveryAction int

const (
	actionWait recoveryAction = iota
	// actionBootstrap creates the group.
	actionBootstrap
	// actionResume keeps the member ID, without voting in term or below voteFloor.
	actionResume
	// actionAdoptMembership continues with membership, which a peer knows to be committed.
	actionAdoptMembership
	// actionJoin asks leaderAddress for a new member ID.
	actionJoin
	// actionRefuse stops a replica whose data belongs to another group.
	actionRefuse
)

type recoveryPlan struct {
	action recoveryAction
	// detail explains actionWait and actionRefuse.
	detail string
	// lacksProof means that actionWait is for a voter that has not answered, and lacksAnswer that a leader has.
	lacksProof, lacksAnswer bool

	leaderAddress string
	discardsLog   bool
	term          uint64
	voteFloor     raftlog.Position
	membership    Membership
}

// recoveryInput is what a replica without a leader knows after probing its peers.
type recoveryInput struct {
	own Report
	// peers holds the reports of the peers that answered, by address.
	peers        map[string]Report
	mayBootstrap bool
	isRunning    bool
	isProven     bool
	// isTrusted means that an operator or the record of a clean stop vouches for the disk.
	isTrusted bool
	// awaitsAnswers keeps the member ID while a voter has not answered.
	awaitsAnswers bool
	// holdsEntry reports whether the own log has, or has compacted, an entry.
	holdsEntry func(raftlog.Position) bool
}

const missingProofFormat = "there is no proof that the disk is current; waiting for %s or for a leader"

func planWait(format string, values ...any) recoveryPlan {
	return recoveryPlan{detail: fmt.Sprintf(format, values...)}
}

func planWaitForProof(format string, values ...any) recoveryPlan {
	return recoveryPlan{detail: fmt.Sprintf(format, values...), lacksProof: true}
}

// planRecovery decides how a replica gets back into its group.
func planRecovery(in recoveryInput) recoveryPlan {
	own := &in.own
	leader, hasLeader := in.findLeader()
	if hasLeader && isOtherGroup(own.Membership, leader.Membership) {
		return recoveryPlan{action: actionRefuse, detail: fmt.Sprintf(
			"the directory belongs to another cluster: its group ID is %d, but the leader %s has %d; "+
				"check the directory's path, or empty it if it predates a recovery of this cluster, such as 'slotkv recover-controllers'",
			own.Membership.GroupID, leader.Address, leader.Membership.GroupID)}
	}
	isSuperseded := hasLeader && leader.Membership.Generation > own.Membership.Generation
	isReplaced := hasLeader && leader.Membership.Index >= own.Membership.Index && leader.Membership.findMember(own.MemberID) == nil
	newest := in.findNewestMembership()

	var plan recoveryPlan
	switch {
	case isSuperseded || isReplaced:
	case own.MemberID == 0:
		plan = in.planBootstrap()
	case own.SupersededBy != 0:
		plan = planWait("a forced recovery has superseded this replica; waiting for a leader of generation %d to rejoin", own.SupersededBy)
	case own.IsStale:
		plan = planWait("the log has lost acknowledged writes; waiting for a leader to rejoin")
	case in.isRunning && !hasLeader && newest.isSuccessorOf(own.Membership) && newest.findMember(own.MemberID) != nil:
		return recoveryPlan{action: actionAdoptMembership, membership: newest}
	case in.isProven:
		return planWait("waiting for an election")
	default:
		plan = in.planResumption(newest)
	}
	plan.lacksAnswer = plan.lacksProof && hasLeader
	if plan.action != actionWait || !hasLeader || plan.lacksAnswer && in.awaitsAnswers {
		return plan
	}
	if !slices.Contains(leader.Membership.Addresses, own.Address) {
		return planWait("the replicas of the group are %v, which does not include %s", leader.Membership.Addresses, own.Address)
	}
	return recoveryPlan{action: actionJoin, leaderAddress: leader.Address, discardsLog: isSuperseded || own.Membership.GroupID == 0}
}

func isOtherGroup(a, b Membership) bool {
	return a.GroupID != 0 && b.GroupID != 0 && a.GroupID != b.GroupID
}

func isNewerMembership(a, b Membership) bool {
	return a.Generation > b.Generation || a.Generation == b.Generation && a.Index > b.Index
}

// isSuccessorOf reports whether m follows previous in the same log.
func (m *Membership) isSuccessorOf(previous Membership) bool {
	return m.GroupID == previous.GroupID && m.Generation == previous.Generation && m.Index > previous.Index
}

func (in *recoveryInput) findNewestMembership() Membership {
	newest := in.own.Membership
	for _, peer := range in.peers {
		if !isOtherGroup(newest, peer.Membership) && isNewerMembership(peer.Membership, newest) {
			newest = peer.Membership
		}
	}
	return newest
}

func (in *recoveryInput) findLeader() (leader Report, hasLeader bool) {
	for _, peer := range in.peers {
		generation := peer.Membership.Generation
		isLater := generation > leader.Membership.Generation || generation == leader.Membership.Generation && peer.Term > leader.Term
		if peer.IsLeader && generation >= in.own.GetNewestGeneration().Generation && isLater {
			leader, hasLeader = peer, true
		}
	}
	return leader, hasLeader
}

// planBootstrap needs every peer: one that does not answer may hold the only copy of the data.
func (in *recoveryInput) planBootstrap() recoveryPlan {
	if !in.mayBootstrap || !in.own.IsFresh {
		return planWait("the replica has no log; waiting for a leader to join")
	}
	for _, address := range in.own.Peers {
		switch peer, hasAnswered := in.peers[address]; {
		case address == in.own.Address:
		case !hasAnswered:
			return planWait("the replica has no log; waiting for %s", address)
		case !peer.IsFresh:
			return planWait("the replica has no log, but %s has; waiting for a leader to join", address)
		case !slices.Equal(peer.Peers, in.own.Peers):
			return planWait("%s has the peers %v, but this replica has %v", address, peer.Peers, in.own.Peers)
		}
	}
	return recoveryPlan{action: actionBootstrap}
}

// planResumption bounds what this replica may have forgotten by the positions of all other voters.
// Any entry that it helped to commit is in another voter's log, and any vote that it cast was for
// a term that the candidate has reached.
func (in *recoveryInput) planResumption(newest Membership) recoveryPlan {
	if newest.findMember(in.own.MemberID) == nil {
		return planWait("this member has been replaced; waiting for a leader to rejoin")
	}
	voters := newest.listVoters()
	if len(voters) == 1 {
		// The survivor of a forced recovery has promoted the listed replicas by itself, and may have forgotten that.
		for _, address := range newest.Addresses {
			if _, hasAnswered := in.peers[address]; !hasAnswered && address != in.own.Address && !in.isTrusted {
				return planWaitForProof(missingProofFormat, address)
			}
		}
	}
	voters = append(voters, in.listPendingVoters(newest)...)

	plan := recoveryPlan{action: actionResume, term: in.own.Term, voteFloor: in.own.Last}
	lostIDs := map[uint64]bool{}
	for _, voter := range voters {
		if voter.Address == in.own.Address {
			continue
		}
		peer, hasAnswered := in.peers[voter.Address]
		switch {
		case !hasAnswered && in.isTrusted:
		case !hasAnswered:
			return planWaitForProof(missingProofFormat, voter.Address)
		case peer.MemberID != voter.ID || peer.IsStale || isOtherGroup(newest, peer.Membership):
			lostIDs[voter.ID] = true
		case peer.IsLeader && !in.holdsEntry(peer.Acknowledged):
			return planWait("the log lacks entry %d, which this member has acknowledged", peer.Acknowledged.Index)
		case !newest.isVoter(voter.ID) && !peer.mayBeVoter():
			// It has not stored its promotion, so no commit has depended on it. Nor can it campaign.
		case plan.voteFloor.IsBefore(peer.Last):
			plan.voteFloor = peer.Last
		}
		plan.term = max(plan.term, peer.Term)
	}
	for _, voterIDs := range newest.listVoterSets() {
		lostCount := 0
		for id := range lostIDs {
			// A pending voter may belong to either set.
			if slices.Contains(voterIDs, id) || !newest.isVoter(id) {
				lostCount++
			}
		}
		if lostCount > len(voterIDs)/2 {
			return planWait("a majority of the voters has lost its log")
		}
	}
	return plan
}

func (p *Report) mayBeVoter() bool {
	return p.Membership.isVoter(p.MemberID) || slices.ContainsFunc(p.PendingVoters, func(m Member) bool { return m.ID == p.MemberID })
}

// listPendingVoters returns the voters that a change after newest, possibly committed, adds.
func (in *recoveryInput) listPendingVoters(newest Membership) (voters []Member) {
	addVoters := func(source Report) {
		if !isOtherGroup(newest, source.Membership) && !isNewerMembership(newest, source.Membership) {
			voters = append(voters, source.PendingVoters...)
		}
	}
	addVoters(in.own)
	for _, peer := range in.peers {
		addVoters(peer)
	}
	return voters
}
