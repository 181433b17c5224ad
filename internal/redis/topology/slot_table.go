package topology

import (
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// Owner is the shard that has owned a slot since Epoch. An Epoch of 0 means that there is none.
type Owner struct {
	Shard api.ShardID
	Epoch api.Epoch
}

// SlotTable maps each slot to the owner with the highest known epoch.
type SlotTable [slot.Count]Owner

// Merge records ownership for the slots whose known epoch is lower, and reports whether there
// were any. Merges commute, so updates may arrive in any order and from any source.
func (t *SlotTable) Merge(ownership api.Ownership) (isChanged bool) {
	for id := int(ownership.First); id <= int(ownership.Last) && id < slot.Count; id++ {
		if t[id].Epoch < ownership.Epoch {
			t[id] = Owner{Shard: ownership.Shard, Epoch: ownership.Epoch}
			isChanged = true
		}
	}
	return isChanged
}

// ListRanges returns, in slot order, the maximal ranges of equal owner and epoch among the owned
// slots that isSelected accepts. A nil isSelected accepts all.
func (t *SlotTable) ListRanges(isSelected func(slot.ID) bool) (ranges []api.Ownership) {
	for index, owner := range t {
		id := slot.ID(index)
		if owner.Epoch == 0 || isSelected != nil && !isSelected(id) {
			continue
		}
		if last := len(ranges) - 1; last >= 0 && ranges[last].Last == id-1 && t[id-1] == owner {
			ranges[last].Last = id
			continue
		}
		ranges = append(ranges, api.Ownership{Range: slot.Range{First: id, Last: id}, Shard: owner.Shard, Epoch: owner.Epoch})
	}
	return ranges
}

// GroupByShard returns the slots of every shard that owns any.
func (t *SlotTable) GroupByShard() map[api.ShardID]*slot.Set {
	sets := map[api.ShardID]*slot.Set{}
	for _, ownership := range t.ListRanges(nil) {
		if sets[ownership.Shard] == nil {
			sets[ownership.Shard] = new(slot.Set)
		}
		sets[ownership.Shard].AddRange(ownership.Range)
	}
	return sets
}
