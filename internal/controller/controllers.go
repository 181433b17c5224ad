package controller

import (
	"context"
	"slices"

	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/controller/health"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// observeControllers does for the controllers what heartbeats do for nodes, and records this leader's election.
func (l *leader) observeControllers(ctx context.Context) error {
	answers := health.AskMembers(ctx, l.config.Endpoint, l.config.Controllers, api.HealthRequest{})
	l.controllerHealth.Store(&answers)
	if l.staleness.Load() != nil {
		return nil
	}
	var observed []clusterstate.Controller
	for _, status := range l.listControllers() {
		controller := clusterstate.Controller{Address: status.Address, IsDown: status.IsDown}
		if answer := answers[status.Address]; answer != nil {
			controller.ProcessIdentity = answer.Process.ProcessIdentity
		}
		if status.IsLeader {
			controller.LeaderTerm = l.leaderTerm.GetTerm()
		}
		observed = append(observed, controller)
	}
	l.machine.read(func(state *clusterstate.State) {
		observed = slices.DeleteFunc(observed, func(controller clusterstate.Controller) bool { return !state.IsNewObservation(controller) })
	})
	if len(observed) == 0 {
		return nil
	}
	return l.commitIdempotent(ctx, clusterstate.Observe{Controllers: observed})
}

// listControllers includes a controller that the Raft group has removed while it rejoins, and a member that the configuration omits.
func (l *leader) listControllers() (controllers []api.ControllerStatus) {
	members, answers := l.replica.GetStatus().Members, *l.controllerHealth.Load()
	addresses := slices.Clone(l.config.Controllers)
	for _, member := range members {
		if !slices.Contains(addresses, member.Address) {
			addresses = append(addresses, member.Address)
		}
	}
	for _, address := range addresses {
		status := api.ControllerStatus{Address: address, IsLeader: address == l.config.Endpoint.GetAddress(), IsDown: true}
		for _, member := range members {
			if member.Address == address {
				status.IsVoter, status.IsDown = member.IsVoter, !member.IsActive && !status.IsLeader
			}
		}
		if answer := answers[address]; answer != nil {
			status.Version, status.StatusPageURL = answer.Process.Version, answer.Process.StatusPageURL
			status.Machine, status.Zone = answer.Process.Machine, answer.Process.Zone
		}
		controllers = append(controllers, status)
	}
	return controllers
}
