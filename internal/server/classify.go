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

// classifyInput returns the class of the first key that the connection's next turn will use.
func (c *connection) classifyInput() scheduler.Class {
	key := c.client.transaction.firstKey
	input := c.input.getUnparsed()
	for range maxClassifiedCommands {
		if key != nil || len(input) == 0 {
			break
		}
		var buffer [4][]byte
		var args [][]byte
		args, input = resp.PeekArguments(buffer[:0], input)
		key = command.GuessFirstKey(args)
	}
	if key == nil || c.client.role == auth.RoleNone {
		return scheduler.Keyless
	}
	return scheduler.Class{Slot: slot.HashKey(key), Tag: uint64(keyspace.ComputeTag(key))}
}
