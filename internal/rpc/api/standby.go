package api

import (
	"time"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// MaxStandbyLag is the lag above which a standby warns.
const MaxStandbyLag = 30 * time.Second

// StandbyState is the record of a whole standby, in its first slot.
type StandbyState struct {
	// ID fences the slots, from a creation or a switch until the promotion.
	ID               uint64 `json:"id,string"`
	PrimaryClusterID string `json:"primary_cluster_id"`
	// Cut is the primary's timestamp up to which every slot has all changes. It is 0 while a switch demotes the cluster.
	Cut hlc.Timestamp `json:"cut"`
	// IsSealed makes Cut final.
	IsSealed bool `json:"is_sealed,omitzero"`
	// IsSwitching lasts from StandbyStepDemote to StandbyStepEndSwitch.
	IsSwitching bool `json:"is_switching,omitzero"`
	// Generations has the shards whose last forced recovery precedes the standby. After any other, a shard refuses the steps that change data.
	Generations map[ShardID]uint64 `json:"generations,omitempty"`
	// HasLostData keeps the result of StandbyStepRecordLoss, also after the removal of the recovered shard. It stops the cut.
	HasLostData bool `json:"has_lost_data,omitzero"`
}

// IsSwitchCommitted reports whether an unfinished switch may promote the other cluster at any time. The state cannot be sealed then.
func (s *StandbyState) IsSwitchCommitted() bool { return s.IsSwitching && s.Cut != 0 }

// StandbyStep is what a StandbyRequest does to each of its slots. Each step may be repeated.
type StandbyStep string

const (
	// StandbyStepRead only returns the state.
	StandbyStepRead StandbyStep = "read"
	// StandbyStepAdopt takes the slots that the restore with the standby's ID has loaded.
	StandbyStepAdopt StandbyStep = "adopt"
	// StandbyStepDemote takes the slots of a primary, and stores the state if the first slot has none.
	StandbyStepDemote StandbyStep = "demote"
	// StandbyStepCopy applies the staged changes up to the cut, and stages Changes.
	StandbyStepCopy StandbyStep = "copy"
	// StandbyStepAdvance stores the state if the first slot has none. Otherwise it raises or seals the cut, unless that is sealed.
	StandbyStepAdvance StandbyStep = "advance"
	// StandbyStepEndSwitch clears IsSwitching.
	StandbyStepEndSwitch StandbyStep = "end_switch"
	// StandbyStepRecordLoss sets HasLostData.
	StandbyStepRecordLoss StandbyStep = "record_loss"
	// StandbyStepPromote takes the sealed state.
	StandbyStepPromote StandbyStep = "promote"
)

// StandbyRequest runs a step on those of Slots that the shard serves.
type StandbyRequest struct {
	Shard ShardID      `json:"shard"`
	Step  StandbyStep  `json:"step"`
	State StandbyState `json:"state"`
	Slots slot.Set     `json:"slots"`
	// Changes are keyspace.StagedChanges, compressed with S2. Scripts are effects that load scripts.
	Changes []byte `json:"changes,omitempty"`
	Scripts []byte `json:"scripts,omitempty"`
	// Catalog has the primary's revisions up to State.Cut. StandbyStepAdvance merges them into the stored ones.
	Catalog catalog.Catalog `json:"catalog,omitempty"`
	// Timestamp precedes those of the step's commits.
	Timestamp hlc.Timestamp `json:"timestamp,omitzero"`
}

// AcceptsGeneration is false if the step must not run, because the shard may have lost data of the standby.
func (r *StandbyRequest) AcceptsGeneration(generation uint64) bool {
	return r.Step == StandbyStepRead || r.Step == StandbyStepEndSwitch || r.Step == StandbyStepRecordLoss || generation == r.State.Generations[r.Shard]
}

// GetAttachment implements transport.AttachmentHolder.
func (r *StandbyRequest) GetAttachment() *[]byte { return &r.Changes }

// StandbyResponse lists the slots on which the step is committed. The caller repeats it on the others, unless there is a Refusal.
type StandbyResponse struct {
	Committed slot.Set `json:"committed"`
	Refusal   string   `json:"refusal,omitzero"`
	// Delay is the cause of a failure that may pass.
	Delay string `json:"delay,omitzero"`
	// State is that after the step, if the first slot is among Committed. It is zero for a cluster that is no standby.
	State StandbyState `json:"state,omitzero"`
	// Catalog accompanies the State of StandbyStepRead. It holds the primary's sections at the cut.
	Catalog catalog.Catalog `json:"catalog,omitempty"`
	// Generation identifies the shard's last forced recovery, or is 0.
	Generation uint64 `json:"generation,omitzero"`
	// Timestamp follows those of the step's commits.
	Timestamp hlc.Timestamp `json:"timestamp"`
}

// RunStandbyStep is a method of a shard's leader.
const RunStandbyStep = transport.Method[StandbyRequest, StandbyResponse]("standby.run_step")
