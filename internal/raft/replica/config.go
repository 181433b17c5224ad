// Package replica runs one member of a Raft group: elections, replication, recovery, membership
// and catch-up by snapshot. Shards and the controller supply the state machine.
package replica

import (
	"errors"
	"io"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// MaxProposalBytes limits the data of one entry.
const MaxProposalBytes = 80 << 20

// Errors of a Replica and a LeaderTerm.
var (
	ErrNotLeader      = errors.New("the replica is not the leader")
	ErrDropped        = errors.New("the proposal was dropped and never applies")
	ErrUnknownOutcome = errors.New("the outcome of the proposal is unknown")
	ErrCompacted      = errors.New("the requested entries are no longer in the log")
	ErrClosed         = errors.New("the replica is closed")
)

// StateMachine is the replicated state. Apply, Snapshot, Restore and StartLeaderTerm run on one
// goroutine, the apply goroutine. No method is called under a lock of the replica.
type StateMachine interface {
	// GetAppliedIndex returns the index of the last entry that the state reflects.
	GetAppliedIndex() uint64
	// Apply is called for every index in order. data is read-only, may be retained, and is empty
	// for Raft's own entries. The result goes to the proposer.
	Apply(index uint64, data []byte) any
	// GetTruncationIndex returns the index up to which entries may be discarded. It is called
	// concurrently with Apply.
	GetTruncationIndex() uint64
	// RequestCheckpoint asks to advance the truncation index. It must not block.
	RequestCheckpoint()
	// TakeSnapshot captures the state after the last Apply. It is written on another goroutine.
	TakeSnapshot() (Snapshot, error)
	// Restore replaces the state, atomically and durably, by what a Snapshot wrote. reader is a
	// network stream: if it fails, Restore returns the error and keeps the previous state.
	// index may be lower than the applied index.
	Restore(index uint64, reader io.Reader) error
	// StartLeaderTerm is called once an entry of the leader's own term and everything proposed earlier
	// has applied. The leader term may have ended already.
	StartLeaderTerm(leaderTerm *LeaderTerm)
	// ObserveLeader reports the leader's peer address, or "" while it is unknown. Calls are
	// ordered, and may skip intermediate values. It must not block.
	ObserveLeader(peerAddress string, term uint64)
}

// Snapshot is a point-in-time copy of a state machine.
type Snapshot interface {
	GetIndex() uint64
	io.WriterTo
	Close()
}

// Config configures a Replica.
type Config struct {
	// Directory holds the Raft log and nothing else.
	Directory string
	// Group names the Raft group. A directory that belongs to another group is refused.
	Group    string
	Endpoint *transport.Endpoint
	// Peers are the peer addresses of the group's replicas, including this one. The first
	// becomes the leader of a new group.
	Peers []string
	// MayBootstrap allows creating the group once all of Peers are provably fresh.
	MayBootstrap bool
	// Registries are the peer addresses of processes that run ServeGenerationRegistry. A replica
	// that cannot reach the survivor of a forced recovery learns of the recovery from them.
	Registries   []string
	StateMachine StateMachine
	Logger       *slog.Logger
	// OnFatal is called once after a failed fsync or a checksum mismatch. The replica has stopped
	// by then; opening it again repairs it from its peers. The default panics.
	OnFatal func(error)

	// AnnouncesCommits makes followers apply an entry one hop after its commit, instead of with the
	// next append or heartbeat. It doubles the packets per commit (journal/raft-driver.md), so set it
	// only for a group with few writes whose followers publish their state.
	AnnouncesCommits bool

	// FS defaults to the operating system's file system.
	FS vfs.FS
	// CheckpointBytes is the log growth after which a checkpoint is requested. The default is 1 GiB.
	CheckpointBytes int64
	// DiskReserveBytes is the free space below which the disk counts as full. The default is a
	// tenth of the disk, and at most twice CheckpointBytes.
	DiskReserveBytes int64
	// IsStateMachineFull, if set, also makes the disk count as full. It must not block.
	IsStateMachineFull func() bool
}

// Entry is a committed log entry. Data is read-only, and empty for Raft's own entries.
type Entry struct {
	Index uint64
	Data  []byte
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
	// SyncCount and SyncTime total the durable writes of entries and votes since Open.
	SyncCount uint64        `json:"sync_count"`
	SyncTime  time.Duration `json:"sync_time"`
	// IsDiskProven is false until a restarted replica is known to hold all that it has acknowledged.
	IsDiskProven bool `json:"is_disk_proven"`
	IsDiskFull   bool `json:"is_disk_full"`
}

// MemberStatus describes one member of the group. Only the leader knows MatchIndex and IsActive.
type MemberStatus struct {
	Address    string `json:"address"`
	IsVoter    bool   `json:"is_voter"`
	MatchIndex uint64 `json:"match_index"`
	// IsActive is true if the member answered within the last second.
	IsActive bool `json:"is_active"`
}

// Outcome is the result of a proposal.
type Outcome int

// Outcomes.
const (
	// Committed means that the entry has been applied.
	Committed Outcome = iota + 1
	// Dropped means that neither the entry nor a later one of its leader term ever applies.
	Dropped
	// Unknown means that the entry may still apply.
	Unknown
)
