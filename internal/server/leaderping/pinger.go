// Package leaderping tells whether the leader that a redirect would name has just ended.
package leaderping

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/shard"
)

const (
	// Timeout bounds one ping.
	Timeout = 100 * time.Millisecond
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

// Pinger is shared by all connections of a node.
type Pinger struct {
	Endpoint *transport.Endpoint

	pings singleflight.Group
	// seriesByAddress holds a pingSeries for each peer address.
	seriesByAddress sync.Map
}

// IsAnswering reports whether peerAddress answers a ping within Timeout.
func (p *Pinger) IsAnswering(peerAddress string) bool {
	return p.pingLeader(peerAddress) == pingAnswered
}

// pingLeader shares one ping among concurrent callers.
func (p *Pinger) pingLeader(peerAddress string) pingResult {
	result, _, _ := p.pings.Do(peerAddress, func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), Timeout)
		defer cancel()
		if p.Endpoint.Ping(ctx, peerAddress) {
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

// HasLeaderJustEnded reports whether peerAddress refuses pings, and has done so for less than shard.MaxHold.
func (p *Pinger) HasLeaderJustEnded(peerAddress string) bool {
	stored, _ := p.seriesByAddress.Load(peerAddress)
	series, _ := stored.(pingSeries)
	if series.isLastingOutage() && time.Since(series.lastAt) < outagePingInterval {
		return false
	}
	result, now := p.pingLeader(peerAddress), time.Now()
	if result != series.result || now.Sub(series.lastAt) > outageExpiry {
		series = pingSeries{result: result, firstAt: now}
	}
	series.lastAt = now
	p.seriesByAddress.Store(peerAddress, series)
	return result == pingRefused && !series.isLastingOutage()
}
