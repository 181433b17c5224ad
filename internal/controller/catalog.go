package controller

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	// The leader calls at most catalogRoundShardCount shards in each catalogRoundInterval, however many have failed.
	catalogRoundInterval   = time.Second
	catalogRoundShardCount = 16
	// An operator's request calls all unconfirmed shards, maxConcurrentCatalogCalls at a time, for catalogRequestTimeout.
	maxConcurrentCatalogCalls = 64
	catalogRequestTimeout     = 5 * time.Second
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

// catalogExchanges maps an api.ShardID to its catalogExchange.
type catalogExchanges struct{ sync.Map }

func (e *catalogExchanges) getExchange(id api.ShardID) catalogExchange {
	value, _ := e.Load(id)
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

// distributeCatalog runs one round. After a rebuild it also recovers the catalog from the shards.
func (l *leader) distributeCatalog(ctx context.Context) error {
	var ids []api.ShardID
	l.machine.read(func(state *clusterstate.State) {
		if l.checkCatalogSupport() == nil && (len(state.Catalog) > 0 || state.LastRebuild != nil) {
			ids = l.catalogExchanges.listUnconfirmedShards(state, time.Now())
		}
	})
	l.exchangeCatalogs(ctx, ids[:min(len(ids), catalogRoundShardCount)])
	return nil
}

func (l *leader) checkCatalogSupport() error {
	if version := l.replica.GetClusterVersion(); !version.Supports(clusterversion.Catalog) {
		return clusterstate.Refusef("the catalog needs cluster version %d, and the controllers have %d; finish the upgrade",
			clusterversion.Catalog, version)
	}
	return nil
}

func (l *leader) exchangeCatalogs(ctx context.Context, ids []api.ShardID) {
	ctx, cancel := context.WithTimeout(ctx, catalogRequestTimeout)
	defer cancel()
	concurrent.Map(ids, maxConcurrentCatalogCalls, func(id api.ShardID) struct{} {
		if ctx.Err() == nil {
			l.catalogExchanges.Store(id, l.exchangeCatalog(ctx, id))
		}
		return struct{}{}
	})
}

// exchangeCatalog makes the shard and the controllers each commit the revisions that only the other has.
func (l *leader) exchangeCatalog(ctx context.Context, id api.ShardID) catalogExchange {
	ctx, cancel := context.WithTimeout(ctx, catalogCallTimeout)
	defer cancel()
	exchange, request := catalogExchange{startedAt: time.Now()}, api.MergeCatalogRequest{Shard: id}
	l.machine.read(func(state *clusterstate.State) {
		request.Catalog = state.Catalog
		if shard := state.Shards[id]; shard != nil {
			exchange.shardTerm = shard.Term
		}
	})
	exchange.committed, exchange.err = callShard(ctx, l, id, api.MergeShardCatalog, request)
	if exchange.err == nil && !request.Catalog.Covers(exchange.committed) {
		exchange.err = l.commitIdempotent(ctx, clusterstate.MergeCatalog(exchange.committed))
	}
	return exchange
}

func (l *leader) syncCatalog(ctx context.Context, _ api.Empty) (api.CatalogStatus, error) {
	if l.checkCatalogSupport() != nil {
		return api.CatalogStatus{}, nil
	}
	var ids []api.ShardID
	l.machine.read(func(state *clusterstate.State) { ids = l.catalogExchanges.listUnconfirmedShards(state, time.Now()) })
	l.exchangeCatalogs(ctx, ids)
	// A state that is behind may lack shards.
	if err := l.staleness.Load().newError(); err != nil {
		return api.CatalogStatus{}, err
	}
	// A shard that was added meanwhile may have imported slots before their source had the catalog.
	return queryState(ctx, l, func(state *clusterstate.State) (api.CatalogStatus, error) {
		status := api.CatalogStatus{Catalog: state.Catalog, UnconfirmedShards: map[api.ShardID]string{}}
		for _, id := range l.catalogExchanges.listUnconfirmedShards(state, time.Now()) {
			err := cmp.Or(l.catalogExchanges.getExchange(id).err, errors.New("its current leader has not confirmed this version"))
			status.UnconfirmedShards[id] = err.Error()
		}
		return status, nil
	})
}

func (l *leader) changeCatalog(ctx context.Context, change catalog.Change) (api.CatalogStatus, error) {
	if err := change.Validate(); err != nil {
		return api.CatalogStatus{}, clusterstate.Refusef("%v", err)
	}
	// The initial shards serve their slots without an import, which would bring the catalog.
	isFormed, _ := readState(l, func(state *clusterstate.State) (bool, error) { return state.IsFormed(), nil })
	if !isFormed {
		return api.CatalogStatus{}, clusterstate.Refusef("the catalog cannot change before the cluster has formed")
	}
	if err := l.checkCatalogSupport(); err != nil {
		return api.CatalogStatus{}, err
	}
	l.waitForReports(ctx)
	if err := l.commitIdempotent(ctx, clusterstate.ChangeCatalog(change)); err != nil {
		return api.CatalogStatus{}, err
	}
	return l.syncCatalog(ctx, api.Empty{})
}
