// Package replica runs one member of a Raft group on sockets and files; package core makes its
// decisions. Shards and the controller supply the state machine.
package replica

import (
	"context"
	"errors"
	"io"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/raft/core"
	"github.com/slotkv/slotkv/internal/raft/degradation"
	"github.com/slotkv/slotkv/internal/rpc/transfer"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// MaxProposalBytes limits the data of one entry.
const MaxProposalBytes = core.MaxProposalBytes

// Errors of a Replica and a LeaderTerm.
var (
	ErrNotLeader      = core.ErrNotLeader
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
	// Apply is called for every index in order, but not while the replica is log-only. data is read-only, may be retained, and is empty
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

// BulkSnapshot is a Snapshot that sends its data on connections of its own.
type BulkSnapshot interface {
	// SendTo replaces WriteTo. stream must not be silent for 10 s. yieldLink precedes each write of data, and blocks
	// while the entries after the snapshot need the bandwidth.
	SendTo(ctx context.Context, recipient string, stream io.Writer, yieldLink func()) (byteCount int64, _ error)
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
	// NeedsSnapshot keeps an empty state machine from replaying a complete log.
	NeedsSnapshot bool
	// IsUnverified lasts until Replica.MarkVerified; see core.Node.SetUnverified.
	IsUnverified bool
	// RunUnverifiedRestore calls restore, which installs the state of an unverified replica. This replica is unverified
	// afterwards. It is required if any member of the group can have IsUnverified.
	RunUnverifiedRestore func(restore func() error) error
	// ListRegistries, if set, returns the peer addresses of processes that run ServeGenerationRegistry. A replica
	// that cannot reach the survivor of a forced recovery learns of the recovery from them.
	ListRegistries func() []string
	StateMachine   StateMachine
	Logger         *slog.Logger
	// Regulator, if set, paces the entries for a follower that catches up.
	Regulator *transfer.Regulator
	// SnapshotGate, if set, admits the snapshots that this replica receives.
	SnapshotGate SnapshotGate
	// EstimateSnapshotBytes, if set, replaces CheckpointBytes as the limit of the log that is kept for a member that is down.
	// It is called concurrently with Apply.
	EstimateSnapshotBytes func() int64
	// StopRegistry is required for a directory on which RecordCleanStop is ever called.
	StopRegistry StopRegistry
	// MayApplyInline, if set, reports whether StateMachine.Apply of data would not block now. It runs under the mutex of the replica.
	MayApplyInline func(data []byte) bool
	// OnFatal is called once after a failed fsync or a checksum mismatch. The replica has stopped
	// by then; opening it again repairs it from its peers. The default panics.
	OnFatal func(error)

	// GetVersionLimit, if set, returns the highest cluster version to which the group may switch. It is called without a lock of the replica.
	GetVersionLimit func() clusterversion.Version

	// AnnouncesCommits makes followers apply an entry one hop after its commit, instead of with the
	// next append or heartbeat. It doubles the packets per commit (journal/raft-driver.md), so set it
	// only for a group with few writes whose followers publish their state.
	AnnouncesCommits bool

	// ReadClock is that of core.Config. It defaults to the wall clock.
	ReadClock func() int64
	// Clock, if set, is compared with the followers' clocks on every append and heartbeat.
	Clock *hlc.PhysicalClock
	// FS defaults to the operating system's file system.
	FS vfs.FS
	// TickFactor multiplies the tick interval, and so the timeouts after which a slow leader is
	// replaced. The default is 1. Tests without faults raise it, because the race detector stalls them.
	TickFactor int
	// CheckpointBytes is the log growth after which a checkpoint is requested. The default is 1 GiB.
	CheckpointBytes int64
	// DiskReserveBytes is the free space below which the disk counts as full. The default is a
	// tenth of the disk, and at most twice CheckpointBytes.
	DiskReserveBytes int64
	// IsStateMachineFull, if set, also makes the disk count as full. It must not block.
	IsStateMachineFull func() bool
	// PollSlowRead, if set, is called at each tick, or at each heartbeat that finds the tick postponed.
	// It reports whether a read of the state machine has been waiting
	// for the disk since before the last false result. It must not block.
	PollSlowRead func() bool
	// MeasureLoad, if set, keeps a leader from handing over because of its own load. It must not block.
	MeasureLoad func() OwnLoad
	// MeasureUsage, if set, makes the members compare themselves, and a degraded leader hand over. It returns the totals
	// of the process, to which the replica adds the bytes of its own connections. It must not block.
	MeasureUsage func() degradation.Usage
}

// Entry is a committed log entry. Data is read-only, and empty for Raft's own entries.
type Entry struct {
	Index uint64
	Data  []byte
}

// Types that package core documents.
type (
	Role         = core.Role
	Status       = core.Status
	MemberStatus = core.MemberStatus
	Outcome      = core.Outcome
	OwnLoad      = core.OwnLoad
)

// Roles and outcomes.
const (
	RoleRecovering = core.RoleRecovering
	RoleLearner    = core.RoleLearner
	RoleFollower   = core.RoleFollower
	RoleCandidate  = core.RoleCandidate
	RoleLeader     = core.RoleLeader

	Committed = core.Committed
	Dropped   = core.Dropped
	Unknown   = core.Unknown
)
