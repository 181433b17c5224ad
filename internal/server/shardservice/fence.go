package shardservice

import (
	"errors"

	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/server/scheduler"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

var errResultNotStored = outcome.NewUnknown(outcome.NoAnswer).WithDetailf(
	"the command has taken effect, but its reply was lost and is too large to be stored, or covers several slots")

func (c *call) startFence(turn *scheduler.Turn) {
	if c.request.ID.Sequence == 0 {
		c.finishWithError(outcome.NewFailure("ERR a fence needs a sequence number"))
		return
	}
	var err error
	c.fence, err = c.shard.StartFence(c.getAttemptID(), turn.Suspend)
	if err != nil {
		c.finish(&wire.Reply{Status: wire.StatusNotLeader})
		return
	}
	c.stream.service.fenceGroups.addCall(c, c.fence.Submit())
}

// answerFence follows the outcome of the fence's commit.
func (c *call) answerFence() {
	service := c.stream.service
	results, err := c.fence.WaitForResults()
	if errors.Is(err, shard.ErrNotLeader) {
		c.finish(&wire.Reply{Status: wire.StatusNotLeader})
		return
	}
	service.fenceCount.Add(1)
	if err != nil {
		service.evictedCount.Add(1)
		c.finish(&wire.Reply{Status: wire.StatusEvicted})
		return
	}
	count := len(results.Lengths)
	reply := &wire.Reply{Status: wire.StatusFenced, ResultCount: count, ResultLengths: results.Lengths[:max(count-1, 0)]}
	if count > 0 {
		service.recoveredCount.Add(1)
	}
	if results.IsTruncated {
		reply.Err = errResultNotStored
	}
	c.finishWithPayload(reply, results.Payload)
}
