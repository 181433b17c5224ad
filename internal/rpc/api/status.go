package api

import (
	"fmt"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// ClusterStatus is the cluster as the controller's leader sees it.
type ClusterStatus struct {
	ClusterID  string `json:"cluster_id"`
	MapVersion uint64 `json:"map_version"`
	// Epoch is the highest epoch assigned.
	Epoch Epoch `json:"epoch"`
	// IsFormed is true once the slots have been dealt.
	IsFormed bool `json:"is_formed"`
	// IsReady is true while the cluster is formed and every shard is serving.
	IsReady bool `json:"is_ready"`
	// IsDirect marks the result of GetDirectStatus, which lacks the epoch, the load, spares and migrations.
	IsDirect    bool               `json:"is_direct,omitempty"`
	Controllers []ControllerStatus `json:"controllers"`
	Shards      []ShardStatus      `json:"shards"`
	// StandbyControllers are the addresses of running controllers outside the group, except replaced ones that have kept their data.
	StandbyControllers []string `json:"standby_controllers,omitempty"`
	// ControllerClusterVersion is that of the controllers' Raft group.
	ControllerClusterVersion clusterversion.Version `json:"controller_cluster_version,omitempty"`
	// CatalogVersion is that of the latest change in the controllers' catalog.
	CatalogVersion uint64 `json:"catalog_version,omitempty"`
	// Spares are the nodes without a shard, including those that wait for one to form.
	Spares               []NodeStatus `json:"spares"`
	ActiveMigrationCount int          `json:"active_migration_count"`
	Imbalance            Imbalance    `json:"imbalance"`
	// Machines are those with a replica, and ZoneLosses has each of several zones. Both are empty if IsDirect.
	Machines   []MachineLoad `json:"machines,omitempty"`
	ZoneLosses []ZoneLoss    `json:"zone_losses,omitempty"`
	// UnconfirmedShards may own other slots than Shards lists, because no leader of theirs has reported to this leader.
	UnconfirmedShards []ShardID `json:"unconfirmed_shards,omitempty"`
	// Routers have reported recently. Those with the most errors come first, and then the busiest.
	Routers []RouterReport `json:"routers,omitempty"`
	// LastBackupAt is zero until a backup has been reported as complete.
	LastBackupAt time.Time `json:"last_backup_at,omitzero"`
	// Warnings name the conditions that need an operator's attention, one sentence each.
	Warnings []string `json:"warnings"`
	// WarningOnsets is keyed by the elements of Warnings. It is empty if IsDirect.
	WarningOnsets map[string]Onset `json:"warning_onsets,omitempty"`
}

// ServesAllSlots is IsReady, unless a restore or a live import has fenced a slot.
func (s ClusterStatus) ServesAllSlots() bool {
	return s.IsReady && !slices.ContainsFunc(s.Shards, func(shard ShardStatus) bool { return !shard.FencedSlots.IsEmpty() })
}

// Onset is the time at which a condition was first observed.
type Onset struct {
	Time time.Time `json:"time"`
	// MayBeEarlier is true if the observer had only just started at Time.
	MayBeEarlier bool `json:"may_be_earlier,omitempty"`
}

// DirectStatusWarning is the warning of GetDirectStatus while the controllers have no leader.
const DirectStatusWarning = "the controllers have no leader, so this status comes from the nodes and lacks load and migrations"

// ControllerStatus describes a controller replica.
type ControllerStatus struct {
	Address  string `json:"address"`
	IsLeader bool   `json:"is_leader"`
	IsVoter  bool   `json:"is_voter"`
	// IsRetiring is true while a replaced controller keeps its vote.
	IsRetiring bool `json:"is_retiring,omitempty"`
	// IsDown is true while the controller does not answer the leader.
	IsDown  bool   `json:"is_down"`
	Version string `json:"version,omitempty"`
	Machine string `json:"machine,omitempty"`
	Zone    string `json:"zone,omitempty"`
	// StatusPageURL is empty for a controller without --http-listen.
	StatusPageURL string `json:"status_page_url,omitempty"`
}

// FormatStatusPageURL returns the URL of the page of the controller that serves HTTP at address.
func FormatStatusPageURL(address string, usesTLS bool) string {
	if usesTLS {
		return "https://" + address + "/"
	}
	return "http://" + address + "/"
}

// ShardStatus describes a shard.
type ShardStatus struct {
	ID        ShardID  `json:"id"`
	Slots     slot.Set `json:"slots"`
	SlotCount int      `json:"slot_count"`
	// Leader is the client address of the last known leader, or empty.
	Leader string `json:"leader"`
	Term   uint64 `json:"term"`
	// Successor is the client address of the replica that campaigns first after the leader, or empty.
	Successor string `json:"successor,omitempty"`
	// IsServing is true while a leader reports that it serves the shard's slots.
	IsServing  bool         `json:"is_serving"`
	IsDraining bool         `json:"is_draining"`
	Replicas   []NodeStatus `json:"replicas"`
	Load       ShardLoad    `json:"load"`
	// FencedSlots refuse commands because a restore or a live import is incomplete.
	FencedSlots slot.Set `json:"fenced_slots,omitzero"`
	// Deferral is a sentence that says why a replacement waits, or empty.
	Deferral string `json:"deferral,omitempty"`
}

// FormatNoLeaderWarning returns the warning for a shard that is not serving.
func FormatNoLeaderWarning(id ShardID) string {
	return fmt.Sprintf("shard %d has no serving leader", id)
}

// NodeRole is the part that a node plays in its shard.
type NodeRole string

// The node roles. A learner has no vote because it is catching up.
const (
	RoleLeader   NodeRole = "leader"
	RoleFollower NodeRole = "follower"
	RoleLearner  NodeRole = "learner"
	RoleRetiring NodeRole = "retiring"
	RoleSpare    NodeRole = "spare"
)

// NodeStatus describes a node as of its last heartbeat.
type NodeStatus struct {
	// ID is the node's name in CLUSTER NODES.
	ID string `json:"id"`
	NodeIdentity
	Role          NodeRole `json:"role"`
	IsDown        bool     `json:"is_down"`
	MapVersion    uint64   `json:"map_version"`
	AppliedIndex  uint64   `json:"applied_index"`
	DiskFreeBytes int64    `json:"disk_free_bytes"`
	IsDiskFull    bool     `json:"is_disk_full"`
	// IsUnresponsive is true while the shard's leader gets no answer, or the shard has lost its leader and
	// this node's heartbeat is overdue. It shows seconds before IsDown.
	IsUnresponsive bool   `json:"is_unresponsive,omitempty"`
	Version        string `json:"version,omitempty"`
	// DataFault says why the replica could not serve all data.
	DataFault string `json:"data_fault,omitempty"`
	// Degradation is slow_cpu, slow_disk, packet_loss or slow_link while the replica is clearly slower than its peers.
	Degradation string `json:"degradation,omitempty"`
	// Detail says what a replica without a leader is waiting for.
	Detail string `json:"detail,omitempty"`
	// LacksProof is true while the replica waits for a silent peer or for TrustDisks.
	LacksProof bool `json:"lacks_proof,omitempty"`
	// IsDeferred is true for the spare of a DeferredReplacement.
	IsDeferred bool `json:"is_deferred,omitempty"`
}

// Imbalance holds, for each metric, the largest shard's value over the mean. 1 is perfect balance.
type Imbalance struct {
	Load  float64 `json:"load"`
	Bytes float64 `json:"bytes"`
	Slots float64 `json:"slots"`
}

// GetClusterStatus is served by the controller's leader.
const GetClusterStatus = transport.Method[Empty, ClusterStatus]("cluster.status")

// GetDirectStatus is served by every node, which asks each process about itself.
const GetDirectStatus = transport.Method[Empty, ClusterStatus]("cluster.direct_status")

// LocalState is what one controller knows without a quorum. It may lag behind the leader's state.
type LocalState struct {
	// NodeAddresses are peer addresses.
	NodeAddresses []string `json:"node_addresses"`
	// Events are in ascending order of time.
	Events []Event `json:"events"`
	// LeaderLostAt is zero while the controller knows a leader, and before it has known one.
	LeaderLostAt time.Time `json:"leader_lost_at,omitzero"`
}

// GetLeaderlessTime returns for how long a controller knew no leader before the current one, or 0 if it has not seen the loss.
const GetLeaderlessTime = transport.Method[Empty, time.Duration]("controller.leaderless_time")

// GetLocalState is served by every controller.
const GetLocalState = transport.Method[Empty, LocalState]("controller.local_state")

// HasControllerLeader reports whether a controller leads.
func (s ClusterStatus) HasControllerLeader() bool {
	return slices.ContainsFunc(s.Controllers, func(controller ControllerStatus) bool { return controller.IsLeader })
}

// FindShard returns the shard with the given ID.
func (s ClusterStatus) FindShard(id ShardID) (ShardStatus, error) {
	for _, shard := range s.Shards {
		if shard.ID == id {
			return shard, nil
		}
	}
	return ShardStatus{}, fmt.Errorf("shard %d does not exist", id)
}

// FindController returns the controller at address, or the zero value.
func (s ClusterStatus) FindController(address string) ControllerStatus {
	for _, controller := range s.Controllers {
		if controller.Address == address {
			return controller
		}
	}
	return ControllerStatus{}
}
