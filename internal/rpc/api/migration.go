package api

import (
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// DivergencePolicy says what a migration does when writes outpace the destination.
type DivergencePolicy string

// The divergence policies. An empty policy means PolicyThrottle.
const (
	PolicyThrottle DivergencePolicy = "throttle"
	PolicyRefuse   DivergencePolicy = "refuse"
)

// MigrationState is the phase of a migration, named as Valkey names it. Valkey has no MigrationPrepared.
type MigrationState string

// The migration states, in order. The last three are terminal.
const (
	MigrationConnecting   MigrationState = "connecting"
	MigrationSnapshotting MigrationState = "snapshotting"
	MigrationReplicating  MigrationState = "replicating"
	MigrationPrepared     MigrationState = "prepared"
	MigrationPaused       MigrationState = "failover-paused"
	MigrationHandedOff    MigrationState = "failover-granted"
	MigrationSucceeded    MigrationState = "success"
	MigrationFailed       MigrationState = "failed"
	MigrationCancelled    MigrationState = "cancelled"
)

// IsTerminal reports whether the migration has ended.
func (s MigrationState) IsTerminal() bool {
	return s == MigrationSucceeded || s == MigrationFailed || s == MigrationCancelled
}

// MigrationSpec is the immutable description of an admitted migration.
type MigrationSpec struct {
	ID               Epoch            `json:"id"`
	Slots            slot.Set         `json:"slots"`
	Source           ShardID          `json:"source"`
	Destination      ShardID          `json:"destination"`
	SourcePeers      []string         `json:"source_peers"`
	DestinationPeers []string         `json:"destination_peers"`
	OnDivergence     DivergencePolicy `json:"on_divergence"`
	CreatedAt        time.Time        `json:"created_at"`
	// IsUrgent is that of the migration's Plan. It affects only the choice of the sender, and release 0.1.0 drops it.
	IsUrgent bool `json:"is_urgent,omitempty"`
	// PreparedUntil, unless it is zero, makes the cutover wait for a release. Without one, the source rolls back at that time.
	PreparedUntil time.Time `json:"prepared_until,omitzero"`
}

// MaxPrepareTimeout bounds the time from the admission of a migration to its PreparedUntil.
const MaxPrepareTimeout = 7 * 24 * time.Hour

// IsPrepared reports whether the cutover needs a release.
func (s *MigrationSpec) IsPrepared() bool { return !s.PreparedUntil.IsZero() }

// IsSameMigration compares more than the ID, which controllers with an old state can assign twice.
func (s *MigrationSpec) IsSameMigration(other *MigrationSpec) bool {
	return s.ID == other.ID && s.Source == other.Source && s.Destination == other.Destination && s.Slots == other.Slots && s.CreatedAt.Equal(other.CreatedAt)
}

// MigrationProgress is measured by the source's leader.
type MigrationProgress struct {
	// EstimatedBytes, MovedBytes and BytesPerSecond count stored bytes.
	EstimatedBytes int64   `json:"estimated_bytes"`
	MovedBytes     int64   `json:"moved_bytes,omitzero"`
	BytesPerSecond float64 `json:"bytes_per_second"`
	// RemainingSeconds is 0 if it is unknown.
	RemainingSeconds float64 `json:"remaining_seconds,omitzero"`
	// SnapshotBytes, ChangeBytes and LagBytes count uncompressed keys and values.
	SnapshotBytes    int64   `json:"snapshot_bytes"`
	ChangeBytes      int64   `json:"change_bytes"`
	LagBytes         int64   `json:"lag_bytes"`
	WritesPerSecond  float64 `json:"writes_per_second"`
	AppliesPerSecond float64 `json:"applies_per_second"`
	// StagedBytes is what the destination has received of tables since SnapshotBytes last grew.
	StagedBytes int64 `json:"staged_bytes,omitzero"`
	// ThrottlePerSecond is the admitted write rate of the moving slots, or 0 without a throttle.
	ThrottlePerSecond float64 `json:"throttle_per_second"`
	BusiestSlot       slot.ID `json:"busiest_slot"`
	// LimitedBy names what an active migration is waiting for, if that is known.
	LimitedBy string `json:"limited_by,omitzero"`
	// PauseMicros is the longest hold of writes.
	PauseMicros int64 `json:"pause_micros"`
	// SlowestRequestMicros is the highest SlowestRequest of both shards. Only the controller has it.
	SlowestRequestMicros int64 `json:"slowest_request_micros,omitzero"`
}

// Migration is the status of a migration.
type Migration struct {
	MigrationSpec
	State     MigrationState    `json:"state"`
	Message   string            `json:"message"`
	UpdatedAt time.Time         `json:"updated_at"`
	Progress  MigrationProgress `json:"progress"`
	// IsReleased means that the source of an active, prepared migration has committed its release.
	IsReleased bool `json:"is_released,omitzero"`
}

// IsActive reports whether the migration has not ended.
func (m Migration) IsActive() bool { return !m.State.IsTerminal() }

// IsRunning reports whether the migration is active and does not just wait for its release.
func (m Migration) IsRunning() bool { return m.IsActive() && m.State != MigrationPrepared }

// GetMovedBytes returns the part of Progress.EstimatedBytes that has reached the destination.
func (m Migration) GetMovedBytes() int64 {
	if m.State == MigrationSucceeded {
		return m.Progress.EstimatedBytes // Earlier releases do not report MovedBytes.
	}
	return m.Progress.MovedBytes
}

// GetFraction returns the progress between 0 and 1. The cutover follows the last byte, so 1 is reserved for success.
func (m Migration) GetFraction() float64 {
	if m.State == MigrationSucceeded {
		return 1
	}
	return min(float64(m.GetMovedBytes())/float64(max(m.Progress.EstimatedBytes, 1)), 0.99)
}

// Move asks for slots to be migrated to a shard.
type Move struct {
	Slots       slot.Set `json:"slots"`
	Destination ShardID  `json:"destination"`
}

// AdmitRequest asks for all of Moves or none. A move becomes one migration for each source shard.
type AdmitRequest struct {
	// RequestID makes a retry return the migrations that the first attempt admitted.
	RequestID string `json:"request_id"`
	Moves     []Move `json:"moves"`
	// Source, if set, must own all slots.
	Source       *ShardID         `json:"source,omitempty"`
	OnDivergence DivergencePolicy `json:"on_divergence"`
	// PrepareTimeout, unless it is 0, sets PreparedUntil.
	PrepareTimeout time.Duration `json:"prepare_timeout_ns,omitzero"`
	// IsUrgent marks the prepared migrations of the automatic mode, which releases or cancels them.
	IsUrgent bool `json:"is_urgent,omitzero"`
}

// MigrationReleaseRequest names the prepared migrations to cut over.
type MigrationReleaseRequest struct {
	IDs []Epoch `json:"ids"`
}

// ListMigrationsRequest selects migrations; the zero value selects all that are recorded.
type ListMigrationsRequest struct {
	IDs []Epoch `json:"ids,omitempty"`
	// Shard, if set, selects the migrations from or to that shard.
	Shard *ShardID `json:"shard,omitempty"`
	// WaitTimeout delays the answer until the map changes, as it does after a cutover, if a selected
	// migration is active.
	WaitTimeout time.Duration `json:"wait_timeout_ns,omitempty"`
}

// CancelRequest names the migration to cancel.
type CancelRequest struct {
	ID Epoch `json:"id"`
}

// Methods of the controller's leader.
const (
	AdmitMigrations = transport.Method[AdmitRequest, []Migration]("migration.admit")
	// PrepareMigrations has its own name, because release 0.6.0 would ignore PrepareTimeout and cut over.
	PrepareMigrations = transport.Method[AdmitRequest, []Migration]("migration.prepare")
	// ReleaseMigrations returns once the controllers have committed the request.
	ReleaseMigrations = transport.Method[MigrationReleaseRequest, []Migration]("migration.release")
	// ListMigrations returns the newest migration first.
	ListMigrations = transport.Method[ListMigrationsRequest, []Migration]("migration.list")
	// CancelMigration succeeds only when the source has committed Abort.
	CancelMigration = transport.Method[CancelRequest, Migration]("migration.cancel")
	// ReportMigration carries the source's progress. The controller commits a terminal state
	// before it answers; MigrationSucceeded is sent only after Activate has committed.
	ReportMigration = transport.Method[Migration, Empty]("migration.report")
)

// Methods of the source shard's leader. All are idempotent.
const (
	// BeginExport returns once the source has committed a record of the migration.
	BeginExport = transport.Method[MigrationSpec, Migration]("export.begin")
	// ReleaseExport is BeginExport for a prepared migration that may hand off.
	ReleaseExport = transport.Method[MigrationSpec, Migration]("export.release")
	// AbortExport races Handoff. The state in its response is MigrationCancelled or
	// MigrationFailed only if the migration has been rolled back.
	AbortExport = transport.Method[MigrationSpec, Migration]("export.abort")
)

// ListShardMigrations is served by every node from its shard's replicated state, newest first.
const ListShardMigrations = transport.Method[Empty, []Migration]("shard.migrations")

// ImportLimit bounds the rate of all imports of a shard together. A field of 0 means no limit.
type ImportLimit struct {
	// KeysPerSecond counts storage keys after coalescing: one for a string or a packed collection,
	// and one or more for each member of a large collection.
	KeysPerSecond  uint64 `json:"keys_per_second"`
	BytesPerSecond uint64 `json:"bytes_per_second"`
}

// ImportLimitRequest changes the fields that are set, and returns the resulting limit of Shard.
type ImportLimitRequest struct {
	Shard          ShardID `json:"shard"`
	KeysPerSecond  *uint64 `json:"keys_per_second,omitempty"`
	BytesPerSecond *uint64 `json:"bytes_per_second,omitempty"`
}

// UpdateImportLimit is served by the leader of the request's shard.
const UpdateImportLimit = transport.Method[ImportLimitRequest, ImportLimit]("import.limit")
