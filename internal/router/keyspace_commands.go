package router

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"strconv"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const (
	errUnexpectedReply = command.Error("ERR a node's reply has an unexpected form")
	// maxKeysReplyBytes is the limit that command.ErrReplyTooLarge names.
	maxKeysReplyBytes = 64 << 20
)

var allSlots = slot.Range{Last: slot.Count - 1}

func init() {
	registerCommands(map[string]commandEntry{
		"scan":      newKeyspaceCommand(runScan),
		"keys":      newKeyspaceCommand(runKeys),
		"dbsize":    newKeyspaceCommand(runDBSize),
		"randomkey": newKeyspaceCommand(runRandomKey),
		"flushall":  newKeyspaceCommand(runFlushAll),
		"flushdb":   newKeyspaceCommand(runFlushAll),
	})
}

// newKeyspaceCommand returns a command that visits the slots by number and not by shard, so it misses and repeats none that moves.
func newKeyspaceCommand(run func(ctx context.Context, c *connection, cmd *command.Command, args [][]byte) taskResult) commandEntry {
	return commandEntry{isExclusive: true, handler: func(c *connection, cmd *command.Command, args [][]byte) error {
		if !c.barriers.IsEmpty() {
			if isWrite(cmd) {
				c.barriers.Raise(everySlot, outcome.EarlierRefusal, c.work.now)
			}
			return errEarlierRefusal
		}
		return c.startTask(args, func(ctx context.Context, args [][]byte) taskResult { return run(ctx, c, cmd, args) })
	}}
}

// fetchResult returns the whole result of a request with one command, whose error reply becomes the error.
func (r *Router) fetchResult(ctx context.Context, request shardclient.Request) (shardclient.Result, error) {
	result, err := r.shards.Execute(ctx, request)
	if result.Stream != nil {
		defer result.Stream.Close()
		result.Payload, err = r.appendStream(result.Payload, result.Stream)
	}
	if err == nil && isErrorReply(result.Payload) {
		err = outcome.NewFailure(string(bytes.TrimSpace(result.Payload[1:])))
	}
	return result, err
}

// appendStream takes the stream of a read.
func (r *Router) appendStream(payload []byte, stream io.Reader) ([]byte, error) {
	memory, buffer := membudget.Reservation{Budget: &r.memory}, bytes.NewBuffer(payload)
	defer memory.Release()
	for memory.TryGrow(2 * wire.InitialReplyCredit) {
		count, err := buffer.ReadFrom(io.LimitReader(stream, wire.InitialReplyCredit))
		if err != nil {
			return nil, outcome.NewRefusal(outcome.NoAnswer)
		}
		if count < wire.InitialReplyCredit {
			return buffer.Bytes(), nil
		}
	}
	return nil, membudget.ErrExhausted
}

// cutHeader returns the number in the first line of a reply, which is an integer or an array.
func cutHeader(reply []byte) (number int, rest []byte, _ error) {
	header, rest, _ := bytes.Cut(reply, []byte("\r\n"))
	number, err := strconv.Atoi(string(bytes.TrimLeft(header, ":*")))
	if err != nil {
		return 0, nil, errUnexpectedReply
	}
	return number, rest, nil
}

func runDBSize(ctx context.Context, c *connection, cmd *command.Command, args [][]byte) taskResult {
	keyCount := 0
	err := c.visitSlots(ctx, cmd, args, []slot.Range{allSlots}, func(_ slot.Range, reply []byte) (bool, error) {
		count, _, err := cutHeader(reply)
		keyCount += count
		return false, err
	})
	if err != nil {
		return failTask(err)
	}
	return func() error { return c.queueReply(keyCount) }
}

func runKeys(ctx context.Context, c *connection, cmd *command.Command, args [][]byte) taskResult {
	var elements []byte
	keyCount, memory := 0, membudget.Reservation{Budget: &c.router.memory}
	err := c.visitSlots(ctx, cmd, args, []slot.Range{allSlots}, func(_ slot.Range, reply []byte) (bool, error) {
		count, encoded, err := cutHeader(reply)
		switch {
		case len(elements)+len(encoded) > maxKeysReplyBytes:
			return true, command.ErrReplyTooLarge
		case !memory.TryGrow(2 * len(encoded)):
			return true, membudget.ErrExhausted
		}
		keyCount, elements = keyCount+count, append(elements, encoded...)
		return false, err
	})
	return func() error {
		defer memory.Release()
		if err != nil {
			return err
		}
		c.work.scratch.WriteArrayHeader(keyCount)
		c.work.scratch.WriteRaw(elements)
		return c.queueScratchReply()
	}
}

// runScan asks one shard, so a page ends with the consecutive slots that it owns.
func runScan(ctx context.Context, c *connection, cmd *command.Command, args [][]byte) taskResult {
	cursor, err := command.ParseCursor(args[1])
	if err != nil {
		return failTask(err)
	}
	request := c.newShardRequest(wire.ModeSlotRange, wire.AppendCommand(nil, args...))
	request.Slot, request.LastSlot = slot.ID(min(cursor>>keyspace.PositionBits, slot.Count-1)), allSlots.Last
	// Slot 0 needs no shortcut.
	if id, _ := command.FindTagScanSlot(cmd, args); id != 0 {
		request.Slot, request.LastSlot = id, id
	}
	request.Deadline = c.computeTaskDeadline()
	result, err := c.router.fetchResult(ctx, request)
	if err != nil {
		return failTask(err)
	}
	return func() error {
		scratch := &c.work.scratch
		keys, isRangeDone := bytes.CutPrefix(result.Payload, []byte("*2\r\n$1\r\n0\r\n"))
		if isRangeDone && result.LastSlot < request.LastSlot {
			scratch.WriteArrayHeader(2)
			scratch.WriteBulkString(strconv.FormatUint(uint64(result.LastSlot+1)<<keyspace.PositionBits, 10))
			scratch.WriteRaw(keys)
		} else {
			scratch.WriteRaw(result.Payload)
		}
		return c.queueScratchReply()
	}
}

func runRandomKey(ctx context.Context, c *connection, cmd *command.Command, args [][]byte) taskResult {
	var key any
	acceptKey := func(_ slot.Range, reply []byte) (bool, error) {
		value, _, err := resp.ParseValue(reply)
		if err == nil && value.Kind == resp.KindBulk {
			key = value.Bytes
		}
		return key != nil, err
	}
	start := slot.ID(rand.IntN(slot.Count))
	err := c.visitSlots(ctx, cmd, args, []slot.Range{{First: start, Last: allSlots.Last}, {Last: start}}, acceptKey)
	if err != nil {
		return failTask(err)
	}
	return func() error { return c.queueReply(key) }
}

func runFlushAll(ctx context.Context, c *connection, cmd *command.Command, args [][]byte) taskResult {
	hasFlushed := false
	err := c.visitSlots(ctx, cmd, args, []slot.Range{allSlots}, func(slot.Range, []byte) (bool, error) {
		hasFlushed = true
		return false, nil
	})
	if err != nil && hasFlushed {
		err = newInterruption(err)
	}
	return func() error {
		if err == nil {
			defer c.invalidateAllKeys()
		}
		if outcome.IsNotExecuted(err) || outcome.IsUnknown(err) {
			c.barriers.Raise(everySlot, outcome.EarlierRefusal, c.work.now)
		}
		return c.queueOKUnless(err)
	}
}

// newInterruption describes a change that has failed on one shard, and may have succeeded on others.
func newInterruption(cause error) error {
	return outcome.NewUnknown(outcome.Interrupted).WithDetailf(
		"the command may have run on only some shards, so repeat it; one answered: %v", cause)
}
