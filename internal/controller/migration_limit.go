package controller

import (
	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func checkMigrationCounts(state *clusterstate.State, specs []api.MigrationSpec) error {
	exportCounts, importCounts := map[api.ShardID]int{}, map[api.ShardID]int{}
	for _, active := range state.ActiveMigrations {
		exportCounts[active.Source]++
		importCounts[active.Destination]++
	}
	const advice = "move several ranges in one migration, or wait for the running ones"
	for _, spec := range specs {
		if exportCounts[spec.Source]++; exportCounts[spec.Source] > clusterstate.MaxShardMigrationCount {
			return clusterstate.Refusef("shard %d would be the source of more than %d migrations; %s", spec.Source, clusterstate.MaxShardMigrationCount, advice)
		}
		if importCounts[spec.Destination]++; importCounts[spec.Destination] > clusterstate.MaxShardMigrationCount+len(state.Shards) {
			return clusterstate.Refusef("shard %d would be the destination of more than %d migrations; %s", spec.Destination, clusterstate.MaxShardMigrationCount+len(state.Shards), advice)
		}
	}
	return nil
}
