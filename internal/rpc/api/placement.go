package api

import "github.com/slotkv/slotkv/internal/rpc/transport"

// DomainKind is the level of a FailureDomain.
type DomainKind string

// The kinds of failure domain.
const (
	DomainMachine DomainKind = "machine"
	DomainZone    DomainKind = "zone"
)

// FailureDomain names a zone by its label, or a machine by its label or host.
type FailureDomain struct {
	Kind DomainKind `json:"kind"`
	Name string     `json:"name"`
}

func (d FailureDomain) String() string { return string(d.Kind) + " " + d.Name }

// MachinesRequest selects the processes in Domains.
type MachinesRequest struct {
	RequestID string          `json:"request_id,omitempty"`
	Domains   []FailureDomain `json:"domains"`
	// AllowsUnsafePlacement makes a drain judge placements as if Domains did not exist.
	AllowsUnsafePlacement bool `json:"allows_unsafe_placement,omitempty"`
	IsDryRun              bool `json:"is_dry_run,omitempty"`
}

// MoveReason says why a replica moves to a spare.
type MoveReason string

// The reasons for a move. The controllers start their own in this order.
const (
	// ReasonRepair replaces a replica that has failed.
	ReasonRepair MoveReason = "repair"
	ReasonDrain  MoveReason = "drain"
	// ReasonPlacement separates replicas that share a machine or a zone.
	ReasonPlacement MoveReason = "placement"
	ReasonBalance   MoveReason = "balance"
	// ReasonOverload relieves a machine that has been too slow for its replicas.
	ReasonOverload MoveReason = "overload"
	// ReasonScatter makes a machine share its shards with more machines.
	ReasonScatter  MoveReason = "scatter"
	ReasonOperator MoveReason = "operator"
)

// ReplicaMove replaces the replica From by the spare To.
type ReplicaMove struct {
	Shard  ShardID      `json:"shard"`
	From   NodeIdentity `json:"from"`
	To     NodeIdentity `json:"to"`
	Reason MoveReason   `json:"reason"`
	// StoredBytes is the size of the shard.
	StoredBytes int64 `json:"stored_bytes"`
}

// ProcessCounts describes a machine or a zone. ReplicaCount and ControllerCount include members that are leaving.
type ProcessCounts struct {
	ReplicaCount    int `json:"replica_count"`
	LeaderCount     int `json:"leader_count"`
	SpareCount      int `json:"spare_count"`
	DownNodeCount   int `json:"down_node_count"`
	ControllerCount int `json:"controller_count"`
}

// CountMembers returns the number of processes that a drain has to move.
func (c ProcessCounts) CountMembers() int { return c.ReplicaCount + c.ControllerCount }

// MachineStatus describes a machine.
type MachineStatus struct {
	Machine string `json:"machine"`
	Zone    string `json:"zone,omitempty"`
	ProcessCounts
	IsDraining bool `json:"is_draining"`
	// IsVacated means that an operator has moved a replica away, so balancing moves none back.
	IsVacated  bool `json:"is_vacated"`
	IsDegraded bool `json:"is_degraded"`
	// Load is nil for a machine without a replica.
	Load *MachineLoad `json:"load,omitempty"`
}

// DrainStatus is the progress of a drain.
type DrainStatus struct {
	FailureDomain
	ProcessCounts
	// BlockedCount members would remain after all planned moves. Obstacles says why.
	BlockedCount int      `json:"blocked_count"`
	Obstacles    []string `json:"obstacles,omitempty"`
}

// PlacementReport describes the machines and the moves between them.
type PlacementReport struct {
	Machines     []MachineStatus `json:"machines"`
	Drains       []DrainStatus   `json:"drains,omitempty"`
	RunningMoves []ReplicaMove   `json:"running_moves,omitempty"`
	// PlannedMoves and PlannedControllers are a forecast. The controllers choose each spare when its move starts.
	PlannedMoves       []ReplicaMove           `json:"planned_moves,omitempty"`
	PlannedControllers []ControllerReplacement `json:"planned_controllers,omitempty"`
	// IsBalanceRequested is true from BalanceReplicas until the machines are even.
	IsBalanceRequested bool `json:"is_balance_requested,omitempty"`
	// WaitReason explains planned moves that do not start, if the cause is known.
	WaitReason string `json:"wait_reason,omitempty"`
}

// BalanceRequest evens out the replicas without a delay, also if the automatic balancing is off.
type BalanceRequest struct {
	RequestID string `json:"request_id,omitempty"`
	// IsCancellation withdraws an earlier request.
	IsCancellation bool `json:"is_cancellation,omitempty"`
	IsDryRun       bool `json:"is_dry_run,omitempty"`
}

// AddShardsRequest adds Count shards, or none. Nodes requires a Count of 1.
type AddShardsRequest struct {
	AddShardRequest
	Count    int  `json:"count"`
	IsDryRun bool `json:"is_dry_run,omitempty"`
}

// AddedShards has IDs, or Replicas after a dry run.
type AddedShards struct {
	IDs      []ShardID        `json:"ids,omitempty"`
	Replicas [][]NodeIdentity `json:"replicas,omitempty"`
}

// Methods of the controllers' leader.
const (
	GetPlacement    = transport.Method[Empty, PlacementReport]("machine.list")
	DrainMachines   = transport.Method[MachinesRequest, PlacementReport]("machine.drain")
	UndrainMachines = transport.Method[MachinesRequest, Empty]("machine.undrain")
	// ForgetMachines returns the number of nodes that it has removed.
	ForgetMachines  = transport.Method[MachinesRequest, int]("machine.forget")
	BalanceReplicas = transport.Method[BalanceRequest, PlacementReport]("machine.balance")
	AddShards       = transport.Method[AddShardsRequest, AddedShards]("shard.add_many")
)
