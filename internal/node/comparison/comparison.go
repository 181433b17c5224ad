// Package comparison compares a store of an earlier release with those of its peers, once, before its replica serves.
package comparison

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/raft/core"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/shard"
)

const (
	pollInterval = 25 * time.Millisecond
	// handoverTimeout is the time in which a new leader finds a verified follower, if there is one.
	handoverTimeout = 250 * time.Millisecond
	// peerStartTimeout is how long a shard that starts waits for the replica that could decide.
	peerStartTimeout = 10 * time.Second
	maxRetryDelay    = 2 * time.Second
)

// ErrDiverged is the result of a store that differs from a verified one, or from two that agree.
var ErrDiverged = errors.New("the store differs from those of its peers at the same log index")

// Comparer verifies the store of a replica that was opened with replica.Config.IsUnverified.
type Comparer struct {
	Shard    *shard.Shard
	Endpoint *transport.Endpoint
	Logger   *slog.Logger

	// allowsFallback is set if waiting for a verdict would interrupt a serving shard, or would never end.
	allowsFallback atomic.Bool
}

// Run returns nil once the store is verified, and otherwise ErrDiverged or the error of ctx.
func (c *Comparer) Run(ctx context.Context) error {
	c.Logger.Info("comparing the store of an earlier release with its peers")
	comparing, cancel := context.WithCancel(ctx)
	var fallback sync.WaitGroup
	fallback.Go(func() {
		defer cancel()
		c.controlFallback(comparing)
	})
	result := c.repeatRounds(comparing)
	cancel()
	fallback.Wait()
	switch store := c.Shard.Store(); {
	case result == intact || store.IsVerified():
		store.MarkVerified()
		c.Shard.GetReplica().SetVerification(core.Verified)
		c.Logger.Info("the store is verified")
		return nil
	case result == diverged:
		return errors.Join(ErrDiverged, store.MarkDiverged())
	}
	return ctx.Err()
}

// controlFallback lets a leader serve that could not hand over. It returns early if a snapshot has replaced the store.
func (c *Comparer) controlFallback(ctx context.Context) {
	current, leaderSince := core.Unverified, time.Now()
	for clock.Sleep(ctx, pollInterval) == nil && !c.Shard.Store().IsVerified() {
		next := core.Unverified
		if c.Shard.GetReplica().GetStatus().Role != core.RoleLeader {
			leaderSince = time.Now()
		} else if c.allowsFallback.Load() && time.Since(leaderSince) >= handoverTimeout {
			next = core.UnverifiedFallback
		}
		if next == current {
			continue
		}
		if current = next; next == core.UnverifiedFallback {
			c.Logger.Warn("serving from an unverified store, because no verified replica can lead")
		}
		c.Shard.GetReplica().SetVerification(next)
	}
}

func (c *Comparer) repeatRounds(ctx context.Context) verdict {
	var firstStart time.Time
	for delay := pollInterval; clock.Sleep(ctx, delay) == nil; {
		status := c.Shard.GetReplica().GetStatus()
		if status.Leader == "" {
			continue
		}
		addresses := []string{c.Endpoint.GetAddress()}
		for _, member := range status.Members {
			if member.Address != addresses[0] {
				addresses = append(addresses, member.Address)
			}
		}
		if len(addresses) == 1 && status.Role == core.RoleLeader {
			return intact // The survivor of a forced recovery defines the contents.
		}
		start := time.Now()
		if firstStart.IsZero() {
			firstStart = start
		}
		if result := c.runRound(ctx, addresses, c.proposeMarker(ctx, status.Leader)); result != undecided {
			return result
		}
		if start.Sub(firstStart) >= peerStartTimeout {
			c.allowsFallback.Store(true)
		}
		if delay = min(2*delay, maxRetryDelay); c.allowsFallback.Load() {
			delay += time.Since(start) // Clients need the disks too.
		}
	}
	return undecided
}

// proposeMarker returns nil unless the shard serves.
func (c *Comparer) proposeMarker(ctx context.Context, leader string) *api.SnapshotID {
	info, err := callWithTimeout(ctx, pageTimeout, api.OpenSnapshot, c.Endpoint, leader, api.OpenSnapshotRequest{Shard: c.Shard.ID(), IsOnAllReplicas: true})
	if err != nil {
		return nil
	}
	c.allowsFallback.Store(true)
	return &info.SnapshotID
}
