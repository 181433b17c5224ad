package twophase

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
)

// The transaction of an overdue holder is aborted, unless it has committed. A holder is overdue at one of these ages, and
// as soon as an older transaction waits for it (wound-wait). So there is no deadlock, and the oldest transaction proceeds.
const (
	// ContendedTimeout applies while any request waits.
	ContendedTimeout = 500 * time.Millisecond
	// IdleTimeout applies otherwise. It lets a transaction outlast a slow part or a failover.
	IdleTimeout = 5 * time.Second
)

// minContendedWaiterCount is the queue from which a slot serves its transactions faster as their decider.
const minContendedWaiterCount = 2

// Claim is a lock that a request holds or awaits. ID is zero outside a transaction across slots.
type Claim struct {
	ID       keyspace.TransactionID
	Priority uint64
	Lock     keyspace.Lock
}

func (c *Claim) conflictsWith(other *Claim) bool {
	isSameTransaction := c.ID == other.ID && c.ID != keyspace.TransactionID{}
	return !isSameTransaction && (c.Lock.IsExclusive || other.Lock.IsExclusive) && c.Lock.Overlaps(&other.Lock)
}

func (c *Claim) compareAge(other *Claim) int {
	return cmp.Or(cmp.Compare(c.Priority, other.Priority), bytes.Compare(c.ID[:], other.ID[:]))
}

// Holder is a part that has run.
type Holder struct {
	Claim
	// Kind is Prepare, Read, LockingRead or Reserve.
	Kind       Kind
	AcquiredAt time.Time
	// StartMillis is the time at which a part of another kind than Prepare has run.
	StartMillis int64
	// These are as in keyspace.PreparedPart.
	PreparedAt hlc.Timestamp
	Outcome    keyspace.Outcome

	// number counts the holders of the table.
	number    uint64
	isOverdue bool
	isProbed  bool
}

// Waiter is a request that may have to wait for holders.
type Waiter struct {
	Claim
	// AcquiresLock is set if the request will become a holder for which others wait.
	AcquiresLock bool
	// ReadsAllKeys marks a read that locks no tag. It waits only for the holders that precede it.
	ReadsAllKeys bool
	// Wake is called when the request should run again.
	Wake func()

	isQueued         bool
	lastHolderNumber uint64
}

// compareTurns puts the requests that keep no lock first, because they delay no other.
func compareTurns(a, b *Waiter) int {
	switch {
	case a.AcquiresLock == b.AcquiresLock:
		return a.compareAge(&b.Claim)
	case b.AcquiresLock:
		return -1
	default:
		return 1
	}
}

func (w *Waiter) isBlockedBy(holder *Holder) bool {
	if w.ReadsAllKeys {
		return holder.Lock.IsExclusive && holder.number <= w.lastHolderNumber
	}
	return holder.Kind != Read && w.conflictsWith(&holder.Claim)
}

// LockTable holds the locks of one slot. The zero value is empty. It is not safe for concurrent use.
type LockTable struct {
	holders []*Holder
	// waiters is sorted by compareTurns.
	waiters          []*Waiter
	lastHolderNumber uint64
}

// IsEmpty reports whether the table has neither holders nor waiters.
func (t *LockTable) IsEmpty() bool { return len(t.holders) == 0 && len(t.waiters) == 0 }

// HasWaiters reports whether a request is queued.
func (t *LockTable) HasWaiters() bool { return len(t.waiters) > 0 }

// IsBlocked reports whether w must wait.
func (t *LockTable) IsBlocked(w *Waiter) bool {
	if !w.isQueued {
		w.lastHolderNumber = t.lastHolderNumber
	}
	// The waiters may be waiting for the reservation of w.
	return slices.ContainsFunc(t.holders, w.isBlockedBy) || t.countPredecessors(w, 1) > 0 && !t.HasReservation(&w.Claim, math.MaxInt64)
}

// HasReservation reports whether the transaction of claim has reserved all its tags since sinceMillis or earlier.
func (t *LockTable) HasReservation(claim *Claim, sinceMillis int64) bool {
	holder := t.FindHolder(claim.ID)
	if holder == nil || holder.Kind != Reserve || holder.StartMillis > sinceMillis {
		return false
	}
	isUnreserved := func(tag keyspace.Tag) bool { return !slices.Contains(holder.Lock.Tags, tag) }
	return holder.Lock.IsWholeSlot || !claim.Lock.IsWholeSlot && !slices.ContainsFunc(claim.Lock.Tags, isUnreserved)
}

// IsContended reports whether w would wait behind several other waiters.
func (t *LockTable) IsContended(w *Waiter) bool {
	return t.countPredecessors(w, minContendedWaiterCount) == minContendedWaiterCount
}

// countPredecessors counts up to limit waiters that must run before w.
func (t *LockTable) countPredecessors(w *Waiter, limit int) (count int) {
	for _, other := range t.waiters {
		if !w.AcquiresLock || count == limit || compareTurns(other, w) >= 0 {
			break
		}
		if other.conflictsWith(&w.Claim) {
			count++
		}
	}
	return count
}

