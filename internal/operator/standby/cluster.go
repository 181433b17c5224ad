// Package standby keeps a second cluster at a cut of a primary, and promotes it. See docs/design/standby.md.
package standby

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/node/changelog"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/storage/lsm"
)

const (
	retryInterval = 50 * time.Millisecond
	statusTimeout = 3 * time.Second
	// stallTimeout is how long a step is repeated without progress.
	stallTimeout       = time.Minute
	maxConcurrentCalls = 128
)

var (
	cutSlots = slot.NewSet(keyspace.CutSlot)
	// errRefused is wrapped by an error that no repetition removes.
	errRefused = errors.New("refused the request")
)

// routing is a status of a cluster, indexed by slot.
type routing struct {
	api.ClusterStatus
	owners [slot.Count]api.ShardID
}

// cluster sends requests to the owners of slots. It implements logtail.Cluster.
type cluster struct {
	client       *admin.Client
	routing      atomic.Pointer[routing]
	isRefreshing atomic.Bool
	// clock orders the commits of each step after those of the earlier ones, on all shards.
	clock hlc.Clock
}

func connectCluster(ctx context.Context, client *admin.Client) (*cluster, error) {
	c := &cluster{client: client}
	return c, c.refreshRouting(ctx)
}

func (c *cluster) getID() string { return c.routing.Load().ClusterID }

func (c *cluster) refreshRouting(ctx context.Context) error {
	status, err := c.client.GetStatus(ctx)
	if err != nil {
		return err
	} else if !status.IsFormed {
		return errors.New("the cluster has not assigned its slots yet")
	} else if last := c.routing.Load(); last != nil && last.ClusterID != status.ClusterID {
		return fmt.Errorf("the address now belongs to cluster %s", status.ClusterID)
	}
	next := &routing{ClusterStatus: status}
	for _, shard := range status.Shards {
		for id := range shard.Slots.All() {
			next.owners[id] = shard.ID
		}
	}
	c.routing.Store(next)
	return nil
}

// requestRefresh does not wait, because the leaders may serve while the controllers do not.
func (c *cluster) requestRefresh(ctx context.Context) {
	if c.isRefreshing.CompareAndSwap(false, true) {
		go func() {
			defer c.isRefreshing.Store(false)
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), statusTimeout)
			defer cancel()
			_ = c.refreshRouting(ctx) // The next failure repeats it.
		}()
	}
}

// GetOwner implements logtail.Cluster.
func (c *cluster) GetOwner(id slot.ID) api.ShardID { return c.routing.Load().owners[id] }

// ReadLogPage implements logtail.Cluster.
func (c *cluster) ReadLogPage(ctx context.Context, request api.LogPageRequest) (api.LogPage, error) {
	shards := c.routing.Load().Shards
	index := slices.IndexFunc(shards, func(shard api.ShardStatus) bool { return shard.ID == request.Shard })
	if index < 0 {
		return api.LogPage{}, errors.New("it has been removed")
	}
	page, address, err := admin.CallShardLeader(ctx, c.client, shards[index], api.ReadLogPage, request)
	if err != nil || address != shards[index].Leader || page.Slots != request.Slots {
		c.requestRefresh(ctx)
	}
	return page, err
}

// runStep returns once step is committed on all of slots, which include those of changes. With scripts, each shard needs a slot.
func (c *cluster) runStep(ctx context.Context, step api.StandbyStep, state api.StandbyState, slots slot.Set, changes []changelog.Change) error {
	_, err := c.runRequest(ctx, api.StandbyRequest{Step: step, State: state, Slots: slots}, changes)
	return err
}

