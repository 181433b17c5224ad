package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/backoff"
	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/node/archive"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	// pinningReplicaCount lets a backup keep its cut through the failure of one replica of each shard.
	pinningReplicaCount = 2
	// maxCutCount is the number of lost cuts after which a backup may fail, or complete without one.
	maxCutCount = 3
	// pinRenewalInterval is well below the idle timeout of a pinned state.
	pinRenewalInterval = 15 * time.Second
	// maxPinDelay spaces the holds while some shard keeps failing them.
	maxPinDelay             = 2 * time.Second
	coordinatorProbeTimeout = time.Second
)

const withoutCutAdvice = "use 'slotkv backup --without-cut' to copy each shard at its own instant"

// errCutNotWritten is a failure of the jobs of a cut that is still pinned. A backup without a cut would not avoid it.
var errCutNotWritten = errors.New("the replicas cannot write the backup")

// pinnedShard is the state of a shard at a cut.
type pinnedShard struct {
	replicas []api.NodeStatus
	info     api.SnapshotInfo
	// release closes the state on all replicas.
	release context.CancelFunc
}

// copyAtOneCut sets either manifest.CutAt or noCutReason. In the second case, c.unclaimed holds the slots that remain.
func (c *creator) copyAtOneCut(ctx context.Context, status *api.ClusterStatus) error {
	var lostCount, failedCount int
	var deadline time.Time
	delays := backoff.Exponential{Min: retryInterval, Max: maxPinDelay}
	for {
		err := c.tryCut(ctx, status)
		switch {
		case !isNodeError(err) || ctx.Err() != nil:
			return err
		case errors.Is(err, errCutNotWritten) || !c.IsCutOptional:
			if failedCount++; failedCount == 1 {
				deadline = time.Now().Add(c.StallTimeout)
			} else if failedCount >= maxCutCount && time.Now().After(deadline) {
				if !errors.Is(err, errCutNotWritten) {
					err = fmt.Errorf("%d cuts were lost; repeat the backup once the replicas stay up, or %s: %w", failedCount, withoutCutAdvice, err)
				}
				return err
			}
			if err := clock.Sleep(ctx, delays.DrawDelay()); err != nil {
				return err
			}
		case lostCount+1 < maxCutCount:
			lostCount++
		default:
			c.noCutReason, c.lastFailure = fmt.Sprintf("%d cuts were lost, the last one as follows: %v", maxCutCount, err), err
			c.unclaimed = slot.NewFullSet()
			for _, part := range c.parts {
				c.unclaimed = c.unclaimed.Subtract(part.Slots)
			}
			return nil
		}
		if err := c.discardParts(ctx); err != nil {
			return err
		}
	}
}

// tryCut returns a nodeError if it has pinned a cut and then lost it.
func (c *creator) tryCut(ctx context.Context, status *api.ClusterStatus) error {
	var pins sync.WaitGroup
	defer pins.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	delays, deadline := backoff.Exponential{Min: retryInterval, Max: maxPinDelay}, time.Now().Add(c.StallTimeout)
	cut, shards, err := c.pinCut(ctx, *status, &pins)
	for isNodeError(err) {
		if time.Now().After(deadline) {
			return fmt.Errorf("no cut of all shards succeeded for %s: %s", c.StallTimeout, err.Error())
		}
		if err := clock.Sleep(ctx, delays.DrawDelay()); err != nil {
			return err
		}
		if current, err := c.client.GetStatus(ctx); err == nil {
			*status = current
		}
		cut, shards, err = c.pinCut(ctx, *status, &pins)
	}
	if err != nil {
		return err
	}
	group, groupContext := errgroup.WithContext(ctx)
	c.limitConcurrency(group)
	for _, shard := range shards {
		group.Go(func() error { return c.copyPinnedShard(groupContext, shard) })
	}
	err = group.Wait()
	if err == nil {
		c.manifest.CutAt = cut.Timestamp.ToTime()
	}
	return err
}

