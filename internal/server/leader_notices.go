package server

import (
	"context"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/redis/topology"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	// leaderNoticeDelay lets the clients of a leader that is still running follow its redirects first.
	leaderNoticeDelay = 50 * time.Millisecond
	// A former leader is pinged formerLeaderPingCount times, because one that hands over may stop next.
	formerLeaderPingCount    = 100
	formerLeaderPingInterval = 50 * time.Millisecond
	formerLeaderPingTimeout  = 250 * time.Millisecond
	// replicaNoticeTimeoutCount further pings rule out a stall of this node, and let its leader omit the former one first.
	replicaNoticeTimeoutCount = 4
	// formerLeaderHidingDuration covers the time in which the controllers mark a silent node as down.
	formerLeaderHidingDuration = 10 * time.Second
	// relocationTimeout covers the 5 s for which node-redis waits before it relocates the commands of a former leader.
	relocationTimeout = 30 * time.Second
	// readRelocationTimeout has a smaller margin, because it fails the client's other reads of the whole shard too.
	readRelocationTimeout = 7 * time.Second

	// maxRedirectedHashCount bounds relocationGuard.redirectedHashes, which no budget covers.
	maxRedirectedHashCount = 4096

	errRelocated = command.Error("UNAVAILABLE the client may have queued the command for the failed leader of another shard; it was not executed")
)

func handleClientMaintNotifications(c *client, args [][]byte) error {
	isOn := command.IsKeyword(args[2], "on")
	hasEndpointType := isOn && len(args) == 5 && command.IsKeyword(args[3], "moving-endpoint-type")
	switch {
	case !isOn && !command.IsKeyword(args[2], "off"), len(args) > 3 && !hasEndpointType:
		return command.ErrSyntax
	case isOn && c.replies.protocol != resp.Protocol3:
		return command.Error("ERR CLIENT MAINT_NOTIFICATIONS requires RESP3; send HELLO 3 first")
	}
	c.receivesLeaderNotices.Store(isOn)
	return replyOK(c, nil)
}

// announceLeaderChanges tells clients of other shards' new leaders, because a leader that is dead or
// paused cannot redirect them. It runs until Close.
func (s *Server) announceLeaderChanges() {
	var ownSequence int64
	for tracker := (topology.LeaderTracker{}); ; {
		changed := s.config.View.GetMemberChangeSignal()
		ownSequence = s.preemptLeaderNotice(ownSequence)
		for _, change := range tracker.ListChanges(s.config.View) {
			time.AfterFunc(leaderNoticeDelay, func() { s.sendLeaderNotice(change) })
		}
		select {
		case <-changed:
		case <-s.lifetime.Done():
			return
		}
	}
}

// deriveNoticeSequence returns the first of a term's two sequence numbers. Clients drop a repeated one, so every
// announcer derives the same. They must fit a JavaScript number.
func deriveNoticeSequence(id api.ShardID, term uint64) int64 {
	return int64(term%(1<<36))<<17 + int64(id)<<1
}

// preemptLeaderNotice sends an empty notice for a new term of this node's shard, so that node-redis with useReplicas drops
// that of the announcers. It would destroy its connection to the former leader, and keep sending reads to it.
func (s *Server) preemptLeaderNotice(previousSequence int64) (sequence int64) {
	if id := s.config.View.GetSelf().Shard; id != nil {
		own, _ := s.config.View.GetShard(*id)
		if sequence = deriveNoticeSequence(*id, own.Term); sequence != previousSequence {
			for _, c := range s.listClients() {
				if c.receivesLeaderNotices.Load() && c.isLibrary("node-redis") {
					c.enqueueMail(mail{isForReplica: true, leaderNotice: push{"SMIGRATED", sequence, []any{}}})
				}
			}
		}
	}
	return sequence
}

// waitForSilence reports whether the node at peerAddress stops answering, and whether by a timeout instead of an error.
func (s *Server) waitForSilence(peerAddress string) (isSilent, hasTimedOut bool) {
	for range formerLeaderPingCount {
		ctx, cancel := context.WithTimeout(s.lifetime, formerLeaderPingTimeout)
		isSilent = !s.config.Endpoint.Ping(ctx, peerAddress)
		hasTimedOut = ctx.Err() != nil
		if cancel(); isSilent || clock.Sleep(s.lifetime, formerLeaderPingInterval) != nil {
			return s.lifetime.Err() == nil, hasTimedOut
		}
	}
	return false, false
}

// sendLeaderNotice sends nothing while the former leader can redirect, because node-redis closes its connection to it.
func (s *Server) sendLeaderNotice(change topology.LeaderChange) {
	view := s.config.View
	if s.config.Endpoint == nil {
		return
	}
	if isSilent, _ := s.waitForSilence(change.PreviousPeerAddress); !isSilent {
		return
	}
	localSlot, hasSlot := s.findLocalSlot()
	if !hasSlot {
		return
	}
	time.AfterFunc(formerLeaderHidingDuration, view.HideFollower(change.PreviousPeerAddress))
	sequence := deriveNoticeSequence(change.Shard, change.Term)
	newMove := func(destination, slots string) any { return []any{change.PreviousAddress, destination, slots} }
	// node-redis sends a transaction that has lost its WATCH to the last destination, which must not execute it.
	moves := []any{newMove(change.NewAddress, change.Slots.String()), newMove(view.GetSelf().ClientAddress, fmt.Sprint(localSlot))}
	notice := mail{leaderNotice: push{"SMIGRATED", sequence, moves}}
	if local := s.config.Shard(); local != nil {
		notice.gainedSlots = new(local.GetGainedSlots())
	}
	s.broadcastNotice(notice)

	// It rejects a destination that it knows as a replica, so the MOVED of this shard's leader must make it read the map.
	// It leaves a node that refuses connections by itself, and after this notice would ask that node for the map.
	for range replicaNoticeTimeoutCount {
		if _, hasTimedOut := s.waitForSilence(change.PreviousPeerAddress); !hasTimedOut {
			return
		}
	}
	// One slot stays with the former leader, or the client's SCAN would omit the shard until it has read the map.
	ranges := change.Slots.ListRanges()
	if slots := change.Slots.Subtract(slot.NewSet(ranges[len(ranges)-1].Last)); !slots.IsEmpty() {
		s.broadcastNotice(mail{isForReplica: true, leaderNotice: push{"SMIGRATED", sequence + 1, []any{newMove(view.LocateSlot(localSlot), slots.String())}}})
	}
}

