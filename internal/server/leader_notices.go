package server

import (
	"time"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/redis/topology"
)

// leaderNoticeDelay lets the clients of a leader that is still running follow its redirects first. They then
// ignore the notice, which would make them abandon a transaction that is partly sent.
const leaderNoticeDelay = 50 * time.Millisecond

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

func (s *Server) sendLeaderNotice(change topology.LeaderChange) {
	// Clients drop a repeated sequence number, so every announcer derives the same one. It must fit a JavaScript number.
	sequence := int64(change.Term%(1<<37))<<16 + int64(change.Shard)
	notice := push{"SMIGRATED", sequence, []any{[]any{change.PreviousAddress, change.NewAddress, change.Slots.String()}}}
	for _, c := range s.listClients() {
		if c.receivesLeaderNotices.Load() {
			c.enqueueMail(mail{leaderNotice: notice})
		}
	}
}
