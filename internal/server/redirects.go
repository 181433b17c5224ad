package server

import (
	"cmp"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/raft/core"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/refusal"
	"github.com/slotkv/slotkv/internal/shard"
)

// writeRedirect returns the redirect, or "" if it has written an error because it knows no node to name.
func (w *replyWriter) writeRedirect(output *resp.Writer, target route) (redirect string) {
	id, address := w.locateLeader(target)
	if address == "" {
		w.writeError(output, target, outcome.NewRefusal(outcome.NoOwner))
		return ""
	}
	w.server.counters.RedirectCount.Add(1)
	if target.kind == refusal.FirstWatch {
		target.watches.markRedirected()
	}
	w.closeAfterExecError(target)
	redirect = w.recordRedirect(target, id, address)
	if target.queuedCount == 0 {
		output.WriteError(redirect)
		return redirect
	}
	output.DropSuffix(target.queuedCount * len(queuedReply))
	for range target.queuedCount {
		output.WriteError(redirect)
	}
	output.WriteError(errExecAbort.Error())
	return redirect
}

// locateLeader returns the slot and the client address for the redirect of target. The address is empty if it is unknown.
func (w *replyWriter) locateLeader(target route) (id slot.ID, address string) {
	local, view := w.server.config.Shard(), w.server.config.View
	w.waitForView(view.HasSlots)
	id, hasSlot := target.slot, target.hasSlot
	if !hasSlot {
		id, hasSlot = w.server.findLocalSlot()
	}
	if !hasSlot {
		return 0, ""
	}
	address = view.LocateSlot(id)
	if local == nil && address == view.GetSelf().ClientAddress {
		// A former leader is still opening its replica. The hold covers the election of its successor.
		w.waitForView(func() bool { return view.LocateSlot(id) != address })
		address = view.LocateOtherReplica(id)
	}
	return id, address
}

// recordRedirect raises the barrier of a redirect, and returns its text.
func (w *replyWriter) recordRedirect(target route, id slot.ID, address string) string {
	if target.hasSlot {
		barrier := w.barriers.Raise(id, outcome.Moved, time.Now())
		barrier.Address = cmp.Or(barrier.Address, address)
		address = barrier.Address
		if target.isWriteOnReplica {
			barrier.TrackKeys(time.Now())
		}
		w.barriers.MarkRedirected(id)
	}
	return resp.FormatMoved(int(id), address)
}

// waitForLeader holds a request until a redirect can name a leader. It returns false if this node is a leader
// without a quorum, whose redirect would name itself.
func (w *replyWriter) waitForLeader() (mayRedirect bool) {
	local := w.server.config.Shard()
	w.batch.turn.Suspend()
	if local == nil || local.AwaitLeader(w.batch.arrival.Add(shard.MaxHold)) {
		return true
	}
	view := w.server.config.View
	listed, _ := view.GetShard(local.ID())
	if listed.Primary.ID != view.GetSelf().ID {
		return true
	}
	// A slow handover leaves the node a leader, and then raises the term.
	status := local.GetReplica().GetStatus()
	return status.Role == core.RoleLeader && !status.IsSuspended || status.Term > listed.Term
}

// waitForView holds a request until the map satisfies isMet, and reports whether it does.
func (w *replyWriter) waitForView(isMet func() bool) bool {
	for {
		changed := w.server.config.View.GetChangeSignal()
		if isMet() {
			return true
		}
		w.batch.turn.Suspend()
		select {
		case <-changed:
		case <-time.After(time.Until(w.batch.arrival.Add(shard.MaxHold))):
			return false
		}
	}
}

// findLocalSlot returns a slot whose redirect leads to the leader of this node's shard.
func (s *Server) findLocalSlot() (id slot.ID, isFound bool) {
	if shardID := s.config.View.GetSelf().Shard; shardID != nil {
		if ranges := s.config.View.ListOwnership(*shardID); len(ranges) > 0 {
			return ranges[0].First, true
		}
	}
	return 0, false
}

// executeInOrder is executeCommand for a client that may resend the redirected reads and writes of a pipeline to different
// nodes. Once one of the two has been redirected, the other gets an error if it has the same key.
func (c *client) executeInOrder(cmd *command.Command, args [][]byte) {
	if keys, id := c.replies.findRedirectedKeys(cmd, args); keys != nil && keys.ConflictsWith(cmd, args) {
		c.replies.writeRefusal(&c.batch.output, route{slot: id, hasSlot: true, watches: c.watches}, errKeyRedirected)
		return
	}
	c.executeCommand(cmd, args)
	if keys, _ := c.replies.findRedirectedKeys(cmd, args); keys != nil {
		keys.AddKeys(cmd, args)
	}
}

// findRedirectedKeys returns nil unless the slot of cmd has a barrier that tracks keys.
func (w *replyWriter) findRedirectedKeys(cmd *command.Command, args [][]byte) (*refusal.AccessedKeys, slot.ID) {
	if w.barriers.IsEmpty() {
		return nil, 0
	}
	id, hasKeys, _ := cmd.FindSlot(args)
	if barrier := w.barriers.Find(id); hasKeys && barrier != nil {
		return barrier.RedirectedKeys, id
	}
	return nil, 0
}