// pinCut fails with a nodeError unless the pinned shards own all slots. One that is between two owners has none.
func (c *creator) pinCut(ctx context.Context, status api.ClusterStatus, pins *sync.WaitGroup) (api.Cut, []*pinnedShard, error) {
	var request []api.CutShard
	var shards []*pinnedShard
	for _, shard := range status.Shards {
		if len(shard.Replicas) == 0 || shard.Slots.IsEmpty() && !shard.IsServing {
			continue
		}
		participant, replicas := api.CutShard{Shard: shard.ID}, c.rankReplicas(shard)
		for _, replica := range replicas {
			participant.Peers = append(participant.Peers, replica.PeerAddress)
		}
		count := min(len(replicas), pinningReplicaCount)
		participant.PinningReplicas = participant.Peers[:count]
		request, shards = append(request, participant), append(shards, &pinnedShard{replicas: replicas[:count]})
	}
	if len(shards) == 0 {
		return api.Cut{}, nil, nodeError{errors.New("no shard has slots")}
	}
	c.pinCount++
	coordinators := shards[c.pinCount%len(shards)].replicas
	cut, err := c.requestCut(ctx, coordinators[c.pinCount/len(shards)%len(coordinators)].ClientAddress, request)
	if err != nil {
		return cut, nil, err
	}
	var descriptions errgroup.Group
	for i, shard := range shards {
		descriptions.Go(func() error { return c.keepPinned(ctx, shard, cut.Snapshots[i], pins) })
	}
	err = descriptions.Wait()
	missing := slot.NewFullSet()
	for _, shard := range shards {
		missing = missing.Subtract(shard.info.Roles.Owned)
	}
	if err == nil && !missing.IsEmpty() {
		err = nodeError{fmt.Errorf("no shard served slots %s", missing)}
	}
	if err != nil {
		for _, shard := range shards {
			shard.release()
		}
	}
	return cut, shards, err
}

func (c *creator) requestCut(ctx context.Context, coordinator string, request []api.CutShard) (api.Cut, error) {
	probeContext, cancel := context.WithTimeout(ctx, max(coordinatorProbeTimeout, c.StallTimeout/10))
	defer cancel()
	if _, err := callNode(probeContext, c.client, coordinator, api.GetMemberHealth, api.HealthRequest{}); err != nil {
		return api.Cut{}, err
	}
	return callNode(ctx, c.client, coordinator, api.PinCut, request)
}

// keepPinned sets shard.info from the first replica that answers. It renews the state on each replica until shard.release or the end of ctx.
func (c *creator) keepPinned(ctx context.Context, shard *pinnedShard, id api.SnapshotID, pins *sync.WaitGroup) (err error) {
	ctx, shard.release = context.WithCancel(ctx)
	var firstAnswer sync.Once
	results := make(chan error, len(shard.replicas))
	for _, replica := range shard.replicas {
		pins.Go(func() {
			defer c.client.CloseSnapshot(ctx, replica.ClientAddress, id)
			info, err := callNode(ctx, c.client, replica.ClientAddress, api.DescribeSnapshot, id)
			if err == nil {
				firstAnswer.Do(func() { shard.info = info })
			}
			results <- err
			for clock.Sleep(ctx, pinRenewalInterval) == nil {
				_, _ = callNode(ctx, c.client, replica.ClientAddress, api.DescribeSnapshot, id) // The copy reports a lost state.
			}
		})
	}
	for range shard.replicas {
		replicaErr := <-results
		if replicaErr == nil {
			return nil
		}
		err = errors.Join(err, replicaErr)
	}
	c.recordFailure(shard.replicas[0], slot.Set{}, err)
	return err
}

// copyPinnedShard tries the pinning replicas in turn, until each has failed twice without finishing a slot.
func (c *creator) copyPinnedShard(ctx context.Context, shard *pinnedShard) error {
	defer shard.release()
	remaining, failureCount := shard.info.Roles.Owned, 0
	lastErrors := make([]error, len(shard.replicas))
	for attempt := 0; !remaining.IsEmpty(); attempt++ {
		replica, previous := shard.replicas[attempt%len(shard.replicas)], remaining
		location, release, err := c.awaitTurn(ctx, replica.ClientAddress)
		if err == nil {
			remaining, err = c.copySnapshot(ctx, replica.ClientAddress, location, shard.info)
		}
		release()
		if !isNodeError(err) || ctx.Err() != nil {
			return err
		}
		c.recordFailure(replica, remaining, err)
		lastErrors[attempt%len(shard.replicas)] = err
		failureCount++
		if remaining != previous {
			failureCount = 1
		}
		isLost := failureCount == 2*len(shard.replicas) || failureCount >= len(shard.replicas) && errors.Is(err, errStalled)
		if _, isJobError := errors.AsType[jobError](err); isLost && isJobError {
			if _, pinErr := callNode(ctx, c.client, replica.ClientAddress, api.DescribeSnapshot, shard.info.SnapshotID); pinErr == nil {
				return fmt.Errorf("%w: %w", errCutNotWritten, err)
			}
		}
		if isLost || clock.Sleep(ctx, retryInterval) != nil {
			return errors.Join(lastErrors...)
		}
	}
	return nil
}

// discardParts deletes the files of a lost cut.
func (c *creator) discardParts(ctx context.Context) error {
	c.parts, c.unclaimed, c.meter = nil, slot.NewFullSet(), newProgressMeter("copying", c.Options)
	names, err := c.store.List(ctx)
	var deletions errgroup.Group
	deletions.SetLimit(defaultLocalConcurrency)
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, archive.PartPrefix) }) {
		deletions.Go(func() error { return c.store.Delete(ctx, name) })
	}
	_ = deletions.Wait() // Credentials that may not delete still allow a backup.
	return err
}
