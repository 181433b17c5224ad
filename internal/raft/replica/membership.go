package replica

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

const membershipVersion = 1

// member is one Raft identity. A replica that may have lost acknowledged state never reuses its ID.
type member struct {
	ID      uint64 `json:"id"`
	Address string `json:"address"`
	IsVoter bool   `json:"is_voter"`
}

// membership is the replicated configuration. Its slices are never modified in place.
type membership struct {
	Version int `json:"version"`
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
	Members   []member `json:"members"`
}

func sortAddresses(addresses []string) []string { return slices.Sorted(slices.Values(addresses)) }

func validateAddresses(addresses []string) error {
	if len(addresses) == 0 || slices.Contains(addresses, "") || len(slices.Compact(sortAddresses(addresses))) != len(addresses) {
		return fmt.Errorf("the peer addresses %q must be distinct and not empty", addresses)
	}
	return nil
}

// makeFirstMembership is deterministic, so the replicas of a new group need no coordinator.
func makeFirstMembership(peers []string) membership {
	first := membership{Version: membershipVersion, Index: genesis.Index, Addresses: sortAddresses(peers)}
	for i, address := range first.Addresses {
		first.Members = append(first.Members, member{ID: uint64(i + 1), Address: address, IsVoter: true})
	}
	return first
}

func (m *membership) validate() error {
	if m.Version != membershipVersion {
		return fmt.Errorf("unsupported membership version %d, expected %d", m.Version, membershipVersion)
	}
	for i, candidate := range m.Members {
		if candidate.ID == 0 || raft.IsLocalMsgTarget(candidate.ID) || m.findMember(candidate.ID) != &m.Members[i] {
			return fmt.Errorf("the membership has the invalid or repeated member ID %d", candidate.ID)
		}
	}
	if len(m.listVoters()) == 0 {
		return fmt.Errorf("the membership at index %d has no voter", m.Index)
	}
	return nil
}

func (m *membership) findMemberBy(matches func(member) bool) *member {
	if i := slices.IndexFunc(m.Members, matches); i >= 0 {
		return &m.Members[i]
	}
	return nil
}

func (m *membership) findMember(id uint64) *member {
	return m.findMemberBy(func(candidate member) bool { return candidate.ID == id })
}

func (m *membership) findAddress(address string) *member {
	return m.findMemberBy(func(candidate member) bool { return candidate.Address == address })
}

func (m *membership) isVoter(id uint64) bool {
	found := m.findMember(id)
	return found != nil && found.IsVoter
}

func (m *membership) listVoters() []member {
	return slices.DeleteFunc(slices.Clone(m.Members), func(candidate member) bool { return !candidate.IsVoter })
}

func (m *membership) hasAllVoters() bool {
	return !slices.ContainsFunc(m.Addresses, func(address string) bool {
		found := m.findAddress(address)
		return found == nil || !found.IsVoter
	})
}

// isSettled reports whether the members are exactly the voters at Addresses.
func (m *membership) isSettled() bool { return m.hasAllVoters() && len(m.Members) == len(m.Addresses) }

func (m *membership) makeConfState() *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	for _, current := range m.Members {
		if current.IsVoter {
			state.Voters = append(state.Voters, current.ID)
		} else {
			state.Learners = append(state.Learners, current.ID)
		}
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

func (q *membershipRequests) dropSatisfied(current *membership) {
	if slices.Equal(q.addresses, current.Addresses) {
		q.addresses = nil
	}
	maps.DeleteFunc(q.joins, func(address string, id uint64) bool {
		return current.findMember(id) != nil || !slices.Contains(current.Addresses, address)
	})
}

// membershipChange alters at most one member, so any two consecutive quorums intersect.
type membershipChange struct {
	changeType raftpb.ConfChangeType
	// memberID is zero if only the other fields of the membership change.
	memberID uint64
	next     membership
}

// planMembershipChange returns the next step from current toward the requests. caughtUp holds the
// IDs of the members that replicate without lag.
func planMembershipChange(current membership, requests membershipRequests, caughtUp map[uint64]uint64, leaderID, newGroupID uint64) (membershipChange, bool) {
	next := current
	next.Members = slices.Clone(current.Members)
	removeMember := func(id uint64) (membershipChange, bool) {
		next.Members = slices.DeleteFunc(next.Members, func(m member) bool { return m.ID == id })
		return membershipChange{raftpb.ConfChangeRemoveNode, id, next}, true
	}
	if current.GroupID == 0 {
		next.GroupID = newGroupID
		return membershipChange{raftpb.ConfChangeUpdateNode, 0, next}, true
	}
	if requests.addresses != nil {
		next.Addresses = requests.addresses
		return membershipChange{raftpb.ConfChangeUpdateNode, 0, next}, true
	}
	for _, address := range current.Addresses {
		id, isJoining := requests.joins[address]
		if previous := current.findAddress(address); isJoining && previous != nil {
			return removeMember(previous.ID)
		} else if isJoining {
			next.Members = append(next.Members, member{ID: id, Address: address})
			return membershipChange{raftpb.ConfChangeAddLearnerNode, id, next}, true
		}
	}
	for i, m := range current.Members {
		isListed := slices.Contains(current.Addresses, m.Address)
		if _, isCaughtUp := caughtUp[m.ID]; isListed && !m.IsVoter && isCaughtUp {
			next.Members[i].IsVoter = true
			return membershipChange{raftpb.ConfChangeAddNode, m.ID, next}, true
		}
		if !isListed && m.ID != leaderID && (!m.IsVoter || current.hasAllVoters()) && keepsQuorumWithout(current, m.ID, caughtUp, leaderID) {
			return removeMember(m.ID)
		}
	}
	if current.hasAllVoters() && !slices.Contains(current.Addresses, current.findMember(leaderID).Address) {
		return removeMember(leaderID)
	}
	return membershipChange{}, false
}

// keepsQuorumWithout reports whether a majority of the remaining voters is caught up.
func keepsQuorumWithout(current membership, removedID uint64, caughtUp map[uint64]uint64, leaderID uint64) bool {
	voterCount, healthyCount := 0, 0
	for _, voter := range current.listVoters() {
		if voter.ID == removedID {
			continue
		}
		voterCount++
		if _, isCaughtUp := caughtUp[voter.ID]; isCaughtUp || voter.ID == leaderID {
			healthyCount++
		}
	}
	return healthyCount > voterCount/2
}

// encode puts the whole next membership into the entry, so one entry suffices to recover it.
func (c membershipChange) encode() *raftpb.ConfChange {
	return &raftpb.ConfChange{Type: &c.changeType, NodeId: &c.memberID, Context: encodeJSON(c.next)}
}

func decodeMembershipEntry(entry *raftpb.Entry) (change *raftpb.ConfChange, next membership, err error) {
	change = &raftpb.ConfChange{}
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
