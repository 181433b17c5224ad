package core

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
)

// Member is one Raft identity. A replica that may have lost acknowledged state never reuses its ID.
type Member struct {
	ID      uint64 `json:"id"`
	Address string `json:"address"`
	IsVoter bool   `json:"is_voter"`
}

// Membership is the replicated configuration. Its slices are never modified in place.
type Membership struct {
	// Version is the committed cluster version.
	Version clusterversion.Version `json:"version"`
	// Index is the index of the entry that established it.
	Index uint64 `json:"index"`
	// GroupID, chosen by the first leader, tells apart groups created with the same name and peers.
	GroupID uint64 `json:"group_id"`
	// Generation counts forced recoveries. Logs of different generations may conflict.
	Generation uint64 `json:"generation"`
	// RecoveredGroupID is the GroupID at the last forced recovery. It is zero if the survivor had lost
	// it, and the generation then supersedes any earlier group of the same name.
	RecoveredGroupID uint64 `json:"recovered_group_id,omitempty"`
	// Addresses is the sorted list of replicas that should be voters.
	Addresses []string `json:"addresses"`
	Members   []Member `json:"members"`
	// SourceAddresses is the last value of Addresses that listed all voters. It matters only while hasRetiringVoter.
	// It is empty if a forced recovery had left no majority of that list with a vote.
	SourceAddresses []string `json:"source_addresses,omitempty"`
	// IncomingIDs and OutgoingIDs are the voters that a joint change adds and removes. While they are set,
	// a quorum is a majority of the voters without IncomingIDs that is also one of the voters without OutgoingIDs.
	IncomingIDs []uint64 `json:"incoming_ids,omitempty"`
	OutgoingIDs []uint64 `json:"outgoing_ids,omitempty"`
}

func sortAddresses(addresses []string) []string { return slices.Sorted(slices.Values(addresses)) }

// ValidateAddresses checks a list of peer addresses.
func ValidateAddresses(addresses []string) error {
	if len(addresses) == 0 || slices.Contains(addresses, "") || len(slices.Compact(sortAddresses(addresses))) != len(addresses) {
		return fmt.Errorf("the peer addresses %q must be distinct and not empty", addresses)
	}
	return nil
}

// makeFirstMembership is deterministic, so the replicas of a new group need no coordinator.
func makeFirstMembership(peers []string) Membership {
	first := Membership{Version: clusterversion.Release010, Index: genesis.Index, Addresses: sortAddresses(peers)}
	for i, address := range first.Addresses {
		first.Members = append(first.Members, Member{ID: uint64(i + 1), Address: address, IsVoter: true})
	}
	return first
}

func (m *Membership) validate() error {
	if err := validateVersion(m.Version); err != nil {
		return err
	}
	for i, candidate := range m.Members {
		if candidate.ID == 0 || raft.IsLocalMsgTarget(candidate.ID) || m.findMember(candidate.ID) != &m.Members[i] {
			return fmt.Errorf("the membership has the invalid or repeated member ID %d", candidate.ID)
		}
	}
	if len(m.listVoters()) == 0 {
		return fmt.Errorf("the membership at index %d has no voter", m.Index)
	}
	return m.validateJointChange()
}

func (m *Membership) findMemberBy(matches func(Member) bool) *Member {
	if i := slices.IndexFunc(m.Members, matches); i >= 0 {
		return &m.Members[i]
	}
	return nil
}

func (m *Membership) findMember(id uint64) *Member {
	return m.findMemberBy(func(candidate Member) bool { return candidate.ID == id })
}

func (m *Membership) findAddress(address string) *Member {
	return m.findMemberBy(func(candidate Member) bool { return candidate.Address == address })
}

func (m *Membership) isVoter(id uint64) bool {
	found := m.findMember(id)
	return found != nil && found.IsVoter
}

func (m *Membership) listVoters() []Member {
	return slices.DeleteFunc(slices.Clone(m.Members), func(candidate Member) bool { return !candidate.IsVoter })
}

