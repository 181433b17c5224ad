package shardservice

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/server/scheduler"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const (
	// popTimeout is how long a woken waiter keeps its successors waiting, unless its key changes first.
	popTimeout = 50 * time.Millisecond
	// After each popTimeout, groupGrowthFactor times as many waiters are woken together, until the key is empty again. So a thousand
	// waiters of unreachable routers delay the others by five timeouts.
	groupGrowthFactor = 4
	maxGroupLength    = 1 << 20
	// These estimate a waiter with its call, and the queue entry and registration of each key.
	waiterOverheadBytes = 1 << 10
	waitKeyBytes        = 384
)

// waitKey names the waiters that take the elements of a key in turn.
type waitKey struct {
	key, group string
	valueType  keyspace.Type
	// owner is set for a command that consumes nothing, and so waits behind no other.
	owner *waiter
}

// waitQueues orders the waiters of each key by their rank. Only the head of a queue watches the shard, so a push wakes one router.
type waitQueues struct {
	waiterCount atomic.Int64
	mutex       sync.Mutex
	byKey       map[waitKey][]*waiter
}

// wakeupGroup describes consecutive waiters, of which only the last keeps its successors waiting for its pop.
type wakeupGroup struct{ length, wokenCount int }

// waiter is a call of wire.ModeWait. It takes no element: the router sends the command again, as an ordinary write.
type waiter struct {
	call *call
	// condition is the error of the first run, or nil.
	condition     *command.BlockedError
	keys          []waitKey
	registrations []*shard.Registration
	memory        membudget.Reservation
	// isStale is set by each event after which the command may no longer block.
	isStale atomic.Bool

	ticket scheduler.Ticket
	// eventCount is not 0 from an event until a turn has handled it, and never again after the waiter has left.
	eventCount atomic.Int32
	// deadline is that of the request, and after the reply the end of popTimeout. timer is nil without one.
	deadline   time.Time
	timer      *time.Timer
	hasReplied bool
	// group passes from each waiter that leaves to its successor, under the mutex of the queues.
	group wakeupGroup
}

// Notify implements shard.Watcher.
func (w *waiter) Notify([]byte) {
	w.isStale.Store(true)
	w.requestTurn()
}

func (w *waiter) requestTurn() {
	if w.eventCount.Add(1) == 1 {
		w.call.stream.service.config.Scheduler.Add(&w.ticket, scheduler.Wakeup)
	}
}

// endTurn queues another turn if more than handledCount events have occurred.
func (w *waiter) endTurn(handledCount int32) {
	if w.eventCount.Add(-handledCount) > 0 {
		w.call.stream.service.config.Scheduler.Add(&w.ticket, scheduler.Wakeup)
	}
}

func (w *waiter) setDeadline(deadline time.Time) {
	w.stopTimer()
	w.deadline, w.timer = deadline, time.AfterFunc(time.Until(deadline), w.requestTurn)
}

func (w *waiter) stopTimer() {
	if w.timer != nil {
		w.timer.Stop()
	}
}

func (w *waiter) hasTimedOut() bool { return w.timer != nil && !time.Now().Before(w.deadline) }

func (c *call) startWait(turn *scheduler.Turn) {
	service := c.stream.service
	w := &waiter{call: c, memory: membudget.Reservation{Budget: service.config.WatchMemory}}
	w.ticket.Task = w
	w.eventCount.Store(1)
	c.stream.mutex.Lock()
	c.waiter = w
	c.stream.mutex.Unlock()
	if c.request.Timeout > 0 {
		w.setDeadline(c.arrival.Add(c.request.Timeout))
	}
	reply := w.checkCommand(turn)
	service.waits.waiterCount.Add(1)
	c.setBudgetBytes(0)
	if t := c.transfer; t != nil && t.hasClaim {
		service.config.LargeRequests.MarkIdle(&t.claim)
	}
	w.advance(reply, 1)
}

// RunTurn implements scheduler.Task.
func (w *waiter) RunTurn(turn *scheduler.Turn) {
	eventCount, reply := w.eventCount.Load(), wire.Reply{Status: wire.StatusBlocked}
	if !w.hasReplied && (w.isStale.Load() || w.hasTimedOut()) && !w.call.isCancelled.Load() {
		reply = w.checkCommand(turn)
	}
	w.advance(reply, eventCount)
}

// advance ends a turn that has handled eventCount events. reply is as for checkCommand.
func (w *waiter) advance(reply wire.Reply, eventCount int32) {
	c := w.call
	if !w.hasReplied && (reply.Status != wire.StatusBlocked || c.isCancelled.Load() || w.hasTimedOut()) {
		if reply.Status == wire.StatusBlocked {
			reply.Status = c.getCancelledStatus()
		}
		w.sendReply(&reply)
	}
	if w.hasReplied && (w.isStale.Load() || w.hasTimedOut()) {
		w.leaveQueues()
		return
	}
	w.endTurn(eventCount)
}

func (w *waiter) sendReply(reply *wire.Reply) {
	w.hasReplied = true
	if reply.Status == wire.StatusOK && w.condition != nil && w.completesGroup() {
		w.setDeadline(time.Now().Add(popTimeout))
	} else {
		w.isStale.Store(true)
	}
	st := w.call.stream
	st.service.waits.waiterCount.Add(-1)
	w.memory.Release()
	w.call.finish(reply)
	st.conn.Wake()
}

