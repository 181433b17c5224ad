package core

import (
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/raft/degradation"
)

// View is the state that requests need without a step.
type View struct {
	// LeaderAddress is "" while the leader is unknown.
	LeaderAddress string
	Term          uint64
	// FallbackAddresses is set from the step-down of a leader without a quorum until it learns of a leader.
	// It lists voters that may have elected one, and is read-only.
	FallbackAddresses []string
	// IsQuorumDiskFull is set on a leader if too few voters have space.
	IsQuorumDiskFull bool
	ClusterVersion   clusterversion.Version
	Fault            degradation.Fault
	// IsStarved is set on a follower that waits for the processors, and IsSlowerThanLeader if it waits clearly longer than its leader.
	IsStarved, IsSlowerThanLeader bool
}

// Role is the part that a replica plays in its group.
type Role string

// Roles. A recovering replica has no proof that its disk is current, and takes no part in Raft.
const (
	RoleRecovering Role = "recovering"
	RoleLearner    Role = "learner"
	RoleFollower   Role = "follower"
	RoleCandidate  Role = "candidate"
	RoleLeader     Role = "leader"
)

// Status describes a replica.
type Status struct {
	Role Role `json:"role"`
	// Detail says what a replica without a leader is waiting for.
	Detail       string         `json:"detail,omitempty"`
	Leader       string         `json:"leader"`
	Term         uint64         `json:"term"`
	Members      []MemberStatus `json:"members"`
	FirstIndex   uint64         `json:"first_index"`
	LastIndex    uint64         `json:"last_index"`
	CommitIndex  uint64         `json:"commit_index"`
	AppliedIndex uint64         `json:"applied_index"`
	LogBytes     int64          `json:"log_bytes"`
	// Addresses is Membership.Addresses, and is read-only.
	Addresses []string `json:"-"`
	// GroupID is Membership.GroupID.
	GroupID uint64 `json:"-"`
	// SyncCount and SyncTime total the durable writes of entries and votes since the start.
	SyncCount uint64        `json:"sync_count"`
	SyncTime  time.Duration `json:"sync_time"`
	// ElectionCounts counts the elections that this replica has won since the start.
	ElectionCounts map[Cause]uint64 `json:"election_counts,omitempty"`
	// IsDiskProven is false until a restarted replica is known to hold all that it has acknowledged.
	IsDiskProven bool `json:"is_disk_proven"`
	// LacksProof is true while only a silent voter, or an operator, can prove that.
	LacksProof bool `json:"lacks_proof,omitzero"`
	IsDiskFull bool `json:"is_disk_full"`
	// IsSuspended is true on a leader that no quorum has answered recently.
	IsSuspended bool `json:"-"`
	// IsIncomplete is true while the state machine fetches data of applied entries.
	IsIncomplete bool `json:"is_incomplete,omitzero"`
	// IsUnverified is the argument of Node.SetUnverified.
	IsUnverified bool `json:"is_unverified,omitzero"`
	// ClusterVersion is zero until the replica has joined.
	ClusterVersion clusterversion.Version `json:"cluster_version"`
	// IsLogOnly is true while the state machine is lost and waits for a snapshot. AppliedIndex is then zero.
	IsLogOnly bool `json:"is_log_only,omitzero"`
	// IsRecovered is true if the group has had a forced recovery.
	IsRecovered bool `json:"is_recovered,omitzero"`
	// Generation identifies the last forced recovery, or is 0.
	Generation uint64 `json:"-"`
	// RepairsOwnership is true if release 0.4.0 or later has forced it. After a recovery by an earlier release, two shards
	// may have acknowledged writes to a slot, so neither copy may be deleted.
	RepairsOwnership bool `json:"-"`
	// IsDamaged is true if the state machine works, but knows of data that it cannot read. The host sets it.
	IsDamaged bool `json:"is_damaged,omitzero"`
	// Degradation names the degradation.Fault of a replica that is clearly slower than its peers.
	Degradation string `json:"degradation,omitempty"`
	// SuccessorAddress is the voter that should lead next, or "".
	SuccessorAddress string `json:"successor_address,omitempty"`
	// LinkDelay is the queueing delay of the replica's own link, and LogWriteDelay the duration of the log write that a random
	// write has waited for in the last second. Each is 0 if it is unknown, as in a group without requests.
	LinkDelay     time.Duration `json:"-"`
	LogWriteDelay time.Duration `json:"-"`
}

// CanVote reports whether the replica counts for a quorum.
func (s Status) CanVote() bool {
	return s.IsDiskProven && (s.Role == RoleLeader || s.Role == RoleFollower)
}

// DescribeDataFault returns why the replica could not serve all data, as the predicate of a sentence, or "".
func (s Status) DescribeDataFault() string {
	switch {
	case s.IsLogOnly:
		return "has lost its store and waits for a repair"
	case s.IsDamaged:
		return "has a damaged table"
	case s.IsIncomplete:
		return "is fetching imported tables"
	case s.IsUnverified:
		return "is comparing the store of an earlier release with its peers"
	}
	return ""
}

// MemberStatus describes one member of the group. Only the leader knows MatchIndex, IsActive and IsLogOnly.
type MemberStatus struct {
	Address    string `json:"address"`
	IsVoter    bool   `json:"is_voter"`
	MatchIndex uint64 `json:"match_index"`
	// IsActive is true if the member answered within the last second.
	IsActive bool `json:"is_active"`
	// IsLogOnly is the member's Status.IsLogOnly.
	IsLogOnly bool `json:"is_log_only,omitzero"`
	// IsStopping is true if the member has reported Node.SetStopping.
	IsStopping bool `json:"is_stopping,omitzero"`
	// IsDegraded is true if another member has reported a Status.Degradation, or View.IsSlowerThanLeader.
	IsDegraded bool `json:"is_degraded,omitzero"`
	// IsIncoming and IsOutgoing are true for the voters that a running joint change adds and removes.
	IsIncoming bool `json:"is_incoming,omitzero"`
	IsOutgoing bool `json:"is_outgoing,omitzero"`
}

