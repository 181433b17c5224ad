package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	// The leader calls at most catalogRoundShardCount shards in each catalogRoundInterval, however many have failed.
	catalogRoundInterval   = time.Second
	catalogRoundShardCount = 16
	// An operator's request calls all unconfirmed shards, maxConcurrentCatalogCalls at a time. It is answered after
	// catalogRequestTimeout, before the node that relays it times out, and the calls continue.
	maxConcurrentCatalogCalls = 64
	catalogRequestTimeout     = 500 * time.Millisecond
	catalogCallTimeout        = 2 * time.Second
	// A forced recovery can undo a shard's commit, so a confirmation ends with the shard's term or at this age.
	maxCatalogConfirmationAge = 5 * time.Minute
)

// catalogExchange is the last call of api.MergeShardCatalog on one shard.
type catalogExchange struct {
	startedAt time.Time
	shardTerm uint64
	// committed is the shard's answer, unless err is set.
	committed catalog.Catalog
	err       error
}

type catalogExchanges struct {
	// lastByShard maps an api.ShardID to its catalogExchange.
	lastByShard sync.Map
	// running has at most one call for each shard.
	running   singleflight.Group
	callLimit *semaphore.Weighted
	// hasSucceeded is set once the controllers have committed the revisions of one shard.
	hasSucceeded atomic.Bool
}

func newCatalogExchanges() *catalogExchanges {
	return &catalogExchanges{callLimit: semaphore.NewWeighted(maxConcurrentCatalogCalls)}
}

func (e *catalogExchanges) getExchange(id api.ShardID) catalogExchange {
	value, _ := e.lastByShard.Load(id)
	exchange, _ := value.(catalogExchange)
	return exchange
}

// listUnconfirmedShards returns the shards that may lack the catalog of state, the least recently called first.
func (e *catalogExchanges) listUnconfirmedShards(state *clusterstate.State, now time.Time) (ids []api.ShardID) {
	startedAt := map[api.ShardID]time.Time{}
	for id, shard := range state.Shards {
		last := e.getExchange(id)
		isCurrent := last.err == nil && last.shardTerm == shard.Term && now.Sub(last.startedAt) < maxCatalogConfirmationAge
		if !isCurrent || !last.committed.Covers(state.Catalog) {
			ids, startedAt[id] = append(ids, id), last.startedAt
		}
	}
	slices.SortFunc(ids, func(a, b api.ShardID) int { return cmp.Or(startedAt[a].Compare(startedAt[b]), cmp.Compare(a, b)) })
	return ids
}

// catalogDistributor orders the changes of the catalog, and has each shard commit them.
type catalogDistributor struct {
	*term
	// catalogExchanges shows which shards have committed the catalog.
	catalogExchanges *catalogExchanges
}

// addCatalogWarning names the shards whose last exchange has failed. Any other unconfirmed shard only awaits its round.
func (d *catalogDistributor) addCatalogWarning(w *warningList, state *clusterstate.State) {
	if len(state.Catalog) == 0 {
		return
	}
	failures := map[api.ShardID]error{}
	for id := range state.Shards {
		if err := d.catalogExchanges.getExchange(id).err; err != nil {
			failures[id] = err
		}
	}
	if ids := slices.Sorted(maps.Keys(failures)); len(ids) > 0 {
		settings := "the cluster's settings"
		if len(catalog.RequiredWatches.DecodeValue(state.Catalog)) > 0 {
			settings = "the patterns of --require-watch"
		} else if len(catalog.RequiredIdentities.DecodeValue(state.Catalog)) > 0 {
			settings = "the patterns of --require-identity"
		}
		w.addVarying("catalog", "shards %v have not confirmed %s, and may not enforce them; shard %d: %v",
			ids, settings, ids[0], failures[ids[0]])
	}
}

// distributeCatalog runs one round. After a rebuild, and during an upgrade, it also recovers the catalog from the shards.
func (d *catalogDistributor) distributeCatalog(ctx context.Context) error {
	var ids []api.ShardID
	isUpgrading := d.replica.GetClusterVersion() < clusterversion.Latest
	d.machine.read(func(state *clusterstate.State) {
		if len(state.Catalog) > 0 || state.LastRebuild != nil || isUpgrading {
			ids = d.catalogExchanges.listUnconfirmedShards(state, time.Now())
		}
	})
	d.exchangeCatalogs(ctx, ids[:min(len(ids), catalogRoundShardCount)])
	return nil
}

