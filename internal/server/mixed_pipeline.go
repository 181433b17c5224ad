package server

import (
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/server/refusal"
)

// shouldForwardWrite reports whether a follower passes on the route.isWriteOnReplica cmd instead of redirecting it.
// That is so up to the end of the buffered input if it both reads and writes a key, for which a redirect would mean an error.
func (c *client) shouldForwardWrite(target route, cmd *command.Command, args [][]byte) bool {
	if !target.isWriteOnReplica || c.server.getLeader() != nil || c.replies.hasBarrier(target) {
		return false
	}
	state := &c.followerReads
	if c.input.ConsumedBytes > state.examinedInputEnd {
		var byteCount int
		state.isMixedPipeline, byteCount = examinePipeline(cmd, args, c.input.GetUnparsed())
		state.examinedInputEnd = c.input.ConsumedBytes + int64(byteCount)
	}
	return state.isMixedPipeline
}

// examinePipeline reports whether cmd and the commands in the first byteCount bytes of input read and write one key, and
// hold no transaction. ioredis resends a transaction only if no write of its pipeline has succeeded, and a forwarded
// one would bypass a WATCH on the leader.
func examinePipeline(cmd *command.Command, args [][]byte, input []byte) (isMixed bool, byteCount int) {
	keys, hasTransaction := refusal.NewAccessedKeys(), false
	keys.AddKeys(cmd, args)
	for {
		nextArgs, consumed := peekCommand(nil, input[byteCount:])
		if consumed == 0 {
			return isMixed && !hasTransaction, byteCount
		}
		byteCount += consumed
		next, err := command.Lookup(nextArgs)
		if err != nil {
			continue
		}
		hasTransaction = hasTransaction || next.FullName == "multi"
		if _, hasKeys, err := next.FindSlot(nextArgs); hasKeys && err == nil {
			isMixed = isMixed || keys.ConflictsWith(next, nextArgs)
			keys.AddKeys(next, nextArgs)
		}
	}
}
