package controller

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const spaceCallTimeout = time.Second

// spaceQuery asks one replica of a shard for its spare space and for the size of slots.
type spaceQuery struct {
	address string
	api.SpaceRequest
}

// importDemand describes the requested and the running imports of one shard.
type importDemand struct {
	// destination has a query for each live replica, and sources has those of each source.
	destination []spaceQuery
	sources     [][]spaceQuery
}

// admitWithinSpace admits request unless its data cannot fit on a replica of a destination. A
// replica that does not answer refuses nothing, because the import itself stops at the reserve.
func (l *leader) admitWithinSpace(ctx context.Context, request api.AdmitRequest) ([]api.Migration, error) {
	l.admissionMutex.Lock()
	defer l.admissionMutex.Unlock()
	demands, err := readState(l, func(state *clusterstate.State) ([]importDemand, error) {
		specs, err := clusterstate.Admit(request).SplitBySource(state)
		if _, isApplied := state.FindReceipt(request.RequestID); isApplied || err != nil {
			return nil, nil // Admit answers a request that is invalid or already admitted.
		}
		return collectImportDemands(state, specs), checkMigrationCounts(state, specs)
	})
	if err != nil {
		return nil, err
	}
	var queries []spaceQuery
	for _, demand := range demands {
		queries = append(append(queries, demand.destination...), slices.Concat(demand.sources...)...)
	}
	reports := l.measureSpace(ctx, queries)
	for _, demand := range demands {
		if err := demand.checkSpace(reports); err != nil {
			return nil, err
		}
	}
	return l.admitMigrations(ctx, request)
}

func collectImportDemands(state *clusterstate.State, specs []api.MigrationSpec) (demands []importDemand) {
	imports := map[api.ShardID]map[api.ShardID]slot.Set{} // By destination and source.
	for _, spec := range specs {
		imports[spec.Destination] = map[api.ShardID]slot.Set{}
	}
	for _, active := range state.ActiveMigrations {
		specs = append(specs, active.MigrationSpec)
	}
	for _, spec := range specs {
		if bySource := imports[spec.Destination]; bySource != nil {
			bySource[spec.Source] = bySource[spec.Source].Union(spec.Slots)
		}
	}
	for _, destination := range slices.Sorted(maps.Keys(imports)) {
		var demand importDemand
		var allSlots slot.Set
		for source, slots := range imports[destination] {
			demand.sources, allSlots = append(demand.sources, listSpaceQueries(state, source, slots)), allSlots.Union(slots)
		}
		demand.destination = listSpaceQueries(state, destination, allSlots)
		demands = append(demands, demand)
	}
	return demands
}

// listSpaceQueries returns a query for each live replica of a shard.
func listSpaceQueries(state *clusterstate.State, id api.ShardID, slots slot.Set) (queries []spaceQuery) {
	for _, address := range state.Shards[id].Replicas {
		if !state.Nodes[address].IsDown {
			queries = append(queries, spaceQuery{address, api.SpaceRequest{Shard: id, Slots: slots}})
		}
	}
	return queries
}

// measureSpace returns the answers to queries. A replica that does not answer has no entry.
func (l *leader) measureSpace(ctx context.Context, queries []spaceQuery) map[spaceQuery]*api.SpaceReport {
	ctx, cancel := context.WithTimeout(ctx, spaceCallTimeout)
	defer cancel()
	return concurrent.Collect(queries, maxConcurrentCalls, func(query spaceQuery) (api.SpaceReport, error) {
		return api.MeasureSpace.Call(ctx, l.config.Endpoint, query.address, query.SpaceRequest)
	})
}

// measureSpareBytes returns how much imports may add on each replica that answers, by peer address.
func (l *leader) measureSpareBytes(ctx context.Context) map[string]int64 {
	var queries []spaceQuery
	l.machine.read(func(state *clusterstate.State) {
		for id := range state.Shards {
			queries = append(queries, listSpaceQueries(state, id, slot.Set{})...)
		}
	})
	spareBytes := map[string]int64{}
	for query, report := range l.measureSpace(ctx, queries) {
		spareBytes[query.address] = max(report.SpareBytes, 0)
	}
	return spareBytes
}

func (d importDemand) checkSpace(reports map[spaceQuery]*api.SpaceReport) error {
	var totalBytes int64
	for _, queries := range d.sources {
		var largestBytes int64 // A replica that lags reports too little.
		for _, query := range queries {
			if report := reports[query]; report != nil {
				largestBytes = max(largestBytes, report.StoredBytes)
			}
		}
		totalBytes += largestBytes
	}
	for _, query := range d.destination {
		if report := reports[query]; report != nil {
			if requiredBytes := max(totalBytes-report.StoredBytes, 0); requiredBytes > report.SpareBytes {
				return clusterstate.Refusef("not enough disk space on replica %s of shard %d: the requested and the running imports need %d bytes, and %d are free above the disk reserve",
					query.address, query.Shard, requiredBytes, max(report.SpareBytes, 0))
			}
		}
	}
	return nil
}
