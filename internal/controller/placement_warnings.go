package controller

import (
	"fmt"
	"time"

	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/controller/placement"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func (p *replicaPlacer) addPlacementWarnings(w *warningList, state *clusterstate.State, controllers []api.ControllerStatus, now time.Time) {
	domains, isRepairDue := state.NewDomains(), false
	for _, shard := range state.ListShards() {
		if risk := domains.AssessRisk(domains.LocateAll(state.ListIdentities(shard.Replicas))); !risk.IsSafe() {
			w.add("shard %d has %s", shard.ID, risk.Describe("replicas"))
		}
	}
	hasRunningSpare := false
	for _, node := range state.Nodes {
		isRepairDue, hasRunningSpare = isRepairDue || p.needsRepair(state, node, now), hasRunningSpare || node.IsSpare() && !node.IsDown
	}
	var waitingShards []string
	if isRepairDue && hasRunningSpare {
		for _, id := range placement.ListBlockedRepairs(p.describeCluster(state, now)) {
			waitingShards = append(waitingShards, fmt.Sprint(id))
		}
	}
	if len(waitingShards) > 0 {
		w.addVarying("waiting repairs", "the repair of shard %s waits for a spare with enough disk space "+
			"outside the machines and zones of the other replicas", summarizeAddresses(waitingShards))
	}
	w.addControllerPlacement(domains, controllers)
	addDrainWarnings(w, state, controllers)
}

// addControllerPlacement reports only what is certain, because a controller that is down reports no labels.
func (w *warningList) addControllerPlacement(domains *placement.Domains, controllers []api.ControllerStatus) {
	var identities []api.NodeIdentity
	for _, controller := range controllers {
		identities = append(identities, api.NodeIdentity{PeerAddress: controller.Address, Machine: controller.Machine, Zone: controller.Zone})
	}
	if risk := domains.IncludeControllers(identities).AssessRisk(domains.LocateAll(domains.LabelControllers(identities...))); !risk.IsSafe() {
		w.add("the cluster has %s, whose failure would stop migrations and repairs", risk.Describe("controllers"))
	}
}
