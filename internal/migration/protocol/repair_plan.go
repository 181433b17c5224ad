package protocol

import (
	"maps"
	"slices"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// After forced recoveries, several shards or none may store a slot. The newest complete copy becomes the owner, and
// only then are the others deleted. A slot without a copy goes, empty, to the shard that the controllers list.

// reclaimEpochMargin exceeds the migrations that the controllers can admit before the next heartbeat.
const reclaimEpochMargin = 1_000_000

// RepairInput is what a leader has learned, in the order of the fields.
type RepairInput struct {
	Shard api.ShardID
	// Misassigned is that of the previous plan.
	Misassigned slot.Set
	// LostHandoffs are the IDs of the exports for which Exporter.IsImportLost holds.
	LostHandoffs []api.Epoch
	// Owners is the map of the node.
	Owners []api.Ownership
	// Listed holds the slots of every shard according to the controllers, whose epoch is ControllerEpoch. It is nil without an answer.
	Listed          map[api.ShardID]*slot.Set
	ControllerEpoch api.Epoch
	// Reports are those of the other shards' leaders that have answered.
	Reports map[api.ShardID]*api.OwnershipReport
}

// RepairPlan lists the changes that are safe now.
type RepairPlan struct {
	// Entry is nil if there is none.
	Entry *Entry
	// Entry deletes the Released slots, and serves the Kept ones with their data and the Emptied ones without any.
	Released, Kept, Emptied slot.Set
	// Misassigned slots have another owner than the listed one. That may be due to a migration that has just ended, so only
	// the second plan in a row sets NeedsRebuild, which asks the controllers to take the owners from the shards.
	Misassigned  slot.Set
	NeedsRebuild bool
	// Unresolved slots need another plan later. Entry stops the service of those in Suspended.
	Unresolved, Suspended slot.Set
}

// slotCopy is the complete data of a slot on one shard. The zero value is no copy.
type slotCopy struct {
	// rank is higher for a newer copy.
	rank  uint64
	shard api.ShardID
	epoch api.Epoch
	// isImported means that the migration of epoch has brought the copy.
	isOwned, isImported bool
}

type slotFacts struct {
	mapShard api.ShardID
	mapEpoch api.Epoch
	// other is the newest copy on any other shard.
	own, other slotCopy
	// isMoving means that a migration may create a copy that the reports, which are from different times, lack.
	isMoving bool
}

func (in *RepairInput) isListed(shard api.ShardID, id slot.ID) bool {
	return in.Listed[shard] != nil && in.Listed[shard].Contains(id)
}

func (in *RepairInput) lacksReport(shard api.ShardID) bool {
	return shard != in.Shard && in.Reports[shard] == nil
}

// addCopy orders the copies of one epoch: the destination's follows the source's, and else the controllers decide.
func (in *RepairInput) addCopy(facts []slotFacts, id slot.ID, added slotCopy) {
	if added.rank = 4 * uint64(added.epoch); added.isImported {
		added.rank += 2
	} else if !added.isOwned {
		added.rank--
	} else if in.isListed(added.shard, id) {
		added.rank++
	}
	newest := &facts[id].other
	if added.shard == in.Shard {
		newest = &facts[id].own
	}
	if added.rank > newest.rank {
		*newest = added
	}
}

func (in *RepairInput) addReport(facts []slotFacts, shard api.ShardID, report *api.OwnershipReport) {
	isImported := map[api.Epoch]bool{}
	for i := range report.Migrations {
		migration := &report.Migrations[i]
		isImported[migration.ID] = migration.Destination == shard && migration.State == api.MigrationSucceeded
		if migration.State == api.MigrationHandedOff {
			for id := range findHandedOffData(&migration.MigrationSpec, report.Migrations).All() {
				in.addCopy(facts, id, slotCopy{shard: shard, epoch: migration.ID})
			}
			continue
		}
		for id := range migration.Slots.All() {
			// The destination of a success still has its copy, or a record of a later migration.
			if migration.IsActive() || migration.State == api.MigrationSucceeded && migration.Source == shard && migration.ID > facts[id].mapEpoch {
				facts[id].isMoving = true
			}
		}
	}
	for _, owned := range report.Slots {
		for id := range slot.NewRangeSet(owned.First, owned.Last).All() {
			in.addCopy(facts, id, slotCopy{shard: shard, epoch: owned.Epoch, isOwned: true, isImported: isImported[owned.Epoch]})
		}
	}
}

func (s *State) collectSlotFacts(in *RepairInput) []slotFacts {
	facts := make([]slotFacts, slot.Count)
	for _, owner := range in.Owners {
		for id := range slot.NewRangeSet(owner.First, owner.Last).All() {
			facts[id].mapShard, facts[id].mapEpoch = owner.Shard, owner.Epoch
		}
	}
	in.addReport(facts, in.Shard, new(s.BuildOwnershipReport(in.Shard)))
	for _, shard := range slices.Sorted(maps.Keys(in.Reports)) {
		in.addReport(facts, shard, in.Reports[shard])
	}
	return facts
}

// findPendingHandoffs returns the slots whose destination may yet accept an Activate.
func (s *State) findPendingHandoffs(lostHandoffs []api.Epoch) (handedOff slot.Set) {
	for epoch, export := range s.exports {
		if export.IsHandedOff() && !slices.Contains(lostHandoffs, epoch) {
			handedOff = handedOff.Union(findHandedOffData(export.Spec, s.ListMigrations()))
		}
	}
	return handedOff.Subtract(s.owned)
}

// NeedsRepair reports whether s contradicts owners. The first plan of a recovered leader is due regardless.
func (s *State) NeedsRepair(owners []api.Ownership, shard api.ShardID) bool {
	imported, _ := s.FindLostChanges(owners, shard)
	return !imported.IsEmpty() || !s.FindOutdatedSlots(owners, shard).IsEmpty()
}

// IsFinal reports whether the plan has found nothing to change or to wait for.
func (p *RepairPlan) IsFinal() bool {
	return p.Entry == nil && p.Misassigned.IsEmpty() && p.Unresolved.IsEmpty()
}

// PlanRepair decides on the slots on which s, the map and the other shards disagree.
func (s *State) PlanRepair(in RepairInput) (plan RepairPlan) {
	facts, outdated := s.collectSlotFacts(&in), s.FindOutdatedSlots(in.Owners, in.Shard)
	handedOff := s.findPendingHandoffs(in.LostHandoffs)
	isComplete := in.Listed != nil && !slices.ContainsFunc(slices.Collect(maps.Keys(in.Listed)), in.lacksReport)
	for index := range facts {
		id, f := slot.ID(index), &facts[index]
		isListed := in.isListed(in.Shard, id)
		isSuperseded := f.other.rank > f.own.rank && f.other.isOwned && (f.other.epoch >= f.mapEpoch || f.other.shard == f.mapShard)
		switch {
		case f.mapEpoch == 0 || f.own.rank == 0 && !isListed && f.mapShard != in.Shard:
		case handedOff.Contains(id):
			plan.Unresolved.Add(id)
		case isSuperseded && f.own.isOwned:
			plan.Released.Add(id)
		case isSuperseded && isListed && f.own.rank == 0:
			plan.Misassigned.Add(id)
		case in.Listed != nil && !isListed && f.own.isOwned && !f.own.isImported && !outdated.Contains(id) && !f.isMoving:
			plan.Misassigned.Add(id) // The shard has reclaimed it.
		case isSuperseded || f.own.isOwned && !outdated.Contains(id):
		case !isComplete || in.lacksReport(f.mapShard) || f.isMoving:
			plan.Unresolved.Add(id)
		case f.own.rank > f.other.rank:
			plan.Kept.Add(id)
		case f.other.rank == 0 && isListed:
			plan.Emptied.Add(id)
		default:
			plan.Unresolved.Add(id)
		}
	}
	plan.NeedsRebuild = plan.Misassigned.Overlaps(in.Misassigned)
	s.addRepairEntry(&plan, &in, facts)
	return plan
}

func (s *State) addRepairEntry(plan *RepairPlan, in *RepairInput, facts []slotFacts) {
	entry := &Entry{Kind: KindRepairOwnership, Shard: in.Shard}
	for _, epoch := range in.LostHandoffs {
		export := s.exports[epoch]
		if export == nil || !export.IsHandedOff() {
			continue
		}
		// A revocation deletes the slots that it does not keep, so it waits for a decision on all of them.
		if stored := findHandedOffData(export.Spec, s.ListMigrations()).Subtract(s.owned); stored.Overlaps(plan.Unresolved) {
			plan.Kept, plan.Unresolved = plan.Kept.Subtract(stored), plan.Unresolved.Union(stored)
		} else {
			entry.RevokedHandoffs = append(entry.RevokedHandoffs, epoch)
		}
	}
	for id := range plan.Released.Union(plan.Kept).Union(plan.Emptied).All() {
		f := &facts[id]
		owner := api.Ownership{Range: slot.Range{First: id, Last: id}, Shard: in.Shard, Epoch: f.mapEpoch}
		if plan.Released.Contains(id) {
			owner.Shard, owner.Epoch = f.other.shard, max(f.other.epoch, s.highestEpochs[id])
		} else if f.mapShard != in.Shard || !in.isListed(in.Shard, id) {
			owner.Epoch = max(in.ControllerEpoch, f.mapEpoch) + reclaimEpochMargin
		}
		entry.Owners = appendOwnership(entry.Owners, owner)
	}
	if plan.Suspended = plan.Unresolved.Intersect(s.GetOwnedSlots()); !plan.Suspended.IsEmpty() {
		entry.Slots = new(plan.Suspended)
	}
	if len(entry.Owners)+len(entry.RevokedHandoffs) > 0 || entry.Slots != nil {
		plan.Entry = entry
	}
}
