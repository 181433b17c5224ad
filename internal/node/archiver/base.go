package archiver

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path"
	"time"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/objectstore"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/node/archive"
	"github.com/slotkv/slotkv/internal/node/changelog"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	// baseTargetBytes bounds the work that a failover repeats, and the time for which a base pins overwritten data.
	baseTargetBytes  = 4 << 30
	baseStallTimeout = time.Minute
	maxBaseDelay     = 30 * time.Second
	cleanupTimeout   = time.Second
)

var errBaseStalled = fmt.Errorf("the base has made no progress for %s", baseStallTimeout)

// baseJob writes one base while the coordinator continues with the log.
type baseJob struct {
	address string
	base    changelog.Base
	// done is closed once base and err are final.
	done chan struct{}
	err  error
	// excluded slots have been imported since the start, so their state in this base may be an earlier one.
	excluded slot.Set
}

// excludeSlots accepts a nil job.
func (j *baseJob) excludeSlots(slots slot.Set) {
	if j != nil {
		j.excluded = j.excluded.Union(slots)
	}
}

// advanceBase starts a base if slots need one, or commits the end of the running one.
func (c *coordinator) advanceBase(ctx context.Context) error {
	job := c.base
	if job == nil {
		// A base would fail too while the log cannot be archived.
		if !c.progress.PendingSlots.IsEmpty() && time.Now().After(c.baseDueAt) && !c.report.hasFailed(taskLog) {
			c.startBase(ctx)
		}
		return nil
	}
	select {
	case <-job.done:
	default:
		return nil
	}
	c.base = nil
	c.recordResult(ctx, taskBase, job.err)
	if job.err != nil {
		c.baseWriters.recordFailure(job.address)
		c.baseDueAt = time.Now().Add(c.baseDelays.DrawDelay())
		return nil
	}
	c.baseWriters.recordSuccess(job.address)
	c.baseDelays.Reset()
	if job.base.Timeline != c.progress.Span.Timeline {
		return nil
	}
	if job.base.Slots.Overlaps(c.progress.UnprotectedSlots) {
		c.segmentDueAt = time.Time{} // A base counts once the archive has its entry.
	}
	c.progress.addBase(job.base.Slots.Subtract(job.excluded))
	return c.commitProgress()
}

func (c *coordinator) startBase(ctx context.Context) {
	store := c.Shard.Store()
	var candidates slot.Set
	for id := range c.progress.PendingSlots.Intersect(c.Shard.GetOwnedSlots()).All() {
		if !keyspace.IsSlotFenced(store, id) {
			candidates.Add(id)
		}
	}
	if candidates.IsEmpty() {
		c.baseDueAt = time.Now().Add(segmentInterval)
		return
	} else if candidates.Overlaps(c.progress.UnprotectedSlots) {
		candidates = candidates.Intersect(c.progress.UnprotectedSlots)
	}
	addresses, _ := c.baseWriters.rankReplicas(c.Archiver)
	job := &baseJob{address: addresses[0], base: changelog.Base{Shard: c.Shard.ID(), Timeline: c.progress.Span.Timeline}, done: make(chan struct{})}
	baseCount := int(store.EstimateBytes(candidates)/baseTargetBytes) + 1
	job.base.Slots, c.nextBaseSlot = chooseBaseSlots(candidates, c.nextBaseSlot, (candidates.Len()+baseCount-1)/baseCount)
	c.base = job
	c.tasks.Go(func() {
		defer close(job.done)
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		stallTimer := time.AfterFunc(baseStallTimeout, func() { cancel(errBaseStalled) })
		defer stallTimer.Stop()
		job.err = c.runOnReplica(ctx, job.address, func(ctx context.Context) error {
			return c.locations.writeToRoot(ctx, c.target, func(root objectstore.Root) error { return c.writeBase(ctx, root, job, stallTimer) })
		})
	})
}

// writeBase has the replica of job pin its state and write it, as for a backup.
func (c *coordinator) writeBase(ctx context.Context, root objectstore.Root, job *baseJob, stallTimer *time.Timer) error {
	index, err := c.leader.ProposeMarker(ctx, []byte(job.address))
	if err != nil {
		return err
	}
	id := api.SnapshotID{Shard: c.Shard.ID(), Index: index}
	defer runCleanup(ctx, func(ctx context.Context) { _, _ = api.CloseSnapshot.Call(ctx, c.Endpoint, job.address, id) })
	info, err := api.DescribeSnapshot.Call(ctx, c.Endpoint, job.address, id)
	job.base.Timestamp, job.base.Slots = info.Timestamp, job.base.Slots.Intersect(info.Roles.Owned)
	if err != nil || job.base.Slots.IsEmpty() {
		return err
	}
	parts, err := c.writeParts(ctx, root, job, id, stallTimer)
	if err != nil {
		runCleanup(ctx, func(ctx context.Context) { _ = changelog.DeleteBase(ctx, root, &job.base) })
		return err
	}
	return changelog.CompleteBase(ctx, root, &job.base, &changelog.BaseManifest{ClusterVersion: info.ClusterVersion, Catalog: info.Catalog, Parts: parts})
}

// runCleanup runs after the end of ctx too. If cleanup fails, an idle timeout or the pruner does its work.
func runCleanup(ctx context.Context, cleanup func(context.Context)) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	cleanup(ctx)
}

func (c *coordinator) writeParts(
	ctx context.Context, root objectstore.Root, job *baseJob, id api.SnapshotID, stallTimer *time.Timer,
) (parts []api.BackupPart, _ error) {
	location := &api.BackupLocation{Location: c.target.Location, ID: rand.Text()}
	location.Path += "/" + job.base.GetDirectory()
	if err := root.Put(ctx, path.Join(job.base.GetDirectory(), archive.IDName), []byte(location.ID)); err != nil {
		return nil, err
	}
	jobID, err := api.StartBackupJob.Call(ctx, c.Endpoint, job.address, api.BackupJobRequest{Location: location, Write: &api.WriteBackupRequest{
		SnapshotID: id, Slots: job.base.Slots, NamePrefix: archive.FormatNamePrefix(location.ID, 1), SupportedVersion: clusterversion.Latest,
	}})
	if err != nil {
		return nil, err
	}
	defer runCleanup(ctx, func(ctx context.Context) { _, _ = api.CancelBackupJob.Call(ctx, c.Endpoint, job.address, jobID) })
	for {
		status, err := api.PollBackupJob.Call(ctx, c.Endpoint, job.address, api.BackupJobPoll{JobID: jobID})
		if err != nil {
			return nil, err
		} else if status.Error != "" {
			return nil, errors.New(status.Error)
		}
		parts = append(parts, status.Parts...)
		c.report.baseBytes.Add(status.RecordBytes)
		if status.IsDone {
			return parts, nil
		} else if status.RecordBytes > 0 || len(status.Parts) > 0 {
			stallTimer.Reset(baseStallTimeout)
		}
	}
}