// hasQuorum reports whether isCounted holds for a majority of each set of voters.
func (m *Membership) hasQuorum(isCounted func(id uint64) bool) bool {
	return m.hasMajorityWithout(m.OutgoingIDs, isCounted) && (!m.isJoint() || m.hasMajorityWithout(m.IncomingIDs, isCounted))
}

// hasMajorityWithout reports whether isCounted holds for a majority of the voters that are not in excludedIDs.
func (m *Membership) hasMajorityWithout(excludedIDs []uint64, isCounted func(id uint64) bool) bool {
	var voterCount, count int
	for _, candidate := range m.Members {
		if candidate.IsVoter && !slices.Contains(excludedIDs, candidate.ID) {
			voterCount++
			if isCounted(candidate.ID) {
				count++
			}
		}
	}
	return count > voterCount/2
}

func (m *Membership) hasAllVoters() bool {
	return !slices.ContainsFunc(m.Addresses, func(address string) bool {
		found := m.findAddress(address)
		return found == nil || !found.IsVoter
	})
}

// isSettled reports whether the members are exactly the voters at Addresses.
func (m *Membership) isSettled() bool { return m.hasAllVoters() && len(m.Members) == len(m.Addresses) }

func (m *Membership) makeConfState() *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	for _, current := range m.Members {
		if !current.IsVoter {
			state.Learners = append(state.Learners, current.ID)
		}
	}
	sets := m.listVoterSets()
	if state.Voters = sets[0]; m.isJoint() {
		state.VotersOutgoing = sets[1]
	}
	return state
}

// membershipRequests is what the leader has been asked for and has not replicated yet.
type membershipRequests struct {
	addresses []string
	// joins maps an address to the new member ID of its replica.
	joins map[string]uint64
}

func (q *membershipRequests) isEmpty() bool { return q.addresses == nil && len(q.joins) == 0 }

func (q *membershipRequests) dropSatisfied(current *Membership) {
	if slices.Equal(q.addresses, current.Addresses) {
		q.addresses = nil
	}
	maps.DeleteFunc(q.joins, func(address string, id uint64) bool {
		return current.findMember(id) != nil || !slices.Contains(current.Addresses, address)
	})
}

// dropContradicted forgets the joins whose previous member has answered since. They came from another process.
func (q *membershipRequests) dropContradicted(current *Membership, health memberHealth) {
	maps.DeleteFunc(q.joins, func(address string, _ uint64) bool {
		previous := current.findAddress(address)
		return previous != nil && health.isActive(previous.ID)
	})
}

// membershipChange alters at most one member, or begins or ends a joint change. So any two consecutive quorums intersect.
type membershipChange struct {
	changeType raftpb.ConfChangeType
	// memberID is zero if only the other fields of the membership change, and for a joint change.
	// The leader's own ID stands for a transfer of leadership.
	memberID uint64
	next     Membership
}

// memberHealth is the leader's view of the members. isActive and isCaughtUp hold for the leader itself.
type memberHealth struct {
	// isActive means that the member has answered since the last join request, and isCaughtUp that it also replicates without lag.
	isActive, isCaughtUp func(id uint64) bool
	// hasStoppedConverging means that a learner replicates with a lag that no longer shrinks.
	hasStoppedConverging func(id uint64) bool
	isLeaderLogOnly      bool
}