// AddWaiter queues w unless it is queued. It keeps its turn until RemoveWaiter.
func (t *LockTable) AddWaiter(w *Waiter) {
	if !w.isQueued {
		index, _ := slices.BinarySearchFunc(t.waiters, w, compareTurns)
		t.waiters, w.isQueued = slices.Insert(t.waiters, index, w), true
	}
}

// RemoveWaiter follows the last run of a queued request.
func (t *LockTable) RemoveWaiter(w *Waiter) {
	t.waiters, w.isQueued = slices.DeleteFunc(t.waiters, func(other *Waiter) bool { return other == w }), false
	// No request waits behind one that keeps no lock, unless it acquires one itself.
	if len(t.waiters) > 0 && t.waiters[len(t.waiters)-1].AcquiresLock {
		t.wakeWaiters()
	}
}

func (t *LockTable) wakeWaiters() {
	for _, w := range t.waiters {
		if !t.IsBlocked(w) {
			w.Wake()
		}
	}
}

// WakeAllWaiters precedes the end of the table.
func (t *LockTable) WakeAllWaiters() {
	for _, w := range t.waiters {
		w.Wake()
	}
}

// AddHolder replaces any earlier holder of the same transaction.
func (t *LockTable) AddHolder(holder *Holder) {
	t.RemoveHolder(holder.ID)
	t.lastHolderNumber++
	holder.number, t.holders = t.lastHolderNumber, append(t.holders, holder)
}

// FindHolder returns the holder of transaction id, or nil.
func (t *LockTable) FindHolder(id keyspace.TransactionID) *Holder {
	for _, holder := range t.holders {
		if holder.ID == id {
			return holder
		}
	}
	return nil
}

// RemoveHolder does nothing if transaction id has no holder.
func (t *LockTable) RemoveHolder(id keyspace.TransactionID) {
	t.removeHolders(func(holder *Holder) bool { return holder.ID == id })
}

func (t *LockTable) removeHolders(isRemoved func(*Holder) bool) {
	holderCount := len(t.holders)
	t.holders = slices.DeleteFunc(t.holders, isRemoved)
	if len(t.holders) < holderCount {
		t.wakeWaiters()
	}
}

// InvalidateReads follows a write under the lock of writer.
func (t *LockTable) InvalidateReads(writer *Claim) {
	t.holders = slices.DeleteFunc(t.holders, func(holder *Holder) bool { return holder.Kind == Read && writer.conflictsWith(&holder.Claim) })
}

// ListPreparedLocks returns the locks of the prepared parts, except for that of transaction exceptID.
func (t *LockTable) ListPreparedLocks(exceptID keyspace.TransactionID) (locks []*keyspace.Lock) {
	for _, holder := range t.holders {
		if holder.Kind == Prepare && holder.ID != exceptID {
			locks = append(locks, &holder.Lock)
		}
	}
	return locks
}

// ExpireHolders removes the overdue reads and reservations, and returns the prepared parts that have become overdue since the last call.
func (t *LockTable) ExpireHolders(now time.Time) (overdueParts []*Holder) {
	for _, holder := range t.holders {
		if holder.isOverdue || !t.isOverdue(holder, now.Sub(holder.AcquiredAt)) {
			continue
		}
		holder.isOverdue = true
		if holder.Kind == Prepare {
			overdueParts = append(overdueParts, holder)
		}
	}
	t.removeHolders(func(holder *Holder) bool { return holder.isOverdue && holder.Kind != Prepare })
	return overdueParts
}

// SelectPartsToProbe follows ExpireHolders. It returns each prepared part once that is not overdue after ContendedTimeout.
// Blocked clients and the change feed may be waiting for its commit, although they are not waiters.
func (t *LockTable) SelectPartsToProbe(now time.Time) (parts []*Holder) {
	for _, holder := range t.holders {
		if holder.Kind == Prepare && !holder.isOverdue && !holder.isProbed && now.Sub(holder.AcquiredAt) >= ContendedTimeout {
			holder.isProbed, parts = true, append(parts, holder)
		}
	}
	return parts
}

func (t *LockTable) isOverdue(holder *Holder, age time.Duration) bool {
	isBlocked := func(w *Waiter) bool { return w.isBlockedBy(holder) }
	return holder.Outcome != keyspace.OutcomePending || age >= IdleTimeout ||
		age >= ContendedTimeout && slices.ContainsFunc(t.waiters, isBlocked) || t.delaysOlderTransaction(holder)
}

// delaysOlderTransaction also counts the transactions that wait for holder only behind other waiters.
func (t *LockTable) delaysOlderTransaction(holder *Holder) bool {
	var blocked []*Waiter
	for _, w := range t.waiters {
		isOlder := w.ID != keyspace.TransactionID{} && w.compareAge(&holder.Claim) < 0
		if w.AcquiresLock && !isOlder {
			break
		}
		conflictsWithWaiter := func(other *Waiter) bool { return other.conflictsWith(&w.Claim) }
		switch {
		case !w.isBlockedBy(holder) && (!w.AcquiresLock || !slices.ContainsFunc(blocked, conflictsWithWaiter)):
		case isOlder:
			return true
		default:
			blocked = append(blocked, w)
		}
	}
	return false
}
