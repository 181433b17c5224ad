package controller

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/controller/placement"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func (p *replicaPlacer) addPlacementWarnings(w *warningList, state *clusterstate.State, controllers []api.ControllerStatus, now time.Time) {
	planner := state.NewPlanner()
	spares := listSpareIdentities(state, slices.Collect(maps.Keys(state.Nodes)))
	var waitingShards []string
	for _, shard := range state.ListShards() {
		if risk := planner.AssessRisk(planner.LocateAll(state.ListIdentities(shard.Replicas))); !risk.IsSafe() {
			w.add("shard %d has %s", shard.ID, risk.Describe("replicas"))
		}
		isDue := slices.ContainsFunc(shard.Replicas, func(address string) bool { return p.needsRepair(state, address, now) })
		if !isDue || state.Settings.RepairDelay == 0 || len(spares) == 0 || p.heartbeats.getLeaderReport(shard, now) == nil {
			continue
		}
		if replaced, _ := p.planRepair(state, planner, shard, spares, now); replaced == "" {
			waitingShards = append(waitingShards, fmt.Sprint(shard.ID))
		}
	}
	if len(waitingShards) > 0 {
		w.addVarying("waiting repairs", "the repair of shard %s waits for a spare outside the machines and zones of the other replicas",
			summarizeAddresses(waitingShards))
	}
	w.addControllerPlacement(planner.Domains, controllers)
}

// addControllerPlacement reports only what is certain, because a controller that is down reports no labels.
func (w *warningList) addControllerPlacement(domains *placement.Domains, controllers []api.ControllerStatus) {
	var locations []placement.Location
	for _, controller := range controllers {
		location := domains.Locate(api.NodeIdentity{PeerAddress: controller.Address, Machine: controller.Machine, Zone: controller.Zone})
		location.Machine, location.Zone = cmp.Or(location.Machine, controller.Address), cmp.Or(location.Zone, controller.Address)
		locations = append(locations, location)
	}
	if risk := domains.AssessRisk(locations); !risk.IsSafe() {
		w.add("the cluster has %s, whose failure would stop migrations and repairs", risk.Describe("controllers"))
	}
}