// ListVoterSets returns the addresses of the voters, or during a joint change those after and those before it.
// A quorum is a majority of each set.
func (s Status) ListVoterSets() [][]string {
	var next, previous []string
	for _, member := range s.Members {
		if member.IsVoter && !member.IsOutgoing {
			next = append(next, member.Address)
		}
		if member.IsVoter && !member.IsIncoming {
			previous = append(previous, member.Address)
		}
	}
	if slices.Equal(next, previous) {
		return [][]string{next}
	}
	return [][]string{next, previous}
}

// HasQuorum reports whether addresses include a majority of each set of voters.
func (s Status) HasQuorum(addresses []string) bool {
	return !slices.ContainsFunc(s.ListVoterSets(), func(voters []string) bool {
		voterCount := len(voters)
		return len(slices.DeleteFunc(voters, func(voter string) bool { return !slices.Contains(addresses, voter) })) <= voterCount/2
	})
}

func (n *Node) findMemberAddress(id uint64) string {
	if found := n.metadata.Membership.findMember(id); found != nil {
		return found.Address
	}
	if c := n.findAccepted(id); c != nil {
		return c.address
	}
	return ""
}

func (n *Node) publishView() {
	isStarved, isSlowerThanLeader := n.describeStarvation()
	view := View{
		n.findMemberAddress(n.softState.Lead), n.state.Term, n.election.fallbackAddresses, n.leadership.isQuorumDiskFull, n.metadata.Membership.Version,
		n.degradation.monitor.GetFault(), isStarved, isSlowerThanLeader,
	}
	if view.LeaderAddress != n.view.LeaderAddress || view.Term != n.view.Term || view.IsQuorumDiskFull != n.view.IsQuorumDiskFull ||
		view.ClusterVersion != n.view.ClusterVersion || view.Fault != n.view.Fault || view.IsStarved != n.view.IsStarved ||
		view.IsSlowerThanLeader != n.view.IsSlowerThanLeader || !slices.Equal(view.FallbackAddresses, n.view.FallbackAddresses) {
		n.view = view
		n.host.PublishView(view)
		n.host.AnnounceChange()
	}
}

// GetStatus leaves LogBytes, SyncCount and SyncTime to the host.
func (n *Node) GetStatus() Status {
	base, _ := n.log.GetBounds()
	status := Status{
		Role: n.getRole(), Leader: n.view.LeaderAddress, Term: n.state.Term, ClusterVersion: n.view.ClusterVersion, GroupID: n.metadata.Membership.GroupID,
		FirstIndex: base.Index + 1, LastIndex: n.last.Index, CommitIndex: n.state.Commit, AppliedIndex: n.applier.appliedIndex,
		ElectionCounts: maps.Clone(n.electionCounts), IsDiskProven: n.isProven(), IsDiskFull: n.isDiskFull, IsIncomplete: n.applier.isIncomplete,
		IsSuspended: n.leadership.isSuspended, IsUnverified: n.applier.isUnverified,
		Degradation: n.view.Fault.String(), SuccessorAddress: n.findMemberAddress(n.successorID),
	}
	if levels := n.degradation.monitor.GetLevels(); n.degradation.isSampling {
		status.LinkDelay = n.degradation.monitor.GetLinkDelay()
		status.LogWriteDelay = time.Duration(max(levels[degradation.SlowDisk], 0)) * time.Microsecond
	}
	if status.IsLogOnly = n.applier.isLogOnly; status.IsLogOnly {
		status.AppliedIndex = 0
	}
	status.Addresses = n.metadata.Membership.Addresses
	status.Generation = n.metadata.Membership.Generation
	status.IsRecovered = n.metadata.Membership.Generation > 0
	status.RepairsOwnership = isTimedGeneration(n.metadata.Membership.Generation)
	if status.Leader == "" {
		status.Detail, status.LacksProof = n.recovery.detail, n.LacksProof()
	}
	for _, m := range n.metadata.Membership.Members {
		l := n.findLink(m.ID)
		status.Members = append(status.Members, MemberStatus{
			m.Address, m.IsVoter, n.getMatchIndex(m.ID), n.isLeader() && n.isSelfOrActive(m.ID), n.isLeader() && l != nil && l.condition.isLogOnly,
			n.isLeader() && l != nil && l.condition.isStopping, l != nil && (l.isDegraded() || l.measurements.IsSlowerThanLeader(n.config.ReadUptime())),
			slices.Contains(n.metadata.Membership.IncomingIDs, m.ID), slices.Contains(n.metadata.Membership.OutgoingIDs, m.ID),
		})
	}
	return status
}

func (n *Node) getMatchIndex(memberID uint64) uint64 {
	if !n.isLeader() {
		return 0
	}
	return n.raft.Status().Progress[memberID].Match
}

func (n *Node) getRole() Role {
	switch {
	case n.raft == nil:
		return RoleRecovering
	case n.isLeader():
		return RoleLeader
	case !n.metadata.Membership.isVoter(n.metadata.MemberID):
		return RoleLearner
	case n.softState.RaftState == raft.StateFollower:
		return RoleFollower
	default:
		return RoleCandidate
	}
}
