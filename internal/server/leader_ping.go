package server

import (
	"context"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/shard"
)

// leaderPingTimeout can follow defaultForwardingTimeout, and the sum is below the same reply timeout.
const leaderPingTimeout = 100 * time.Millisecond

type pingResult uint8

const (
	pingAnswered pingResult = iota
	pingTimedOut
	// pingRefused is an immediate error, as from a process that has ended.
	pingRefused
)

// pingLeader shares one ping among concurrent callers.
func (s *Server) pingLeader(peerAddress string) pingResult {
	result, _, _ := s.forwarding.pings.Do(peerAddress, func() (any, error) {
		ctx, cancel := context.WithTimeout(s.lifetime, leaderPingTimeout)
		defer cancel()
		if s.config.Endpoint.Ping(ctx, peerAddress) {
			return pingAnswered, nil
		} else if ctx.Err() != nil {
			return pingTimedOut, nil
		}
		return pingRefused, nil
	})
	return result.(pingResult)
}

// waitForLiveLeader holds a redirect of ioredis while it would name a dead leader of slot id. ioredis would retry each
// command of a pipeline on another random node, which reorders them. Only the first redirect of a batch needs a ping.
func (w *replyWriter) waitForLiveLeader(id slot.ID) {
	config := &w.server.config
	if config.Endpoint == nil || w.batch.hasNewRedirect || w.redirectedSlots[id] != nil || !w.profile.isLibrary("ioredis") ||
		time.Since(w.batch.arrival) > shard.MaxHold-leaderPingTimeout {
		return
	}
	address := config.View.LocatePeer(id)
	if w.batch.turn.Suspend(); address != "" && w.server.pingLeader(address) == pingRefused {
		w.waitForView(func() bool { return config.View.LocatePeer(id) != address })
	}
}
