package protocol

import (
	"slices"

	"github.com/slotkv/slotkv/internal/base/slot"
)

// Assignment is a set of slots that one follower copies from one source shard, with a snapshot and stream of its own.
// It only loses slots. Those that the source moves get a new Assignment, and so a new snapshot.
type Assignment struct {
	ID    int      `json:"id"`
	Slots slot.Set `json:"slots"`
	// Primary is the last known address of the shard's primary.
	Primary string `json:"primary"`
}

// SourceShard is a shard of the source's slot map.
type SourceShard struct {
	Primary  string
	Replicas []string
	Slots    slot.Set
}

// SelectShard returns the shard that has a.Primary, or else the one with most of the slots. A wrong choice costs a new snapshot.
func (a *Assignment) SelectShard(shards []SourceShard) SourceShard {
	for _, shard := range shards {
		if shard.Primary == a.Primary || slices.Contains(shard.Replicas, a.Primary) {
			return shard
		}
	}
	return slices.MaxFunc(shards, func(first, second SourceShard) int {
		return first.Slots.Intersect(a.Slots).Len() - second.Slots.Intersect(a.Slots).Len()
	})
}

// ListCurrentSlots returns the slots for which the follower with state still has the data of their owner.
func (a *Assignment) ListCurrentSlots(state *FollowerState, shards []SourceShard) slot.Set {
	return a.Slots.Intersect(a.SelectShard(shards).Slots).Subtract(state.LostSlots)
}

// FindAssignment returns nil if there is none with that id.
func (p *Plan) FindAssignment(id int) *Assignment {
	if index := slices.IndexFunc(p.Assignments, func(a Assignment) bool { return a.ID == id }); index >= 0 {
		return &p.Assignments[index]
	}
	return nil
}

// ShrinkAssignment needs the assignment's lock, and its follower must have stopped. It removes an assignment without slots.
func (p *Plan) ShrinkAssignment(id int, state *FollowerState, shards []SourceShard) {
	if a := p.FindAssignment(id); a != nil {
		a.Slots = a.ListCurrentSlots(state, shards)
	}
	p.Assignments = slices.DeleteFunc(p.Assignments, func(a Assignment) bool { return a.Slots.IsEmpty() })
}

// ListUnassignedSlots returns the slots that no follower copies.
func (p *Plan) ListUnassignedSlots() slot.Set {
	slots := slot.NewFullSet()
	for _, a := range p.Assignments {
		slots = slots.Subtract(a.Slots)
	}
	return slots
}

// AssignSlots adds one assignment for the unassigned slots of each shard. It does nothing while an assignment has yet to
// shrink, so that a shard that has received slots from many others takes one snapshot.
func (p *Plan) AssignSlots(shards []SourceShard) {
	if slices.ContainsFunc(p.Assignments, func(a Assignment) bool { return !a.SelectShard(shards).Slots.ContainsAll(a.Slots) }) {
		return
	}
	unassigned := p.ListUnassignedSlots()
	for _, shard := range shards {
		if slots := shard.Slots.Intersect(unassigned); !slots.IsEmpty() {
			p.LastAssignmentID++
			p.Assignments = append(p.Assignments, Assignment{ID: p.LastAssignmentID, Slots: slots, Primary: shard.Primary})
			p.MovedSlots = p.MovedSlots.Subtract(slots)
		}
	}
}

// ComputeShare returns the number of assignments that each of importerCount importers may hold.
func (p *Plan) ComputeShare(importerCount int) int {
	return (len(p.Assignments) + importerCount - 1) / importerCount
}
