package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/node/archive"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// creator copies all shards at one cut. If it cannot and IsCutOptional is set, it works in rounds. In each, a replica of a shard pins its state and writes those
// of its slots that no other shard has claimed. Slots that moved or failed remain for the next round.
type creator struct {
	*session
	meter *progressMeter
	// These are empty without a base. baseIDs maps the names of the base and its dependencies to their IDs.
	base        api.BackupBase
	baseSession *session
	baseIDs     map[string]string
	// pinCount rotates the coordinator of the cut.
	pinCount    int
	noCutReason string

	mutex     sync.Mutex
	unclaimed slot.Set
	parts     []Part
	jobCount  int
	// failureCounts counts the failed attempts by client address, and lastFailure is the last of them.
	failureCounts map[string]int
	lastFailure   error
}

// Create copies the cluster of client into options.Directory, which must be empty or absent. The copy
// is one state that the cluster had during the call, unless the summary has a NoCutReason.
func Create(ctx context.Context, client *admin.Client, options Options) (Summary, error) {
	s, err := newSession(client, options)
	if err != nil {
		return Summary{}, err
	}
	c := &creator{session: s, meter: newProgressMeter("copying", s.Options), unclaimed: slot.NewFullSet(), failureCounts: map[string]int{}}
	if err := c.openBase(ctx); err != nil {
		return Summary{}, err
	}
	status, err := s.awaitStatus(ctx)
	if err != nil {
		return Summary{}, err
	}
	manifest := &archive.Manifest{FormatVersion: archive.FormatVersion, ID: rand.Text(), ClusterID: status.ClusterID, StartedAt: time.Now().UTC()}
	s.manifest = manifest
	if err := s.store.Create(ctx); err != nil {
		return Summary{}, err
	} else if err := s.store.Put(ctx, archive.IDName, []byte(manifest.ID)); err != nil {
		return Summary{}, err
	} else if err := c.reserveBases(ctx); err != nil {
		return Summary{}, err
	} else if err := c.copyAtOneCut(ctx, &status); err != nil {
		return Summary{}, err
	} else if err := c.copySlots(ctx, status); err != nil {
		return Summary{}, err
	}
	c.meter.finish()
	slices.SortFunc(c.parts, func(a, b Part) int { return cmp.Compare(a.Name, b.Name) })
	manifest.Parts, manifest.PartCount, manifest.FinishedAt = c.parts, len(c.parts), time.Now().UTC()
	if err := manifest.Validate(); err != nil {
		return Summary{}, err
	} else if err := c.checkIDs(ctx); err != nil {
		return Summary{}, err
	}
	summary := s.summarize()
	summary.NoCutReason = c.noCutReason
	return summary, archive.CompleteBackup(ctx, s.store, manifest)
}

func (c *creator) copySlots(ctx context.Context, status api.ClusterStatus) error {
	for deadline := time.Now().Add(c.StallTimeout); ; {
		missing := c.unclaimed
		group, groupContext := errgroup.WithContext(ctx)
		c.limitConcurrency(group)
		for _, shard := range status.Shards {
			if shard.Slots.Overlaps(missing) && len(shard.Replicas) > 0 {
				group.Go(func() error { return c.copyShard(groupContext, shard) })
			}
		}
		if err := group.Wait(); err != nil || c.unclaimed.IsEmpty() {
			return err
		}
		if c.unclaimed != missing {
			deadline = time.Now().Add(c.StallTimeout)
		} else if time.Now().After(deadline) && c.hasTriedEveryReplica(status) {
			return errors.Join(fmt.Errorf("no shard served slots %s for %s", missing, c.StallTimeout), c.lastFailure)
		}
		if err := clock.Sleep(ctx, retryInterval); err != nil {
			return err
		}
		if current, err := c.client.GetStatus(ctx); err == nil {
			status = current
		}
	}
}

// hasTriedEveryReplica keeps one stalled replica from using up the whole timeout.
func (c *creator) hasTriedEveryReplica(status api.ClusterStatus) bool {
	return !slices.ContainsFunc(status.Shards, func(shard api.ShardStatus) bool {
		return shard.Slots.Overlaps(c.unclaimed) &&
			slices.ContainsFunc(shard.Replicas, func(replica api.NodeStatus) bool { return c.failureCounts[replica.ClientAddress] == 0 })
	})
}

