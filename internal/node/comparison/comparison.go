// Package comparison compares a store of an earlier release with those of its peers, once, before its replica serves.
package comparison

import (
	"context"
	"errors"
	"log/slog"
	"sync"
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
	// onlyCopyTimeout lets the peers catch up from the log.
	onlyCopyTimeout = 5 * time.Second
	// peerStartTimeout is how long the only running store waits for a replica that does not answer.
	peerStartTimeout = 10 * time.Second
	warningInterval  = time.Minute
)

// ErrDiverged is the result of a store that differs from a verified one, or from two that agree.
var ErrDiverged = errors.New("the store differs from those of its peers at the same log index")

// Comparer verifies the store of a replica that was opened with replica.Config.IsUnverified, or has restored a copy of such a store.
type Comparer struct {
	shard    *shard.Shard
	endpoint *transport.Endpoint
	logger   *slog.Logger

	// restoreMutex is held during RunUnverifiedRestore, which then sends to restoreSignal.
	restoreMutex  sync.Mutex
	restoreSignal chan struct{}
}

// NewComparer precedes the opening of hosted.
func NewComparer(hosted *shard.Shard, endpoint *transport.Endpoint, logger *slog.Logger) *Comparer {
	return &Comparer{shard: hosted, endpoint: endpoint, logger: logger, restoreSignal: make(chan struct{}, 1)}
}

// RunUnverifiedRestore implements replica.Config.RunUnverifiedRestore.
func (c *Comparer) RunUnverifiedRestore(restore func() error) error {
	c.restoreMutex.Lock()
	defer c.restoreMutex.Unlock()
	err := c.shard.Store().RunUnverifiedRestore(restore)
	select {
	case c.restoreSignal <- struct{}{}:
	default:
	}
	return err
}

// Run returns ErrDiverged or the error of ctx.
func (c *Comparer) Run(ctx context.Context) error {
	for ctx.Err() == nil {
		if len(c.restoreSignal) == 0 && c.shard.GetReplica().GetStatus().IsUnverified {
			if err := c.recordVerdict(c.compareStore(ctx)); err != nil {
				return err
			}
			continue
		}
		select {
		case <-ctx.Done():
		case <-c.restoreSignal:
		}
	}
	return ctx.Err()
}

// recordVerdict ignores a result if an unverified restore has replaced the compared store, or is replacing it.
func (c *Comparer) recordVerdict(result verdict) error {
	if !c.restoreMutex.TryLock() {
		return nil
	}
	defer c.restoreMutex.Unlock()
	switch store := c.shard.Store(); {
	case len(c.restoreSignal) > 0:
	case result == intact || store.IsVerified():
		store.MarkVerified()
		c.shard.GetReplica().MarkVerified()
		c.logger.Info("the store is verified")
	case result == diverged:
		return errors.Join(ErrDiverged, store.MarkDiverged())
	}
	return nil
}

// compareStore returns undecided if ctx ends, or a snapshot replaces the store.
func (c *Comparer) compareStore(ctx context.Context) verdict {
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watcher.Go(func() {
		defer cancel()
		for clock.Sleep(ctx, pollInterval) == nil && !c.shard.Store().IsVerified() && len(c.restoreSignal) == 0 {
		}
	})
	c.logger.Info("comparing the store of an earlier release with its peers")
	return c.repeatRounds(ctx)
}

func (c *Comparer) repeatRounds(ctx context.Context) verdict {
	onlyCopySince, warnedAt, equalPeers := time.Now(), time.Time{}, map[string]bool{}
	var fallbackTerm uint64
	defer c.shard.GetReplica().SetFallbackTerm(0)
	for delay := pollInterval; clock.Sleep(ctx, delay) == nil; {
		status := c.shard.GetReplica().GetStatus()
		if status.Leader == "" {
			onlyCopySince = time.Now()
			continue
		}
		addresses := []string{c.endpoint.GetAddress()}
		for _, member := range status.Members {
			if member.Address != addresses[0] {
				addresses = append(addresses, member.Address)
			}
		}
		if len(addresses) == 1 && status.Role == core.RoleLeader {
			return intact // The survivor of a forced recovery defines the contents.
		}
		delay = min(2*delay, maxRetryDelay)
		survey := surveyPeers(status, addresses[1:], health.AskMembers(ctx, c.endpoint, addresses[1:], api.HealthRequest{}), equalPeers)
		if survey == hasOtherStore || c.shard.Store().MayEndInsideRestore() {
			onlyCopySince = time.Now()
		}
		switch waited := time.Since(onlyCopySince); {
		case survey == isOnlyStore && waited >= onlyCopyTimeout:
			c.logger.Warn("accepting the store without a comparison, because no other replica has one of its own")
			return intact
		case waited < peerStartTimeout || status.Role != core.RoleLeader:
			fallbackTerm = 0
		case fallbackTerm != status.Term:
			fallbackTerm = status.Term
			c.logger.Warn("serving from an unverified store, because no other running replica has one of its own")
		}
		c.shard.GetReplica().SetFallbackTerm(fallbackTerm)
		if survey == hasOtherStore {
			start, marker := time.Now(), c.proposeMarker(ctx, status.Leader)
			if result := c.runRound(ctx, addresses, marker, equalPeers); result != undecided {
				return result
			} else if marker != nil {
				delay += time.Since(start) // Clients need the disks too.
			}
		}
		if delay >= maxRetryDelay && time.Since(warnedAt) >= warningInterval {
			warnedAt = time.Now()
			c.logger.Warn("no peer confirms the store of an earlier release; start the other replicas, or stop them all and run 'slotkv force-recovery'")
		}
	}
	return undecided
}

// proposeMarker returns nil unless the shard serves.
func (c *Comparer) proposeMarker(ctx context.Context, leader string) *api.SnapshotID {
	info, err := callWithTimeout(ctx, pageTimeout, api.OpenSnapshot, c.endpoint, leader, api.OpenSnapshotRequest{Shard: c.shard.ID(), IsOnAllReplicas: true})
	if err != nil {
		return nil
	}
	return &info.SnapshotID
}
