package server

import (
	"time"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/shard"
)

const (
	// The interval between checks of the followers' positions doubles between these bounds.
	minReplicationPollInterval = 250 * time.Microsecond
	maxReplicationPollInterval = 100 * time.Millisecond

	maxWaitMillis = int64(100 * 365 * 24 * time.Hour / time.Millisecond)
)

func init() {
	const note = "Every acknowledged write is already synced on a majority; this waits for further followers. Inside MULTI or a script it returns at once."
	command.RegisterGroup("generic",
		allowInScripts(newCommand("wait", 3, 0, handleWait, note), answerWaitInScript),
		allowInScripts(newCommand("waitaof", 4, 0, handleWait, note), answerWaitInScript),
	)
}

// WaitRequest holds the arguments of WAIT or WAITAOF.
type WaitRequest struct {
	isAOF         bool
	RequiredCount int64
	// Timeout is 0 for none.
	Timeout time.Duration
}

// ParseWait checks the arguments of WAIT or WAITAOF.
func ParseWait(args [][]byte) (request WaitRequest, err error) {
	if request.isAOF = command.IsKeyword(args[0], "waitaof"); request.isAOF {
		if localCount, err := command.ParseInt(args[1]); err != nil || localCount < 0 || localCount > 1 {
			return request, command.Error("ERR value is out of range, value must between 0 and 1")
		}
	}
	requiredCount, timeoutMillis, err := command.ParseIntPair(args[len(args)-2], args[len(args)-1])
	request.RequiredCount, request.Timeout = requiredCount, time.Duration(min(timeoutMillis, maxWaitMillis))*time.Millisecond
	if err == nil && timeoutMillis < 0 {
		err = command.Error("ERR timeout is negative")
	}
	return request, err
}

// WriteReply writes the form of the command that r was parsed from.
func (r WaitRequest) WriteReply(output *resp.Writer, followerCount int64) {
	if r.isAOF {
		// A write is applied, and so acknowledged, only after the leader has synced it.
		output.WriteArrayHeader(2)
		output.WriteInt(1)
	}
	output.WriteInt(followerCount)
}

// answerWaitInScript cannot block, so it counts the followers that the script's own reply waits for.
func answerWaitInScript(c *command.Context) error {
	request, err := ParseWait(c.Args)
	if err == nil {
		request.WriteReply(c.Reply, shard.CountQuorumFollowers(c))
	}
	return err
}

func handleWait(c *client, args [][]byte) error {
	request, err := ParseWait(args)
	if err != nil {
		return err
	}
	if c.transaction.isOpen {
		request.WriteReply(&c.batch.output, shard.CountQuorumFollowers(&c.batch.context))
		return nil
	}
	c.replies.resolvePendingReplies()
	leader := c.server.getLeader()
	if leader == nil {
		return command.Error("ERR WAIT cannot be used with replica instances")
	}
	local := c.server.config.Shard()
	targetIndex := local.GetAcknowledgedIndex()
	followerCount, interval := int64(0), minReplicationPollInterval
	pollTimer := time.AfterFunc(interval, c.socket.Wake)
	retry := func(hasTimedOut bool) bool {
		// After a failover the count stays at what this leadership knew.
		count := local.CountFollowersAt(targetIndex)
		hasEnded := local.GetLeader() != leader
		if !hasEnded {
			followerCount = count
		}
		if followerCount >= request.RequiredCount || hasTimedOut || hasEnded {
			request.WriteReply(&c.batch.output, followerCount)
			return true
		}
		interval = min(2*interval, maxReplicationPollInterval)
		pollTimer.Reset(interval)
		return false
	}
	if retry(false) {
		pollTimer.Stop()
		return nil
	}
	c.block(request.Timeout, &blockedCommand{retry: retry, release: func() { pollTimer.Stop() }})
	return nil
}

// getLeader returns this node's current leadership of its shard, or nil.
func (s *Server) getLeader() *shard.Leader {
	if local := s.config.Shard(); local != nil {
		return local.GetLeader()
	}
	return nil
}