// runRequest is runStep with the response of the first slot.
func (c *cluster) runRequest(ctx context.Context, whole api.StandbyRequest, changes []changelog.Change) (stored api.StandbyResponse, _ error) {
	var failure error
	for slots, progressAt := whole.Slots, time.Now(); !slots.IsEmpty(); {
		owners := slices.DeleteFunc(slices.Clone(c.routing.Load().Shards), func(shard api.ShardStatus) bool { return !shard.Slots.Overlaps(slots) })
		previous := slots
		for i, result := range concurrent.Map(owners, maxConcurrentCalls, func(shard api.ShardStatus) stepResult {
			request := whole
			request.Shard, request.Slots, request.Timestamp = shard.ID, shard.Slots.Intersect(previous), c.clock.GetLatest()
			return c.sendStep(ctx, shard, request, changes)
		}) {
			if result.isRecovered {
				return stored, c.recordLoss(ctx, whole.State, owners[i].ID)
			} else if result.Refusal != "" {
				return stored, fmt.Errorf("shard %d %w: %s", owners[i].ID, errRefused, result.Refusal)
			} else if admin.IsPermissionDenied(result.err) {
				return stored, fmt.Errorf("shard %d %w: %w", owners[i].ID, errRefused, result.err)
			}
			c.clock.ObserveTimestamp(result.Timestamp)
			slots, failure = slots.Subtract(result.Committed), cmp.Or(result.err, failure)
			if result.Committed.Contains(keyspace.CutSlot) {
				stored = result.StandbyResponse
			}
		}
		if slots != previous {
			progressAt = time.Now()
			continue
		} else if time.Since(progressAt) > stallTimeout {
			return stored, errors.Join(fmt.Errorf("no shard has accepted the step %q for %d slots within %s", whole.Step, slots.Len(), stallTimeout), failure)
		}
		c.requestRefresh(ctx)
		if err := clock.Sleep(ctx, retryInterval); err != nil {
			return stored, err
		}
	}
	return stored, nil
}

type stepResult struct {
	api.StandbyResponse
	isRecovered bool
	err         error
}

func (c *cluster) sendStep(ctx context.Context, shard api.ShardStatus, request api.StandbyRequest, changes []changelog.Change) (result stepResult) {
	byteCount := 0
	for _, change := range changes {
		if change.Slot < slot.Count && request.Slots.Contains(change.Slot) {
			byteCount += keyspace.GetChangeSize(change.Effects)
		}
	}
	staged := make(keyspace.StagedChanges, 0, byteCount)
	for _, change := range changes {
		if change.Slot == lsm.ScriptSlot {
			request.Scripts = append(request.Scripts, change.Effects...)
		} else if request.Slots.Contains(change.Slot) {
			staged = staged.AppendChange(change.Timestamp, change.Effects)
		}
	}
	if len(staged) > 0 {
		request.Changes = s2.Encode(nil, staged)
	}
	var address string
	result.StandbyResponse, address, result.err = admin.CallShardLeader(ctx, c.client, shard, api.RunStandbyStep, request)
	result.isRecovered = result.err == nil && !request.AcceptsGeneration(result.Generation)
	if result.Delay != "" {
		result.err = fmt.Errorf("shard %d: %s", shard.ID, result.Delay)
	}
	if address != shard.Leader {
		c.requestRefresh(ctx)
	}
	return result
}

// readState returns the zero value for a cluster that is no standby.
func (c *cluster) readState(ctx context.Context) (api.StandbyState, error) {
	stored, err := c.runRequest(ctx, api.StandbyRequest{Step: api.StandbyStepRead, Slots: cutSlots}, nil)
	return stored.State, err
}

// storeState returns the stored state, which may be sealed or have a later cut. revisions are the primary's up to state.Cut.
func (c *cluster) storeState(ctx context.Context, state api.StandbyState, revisions catalog.Catalog) (api.StandbyState, error) {
	stored, err := c.runRequest(ctx, api.StandbyRequest{Step: api.StandbyStepAdvance, State: state, Slots: cutSlots, Catalog: revisions}, nil)
	return stored.State, err
}

// ErrNoStandby is the error for a cluster that has no cut.
var ErrNoStandby = errors.New("the cluster is no standby: it has been promoted, or 'slotkv standby create' has not succeeded")

func connectStandby(ctx context.Context, client *admin.Client) (c *cluster, state api.StandbyState, err error) {
	c, err = connectCluster(ctx, client)
	if err == nil {
		state, err = c.readState(ctx)
	}
	if err == nil && state.ID == 0 {
		err = ErrNoStandby
	}
	return c, state, err
}
