package shardservice

import "github.com/slotkv/slotkv/internal/redis/command"

// decodedScriptCopyBytes estimates a wire.ScriptCopy with its element of command.Context.ScriptCopies.
const decodedScriptCopyBytes = 128

// addScriptCopies tells x.operation which scripts of the request come from its router's cache. A follower decides after its barrier.
func (x *execution) addScriptCopies() {
	c := x.call
	if len(c.request.ScriptCopies) == 0 {
		return
	}
	original := x.operation
	x.operation.Run = func(context *command.Context) error {
		flushedAt := c.shard.ReadScriptFlushTime()
		context.ScriptCopies = make(map[string]bool, len(c.request.ScriptCopies))
		for _, script := range c.request.ScriptCopies {
			context.ScriptCopies[string(script.SHA)] = flushedAt.Before(c.arrival.Add(-script.Age))
		}
		defer func() { context.ScriptCopies = nil }()
		return original.RunCommand(context)
	}
}
