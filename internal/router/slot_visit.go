package router

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// These bound the concurrent calls of one visitSlots. Writes share their commits, and reads may have large replies.
const (
	maxConcurrentRangeWrites = 128
	maxConcurrentRangeReads  = 16
)

// slotVisitor takes the reply of one shard for the consecutive slots that it has covered.
type slotVisitor func(covered slot.Range, reply []byte) (isDone bool, err error)

// slotVisit is the state of one visitSlots.
type slotVisit struct {
	connection *connection
	request    shardclient.Request
	startedAt  time.Time
	group      errgroup.Group

	// mutex guards the remaining fields, and serializes the calls of visit.
	mutex  sync.Mutex
	visit  slotVisitor
	isDone bool
	err    error
	// maxWaitDuration is the longest total wait of a sequence of calls.
	maxWaitDuration time.Duration
}

// visitSlots runs a command on each part of ranges that one shard owns, until visit is done. The ranges follow each other. The first
// part of each precedes the others, which run in any order. The calls that follow each other share a timeout.
func (c *connection) visitSlots(ctx context.Context, cmd *command.Command, args [][]byte, ranges []slot.Range, visit slotVisitor) error {
	v := &slotVisit{connection: c, request: c.newShardRequest(wire.ModeSlotRange, wire.AppendCommand(nil, args...)), visit: visit}
	v.request.IsWrite, v.startedAt = isWrite(cmd), time.Now()
	if v.request.IsWrite {
		v.group.SetLimit(maxConcurrentRangeWrites)
	} else {
		v.group.SetLimit(maxConcurrentRangeReads)
	}
	for _, slots := range ranges {
		v.visitRange(ctx, slots, v.maxWaitDuration)
		_ = v.group.Wait() // The errors are in v.err.
		if v.isDone {
			break
		}
	}
	return v.err
}

// visitRange passes half of its remaining slots to another goroutine after each call, so the concurrency follows the number of parts.
// waitDuration is the part of the time since startedAt in which the preceding calls have waited. The rest was their work.
func (v *slotVisit) visitRange(ctx context.Context, slots slot.Range, waitDuration time.Duration) {
	for c, request := v.connection, v.request; ; {
		now := time.Now()
		request.Slot, request.LastSlot, request.PriorWorkDuration = slots.First, slots.Last, now.Sub(v.startedAt)-waitDuration
		timeout := c.router.shards.LimitNextTimeout(c.taskTimeout, request.PriorWorkDuration, waitDuration)
		request.Deadline = now.Add(min(timeout, c.computeTaskDeadline().Sub(now)))
		result, err := c.router.fetchResult(ctx, request)
		waitDuration += result.WaitDuration
		covered := slot.Range{First: slots.First, Last: result.LastSlot}
		if v.recordResult(covered, result.Payload, waitDuration, err) || result.LastSlot >= slots.Last {
			return
		}
		slots.First = result.LastSlot + 1
		upper := slot.Range{First: slots.First + (slots.Last-slots.First)/2 + 1, Last: slots.Last}
		upperWaitDuration := waitDuration
		if slots.First < slots.Last && v.group.TryGo(func() error { v.visitRange(ctx, upper, upperWaitDuration); return nil }) {
			slots.Last = upper.First - 1
		}
	}
}

// recordResult drops the results of the calls that were in flight when the visit ended.
func (v *slotVisit) recordResult(covered slot.Range, reply []byte, waitDuration time.Duration, err error) (hasEnded bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.isDone {
		return true
	}
	v.maxWaitDuration = max(v.maxWaitDuration, waitDuration)
	if err == nil {
		v.isDone, err = v.visit(covered, reply)
	}
	v.isDone, v.err = v.isDone || err != nil, err
	return v.isDone
}
