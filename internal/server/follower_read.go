package server

import (
	"slices"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/server/commandqueue"
	"github.com/slotkv/slotkv/internal/server/compat"
	"github.com/slotkv/slotkv/internal/server/forwarding"
	"github.com/slotkv/slotkv/internal/server/scheduler"
	"github.com/slotkv/slotkv/internal/shard"
)

const (
	// maxBarriersPerRead bounds the attempts at a read that cannot be forwarded.
	maxBarriersPerRead = 16
	// watchSearchDuration is the time after a cutover in which a read of the moved slot looks for a watch on the shard's replicas.
	watchSearchDuration = time.Minute
)

// followerReadState is a connection's use of reads on a follower.
type followerReadState struct {
	// isEnabled is set by READONLY.
	isEnabled bool
	// isRunning is set while a read runs on the follower.
	isRunning bool
	// barrier must be cleared whenever input arrives.
	barrier shard.ReadBarrier
	// timedOutInputEnd is the offset up to which input had arrived when the wait for a barrier last timed out.
	// Its reads are redirected without another such wait.
	timedOutInputEnd int64
}

func (s *followerReadState) clearBarrier() { s.barrier = shard.ReadBarrier{} }

// readGroups holds the connections that wait for a read barrier before their turn. They occupy no worker, and one
// goroutine queues all that share a barrier.
type readGroups struct {
	mutex sync.Mutex
	// byBarrier is indexed by the channel that the barrier closes.
	byBarrier map[<-chan struct{}][]pendingTurn
}

type pendingTurn struct {
	ticket *scheduler.Ticket
	class  scheduler.Class
}

// queueTurn passes the connection to the scheduler.
func (c *connection) queueTurn(class scheduler.Class) {
	state, server := &c.client.followerReads, c.server
	if state.isEnabled && class != scheduler.Keyless && class != scheduler.ShardWide && state.barrier == (shard.ReadBarrier{}) &&
		c.input.ConsumedBytes >= state.timedOutInputEnd {
		if local := server.config.Shard(); local != nil && !local.IsLeader() && local.OwnsSlot(class.Slot) {
			var done <-chan struct{}
			state.barrier, done = local.RequestReadBarrier()
			server.readGroups.add(server.scheduler, pendingTurn{&c.ticket, class}, done)
			return
		}
	}
	if c.hasRest {
		server.scheduler.AddRest(&c.ticket, class)
	} else {
		server.scheduler.Add(&c.ticket, class)
	}
}

func (g *readGroups) add(turns *scheduler.Scheduler, turn pendingTurn, done <-chan struct{}) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.byBarrier[done] = append(g.byBarrier[done], turn); len(g.byBarrier[done]) > 1 {
		return
	}
	go func() {
		<-done
		g.mutex.Lock()
		group := g.byBarrier[done]
		delete(g.byBarrier, done)
		g.mutex.Unlock()
		for _, turn := range group {
			turns.Add(turn.ticket, turn.class)
		}
	}()
}

func newReadModeHandler(isEnabled bool) func(*client, [][]byte) error {
	return func(c *client, _ [][]byte) error {
		c.followerReads.isEnabled = isEnabled
		return replyOK(c, nil)
	}
}

// isFollowerRead reports whether the connection lets a follower run cmd. Only a leader can notify of changes,
// but node-redis would take a redirected tracked read to the next follower.
func (c *client) isFollowerRead(cmd *command.Command) bool {
	return c.followerReads.isEnabled && cmd.Has(command.ReadOnly) && c.server.isForwardable(cmd) &&
		c.blocked == nil && c.watches == nil && (!c.isTrackingCommand() || c.hasBehavior(compat.RetriesReadOnNextFollower))
}

// mayQueueOnFollower reports whether a transaction may still run here after it has queued cmd.
func (c *client) mayQueueOnFollower(cmd *command.Command, target route) bool {
	local := c.server.config.Shard()
	return c.isFollowerRead(cmd) && local != nil && local.OwnsSlot(target.slot) && !c.replies.isRedirected(target)
}

func (c *client) mayRunOnFollower(op *operation) bool {
	return c.followerReads.isEnabled && !op.shard.IsLeader() && c.isFollowerOperation(op)
}

// isFollowerOperation reports whether the connection lets a follower run op now.
func (c *client) isFollowerOperation(op *operation) bool {
	// Pending replies are those of an ended leader term, which a read must not overtake.
	if op.flags&command.ReadOnly == 0 || !c.followerReads.isEnabled || len(c.batch.pending) > 0 {
		return false
	}
	if op.command != nil {
		return c.isFollowerRead(op.command)
	}
	return !slices.ContainsFunc(c.transaction.queue.Commands, func(cmd *command.Command) bool { return !c.isFollowerRead(cmd) })
}

