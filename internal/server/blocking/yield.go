package blocking

import (
	"maps"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/shard"
)

// Request is a command or a transaction that is about to run.
type Request struct {
	Slot slot.ID
	// Key is its first key, if it has one.
	Key []byte
	// Command is nil unless it is a single command.
	Command *command.Command
	// Shard, if set, ends all yields once it does not serve Slot.
	Shard *shard.Shard
	// Waiter is set if the request is the command of that waiter.
	Waiter *Waiter
	Yield  YieldProgress
}

// YieldProgress is how long a request has waited for its predecessors.
type YieldProgress struct {
	Duration    time.Duration
	HasTimedOut bool
}

// Yield waits until request has no predecessor, and updates request.Yield. It calls beforeWait before each wait.
func (q *Queues) Yield(request *Request, beforeWait func()) {
	own, progress := request.Waiter, &request.Yield
	for {
		predecessor, hasRun := q.FindPredecessor(request)
		if predecessor == nil {
			return
		}
		beforeWait()
		if progress.HasTimedOut {
			<-hasRun
			continue
		}
		start := time.Now()
		select {
		case <-hasRun:
			progress.Duration += time.Since(start)
		case <-time.After(q.updateYieldLimit(own) - progress.Duration):
			// Earlier waiters that lack only CPU time keep their rank.
			if own != nil && q.slotStalledCounts[request.Slot].Load() == 0 {
				progress.Duration = 0
				continue
			}
			// The request that has woken the client may have woken more meanwhile.
			progress.Duration += time.Since(start)
			if progress.Duration >= q.updateYieldLimit(own) {
				q.MarkOverdue(predecessor)
				progress.HasTimedOut = true
			}
		}
	}
}

// MarkStalled limits the yields of the unlinked waiters in the slot of w, which may be nil. It precedes a wait that need not
// delay the other keys of the tag, such as that for memory or for a multi-entry write.
func (w *Waiter) MarkStalled() {
	if w != nil && !w.isStalled {
		w.isStalled = true
		w.queues.slotStalledCounts[w.slot].Add(1)
	}
}

// ClearStall follows each run of the waiter's command.
func (w *Waiter) ClearStall() {
	if w.isStalled {
		w.isStalled = false
		w.queues.slotStalledCounts[w.slot].Add(-1)
	}
}

// KeyState counts the waiters of one key, of any type or group.
type KeyState struct{ YieldingCount, DeferredTimeoutCount int }

// SlotState describes the waiters of one slot.
type SlotState struct {
	ReadyCount, StalledCount int
	// ByKey has each key with a waiter or a deferred timeout.
	ByKey map[string]KeyState
}

// InspectSlot takes time linear in the waiters of all slots.
func (q *Queues) InspectSlot(id slot.ID) SlotState {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	byKey := map[string]KeyState{}
	for key, queue := range q.byKey {
		state := byKey[key.key]
		for _, waiter := range queue {
			if waiter.predecessor != nil {
				state.YieldingCount++
			}
		}
		byKey[key.key] = state
	}
	for key, deferred := range q.deferredTimeouts {
		state := byKey[key.key]
		state.DeferredTimeoutCount += len(deferred)
		byKey[key.key] = state
	}
	maps.DeleteFunc(byKey, func(key string, _ KeyState) bool { return slot.HashKey([]byte(key)) != id })
	return SlotState{ReadyCount: int(q.slotReadyCounts[id].Load()), StalledCount: int(q.slotStalledCounts[id].Load()), ByKey: byKey}
}
