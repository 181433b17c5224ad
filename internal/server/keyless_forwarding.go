package server

import (
	"context"
	"errors"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/server/admin"
	"github.com/slotkv/slotkv/internal/shard"
)

const keylessRetryDelay = 5 * time.Millisecond

// keylessRequest is a command without keys, such as SCRIPT LOAD, which clients send to followers and no redirect can name.
// It has its own message only because a leader of 0.4.0 refuses a forwardedTransaction without a key.
type keylessRequest struct {
	Arguments [][]byte `json:"arguments"`
	Protocol  int      `json:"protocol"`
	// Slot, if set, selects the shard, which must own it while the command runs.
	Slot *slot.ID `json:"slot,omitempty"`
}

const forwardKeylessMethod = transport.Method[keylessRequest, []byte]("shard.forward")

// findMovedScanSlot returns the slot of a SCAN of one hash tag that began before the slot left this shard, or nil.
// The slot's owner must answer it, because MOVED would fail a client that scans every shard.
func findMovedScanSlot(op *operation) *slot.ID {
	if op.shard == nil {
		return nil
	}
	return op.shard.FindMovedScanSlot(op.command, op.args)
}

func (c *client) forwardToLeader(op *operation, movedSlot *slot.ID) {
	c.batch.turn.Suspend()
	c.replies.resolvePendingReplies()
	if !acquireWithin(c.server.keylessCalls, relayQueueTimeout) {
		c.failCommand(admin.ErrRelayLimit)
		return
	}
	defer c.server.keylessCalls.Release(1)
	isCancelled := func() bool { return op.flags&command.ReadOnly == 0 && c.replies.hasClientDisconnected() }
	reply := c.server.forwardKeylessRequest(op.shard, keylessRequest{op.args, c.replies.protocol, movedSlot}, isCancelled)
	c.replies.writeLeaderReply(&c.batch.output, route{}, reply)
}

// forwardKeylessRequest waits for a leader where callLeader leaves the request to a redirect. Its reply is always answered.
func (s *Server) forwardKeylessRequest(local *shard.Shard, request keylessRequest, isCancelled func() bool) leaderReply {
	ctx, cancel := context.WithTimeout(context.Background(), s.config.ForwardingTimeout)
	defer cancel()
	deadline := time.Now().Add(2 * shard.MaxHold)
	for ; local.AwaitLeader(deadline) && time.Now().Before(deadline); time.Sleep(keylessRetryDelay) {
		leader, _ := local.GetReplica().GetLeader()
		if request.Slot != nil {
			leader = s.config.View.LocatePeer(*request.Slot)
		}
		if isCancelled() {
			return leaderReply{err: errClientDisconnected}
		} else if leader == "" || s.config.Endpoint == nil {
			continue
		}
		encoded, err := forwardKeylessMethod.Call(ctx, s.config.Endpoint, leader, request)
		switch {
		case err == nil, transport.HasCode(err, transport.CodeFailed):
			return leaderReply{encoded: encoded, err: outcome.Classify(err)}
		case !isUnexecutedCall(err):
			return leaderReply{err: outcome.NewUnknown(outcome.NoAnswer).WithDetailf("the shard's leader did not answer: %v", err)}
		}
	}
	return leaderReply{err: outcome.NewRefusal(outcome.NoLeader)}
}

// serveKeylessRequest converts the result of executeForPeer to the reply of its message.
func (s *Server) serveKeylessRequest(ctx context.Context, request keylessRequest) ([]byte, error) {
	cmd, err := request.lookupCommand()
	if err != nil {
		return nil, err
	}
	op := operation{flags: cmd.Flags, run: (*client).runCommand, command: cmd, args: request.Arguments}
	var reply leaderReply
	s.runPeerClient(request.Protocol, func(c *client) {
		if request.Slot != nil {
			// The empty operation is held through a cutover.
			_, held := c.submit(&operation{route: route{slot: *request.Slot, hasSlot: true}, run: func(*client) error { return nil }})
			if held.Status != shard.Executed {
				return
			}
		}
		result, _ := c.executeForPeer(&op)
		reply = result.decodeReply()
	})
	if !reply.isAnswered() || request.Slot != nil && !op.shard.OwnsSlot(*request.Slot) {
		return nil, transport.NewNotLeaderError("")
	}
	// The follower that forwarded a scan may not have applied the handoff of its slot.
	if movedSlot := findMovedScanSlot(&op); movedSlot != nil && request.Slot == nil {
		request.Slot = movedSlot
		reply = s.forwardKeylessRequest(op.shard, request, func() bool { return ctx.Err() != nil })
	}
	if reply.err.Kind != 0 {
		return nil, reply.err
	}
	return reply.encoded, nil
}

// lookupCommand admits only the commands that can run without a slot and without a connection.
func (r keylessRequest) lookupCommand() (*command.Command, error) {
	if len(r.Arguments) == 0 {
		return nil, errors.New("ERR the forwarded command is empty")
	}
	if r.Slot != nil && *r.Slot >= slot.Count {
		return nil, command.Errorf("ERR the forwarded command names slot %d, expected less than %d", *r.Slot, slot.Count)
	}
	cmd, err := command.Lookup(r.Arguments)
	if err != nil {
		return nil, err
	}
	if cmd.Scope == command.ScopeConnection || cmd.Handler == nil {
		return nil, command.Errorf("ERR command '%s' needs a client connection and cannot be forwarded", cmd.FullName)
	}
	if _, hasKeys, err := cmd.FindSlot(r.Arguments); hasKeys || err != nil {
		return nil, command.Errorf("ERR command '%s' has keys and cannot be forwarded", cmd.FullName)
	}
	return cmd, nil
}