func (s *Server) broadcastNotice(item mail) {
	for _, c := range s.listClients() {
		if c.receivesLeaderNotices.Load() {
			c.enqueueMail(item)
		}
	}
}

// relocationGuard refuses the commands that node-redis may have queued for a former leader and relocated to this node.
type relocationGuard struct {
	// slots have moved here, so this node would execute a transaction that was watched on the former leader.
	slots slot.Set
	// unwatchedSlots were watched on this connection until a command that may have been relocated.
	// They outlast relocationTimeout, because the application can send its EXEC at any time.
	unwatchedSlots slot.Set
	noticedAt      time.Time
	// redirectedHashes are those of the transactions that have been redirected since the notice.
	redirectedHashes map[uint64]bool
}

func (c *client) guardRelocation(gainedSlots *slot.Set) {
	if gainedSlots != nil && c.isLibrary("node-redis") {
		previous := c.relocationGuard
		c.relocationGuard = &relocationGuard{slots: *gainedSlots, noticedAt: time.Now(), redirectedHashes: map[uint64]bool{}}
		if previous != nil {
			c.relocationGuard.unwatchedSlots = previous.unwatchedSlots
		}
	}
}

// isActive accepts a nil guard.
func (g *relocationGuard) isActive() bool {
	return g != nil && time.Since(g.noticedAt) <= relocationTimeout
}

// guardWatchedSlots precedes the end of a watch. It exempts the slot of a transaction that was not relocated.
func (c *client) guardWatchedSlots() {
	guard, target := c.relocationGuard, c.transaction.route
	if c.watches == nil || guard == nil {
		return
	}
	if guard.isActive() {
		guard.unwatchedSlots = guard.unwatchedSlots.Union(slot.NewSet(c.watches.slots...))
	}
	if target.hasSlot && !guard.mayBeRelocated(c.watches.slots, target) {
		guard.unwatchedSlots = guard.unwatchedSlots.Subtract(slot.NewSet(target.slot))
	}
}

// mayHaveLostWatch reports whether a relocated command may have ended an earlier WATCH of the transaction on target.
// It accepts a nil guard.
func (g *relocationGuard) mayHaveLostWatch(target route) bool {
	return g != nil && target.hasSlot && g.unwatchedSlots.Contains(target.slot)
}

// mayBeRelocated reports whether a transaction on target may have been watched on a former leader, and so is not
// the one that watches watchedSlots here.
func (g *relocationGuard) mayBeRelocated(watchedSlots []slot.ID, target route) bool {
	return g.isActive() && target.hasSlot && g.slots.Contains(target.slot) &&
		(time.Since(g.noticedAt) < readRelocationTimeout || !slices.Contains(watchedSlots, target.slot))
}

// refusesCommand reports whether cmd may be meant for the keys of another shard. It accepts a nil guard.
func (g *relocationGuard) refusesCommand(cmd *command.Command) bool {
	if g == nil || cmd.Scope != command.ScopeShard || strings.HasPrefix(cmd.FullName, "script|") {
		return false
	}
	age := time.Since(g.noticedAt)
	return age < readRelocationTimeout || age < relocationTimeout && cmd.Has(command.Write)
}

// addCommandToHash identifies a transaction of a connection that has a relocationGuard.
func (t *transaction) addCommandToHash(args [][]byte) {
	for _, argument := range args {
		t.commandHash = maphash.Comparable(keyHashSeed, [2]uint64{t.commandHash, maphash.Bytes(keyHashSeed, argument)})
	}
}

// recordRedirect lets the transaction with commandHash pass when it is sent again. It accepts a nil guard.
func (g *relocationGuard) recordRedirect(commandHash uint64) {
	if g != nil && len(g.redirectedHashes) < maxRedirectedHashCount {
		g.redirectedHashes[commandHash] = true
	}
}

// takeGuardedSlot reports whether the transaction on slot id needs a redirect to this node. A relocated one then fails.
// The cluster object reads the map, which discards those that wait for relocation, and sends its transaction again.
// An application can repeat one without that, so only a redirect after readRelocationTimeout ends the guard of the
// slot, or one that cannot be recorded.
func (c *client) takeGuardedSlot(id slot.ID) bool {
	switch guard := c.relocationGuard; {
	case guard == nil || !guard.isActive() && guard.unwatchedSlots.IsEmpty():
		c.relocationGuard = nil
	case (guard.isActive() && guard.slots.Contains(id) || guard.unwatchedSlots.Contains(id)) && !guard.redirectedHashes[c.transaction.commandHash]:
		if time.Since(guard.noticedAt) > readRelocationTimeout || len(guard.redirectedHashes) == maxRedirectedHashCount {
			guard.slots = guard.slots.Subtract(slot.NewSet(id))
			guard.unwatchedSlots = guard.unwatchedSlots.Subtract(slot.NewSet(id))
		}
		guard.recordRedirect(c.transaction.commandHash)
		return true
	}
	return false
}
