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

// prefetchPipeline prefetches the keys of the next commands in the input, and returns how many it
// has covered. Parsing them twice costs a tenth of the cache misses that it avoids. It ignores
// errors, which the connection's own parser reports.
func (c *connection) prefetchPipeline() (commandCount int) {
	input, hosted := c.input.getUnparsed(), c.server.config.Shard()
	input = input[:min(len(input), maxLookaheadBytes)]
	parser := resp.Parser{Limits: c.parser.Limits}
	var group shard.PrefetchGroup
	var storedArgs [maxLookaheadArguments][]byte
	for ; commandCount < storage.PrefetchGroupLength && len(input) > 0 && input[0] == '*'; commandCount++ {
		args, consumed, err := parser.Parse(storedArgs[:0], input)
		if err != nil || len(args) == 0 || len(args) > len(storedArgs) {
			break
		}
		input = input[consumed:]
		if cmd, err := command.Lookup(args); err == nil && cmd.Keys.First != 0 && cmd.Keys.First < len(args) {
			group.Add(args[cmd.Keys.First], getAccess(cmd))
		}
	}
	if hosted != nil {
		hosted.Prefetch(&group)
	}
	return commandCount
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