// exchangeCatalogs starts an exchange with each shard that has none running, and waits for them until ctx ends.
func (d *catalogDistributor) exchangeCatalogs(ctx context.Context, ids []api.ShardID) {
	exchanges := d.catalogExchanges
	var results []<-chan singleflight.Result
	for _, id := range ids {
		results = append(results, exchanges.running.DoChan(fmt.Sprint(id), func() (any, error) {
			err := exchanges.callLimit.Acquire(d.leaderTerm.Context(), 1)
			if err == nil {
				defer exchanges.callLimit.Release(1)
				exchanges.lastByShard.Store(id, d.exchangeCatalog(d.leaderTerm.Context(), id))
			}
			return nil, err
		}))
	}
	for _, result := range results {
		select {
		case <-result:
		case <-ctx.Done():
		}
	}
}

// exchangeCatalog makes the shard and the controllers each commit the revisions that only the other has.
func (d *catalogDistributor) exchangeCatalog(ctx context.Context, id api.ShardID) catalogExchange {
	ctx, cancel := context.WithTimeout(ctx, catalogCallTimeout)
	defer cancel()
	exchange, request := catalogExchange{startedAt: time.Now()}, api.MergeCatalogRequest{Shard: id}
	d.machine.read(func(state *clusterstate.State) {
		request.Catalog = state.Catalog
		if shard := state.Shards[id]; shard != nil {
			exchange.shardTerm = shard.Term
		}
	})
	exchange.committed, exchange.err = callShard(ctx, d, id, api.MergeShardCatalog, request)
	if exchange.err == nil && !request.Catalog.Covers(exchange.committed) {
		exchange.err = d.commitIdempotent(ctx, clusterstate.MergeCatalog(exchange.committed))
	}
	if exchange.err == nil {
		d.catalogExchanges.hasSucceeded.Store(true)
	}
	return exchange
}

func (d *catalogDistributor) syncCatalog(ctx context.Context, _ api.Empty) (api.CatalogStatus, error) {
	var ids []api.ShardID
	d.machine.read(func(state *clusterstate.State) { ids = d.catalogExchanges.listUnconfirmedShards(state, time.Now()) })
	waitContext, cancel := context.WithTimeout(ctx, catalogRequestTimeout)
	defer cancel()
	d.exchangeCatalogs(waitContext, ids)
	// A state that is behind may lack shards.
	if err := d.staleness.Load().newError(); err != nil {
		return api.CatalogStatus{}, err
	}
	// A shard that was added meanwhile may have imported slots before their source had the catalog.
	return queryState(ctx, d, func(state *clusterstate.State) (api.CatalogStatus, error) {
		status := api.CatalogStatus{Catalog: state.Catalog, UnconfirmedShards: map[api.ShardID]string{}}
		for _, id := range d.catalogExchanges.listUnconfirmedShards(state, time.Now()) {
			err := cmp.Or(d.catalogExchanges.getExchange(id).err, errors.New("its leader has not answered yet"))
			status.UnconfirmedShards[id] = err.Error()
		}
		return status, nil
	})
}

func (d *catalogDistributor) changeCatalog(ctx context.Context, change catalog.Change) (api.CatalogStatus, error) {
	if err := change.Validate(); err != nil {
		return api.CatalogStatus{}, clusterstate.Refusef("%v", err)
	}
	// The initial shards serve their slots without an import, which would bring the catalog.
	isFormed, _ := readState(d, func(state *clusterstate.State) (bool, error) { return state.IsFormed(), nil })
	if !isFormed {
		return api.CatalogStatus{}, clusterstate.Refusef("the catalog cannot change before the cluster has formed")
	}
	d.waitForReports(ctx)
	if change.Section == catalog.RequiredIdentities.GetName() && !d.supportsEverywhere(clusterversion.RequestIdentities) {
		return api.CatalogStatus{}, clusterstate.Refusef("--require-identity needs cluster version %d; finish the upgrade of all controllers and nodes",
			clusterversion.RequestIdentities)
	}
	if err := d.commitIdempotent(ctx, clusterstate.ChangeCatalog(change)); err != nil {
		return api.CatalogStatus{}, err
	}
	return d.syncCatalog(ctx, api.Empty{})
}

// supportsEverywhere keeps a shard from confirming a section that it does not enforce.
func (d *catalogDistributor) supportsEverywhere(feature clusterversion.Feature) bool {
	isSupported, _ := readState(d, func(state *clusterstate.State) (bool, error) {
		for address := range state.Nodes {
			if report := d.heartbeats.get(address).Process; report.Version != "" && !report.SupportedVersion.Supports(feature) {
				return false, nil
			}
		}
		return true, nil
	})
	return isSupported && d.replica.GetClusterVersion().Supports(feature)
}
