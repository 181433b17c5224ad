package server

import (
	"slices"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/server/scheduler"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/storage"
)

const (
	maxLookaheadBytes     = 32 << 10
	maxLookaheadArguments = 256
)

// lookaheadLimits are below those of an authenticated connection.
var lookaheadLimits = resp.Limits{MaxArgumentCount: maxLookaheadArguments, MaxArgumentBytes: 128 << 10, MaxCommandBytes: 128 << 10}

// parsedCommand is a command of a pipeline that has been parsed before its turn.
type parsedCommand struct {
	command *command.Command
	args    [][]byte
	// byteCount is what its execution consumes of the input.
	byteCount int
}

// executePipeline executes first, which has been consumed, and a group of the commands that follow it.
// It overlaps their CPU cache misses and their disk reads.
func (c *connection) executePipeline(first parsedCommand) {
	var buffer [storage.PrefetchGroupLength]parsedCommand
	group := append(buffer[:0], first)
	if c.client.role != auth.RoleNone {
		group = c.replies.batch.parseAhead(group, c.input.GetUnparsed())
	}
	if hosted := c.server.config.Shard(); hosted != nil {
		if c.shouldPreload() {
			c.startPreload(hosted)
		}
		prefetchCommands(hosted, group)
	}
	waits := &c.replies.batch.request.Waits
	for index := 0; index < len(group) && c.isExecuting(); index++ {
		c.input.Consume(group[index].byteCount)
		if c.input.ConsumedBytes <= c.preload.submittedEnd {
			c.preload.consumedEnd.Store(c.input.ConsumedBytes)
		}
		diskWait := waits.Disk
		c.client.dispatchCommand(group[index].command, group[index].args)
		c.preload.recordDiskWait(waits.Disk - diskWait)
		c.checkTurn()
	}
}

// parseAhead fills group from input. It stops at any error, which the request's own parser reports.
func (b *batch) parseAhead(group []parsedCommand, input []byte) []parsedCommand {
	input = input[:min(len(input), maxLookaheadBytes)]
	b.lookaheadArgs = b.lookaheadArgs[:0]
	for len(group) < cap(group) && len(b.lookaheadArgs) < maxLookaheadArguments {
		start := len(b.lookaheadArgs)
		extended, consumed := peekCommand(b.lookaheadArgs, input)
		if consumed == 0 {
			break
		}
		b.lookaheadArgs, input = extended, input[consumed:]
		args := slices.Clip(extended[start:])
		cmd, err := command.Lookup(args)
		if err != nil {
			break
		}
		group = append(group, parsedCommand{cmd, args, consumed})
	}
	return group
}

// peekCommand appends the arguments of the first command of input. consumed is 0 unless that is a whole array of moderate size.
func peekCommand(args [][]byte, input []byte) (extended [][]byte, consumed int) {
	if len(input) == 0 || input[0] != '*' {
		return args, 0
	}
	parser := resp.Parser{Limits: lookaheadLimits}
	extended, consumed, err := parser.Parse(args, input)
	if err != nil || len(extended) == len(args) {
		return args, 0
	}
	return extended, consumed
}

func prefetchCommands(hosted *shard.Shard, group []parsedCommand) {
	var keys shard.PrefetchGroup
	for _, parsed := range group {
		if keyIndex := parsed.command.Keys.First; keyIndex != 0 && keyIndex < len(parsed.args) {
			keys.Add(parsed.args[keyIndex], getAccess(parsed.command))
		}
	}
	hosted.Prefetch(&keys)
}

func getAccess(cmd *command.Command) storage.Access {
	switch {
	case cmd.Has(command.Replaces):
		return storage.AccessReplace
	case cmd.Has(command.Write):
		return storage.AccessUpdate
	default:
		return storage.AccessRead
	}
}

// maxClassifiedCommands reaches the first key behind commands such as CLIENT CACHING and MULTI.
const maxClassifiedCommands = 4

// maxClassifiedArguments reaches the first key of XREADGROUP with all options.
const maxClassifiedArguments = 11

// classifyInput returns the class of the first key that the connection's next turn will use.
func (c *connection) classifyInput() scheduler.Class {
	if c.client.role == auth.RoleNone {
		return scheduler.Keyless
	}
	key := c.client.transaction.firstKey
	input := c.input.GetUnparsed()
	for range maxClassifiedCommands {
		if key != nil || len(input) == 0 {
			break
		}
		var buffer [maxClassifiedArguments][]byte
		var args [][]byte
		args, input = resp.PeekArguments(buffer[:0], input)
		if key = command.GuessFirstKey(args); key == nil && command.GuessRunsOnShard(args) {
			return scheduler.ShardWide
		}
	}
	if key == nil {
		return scheduler.Keyless
	}
	return classifyKey(key)
}

func classifyKey(key []byte) scheduler.Class {
	return scheduler.Class{Slot: slot.HashKey(key), Tag: uint64(keyspace.ComputeTag(key))}
}

// requestTurn implements shard.Turn for the running operation of a batch, whose class need not be that of the turn's first command.
type requestTurn struct{ batch *batch }

func (t requestTurn) isOutsideClass() bool {
	key, turn := t.batch.operation.key, t.batch.turn
	return turn != nil && key != nil && classifyKey(key) != turn.GetClass()
}

func (t requestTurn) Suspend() {
	if t.isOutsideClass() {
		t.batch.turn.SuspendOutsideClass()
	} else {
		t.batch.turn.Suspend()
	}
}

func (t requestTurn) SuspendForLock(tag uint64) {
	if t.isOutsideClass() {
		t.batch.turn.SuspendOutsideClass()
	} else {
		t.batch.turn.SuspendForLock(tag)
	}
}

func (t requestTurn) YieldSlice(mayRefuse bool) bool {
	return t.batch.turn.YieldSlice(t.batch.request.Slot, mayRefuse)
}

func (t requestTurn) HasExpiredBehindLongCommands() bool {
	return t.batch.turn.HasExpiredBehindLongCommands()
}

func (t requestTurn) MayRestart() bool { return t.batch.turn.MayRestart() }

func (t requestTurn) SwapCachedValue(value any) any { return t.batch.turn.SwapCachedValue(value) }

func (t requestTurn) RunBlocking(work func()) { t.batch.turn.RunBlocking(work) }

func (t requestTurn) ReadDirectly(descriptor uintptr, buffer []byte, offset int64) (int, error) {
	return t.batch.turn.ReadDirectly(descriptor, buffer, offset)
}