// planMembershipChange returns the next step from current toward the requests.
func planMembershipChange(current Membership, requests membershipRequests, health memberHealth, leaderID, newGroupID uint64) (membershipChange, bool) {
	if current.isJoint() {
		return planJointExit(current, requests, health, leaderID)
	}
	next := current
	next.Members = slices.Clone(current.Members)
	removeMember := func(id uint64) (membershipChange, bool) {
		next.Members = slices.DeleteFunc(next.Members, func(m Member) bool { return m.ID == id })
		return membershipChange{raftpb.ConfChangeRemoveNode, id, next}, true
	}
	if current.GroupID == 0 {
		next.GroupID = newGroupID
		return membershipChange{raftpb.ConfChangeUpdateNode, 0, next}, true
	}
	if requests.addresses != nil {
		if !current.hasRetiringVoter() {
			next.SourceAddresses = current.Addresses
			if current.Generation > 0 && len(current.listVoters()) <= len(current.Addresses)/2 {
				next.SourceAddresses = nil
			}
		}
		next.Addresses = requests.addresses
		return membershipChange{raftpb.ConfChangeUpdateNode, 0, next}, true
	}
	for _, address := range current.Addresses {
		id, isJoining := requests.joins[address]
		if previous := current.findAddress(address); isJoining && previous != nil {
			// The member may resume under its ID after all, and its own acknowledgement then commit
			// its removal. The other voters must form a quorum in that case too.
			if keepsQuorumWithout(current, previous.ID, health.isActive) && (!previous.IsVoter || current.canSpareVoter()) {
				return removeMember(previous.ID)
			}
		} else if isJoining {
			next.Members = append(next.Members, Member{ID: id, Address: address})
			return membershipChange{raftpb.ConfChangeAddLearnerNode, id, next}, true
		}
	}
	for i, m := range current.Members {
		isListed := slices.Contains(current.Addresses, m.Address)
		if current.mayPromoteAlone(m) && health.isCaughtUp(m.ID) {
			next.Members[i].IsVoter = true
			return membershipChange{raftpb.ConfChangeAddNode, m.ID, next}, true
		}
		if !isListed && m.ID != leaderID && (!m.IsVoter || current.hasAllVoters()) && keepsQuorumWithout(current, m.ID, health.isCaughtUp) {
			return removeMember(m.ID)
		}
	}
	// A release before 0.6.0 promoted a new replica before it removed the replaced one.
	if current.hasAllVoters() && !slices.Contains(current.Addresses, current.findMember(leaderID).Address) {
		return removeMember(leaderID)
	}
	// A learner that will not catch up gets its vote if no commit has to wait for it.
	learnerIndex := slices.IndexFunc(current.Members, func(m Member) bool { return current.mayPromoteAlone(m) && health.hasStoppedConverging(m.ID) })
	if learnerIndex >= 0 {
		if next.Members[learnerIndex].IsVoter = true; next.hasQuorum(health.isCaughtUp) {
			return membershipChange{raftpb.ConfChangeAddNode, next.Members[learnerIndex].ID, next}, true
		}
	}
	return planJointEntry(current, health)
}

// canSpareVoter reports whether a quorum would still be a majority of Addresses with one voter fewer.
func (m *Membership) canSpareVoter() bool { return (len(m.listVoters())-1)/2 >= len(m.Addresses)/2 }

// keepsQuorumWithout reports whether isCounted holds for a majority of the remaining voters.
func keepsQuorumWithout(current Membership, removedID uint64, isCounted func(id uint64) bool) bool {
	current.Members = slices.DeleteFunc(slices.Clone(current.Members), func(m Member) bool { return m.ID == removedID })
	return current.hasQuorum(isCounted)
}

// encode puts the whole next membership into the entry, so one entry suffices to recover it.
func (c membershipChange) encode(current *Membership) raftpb.ConfChangeI {
	if current.isJoint() || c.next.isJoint() {
		return encodeJointChange(c.next)
	}
	return &raftpb.ConfChange{Type: &c.changeType, NodeId: &c.memberID, Context: encodeJSON(c.next)}
}

// confChange is a raftpb.ConfChange or a raftpb.ConfChangeV2.
type confChange interface {
	raftpb.ConfChangeI
	proto.Message
	GetContext() []byte
}

func decodeMembershipEntry(entry *raftpb.Entry) (change confChange, next Membership, err error) {
	if change = (&raftpb.ConfChange{}); entry.GetType() == raftpb.EntryConfChangeV2 {
		change = &raftpb.ConfChangeV2{}
	}
	if err = proto.Unmarshal(entry.GetData(), change); err == nil {
		err = json.Unmarshal(change.GetContext(), &next)
	}
	if err == nil {
		err = next.validate()
	}
	if err != nil {
		return nil, next, fmt.Errorf("decode the membership change at index %d: %w", entry.GetIndex(), err)
	}
	next.Index = entry.GetIndex()
	return change, next, nil
}

// encodeJSON is for this package's types, which always encode.
func encodeJSON(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return encoded
}
