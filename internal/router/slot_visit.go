package router

import (
	"context"
	"sync"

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
	group      errgroup.Group

	// mutex guards the remaining fields, and serializes the calls of visit.
	mutex  sync.Mutex
	visit  slotVisitor
	isDone bool
	err    error
}

// visitSlots runs a command on each part of slots that one shard owns, until visit is done. The part at slots.First precedes the
// others, which run in any order. Each part has its own deadline.
func (c *connection) visitSlots(ctx context.Context, cmd *command.Command, args [][]byte, slots slot.Range, visit slotVisitor) error {
	v := &slotVisit{connection: c, request: c.newShardRequest(wire.ModeSlotRange, wire.AppendCommand(nil, args...)), visit: visit}
	v.request.IsWrite = isWrite(cmd)
	if v.request.IsWrite {
		v.group.SetLimit(maxConcurrentRangeWrites)
	} else {
		v.group.SetLimit(maxConcurrentRangeReads)
	}
	v.visitRange(ctx, slots)
	_ = v.group.Wait() // The errors are in v.err.
	return v.err
}

// visitRange passes half of its remaining slots to another goroutine after each call, so the concurrency follows the number of parts.
func (v *slotVisit) visitRange(ctx context.Context, slots slot.Range) {
	for request := v.request; ; {
		request.Slot, request.LastSlot, request.Deadline = slots.First, slots.Last, v.connection.computeTaskDeadline()
		result, err := v.connection.router.fetchResult(ctx, request)
		if v.recordResult(slot.Range{First: slots.First, Last: result.LastSlot}, result.Payload, err) || result.LastSlot >= slots.Last {
			return
		}
		slots.First = result.LastSlot + 1
		upper := slot.Range{First: slots.First + (slots.Last-slots.First)/2 + 1, Last: slots.Last}
		if slots.First < slots.Last && v.group.TryGo(func() error { v.visitRange(ctx, upper); return nil }) {
			slots.Last = upper.First - 1
		}
	}
}

// recordResult drops the results of the calls that were in flight when the visit ended.
func (v *slotVisit) recordResult(covered slot.Range, reply []byte, err error) (hasEnded bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.isDone {
		return true
	}
	if err == nil {
		v.isDone, err = v.visit(covered, reply)
	}
	v.isDone, v.err = v.isDone || err != nil, err
	return v.isDone
}