// listCopyingReplicas orders the replicas by their fitness for bulk work: followers, the leader, and
// then those that lag or do not answer.
func listCopyingReplicas(shard api.ShardStatus) []api.NodeStatus {
	getRank := func(replica api.NodeStatus) int {
		switch {
		case replica.IsDown || replica.IsUnresponsive || replica.Role == api.RoleLearner || replica.DataFault != "":
			return 2
		case replica.ClientAddress == shard.Leader:
			return 1
		}
		return 0
	}
	return slices.SortedStableFunc(slices.Values(shard.Replicas), func(a, b api.NodeStatus) int { return getRank(a) - getRank(b) })
}

// copyShard returns only the errors that another round cannot repair.
func (c *creator) copyShard(ctx context.Context, shard api.ShardStatus) error {
	replica := c.rankReplicas(shard)[0]
	remaining, err := c.copyReplica(ctx, shard, replica)
	if !isNodeError(err) {
		return err
	}
	c.recordFailure(replica, remaining, err)
	return ctx.Err()
}

// rankReplicas is listCopyingReplicas with the replicas that have failed most often last.
func (c *creator) rankReplicas(shard api.ShardStatus) []api.NodeStatus {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.SortedStableFunc(slices.Values(listCopyingReplicas(shard)), func(a, b api.NodeStatus) int {
		return c.failureCounts[a.ClientAddress] - c.failureCounts[b.ClientAddress]
	})
}

// recordFailure gives up the claim of replica on the slots remaining.
func (c *creator) recordFailure(replica api.NodeStatus, remaining slot.Set, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.failureCounts[replica.ClientAddress]++
	c.unclaimed = c.unclaimed.Union(remaining)
	if c.lastFailure == nil || !replica.IsDown && !replica.IsUnresponsive {
		c.lastFailure = err // The refusal of a running replica names the cause.
	}
}

// copyReplica returns the slots that it has claimed and not finished.
func (c *creator) copyReplica(ctx context.Context, shard api.ShardStatus, replica api.NodeStatus) (remaining slot.Set, _ error) {
	address := replica.ClientAddress
	location, release, err := c.awaitTurn(ctx, address)
	defer release()
	if err != nil {
		return remaining, err
	}
	marker, _, err := admin.CallShardLeader(ctx, c.client, shard, api.OpenSnapshot, api.OpenSnapshotRequest{Shard: shard.ID, Replica: replica.PeerAddress})
	if err != nil {
		return remaining, nodeError{err}
	}
	defer c.client.CloseSnapshot(ctx, address, marker.SnapshotID)
	info, err := callNode(ctx, c.client, address, api.DescribeSnapshot, marker.SnapshotID)
	if err != nil {
		return remaining, err
	}
	return c.copySnapshot(ctx, address, location, info)
}

// copySnapshot has the node at address write the unclaimed slots of its pinned state. It returns those that it has not finished.
func (c *creator) copySnapshot(ctx context.Context, address string, location *api.BackupLocation, info api.SnapshotInfo) (remaining slot.Set, err error) {
	request := c.claimSlots(info)
	if remaining = request.Slots; remaining.IsEmpty() {
		return remaining, nodeError{fmt.Errorf("shard %d owns no slot that remains to be copied", info.Shard)}
	}
	err = c.runJob(ctx, address, api.BackupJobRequest{Location: location, Write: &request}, func(status api.BackupJobStatus) {
		previousCount := remaining.Len()
		for _, part := range status.Parts {
			remaining = remaining.Subtract(part.Slots)
		}
		c.mutex.Lock()
		c.parts = append(c.parts, status.Parts...)
		c.mutex.Unlock()
		c.meter.addProgress(float64(previousCount-remaining.Len())/slot.Count, status.RecordBytes)
	})
	return remaining, err
}

func (c *creator) claimSlots(info api.SnapshotInfo) api.WriteBackupRequest {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.jobCount++
	c.manifest.Catalog = c.manifest.Catalog.Merge(info.Catalog)
	c.manifest.RequireClusterVersion(info.ClusterVersion)
	request := api.WriteBackupRequest{
		SnapshotID: info.SnapshotID, Slots: c.unclaimed.Intersect(info.Roles.Owned), NamePrefix: archive.FormatNamePrefix(c.manifest.ID, c.jobCount),
		Base: api.BackupBase{Name: c.base.Name, IsTrusted: c.TrustsBase}, SupportedVersion: clusterversion.Latest,
	}
	c.unclaimed = c.unclaimed.Subtract(request.Slots)
	for _, part := range c.base.Parts {
		if part.Slots.Overlaps(request.Slots) || part.Slots.IsEmpty() && part.Shard == info.Shard {
			request.Base.Parts = append(request.Base.Parts, part)
		}
	}
	return request
}
