// Package fairshare selects what to evict from a full table, so that no owner can exclude the others.
package fairshare

import "container/list"

// maxComparedOwnerCount bounds the work of FindEvictable, which compares a random sample of any more owners.
const maxComparedOwnerCount = 64

// Table holds items by their owner. The zero value is empty. It is not safe for concurrent use.
type Table[Item comparable] struct {
	// itemsByOwner has the oldest item first, and no empty list.
	itemsByOwner map[string]*list.List
	entries      map[Item]entry
}

type entry struct {
	owner   string
	element *list.Element
}

// Add does nothing if the table has item.
func (t *Table[Item]) Add(owner string, item Item) {
	if t.entries == nil {
		t.itemsByOwner, t.entries = map[string]*list.List{}, map[Item]entry{}
	}
	if _, exists := t.entries[item]; exists {
		return
	}
	if t.itemsByOwner[owner] == nil {
		t.itemsByOwner[owner] = list.New()
	}
	t.entries[item] = entry{owner, t.itemsByOwner[owner].PushBack(item)}
}

// Remove does nothing if the table lacks item.
func (t *Table[Item]) Remove(item Item) {
	removed, exists := t.entries[item]
	if !exists {
		return
	}
	delete(t.entries, item)
	items := t.itemsByOwner[removed.owner]
	if items.Remove(removed.element); items.Len() == 0 {
		delete(t.itemsByOwner, removed.owner)
	}
}

// FindEvictable returns the oldest item of the owner with the most, or the zero value. isFair reports that this owner would
// still have as many as newcomer if one of newcomer replaced the item.
func (t *Table[Item]) FindEvictable(newcomer string) (oldest Item, isFair bool) {
	largestCount, comparedCount, ownCount := 0, 0, 0
	for _, items := range t.itemsByOwner {
		if items.Len() > largestCount {
			oldest, largestCount = items.Front().Value.(Item), items.Len()
		}
		if comparedCount++; comparedCount == maxComparedOwnerCount {
			break
		}
	}
	if items := t.itemsByOwner[newcomer]; items != nil {
		ownCount = items.Len()
	}
	return oldest, largestCount > ownCount+1
}
