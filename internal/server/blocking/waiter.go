package blocking

import (
	"bytes"
	"hash/crc32"
	"slices"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
)

// Waiter is a blocking pop, move or stream read that has found its keys empty.
type Waiter struct {
	// Condition holds copies of the keys.
	Condition command.BlockedError
	// SkipsYield lets a waiter that has timed out run at once, unless its command would not block.
	SkipsYield bool

	queues *Queues
	slot   slot.ID
	wake   func()
	keys   []queueKey
	// peakReadyCount is the most ready waiters that this one has seen in its slot since its last run.
	peakReadyCount int32
	// isStalled is set from MarkStalled to ClearStall.
	isStalled bool
	// tags are those of the keys, sorted.
	tags []keyspace.Tag
	// keyChecksums are those of all keys of the command, such as the destination of BLMOVE, sorted and distinct.
	keyChecksums []uint32
	// The mutex of Queues guards the rest, but not the loads of isReady.
	isReady        atomic.Bool
	followsRefusal bool
	// wokenAt is when the waiter became ready, or the first of the predecessors whose readiness has passed to it.
	wokenAt time.Time
	// blockedMicros orders each queue.
	blockedMicros uint64
	// wakeups are sorted by rank.
	wakeups []wakeup
	// wakeupKeys holds the keys of wakeups.
	wakeupKeys map[string]bool
	// indexedRank is the waiter's rank in Queues.rankIndex, or 0.
	indexedRank uint64
	// predecessor is the waiter to which this one has last yielded, or nil.
	predecessor *Waiter
	// isOverdue is set once a command has yielded to the ready waiter for maxYield.
	isOverdue bool
	// isReadyOnlyToTimeOut is set from resumeTimeoutsLocked until the waiter has run or has another cause to be ready.
	isReadyOnlyToTimeOut bool
	// nextDeferralIndex is the index in keys at which DeferTimeout starts, so that it tries a key that was empty last.
	nextDeferralIndex int
}

// NewWaiter returns a waiter for Join. wake must make the caller run its command again, and must not block.
func (q *Queues) NewWaiter(id slot.ID, condition *command.BlockedError, wake func()) *Waiter {
	w := &Waiter{Condition: *condition, queues: q, slot: id, wake: wake}
	w.Condition.Keys, w.Condition.Prepare = nil, nil
	queue := queueKey{valueType: condition.Type, group: condition.Group}
	if condition.IsBroadcast {
		queue.owner = w
	}
	for _, key := range slices.CompactFunc(slices.SortedFunc(slices.Values(condition.Keys), bytes.Compare), bytes.Equal) {
		w.Condition.Keys = append(w.Condition.Keys, bytes.Clone(key))
		queue.key = string(key)
		w.keys = append(w.keys, queue)
	}
	return w
}

// DeclareKeys precedes Join, and takes all keys of the waiter's command. Requests that may use one of them yield without a time limit.
func (w *Waiter) DeclareKeys(commandKeys [][]byte) {
	for _, key := range w.Condition.Keys {
		w.tags = append(w.tags, keyspace.ComputeTag(key))
	}
	slices.Sort(w.tags)
	w.tags = slices.Compact(w.tags)
	for _, key := range commandKeys {
		w.keyChecksums = append(w.keyChecksums, crc32.ChecksumIEEE(key))
	}
	slices.Sort(w.keyChecksums)
	w.keyChecksums = slices.Compact(w.keyChecksums)
}

// Notify implements shard.Watcher.
func (w *Waiter) Notify(key []byte) {
	w.queues.RecordWakeup(key, w.Condition.Type)
	w.queues.MarkReady(w)
	w.wake()
}

// IsReady reports whether other requests yield to w.
func (w *Waiter) IsReady() bool { return w.isReady.Load() }