// executeOnSlot passes the batch's request to the shard.
func (c *client) executeOnSlot(op *operation) shard.Result {
	b := c.batch
	var retryDeadline time.Time
	for attempt := 1; c.mayRunOnFollower(op) && c.input.ConsumedBytes > c.followerReads.timedOutInputEnd; attempt++ {
		c.followerReads.isRunning = true
		result, needsLeader := op.shard.ExecuteOnFollower(&b.context, &b.request, &c.followerReads.barrier)
		c.followerReads.isRunning = false
		if result.Status == shard.Executed && findBlockedError(result.Err) == nil {
			c.server.counters.FollowerReadCount.Add(1)
			return result
		} else if result.Status == shard.Overloaded {
			return result
		} else if !needsLeader && result.Status == shard.NotLeader && time.Since(b.arrival) >= shard.MaxHold {
			c.followerReads.timedOutInputEnd = c.replies.measureInput().ArrivedEnd
		}
		if !needsLeader || c.isTrackingCommand() {
			break
		}
		// A reply that is too large to forward can still be computed here after a newer barrier.
		if attempt == 1 {
			if retryDeadline = time.Now().Add(shard.MaxHold); c.forwardRead(op, false) {
				return shard.Result{}
			}
		}
		if c.followerReads.clearBarrier(); attempt == maxBarriersPerRead || attempt > 1 && time.Now().After(retryDeadline) {
			break
		}
	}
	// The barrier may precede what this operation sees or writes elsewhere.
	c.followerReads.clearBarrier()
	result := op.shard.Execute(&b.context, &b.request)
	if result.Status == shard.NotOwner && c.mayWatchOnFormerLeader(op) && c.forwardRead(op, true) {
		return shard.Result{}
	}
	// This follower may be the only replica that has lost the leader.
	if result.Status == shard.Unavailable && c.mayRunOnFollower(op) && c.server.config.View.HasRemotePrimary(op.shard.ID()) {
		result.Status = shard.NotOwner
	}
	// An isolated leader redirects to a follower, which redirects a read back unless it knows a later leader.
	if result.Status == shard.NotLeader && c.hasBehavior(compat.FollowsMovedWithoutLimit) && c.mayRunOnFollower(op) &&
		c.server.config.View.IsLastKnownLeader(op.shard.ID()) {
		result.Status = shard.Unavailable
	}
	return result
}

// mayWatchOnFormerLeader reports whether a redirect of the read op could drop a WATCH that the client has sent to this
// shard's leader before the slot moved. A connection with further input is excluded, because forwarding would delay that.
func (c *client) mayWatchOnFormerLeader(op *operation) bool {
	return c.isFollowerOperation(op) && c.hasBehavior(compat.DropsWatchAfterAnyRedirect) && c.input.IsEmpty() &&
		op.shard.HasLostSlot(op.route.slot, time.Now().Add(-watchSearchDuration))
}

// forwardRead reports whether it has written the leader's reply. A redirect would make a client that reads only
// from replicas try another one.
// followsWatchedSlot allows a second hop if the slot has moved, and a replica of this shard has a watch on any moved slot.
func (c *client) forwardRead(op *operation, followsWatchedSlot bool) bool {
	c.followerReads.clearBarrier()
	request := forwarding.Request{Protocol: c.replies.protocol, IsPlainCommand: op.command != nil}
	byteCount := commandqueue.MeasureArguments(op.args)
	if request.IsPlainCommand {
		request.Commands = [][][]byte{op.args}
	} else {
		request.Commands, byteCount = c.transaction.queue.ListArguments(), c.transaction.queue.ParsedBytes
	}
	if c.batch.turn.Suspend(); c.server.config.Endpoint == nil || byteCount > forwarding.MaxBytes {
		return false
	}
	// One hop leaves a slot that has moved to a redirect, from which the client learns the map.
	maxHops := 1
	if request.NeedsWatch = followsWatchedSlot; followsWatchedSlot {
		maxHops++
	}
	leader, _ := op.shard.GetReplica().GetLeader()
	reply := c.server.forwarder.ForwardRequest(leader, maxHops, request, nil)
	if followsWatchedSlot {
		// A watch stays on a former leader.
		local, _ := c.server.config.View.GetShard(op.shard.ID())
		for _, node := range append(local.Followers, local.Primary) {
			if !reply.IsAnswered() && node.PeerAddress != leader && !node.IsDown && c.server.pinger.IsAnswering(node.PeerAddress) {
				reply = c.server.forwarder.ForwardRequest(node.PeerAddress, maxHops, request, nil)
			}
		}
	}
	// A read may be repeated if its outcome is unknown.
	if !reply.IsAnswered() || reply.Err == forwarding.ErrNoAnswer {
		return false
	}
	c.server.counters.ForwardedReadCount.Add(1)
	c.batch.context.Reset()
	c.replies.writeLeaderReply(&c.batch.output, op.route, reply)
	return true
}
