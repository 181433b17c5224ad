package server

import (
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/server/scheduler"
)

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

// suspendTurn precedes a wait of the running operation, whose class need not be that of the turn's first command.
func (b *batch) suspendTurn() {
	if key := b.operation.key; b.turn != nil && key != nil && classifyKey(key) != b.turn.GetClass() {
		b.turn.SuspendOutsideClass()
	} else {
		b.turn.Suspend()
	}
}
