package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// creator copies shards in rounds. In each, a shard's leader pins its state and is asked for those of
// its slots that no other shard has claimed. Slots that moved or failed remain for the next round.
type creator struct {
	Options
	client *admin.Client
	meter  *progressMeter

	mutex     sync.Mutex
	unclaimed slot.Set
	parts     []Part
	fileCount int
	// lastFailure is the last error of a node.
	lastFailure error
}

// Create copies the cluster of client into options.Directory, which must be empty or absent. Each slot
// is a state that it had during the call.
func Create(ctx context.Context, client *admin.Client, options Options) (Summary, error) {
	options = options.applyDefaults()
	status, err := client.GetStatus(ctx)
	if err != nil {
		return Summary{}, err
	}
	if err := createEmptyDirectory(options.Directory); err != nil {
		return Summary{}, err
	}
	manifest := &Manifest{FormatVersion: FormatVersion, ClusterID: status.ClusterID, StartedAt: time.Now().UTC()}
	c := &creator{Options: options, client: client, meter: newProgressMeter("copying", options), unclaimed: slot.NewFullSet()}
	if err := c.copySlots(ctx, status); err != nil {
		return Summary{}, err
	}
	slices.SortFunc(c.parts, func(a, b Part) int { return cmp.Compare(a.Name, b.Name) })
	manifest.Parts, manifest.PartCount, manifest.FinishedAt = c.parts, len(c.parts), time.Now().UTC()
	if err := manifest.validate(); err != nil {
		return Summary{}, err
	} else if _, err := checkParts(ctx, manifest, options); err != nil {
		return Summary{}, err
	}
	return manifest.summarize(options.Directory), writeManifest(options.Directory, manifest)
}

func createEmptyDirectory(path string) error {
	entries, err := os.ReadDir(path)
	if errors.Is(err, fs.ErrNotExist) {
		return os.MkdirAll(path, 0o700)
	} else if len(entries) > 0 {
		return fmt.Errorf("directory %s is not empty", path)
	}
	return err
}

func (c *creator) copySlots(ctx context.Context, status api.ClusterStatus) error {
	for deadline := time.Now().Add(c.StallTimeout); ; {
		missing := c.unclaimed
		group, groupContext := errgroup.WithContext(ctx)
		group.SetLimit(c.Concurrency)
		for _, shard := range status.Shards {
			if shard.Slots.Overlaps(missing) {
				group.Go(func() error { return c.copyShard(groupContext, shard) })
			}
		}
		if err := group.Wait(); err != nil || c.unclaimed.IsEmpty() {
			return err
		}
		if c.unclaimed != missing {
			deadline = time.Now().Add(c.StallTimeout)
		} else if time.Now().After(deadline) {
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

// copyShard returns only the errors that another round cannot repair.
func (c *creator) copyShard(ctx context.Context, shard api.ShardStatus) error {
	info, address, err := admin.CallShardLeader(ctx, c.client, shard, api.OpenSnapshot, api.OpenSnapshotRequest{Shard: shard.ID})
	if err != nil {
		c.releaseSlots(slot.Set{}, err)
		return ctx.Err()
	}
	defer c.client.CloseSnapshot(ctx, address, info.SnapshotID)
	copier := &shardCopier{creator: c, address: address, snapshot: info.SnapshotID, remaining: c.claimSlots(info.Roles.Owned)}
	err = copier.copyClaimedSlots(ctx)
	if _, isRemote := errors.AsType[nodeError](err); isRemote {
		c.releaseSlots(copier.remaining, err)
		return ctx.Err()
	}
	return err
}

func (c *creator) claimSlots(owned slot.Set) (claimed slot.Set) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	claimed = c.unclaimed.Intersect(owned)
	c.unclaimed = c.unclaimed.Subtract(claimed)
	return claimed
}

func (c *creator) releaseSlots(slots slot.Set, failure error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.unclaimed, c.lastFailure = c.unclaimed.Union(slots), failure
}

func (c *creator) allocatePartName() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.fileCount++
	return fmt.Sprintf("part-%06d.s2", c.fileCount)
}

func (c *creator) addPart(part Part) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.parts = append(c.parts, part)
	c.meter.addProgress(float64(part.Slots.Len())/slot.Count, 0)
}
