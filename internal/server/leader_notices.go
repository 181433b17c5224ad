package server

import (
	"context"
	"fmt"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/redis/topology"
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
	for tracker := (topology.LeaderTracker{}); ; {
		changed := s.config.View.GetMemberChangeSignal()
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
	// Clients drop a repeated sequence number, so every announcer derives the same two. They must fit a JavaScript number.
	sequence := int64(change.Term%(1<<36))<<17 + int64(change.Shard)<<1
	newMove := func(destination, slots string) any { return []any{change.PreviousAddress, destination, slots} }
	// node-redis sends a transaction that has lost its WATCH to the last destination, which must not execute it.
	moves := []any{newMove(change.NewAddress, change.Slots.String()), newMove(view.GetSelf().ClientAddress, fmt.Sprint(localSlot))}
	s.broadcastNotice(mail{leaderNotice: push{"SMIGRATED", sequence, moves}})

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
