// Package comparison compares a store of an earlier release with those of its peers, once, before its replica serves.
package comparison

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/controller/health"
	"github.com/slotkv/slotkv/internal/raft/core"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/shard"
)

const (
	pollInterval  = 25 * time.Millisecond
	maxRetryDelay = 2 * time.Second
	// onlyCopyTimeout lets the peers start, and catch up from the log of another replica.
	onlyCopyTimeout = 5 * time.Second
	warningInterval = time.Minute
)

// ErrDiverged is the result of a store that differs from a verified one, or from two that agree.
var ErrDiverged = errors.New("the store differs from those of its peers at the same log index")

// Comparer verifies the store of a replica that was opened with replica.Config.IsUnverified.
type Comparer struct {
	Shard    *shard.Shard
	Endpoint *transport.Endpoint
	Logger   *slog.Logger
}

// Run returns nil once the store is verified, and otherwise ErrDiverged or the error of ctx.
func (c *Comparer) Run(ctx context.Context) error {
	c.Logger.Info("comparing the store of an earlier release with its peers")
	switch store := c.Shard.Store(); c.repeatRounds(ctx) {
	case intact:
		store.MarkVerified()
		c.Shard.GetReplica().MarkVerified()
		c.Logger.Info("the store is verified")
		return nil
	case diverged:
		return errors.Join(ErrDiverged, store.MarkDiverged())
	}
	return ctx.Err()
}

func (c *Comparer) repeatRounds(ctx context.Context) verdict {
	onlyCopySince, warnedAt := time.Now(), time.Time{}
	for delay := pollInterval; clock.Sleep(ctx, delay) == nil; {
		store, status := c.Shard.Store(), c.Shard.GetReplica().GetStatus()
		if store.IsVerified() {
			return intact // A snapshot has replaced the store.
		} else if status.Role == core.RoleLeader && len(status.Members) == 1 {
			return intact // The survivor of a forced recovery defines the contents.
		}
		if status.Leader == "" {
			onlyCopySince = time.Now()
			continue
		}
		addresses := []string{c.Endpoint.GetAddress()}
		for _, member := range status.Members {
			if member.Address != addresses[0] {
				addresses = append(addresses, member.Address)
			}
		}
		if store.MayEndInsideRestore() || !c.isOnlyCopy(ctx, status, addresses[1:]) {
			onlyCopySince = time.Now()
		} else if time.Since(onlyCopySince) >= onlyCopyTimeout {
			c.Logger.Warn("accepting the store without a comparison, because no other replica has one")
			return intact
		}
		start := time.Now()
		marker := c.proposeMarker(ctx, status.Leader)
		if result := c.runRound(ctx, addresses, marker); result == intact || result == diverged && !store.IsVerified() {
			return result
		}
		if delay = min(2*delay, maxRetryDelay); marker != nil {
			delay += time.Since(start) // Clients need the disks too.
		} else if delay == maxRetryDelay && time.Since(warnedAt) >= warningInterval {
			warnedAt = time.Now()
			c.Logger.Warn("no peer confirms the store of an earlier release; start the other replicas, or stop them all and run 'slotkv force-recovery'")
		}
	}
	return undecided
}

// isOnlyCopy reports whether all peers answer, and each has lost its store or ends before the log of status.
func (c *Comparer) isOnlyCopy(ctx context.Context, status core.Status, peers []string) bool {
	answers := health.AskMembers(ctx, c.Endpoint, peers, api.HealthRequest{})
	return !slices.ContainsFunc(peers, func(address string) bool {
		peer := answers[address]
		return peer == nil || peer.DataFault != (core.Status{IsLogOnly: true}).DescribeDataFault() && peer.CommitIndex+1 >= status.FirstIndex
	})
}

// proposeMarker returns nil unless the shard serves.
func (c *Comparer) proposeMarker(ctx context.Context, leader string) *api.SnapshotID {
	info, err := callWithTimeout(ctx, pageTimeout, api.OpenSnapshot, c.Endpoint, leader, api.OpenSnapshotRequest{Shard: c.Shard.ID(), IsOnAllReplicas: true})
	if err != nil {
		return nil
	}
	return &info.SnapshotID
}
