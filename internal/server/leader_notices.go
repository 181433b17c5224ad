package server

import (
	"context"
	"time"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/redis/topology"
)

const (
	// leaderNoticeDelay lets the clients of a leader that is still running follow its redirects first.
	leaderNoticeDelay = 50 * time.Millisecond
	// A former leader is pinged formerLeaderPingCount times, because one that hands over may stop next.
	formerLeaderPingCount   = 20
	formerLeaderPingTimeout = 250 * time.Millisecond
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

// waitForSilence reports whether the node at peerAddress stops answering.
func (s *Server) waitForSilence(peerAddress string) (isSilent bool) {
	for range formerLeaderPingCount {
		ctx, cancel := context.WithTimeout(s.lifetime, formerLeaderPingTimeout)
		if isSilent = !s.config.Endpoint.Ping(ctx, peerAddress); !isSilent {
			<-ctx.Done()
		}
		if cancel(); isSilent {
			return s.lifetime.Err() == nil
		}
	}
	return false
}

// sendLeaderNotice sends nothing while the former leader can redirect, because node-redis closes its connection to it.
func (s *Server) sendLeaderNotice(change topology.LeaderChange) {
	if s.config.Endpoint == nil || !s.waitForSilence(change.PreviousPeerAddress) {
		return
	}
	time.AfterFunc(formerLeaderHidingDuration, s.config.View.HideFollower(change.PreviousPeerAddress))
	// Clients drop a repeated sequence number, so every announcer derives the same one. It must fit a JavaScript number.
	sequence := int64(change.Term%(1<<37))<<16 + int64(change.Shard)
	// The destination is this node, whose MOVED makes the client read the map. node-redis sends the former leader's
	// queued commands to the destination, so the new leader would run a transaction without its WATCH.
	notice := push{"SMIGRATED", sequence, []any{[]any{change.PreviousAddress, s.config.View.GetSelf().ClientAddress, change.Slots.String()}}}
	for _, c := range s.listClients() {
		if c.receivesLeaderNotices.Load() {
			c.enqueueMail(mail{leaderNotice: notice})
		}
	}
}
