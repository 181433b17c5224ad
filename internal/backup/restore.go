package backup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/slotkv/slotkv/internal/admin"
	"github.com/slotkv/slotkv/internal/api"
	"github.com/slotkv/slotkv/internal/clock"
	"github.com/slotkv/slotkv/internal/slot"
)

// restorer writes batches to the current owners of their slots.
type restorer struct {
	Options
	client    *admin.Client
	restoreID uint64
	status    atomic.Pointer[api.ClusterStatus]
	// scripts holds the bodies that have been loaded.
	scripts sync.Map
}

// refusalError is a failure that a repetition would not repair.
type refusalError struct{ error }

// Restore replaces the contents of the cluster of client by the backup in options.Directory. It changes
// nothing if the backup is damaged or incomplete, or if the cluster has keys and ReplacesKeys is false.
// Clients must not use the cluster until it returns.
func Restore(ctx context.Context, client *admin.Client, options Options) (Summary, error) {
	options = options.applyDefaults()
	manifest, err := readManifest(options.Directory)
	if err != nil {
		return Summary{}, err
	}
	status, err := client.GetStatus(ctx)
	if err != nil {
		return Summary{}, err
	} else if !status.IsFormed {
		return Summary{}, errors.New("the cluster has not assigned its slots yet")
	}
	r := &restorer{Options: options, client: client, restoreID: rand.Uint64() | 1}
	r.status.Store(&status)
	if err := checkParts(ctx, manifest, options); err != nil {
		return Summary{}, err
	}
	if !options.ReplacesKeys {
		if err := r.runOnEveryShard(ctx, requireNoKeys); err != nil {
			return Summary{}, err
		}
	}
	if err := visitParts(ctx, "restoring", manifest, options, r.restorePart); err != nil {
		return Summary{}, fmt.Errorf("the cluster is partly restored; repeat the restore with --replace: %w", err)
	}
	return manifest.summarize(options.Directory), nil
}

func requireNoKeys(ctx context.Context, node *redis.Client) error {
	keyCount, err := node.DBSize(ctx).Result()
	if keyCount > 0 {
		return refusalError{fmt.Errorf("the shard of node %s has %d keys; --replace deletes them", node.Options().Addr, keyCount)}
	}
	return err
}

func (r *restorer) loadScript(ctx context.Context, body string) error {
	if _, isLoaded := r.scripts.LoadOrStore(body, true); isLoaded {
		return nil
	}
	return r.runOnEveryShard(ctx, func(ctx context.Context, node *redis.Client) error { return node.ScriptLoad(ctx, body).Err() })
}

// runOnEveryShard runs an idempotent command on the leader of each shard.
func (r *restorer) runOnEveryShard(ctx context.Context, run func(context.Context, *redis.Client) error) error {
	isDone := map[api.ShardID]bool{}
	return r.retry(ctx, func(status *api.ClusterStatus) error {
		for _, shard := range status.Shards {
			if isDone[shard.ID] {
				continue
			} else if shard.Leader == "" {
				return fmt.Errorf("shard %d has no leader", shard.ID)
			}
			callContext, cancel := context.WithTimeout(ctx, callTimeout)
			err := run(callContext, r.client.ConnectNode(shard.Leader))
			if cancel(); err != nil {
				return err
			}
			isDone[shard.ID] = true
		}
		return nil
	})
}

// sendBatches returns once all batches, which have distinct slots, are committed.
func (r *restorer) sendBatches(ctx context.Context, batches []api.RestoreBatch) error {
	return r.retry(ctx, func(status *api.ClusterStatus) (failure error) {
		for _, shard := range status.Shards {
			committed, err := r.sendToShard(ctx, shard, batches)
			batches = slices.DeleteFunc(batches, func(batch api.RestoreBatch) bool { return committed.Contains(batch.Slot) })
			failure = errors.Join(failure, err)
		}
		if failure == nil && len(batches) > 0 {
			return fmt.Errorf("no shard accepts writes to slot %d", batches[0].Slot)
		}
		return failure
	})
}

func (r *restorer) sendToShard(ctx context.Context, shard api.ShardStatus, batches []api.RestoreBatch) (committed slot.Set, err error) {
	request := api.RestoreRequest{Shard: shard.ID, RestoreID: r.restoreID}
	for _, batch := range batches {
		if shard.Slots.Contains(batch.Slot) {
			request.Batches = append(request.Batches, batch)
		}
	}
	if len(request.Batches) == 0 {
		return committed, nil
	}
	response, _, err := admin.CallShardLeader(ctx, r.client, shard, api.RestoreSlots, request)
	if response.Refusal != "" {
		err = refusalError{fmt.Errorf("shard %d refused the data: %s", shard.ID, response.Refusal)}
	}
	return response.Committed, err
}

// retry repeats attempt with a fresh status until it succeeds, is refused or exceeds StallTimeout.
func (r *restorer) retry(ctx context.Context, attempt func(*api.ClusterStatus) error) error {
	for deadline := time.Now().Add(r.StallTimeout); ; {
		err := attempt(r.status.Load())
		if _, isRefused := errors.AsType[refusalError](err); err == nil || isRefused || time.Now().After(deadline) {
			return err
		}
		if err := clock.Sleep(ctx, retryInterval); err != nil {
			return err
		}
		if status, err := r.client.GetStatus(ctx); err == nil {
			r.status.Store(&status)
		}
	}
}