// completesGroup counts the wakeup of w.
func (w *waiter) completesGroup() bool {
	q := &w.call.stream.service.waits
	q.mutex.Lock()
	defer q.mutex.Unlock()
	w.group.wokenCount = (w.group.wokenCount + 1) % max(w.group.length, 1)
	return w.group.wokenCount == 0
}

func (w *waiter) resetGroup() {
	q := &w.call.stream.service.waits
	q.mutex.Lock()
	defer q.mutex.Unlock()
	w.group = wakeupGroup{}
}

// checkCommand returns a reply with wire.StatusBlocked while the waiter must go on waiting. Waking it in vain costs only a
// round trip, so no reply waits for a quorum.
func (w *waiter) checkCommand(turn *scheduler.Turn) wire.Reply {
	x := w.call.beginExecution(turn, time.Now())
	defer x.release()
	defer x.batch.EndTurn()
	cmd, _, err := x.prepareCommand(w.call.request.Payload)
	if err == nil && !cmd.MayBlock(x.args) {
		err = newModeError(cmd)
	}
	if err != nil {
		return wire.Reply{Status: wire.StatusError, Err: outcome.Classify(err)}
	}
	x.operation.IsDryRun, x.operation.Flags = true, 0
	x.operation.Run = func(context *command.Context) error { return w.runCommand(context, cmd, x.args) }
	result := x.batch.Execute(&x.operation)
	_, isBlocked := errors.AsType[*command.BlockedError](result.Err)
	switch {
	case result.Status != shard.Executed:
		_ = x.setRefusal(result.Status) // A wait is no command of the statistics.
	case isBlocked:
		x.reply.Status = wire.StatusBlocked
		w.resetGroup()
	case outcome.IsNotExecuted(result.Err):
		x.setError(outcome.Classify(result.Err))
	}
	return x.reply
}

// runCommand registers under the locks with which it finds the keys empty, so no push is missed.
func (w *waiter) runCommand(context *command.Context, cmd *command.Command, args [][]byte) error {
	if w.condition == nil {
		err := context.Run(cmd, args)
		blocked, isBlocked := errors.AsType[*command.BlockedError](err)
		if !isBlocked {
			return err
		}
		if !w.memory.TryGrow(waiterOverheadBytes + cap(w.call.frame) + 2*len(w.call.request.Payload) + waitKeyBytes*len(blocked.Keys)) {
			return membudget.ErrExhausted
		}
		w.joinQueues(blocked)
		w.watchHeadedKeys(context)
		return err
	}
	w.watchHeadedKeys(context)
	// A value of another type does not end the wait.
	isServable := w.condition.IsServable(context)
	context.Resumed = w.condition
	defer func() { context.Resumed = nil }()
	err := context.Run(cmd, args)
	if !isServable && errors.Is(err, command.ErrWrongType) {
		return w.condition
	}
	return err
}

func (w *waiter) joinQueues(condition *command.BlockedError) {
	w.condition, condition.Keys = condition, slices.Clone(condition.Keys)
	key := waitKey{valueType: condition.Type, group: condition.Group}
	if condition.IsBroadcast {
		key.owner = w
	}
	q := &w.call.stream.service.waits
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.byKey == nil {
		q.byKey = map[waitKey][]*waiter{}
	}
	for _, name := range condition.Keys {
		key.key = string(name)
		queue := q.byKey[key]
		// Equal ranks keep their order of arrival.
		index, _ := slices.BinarySearchFunc(queue, w.call.request.WaitRank, func(other *waiter, rank uint64) int {
			return cmp.Or(cmp.Compare(other.call.request.WaitRank, rank), -1)
		})
		if index == 0 || queue[index-1] != w {
			q.byKey[key], w.keys = slices.Insert(queue, index, w), append(w.keys, key)
		}
	}
}

func (w *waiter) watchHeadedKeys(context *command.Context) {
	w.cancelRegistrations()
	w.isStale.Store(false)
	q := &w.call.stream.service.waits
	q.mutex.Lock()
	headedKeys := slices.DeleteFunc(slices.Clone(w.keys), func(key waitKey) bool { return q.byKey[key][0] != w })
	q.mutex.Unlock()
	for _, key := range headedKeys {
		w.registrations = append(w.registrations, w.call.shard.Watch(context, []byte(key.key), shard.WatchModifications, w))
	}
}

func (w *waiter) cancelRegistrations() {
	for _, registration := range w.registrations {
		registration.Cancel()
	}
	w.registrations = nil
}

// leaveQueues makes the new heads check their commands.
func (w *waiter) leaveQueues() {
	w.cancelRegistrations()
	w.stopTimer()
	q := &w.call.stream.service.waits
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !w.isStale.Load() {
		w.group.length = min(max(w.group.length, 1)*groupGrowthFactor, maxGroupLength)
	}
	for _, key := range w.keys {
		queue := q.byKey[key]
		switch index := slices.Index(queue, w); {
		case len(queue) == 1:
			delete(q.byKey, key)
		case index == 0:
			queue[0], q.byKey[key] = nil, queue[1:]
			queue[1].group = w.group
			queue[1].Notify(nil)
		default:
			q.byKey[key] = slices.Delete(queue, index, index+1)
		}
	}
}
