package api

import (
	"fmt"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// Metric is the quantity that a plan balances.
type Metric string

// The metrics. MetricLoad is operations per second.
const (
	MetricLoad  Metric = "load"
	MetricBytes Metric = "bytes"
	MetricSlots Metric = "slots"
)

// Validate returns an error unless m is one of the metrics.
func (m Metric) Validate() error {
	if m != MetricLoad && m != MetricBytes && m != MetricSlots {
		return fmt.Errorf("metric %q is not one of load, bytes and slots", m)
	}
	return nil
}

// PlanOrigin says what started a plan.
type PlanOrigin string

// The plan origins.
const (
	OriginOperator PlanOrigin = "operator"
	OriginEvent    PlanOrigin = "event"
	OriginWindow   PlanOrigin = "window"
	// OriginDisk is the automatic mode's reaction to a disk that is filling.
	OriginDisk PlanOrigin = "disk"
)

// PlanState is the state of a plan or of one of its moves.
type PlanState string

// The plan states. Only a plan can be paused, and only a move can be skipped.
const (
	PlanPending   PlanState = "pending"
	PlanRunning   PlanState = "running"
	PlanPaused    PlanState = "paused"
	PlanCompleted PlanState = "completed"
	PlanFailed    PlanState = "failed"
	PlanCancelled PlanState = "cancelled"
	PlanSkipped   PlanState = "skipped"
)

// IsActive reports whether there may be more work in this state.
func (s PlanState) IsActive() bool { return s == PlanPending || s == PlanRunning || s == PlanPaused }

// PlannedMove is one atomic migration of a plan.
type PlannedMove struct {
	Slots       slot.Set  `json:"slots"`
	Source      ShardID   `json:"source"`
	Destination ShardID   `json:"destination"`
	Bytes       int64     `json:"bytes"`
	State       PlanState `json:"state"`
	// Migration is the ID of the latest attempt.
	Migration    Epoch `json:"migration,omitempty"`
	AttemptCount int   `json:"attempt_count,omitempty"`
	// RetryAt is the earliest start of the next attempt.
	RetryAt time.Time `json:"retry_at,omitzero"`
}

// Plan is a set of migrations that the controller runs.
type Plan struct {
	// ID is 0 for a plan that was not started: a dry run, or one without moves.
	ID        uint64     `json:"id"`
	Origin    PlanOrigin `json:"origin"`
	Metric    Metric     `json:"metric"`
	State     PlanState  `json:"state"`
	Message   string     `json:"message,omitempty"`
	CreatedAt time.Time  `json:"created_at"`
	UpdatedAt time.Time  `json:"updated_at"`
	// IsUrgent marks the relief of a hot event, which uses one sender and one move at a time.
	IsUrgent bool `json:"is_urgent,omitempty"`
	// PreparedUntil is that of the plan's migrations. ReleasePlan makes it zero.
	PreparedUntil time.Time `json:"prepared_until,omitzero"`
	// Before and After are measured and predicted at CreatedAt.
	Before           PlanBalance   `json:"before"`
	After            PlanBalance   `json:"after"`
	TotalBytes       int64         `json:"total_bytes"`
	EstimatedSeconds float64       `json:"estimated_seconds"`
	Moves            []PlannedMove `json:"moves"`
	// MovedBytes and RemainingSeconds include the running migrations. Only GetPlan sets them.
	MovedBytes       int64   `json:"moved_bytes,omitzero"`
	RemainingSeconds float64 `json:"remaining_seconds,omitzero"`
	// IsPrepared is true while every migration that can start waits for ReleasePlan with a current copy. It is not stored.
	IsPrepared bool `json:"is_prepared,omitempty"`
	// WaitsForOutage is true while a running plan starts no migration because many nodes are down. It is not stored.
	WaitsForOutage bool `json:"waits_for_outage,omitempty"`
}

// PlanBalance describes a slot map.
type PlanBalance struct {
	// Imbalance is the largest shard's value of the metric over the mean.
	Imbalance  float64 `json:"imbalance"`
	RangeCount int     `json:"range_count"`
}

// PlanRequest asks for a plan.
type PlanRequest struct {
	// RequestID makes a retry return the plan that the first attempt started.
	RequestID string `json:"request_id"`
	Metric    Metric `json:"metric"`
	// Tolerance is the accepted deviation from the mean, as a fraction. 0 selects a default.
	Tolerance float64 `json:"tolerance,omitempty"`
	// Drain, if set, makes the plan empty these shards and move nothing else. They accept no
	// slots afterwards, until UndrainShard.
	Drain    []ShardID `json:"drain,omitempty"`
	IsDryRun bool      `json:"is_dry_run,omitempty"`
	// PrepareTimeout, unless it is 0, sets Plan.PreparedUntil.
	PrepareTimeout time.Duration `json:"prepare_timeout_ns,omitzero"`
}

// PlanSelector names a plan. An ID of 0 selects the newest.
type PlanSelector struct {
	ID uint64 `json:"id,omitempty"`
}

// Settings are the controller's replicated options.
type Settings struct {
	// IsAutomatic lets the controller start plans by itself. It is off by default because the
	// operator decides when a cluster may move data; see journal/automatic-rebalancing.md.
	IsAutomatic bool `json:"is_automatic"`
	// EventThreshold is the load imbalance that starts a plan.
	EventThreshold float64 `json:"event_threshold"`
	// EventMinOperations is the rate of the busiest shard below which imbalance is ignored.
	EventMinOperations float64 `json:"event_min_operations"`
	// Window is a daily period in UTC such as "02:00-05:00", or empty.
	Window       string `json:"window"`
	WindowMetric Metric `json:"window_metric"`
	// MovesPerShard and MovesPerMachine limit the concurrent migrations of a plan.
	MovesPerShard   int `json:"moves_per_shard"`
	MovesPerMachine int `json:"moves_per_machine"`
	// MaxMoveBytes limits one migration of a plan, unless it has a single slot.
	MaxMoveBytes int64 `json:"max_move_bytes"`
	// RepairDelay is how long a replica stays down before a spare replaces it. 0 disables repair.
	RepairDelay time.Duration `json:"repair_delay_nanos"`
	// IsSpreadingLeaders moves leaders to the machines with the lowest utilization.
	IsSpreadingLeaders bool `json:"is_spreading_leaders"`
	// IsReplicaBalancingOff keeps the controllers from evening out the replicas per machine by themselves.
	IsReplicaBalancingOff bool `json:"is_replica_balancing_off,omitempty"`
}

// UpdateSettingsRequest replaces all settings.
type UpdateSettingsRequest struct {
	Settings
	// Previous, if set, must equal the stored settings.
	Previous *Settings `json:"previous,omitempty"`
}

// Methods of the controller's leader. Pausing lets running migrations finish; cancelling rolls
// them back.
const (
	StartPlan = transport.Method[PlanRequest, Plan]("plan.start")
	// PreparePlan is to StartPlan what PrepareMigrations is to AdmitMigrations.
	PreparePlan    = transport.Method[PlanRequest, Plan]("plan.prepare")
	ReleasePlan    = transport.Method[PlanSelector, Plan]("plan.release")
	GetPlan        = transport.Method[PlanSelector, Plan]("plan.get")
	PausePlan      = transport.Method[PlanSelector, Plan]("plan.pause")
	ResumePlan     = transport.Method[PlanSelector, Plan]("plan.resume")
	CancelPlan     = transport.Method[PlanSelector, Plan]("plan.cancel")
	UndrainShard   = transport.Method[ShardRequest, Empty]("shard.undrain")
	GetSettings    = transport.Method[Empty, Settings]("settings.get")
	UpdateSettings = transport.Method[UpdateSettingsRequest, Settings]("settings.update")
)

// UnknownPlanText is part of the refusal of a PlanSelector whose ID the controllers do not have.
const UnknownPlanText = "is not among the last"
