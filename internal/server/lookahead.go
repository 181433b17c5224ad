package server

import (
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/storage"
)

const (
	maxLookaheadBytes     = 32 << 10
	maxLookaheadArguments = 16
)

// peekCommands visits the next commands in the input, and returns how many it has covered. It
// ignores errors, which the connection's own parser reports.
func (c *connection) peekCommands(visit func(*command.Command, [][]byte)) (commandCount int) {
	input := c.input.getUnparsed()
	input = input[:min(len(input), maxLookaheadBytes)]
	parser := resp.Parser{Limits: c.parser.Limits}
	storedArgs := &c.replies.batch.lookaheadArgs
	defer clear(storedArgs[:])
	for ; commandCount < storage.PrefetchGroupLength && len(input) > 0 && input[0] == '*'; commandCount++ {
		args, consumed, err := parser.Parse(storedArgs[:0], input)
		if err != nil || len(args) == 0 || len(args) > len(storedArgs) {
			break
		}
		input = input[consumed:]
		if cmd, err := command.Lookup(args); err == nil {
			visit(cmd, args)
		}
	}
	return commandCount
}

// prefetchPipeline loads the first keys of the next commands into the CPU's caches, and returns how
// many commands it has covered. Parsing them twice costs a tenth of the cache misses that it avoids.
func (c *connection) prefetchPipeline() (commandCount int) {
	var group shard.PrefetchGroup
	commandCount = c.peekCommands(func(cmd *command.Command, args [][]byte) {
		if cmd.Keys.First != 0 && cmd.Keys.First < len(args) {
			group.Add(args[cmd.Keys.First], getAccess(cmd))
		}
	})
	if hosted := c.server.config.Shard(); hosted != nil {
		hosted.Prefetch(&group)
	}
	return commandCount
}

// preloadPipeline starts the disk reads of the next commands, and returns how many it has covered.
func (c *connection) preloadPipeline() (commandCount int) {
	hosted := c.server.config.Shard()
	return c.peekCommands(func(cmd *command.Command, args [][]byte) {
		if hosted != nil && c.client.checkPermitted(cmd) == nil {
			hosted.Preload(cmd, args)
		}
	})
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
