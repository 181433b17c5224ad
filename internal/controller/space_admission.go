package controller

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const spaceCallTimeout = time.Second

// importDemand describes the requested and the running imports of one shard.
type importDemand struct {
	replicas      []string
	slotsBySource map[api.ShardID]slot.Set
}

// admitWithinSpace admits request unless its data cannot fit on a replica of a destination. A
// replica that does not answer refuses nothing, because the import itself stops at the reserve.
func (l *leader) admitWithinSpace(ctx context.Context, request api.AdmitRequest) ([]api.Migration, error) {
	l.admissionMutex.Lock()
	defer l.admissionMutex.Unlock()
	var demands map[api.ShardID]*importDemand
	var replicas map[api.ShardID][]string
	l.machine.read(func(state *clusterstate.State) {
		demands, replicas = collectImportDemands(state, request), listLiveReplicas(state)
	})
	if err := checkImportDemands(demands, l.measureSpace(ctx, demands, replicas)); err != nil {
		return nil, err
	}
	return l.admitMigrations(ctx, request)
}

// collectImportDemands returns nothing for a request that is invalid or already admitted.
func collectImportDemands(state *clusterstate.State, request api.AdmitRequest) map[api.ShardID]*importDemand {
	specs, err := clusterstate.Admit(request).SplitBySource(state)
	if _, isApplied := state.FindReceipt(request.RequestID); isApplied || err != nil {
		return nil
	}
	demands := map[api.ShardID]*importDemand{}
	for _, spec := range specs {
		demands[spec.Destination] = &importDemand{slices.Clone(state.Shards[spec.Destination].Replicas), map[api.ShardID]slot.Set{}}
	}
	for _, active := range state.ActiveMigrations {
		specs = append(specs, active.MigrationSpec)
	}
	for _, spec := range specs {
		if demand := demands[spec.Destination]; demand != nil {
			demand.slotsBySource[spec.Source] = demand.slotsBySource[spec.Source].Union(spec.Slots)
		}
	}
	return demands
}

// spaceReports holds the answers about the slots of one importDemand, by shard and peer address.
type spaceReports map[api.ShardID]map[string]api.SpaceReport

// measureSpace asks the replicas of each destination and of its sources in parallel.
func (l *leader) measureSpace(ctx context.Context, demands map[api.ShardID]*importDemand, replicas map[api.ShardID][]string) map[api.ShardID]spaceReports {
	ctx, cancel := context.WithTimeout(ctx, spaceCallTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentCalls)
	reports := map[api.ShardID]spaceReports{}
	for destination, demand := range demands {
		reports[destination] = spaceReports{}
		slotsByShard := map[api.ShardID]slot.Set{destination: {}}
		maps.Copy(slotsByShard, demand.slotsBySource)
		for _, slots := range demand.slotsBySource {
			slotsByShard[destination] = slotsByShard[destination].Union(slots)
		}
		for id, slots := range slotsByShard {
			answers := map[string]api.SpaceReport{}
			reports[destination][id] = answers
			for _, address := range replicas[id] {
				calls.Go(func() error {
					if report, err := api.MeasureSpace.Call(ctx, l.config.Endpoint, address, api.SpaceRequest{Shard: id, Slots: slots}); err == nil {
						mutex.Lock()
						defer mutex.Unlock()
						answers[address] = report
					}
					return nil
				})
			}
		}
	}
	_ = calls.Wait() // A failed call leaves its replica out.
	return reports
}

// measureSpareBytes returns how much imports may add on each replica that answers, by peer address.
func (l *leader) measureSpareBytes(ctx context.Context) map[string]int64 {
	var replicas map[api.ShardID][]string
	l.machine.read(func(state *clusterstate.State) { replicas = listLiveReplicas(state) })
	demands := map[api.ShardID]*importDemand{}
	for id := range replicas {
		demands[id] = &importDemand{}
	}
	spareBytes := map[string]int64{}
	for id, reports := range l.measureSpace(ctx, demands, replicas) {
		for address, report := range reports[id] {
			spareBytes[address] = max(report.SpareBytes, 0)
		}
	}
	return spareBytes
}

func listLiveReplicas(state *clusterstate.State) map[api.ShardID][]string {
	replicas := map[api.ShardID][]string{}
	for id, shard := range state.Shards {
		replicas[id] = slices.DeleteFunc(slices.Clone(shard.Replicas), func(address string) bool {
			node := state.Nodes[address]
			return node == nil || node.IsDown
		})
	}
	return replicas
}

func checkImportDemands(demands map[api.ShardID]*importDemand, reports map[api.ShardID]spaceReports) error {
	for _, destination := range slices.Sorted(maps.Keys(demands)) {
		var totalBytes int64
		for source := range demands[destination].slotsBySource {
			var largestBytes int64 // A replica that lags reports too little.
			for _, report := range reports[destination][source] {
				largestBytes = max(largestBytes, report.StoredBytes)
			}
			totalBytes += largestBytes
		}
		for _, address := range demands[destination].replicas {
			report, isKnown := reports[destination][destination][address]
			if requiredBytes := max(totalBytes-report.StoredBytes, 0); isKnown && requiredBytes > report.SpareBytes {
				return clusterstate.Refusef("not enough disk space on replica %s of shard %d: the requested and the running imports need %d bytes, and %d are free above the disk reserve",
					address, destination, requiredBytes, max(report.SpareBytes, 0))
			}
		}
	}
	return nil
}
