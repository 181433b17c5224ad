package api

import (
	"time"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// ProcessIdentity distinguishes one run of a node or controller from the next.
type ProcessIdentity struct {
	Version   string    `json:"version,omitempty"`
	StartedAt time.Time `json:"started_at,omitzero"`
}

// ProcessReport is what a node or controller says about its process. It is empty for release 0.1.0.
type ProcessReport struct {
	ProcessIdentity
	// SupportedVersion is the cluster version of the binary. The releases before 0.4.0 omit it.
	SupportedVersion clusterversion.Version `json:"supported_version,omitempty"`
	// IsStopping is true once the process has received SIGTERM.
	IsStopping bool `json:"is_stopping,omitempty"`
	// Warnings do not name the process, so that equal ones can be merged.
	Warnings []string `json:"warnings,omitempty"`
	// UsersDigest is equal for processes that have loaded the same users, and empty without a users file.
	UsersDigest string `json:"users_digest,omitempty"`
	// Machine and Zone are the labels of a controller.
	Machine string `json:"machine,omitempty"`
	Zone    string `json:"zone,omitempty"`
	// Controllers is the --controllers of a controller.
	Controllers []string `json:"controllers,omitempty"`
	// StatusPageURL is set only by a controller that serves HTTP.
	StatusPageURL string `json:"status_page_url,omitempty"`
}

// HealthRequest states what a member of a Raft group has to show.
type HealthRequest struct {
	// MinAppliedIndex delays the answer briefly until the member has applied that entry.
	MinAppliedIndex uint64 `json:"min_applied_index,omitempty"`
	// Peers are peer addresses that the member calls before it answers.
	Peers []string `json:"peers,omitempty"`
}

// MemberHealth is the current state of a node's or a controller's replica.
type MemberHealth struct {
	Process ProcessReport `json:"process"`
	// Leader is the peer address of the leader of Term, or empty.
	Leader       string `json:"leader,omitempty"`
	Term         uint64 `json:"term"`
	CommitIndex  uint64 `json:"commit_index"`
	AppliedIndex uint64 `json:"applied_index"`
	// ClusterVersion is that of the member's Raft group.
	ClusterVersion clusterversion.Version `json:"cluster_version,omitempty"`
	// CanVote is false for a learner, and for a replica whose disk is not proven to be current.
	CanVote    bool `json:"can_vote"`
	IsDiskFull bool `json:"is_disk_full,omitempty"`
	// Detail and LacksProof are those of NodeStatus.
	Detail     string `json:"detail,omitempty"`
	LacksProof bool   `json:"lacks_proof,omitempty"`
	// Degradation is NodeStatus.Degradation.
	Degradation string `json:"degradation,omitempty"`
	// DataFault says why the replica could not serve all data.
	DataFault string `json:"data_fault,omitempty"`
	// Members are the peer addresses of the group, as this member knows it. Releases before 0.6.0 omit them.
	Members []string `json:"members,omitempty"`
	// Voters, InactiveMembers and ActiveLearners are peer addresses, and are set only by a leader.
	Voters          []string `json:"voters,omitempty"`
	InactiveMembers []string `json:"inactive_members,omitempty"`
	ActiveLearners  []string `json:"active_learners,omitempty"`
	// VoterSets divides Voters into the sets of which a quorum needs a majority. Releases before 0.6.0 omit it.
	VoterSets [][]string `json:"voter_sets,omitempty"`
	// LogHolder is that of the leader's DeferredReplacement, or empty.
	LogHolder string `json:"log_holder,omitempty"`
	// IsLogHolderUnknown means that the node has not examined a current replacement as the leader of Term.
	IsLogHolderUnknown bool `json:"is_log_holder_unknown,omitempty"`
	// UnreachablePeers are those of HealthRequest.Peers that did not answer.
	UnreachablePeers []string `json:"unreachable_peers,omitempty"`
}

// Echo returns its request, to test a link. Nodes serve it from release 0.6.0 on.
const Echo = transport.Method[string, string]("node.echo")

// MaxReadyLagEntries is how far a ready replica's apply may trail its leader.
const MaxReadyLagEntries = 10_000

// IsLeader reports whether the member leads its group.
func (h *MemberHealth) IsLeader() bool { return len(h.Voters) > 0 }

// StopRequest names processes that would stop together.
type StopRequest struct {
	// Machines are machine labels or hosts. Each stands for all its nodes and controllers.
	Machines []string `json:"machines,omitempty"`
	// Addresses are those of nodes or controllers.
	Addresses []string `json:"addresses,omitempty"`
}

// MaxStopReservation bounds the time for which a script that has failed delays other stops.
const MaxStopReservation = time.Hour

// ReserveStopRequest makes later checks count its processes as stopped, until each has restarted or Duration has passed.
type ReserveStopRequest struct {
	StopRequest
	Duration time.Duration `json:"duration_nanos"`
	// HolderID keeps a repeated request from waiting for its own reservation.
	HolderID string `json:"holder_id,omitempty"`
}

// StopVerdict answers a StopRequest.
type StopVerdict struct {
	// Processes has the client address of each selected node, and the address of each selected controller.
	Processes []string `json:"processes"`
	// Obstacles has one sentence for each Raft group that would lack a majority. The processes may stop if it is empty.
	Obstacles []string `json:"obstacles"`
	// IsPermanent means that waiting cannot help, because the request includes a majority of a group.
	IsPermanent bool `json:"is_permanent,omitempty"`
}

const (
	// GetMemberHealth is served by every node and controller.
	GetMemberHealth = transport.Method[HealthRequest, MemberHealth]("member.health")
	// CheckStop is served by the controller's leader, which asks the members of each affected group.
	CheckStop = transport.Method[StopRequest, StopVerdict]("cluster.check_stop")
	// ReserveStop is CheckStop that reserves the stop in the same atomic step, if it finds no obstacle.
	ReserveStop = transport.Method[ReserveStopRequest, StopVerdict]("cluster.reserve_stop")
)

// IsTooOld reports whether the process has named a release that may not run beside this one.
func (r ProcessReport) IsTooOld() bool {
	return r.Version != "" && r.SupportedVersion < clusterversion.MinPeer
}
