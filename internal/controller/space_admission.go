package controller

import (
	"cmp"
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
	// isRequested is false if all the imports are running already.
	isRequested bool
}

// admitWithinSpace admits request unless its data cannot fit on a replica of a destination. A
// replica that does not answer refuses nothing, because the import itself stops at the reserve.
func (m *migrationCoordinator) admitWithinSpace(ctx context.Context, request api.AdmitRequest) ([]api.Migration, error) {
	m.admissionMutex.Lock()
	defer m.admissionMutex.Unlock()
	demands, err := readState(m, func(state *clusterstate.State) ([]importDemand, error) {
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
	reports := m.measureSpace(ctx, queries)
	if err := checkSpace(demands, reports); err != nil {
		return nil, err
	}
	return m.admitMigrations(ctx, request)
}

func collectImportDemands(state *clusterstate.State, specs []api.MigrationSpec) (demands []importDemand) {
	imports := map[api.ShardID]map[api.ShardID]slot.Set{} // By destination and source.
	isRequested, isReceivingMachine := map[api.ShardID]bool{}, map[string]bool{}
	for _, spec := range specs {
		isRequested[spec.Destination] = true
		for _, address := range state.Shards[spec.Destination].Replicas {
			isReceivingMachine[state.Nodes[address].GetMachine()] = true
		}
	}
	for _, active := range state.ActiveMigrations {
		// The import of another shard may share a disk with a requested one.
		destination := state.Shards[active.Destination]
		if destination != nil && state.Shards[active.Source] != nil &&
			slices.ContainsFunc(destination.Replicas, func(address string) bool { return isReceivingMachine[state.Nodes[address].GetMachine()] }) {
			specs = append(specs, active.MigrationSpec)
		}
	}
	for _, spec := range specs {
		if imports[spec.Destination] == nil {
			imports[spec.Destination] = map[api.ShardID]slot.Set{}
		}
		imports[spec.Destination][spec.Source] = imports[spec.Destination][spec.Source].Union(spec.Slots)
	}
	for _, destination := range slices.Sorted(maps.Keys(imports)) {
		demand := importDemand{isRequested: isRequested[destination]}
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
func (m *migrationCoordinator) measureSpace(ctx context.Context, queries []spaceQuery) map[spaceQuery]*api.SpaceReport {
	ctx, cancel := context.WithTimeout(ctx, spaceCallTimeout)
	defer cancel()
	return concurrent.Collect(queries, maxConcurrentCalls, func(query spaceQuery) (api.SpaceReport, error) {
		return api.MeasureSpace.Call(ctx, m.config.Endpoint, query.address, query.SpaceRequest)
	})
}

// measureSpareBytes returns how much imports may add on each replica that answers, by peer address.
func (m *migrationCoordinator) measureSpareBytes(ctx context.Context) map[string]int64 {
	spareBytes := map[string]int64{}
	var queries []spaceQuery
	m.machine.read(func(state *clusterstate.State) {
		for id := range state.Shards {
			queries = append(queries, listSpaceQueries(state, id, slot.Set{})...)
		}
	})
	for query, report := range m.measureSpace(ctx, queries) {
		spareBytes[query.address] = max(report.SpareBytes, 0)
	}
	return spareBytes
}

func (d importDemand) sumSourceBytes(reports map[spaceQuery]*api.SpaceReport) (totalBytes int64) {
	for _, queries := range d.sources {
		var largestBytes int64 // A replica that lags reports too little.
		for _, query := range queries {
			if report := reports[query]; report != nil {
				largestBytes = max(largestBytes, report.StoredBytes)
			}
		}
		totalBytes += largestBytes
	}
	return totalBytes
}

// checkSpace adds up the imports of all replicas that share a file system.
func checkSpace(demands []importDemand, reports map[spaceQuery]*api.SpaceReport) error {
	requiredBytesByDisk := map[string]int64{}
	for _, demand := range demands {
		for _, query := range demand.destination {
			if report := reports[query]; report != nil {
				requiredBytesByDisk[cmp.Or(report.FileSystemID, query.address)] += max(demand.sumSourceBytes(reports)-report.StoredBytes, 0)
			}
		}
	}
	for _, demand := range demands {
		for _, query := range demand.destination {
			if report := reports[query]; report != nil && demand.isRequested {
				if requiredBytes := requiredBytesByDisk[cmp.Or(report.FileSystemID, query.address)]; requiredBytes > report.SpareBytes {
					return clusterstate.Refusef("not enough disk space on replica %s of shard %d: the requested and the running imports need %d bytes, and %d are free above the disk reserve",
						query.address, query.Shard, requiredBytes, max(report.SpareBytes, 0))
				}
			}
		}
	}
	return nil
}
