package server

import (
	"context"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/server/compat"
	"github.com/slotkv/slotkv/internal/shard"
)

const (
	// leaderPingTimeout can follow defaultForwardingTimeout, and the sum is below the same reply timeout.
	leaderPingTimeout = 100 * time.Millisecond
	// outagePingInterval separates the pings of a leader during a lasting outage.
	outagePingInterval = time.Second
	// outageExpiry ends a pingSeries without a further ping, because the node may have restarted.
	outageExpiry = 3 * outagePingInterval
)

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

// pingSeries is a sequence of pings of one address with the same result.
type pingSeries struct {
	result          pingResult
	firstAt, lastAt time.Time
}

// isLastingOutage reports whether the pings have failed for longer than a failover takes.
func (p pingSeries) isLastingOutage() bool {
	return p.result != pingAnswered && p.lastAt.Sub(p.firstAt) >= shard.MaxHold
}

// hasLeaderJustEnded reports whether peerAddress refuses pings, and has done so for less than shard.MaxHold.
func (s *Server) hasLeaderJustEnded(peerAddress string) bool {
	stored, _ := s.leaderPings.Load(peerAddress)
	series, _ := stored.(pingSeries)
	if series.isLastingOutage() && time.Since(series.lastAt) < outagePingInterval {
		return false
	}
	result, now := s.pingLeader(peerAddress), time.Now()
	if result != series.result || now.Sub(series.lastAt) > outageExpiry {
		series = pingSeries{result: result, firstAt: now}
	}
	series.lastAt = now
	s.leaderPings.Store(peerAddress, series)
	return result == pingRefused && !series.isLastingOutage()
}

// waitForLiveLeader holds a redirect of ioredis while it would name a dead leader of slot id. ioredis would retry each
// command of a pipeline on another random node, which reorders them. Only the first redirect of a batch needs a ping.
// A shard that stays down gets no hold, because that also delays the connection's commands for this node.
func (w *replyWriter) waitForLiveLeader(id slot.ID) {
	config := &w.server.config
	if config.Endpoint == nil || w.batch.hasRedirect || w.barriers.Find(id) != nil || !w.library.Has(compat.RetriesOnRandomNodes) ||
		time.Since(w.batch.arrival) > shard.MaxHold-leaderPingTimeout {
		return
	}
	address := config.View.LocatePeer(id)
	if w.batch.turn.Suspend(); address != "" && w.server.hasLeaderJustEnded(address) {
		w.waitForView(func() bool { return config.View.LocatePeer(id) != address })
	}
}
