package controller

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/controller/addresslist"
	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/controller/health"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// controllerGroup observes the Raft group of the controllers, and replaces its members.
type controllerGroup struct {
	*term
	stops *stopCoordinator

	standbyMutex sync.Mutex
	// announcedAt maps the address of a standby to its last announcement.
	announcedAt map[string]time.Time
	// observedStandbys are those that have answered the last observation.
	observedStandbys map[string]clusterstate.Standby

	// observationMutex commits the observations in order.
	observationMutex sync.Mutex
	// observedAddresses are those that the last committed observation has asked.
	observedAddresses atomic.Pointer[[]string]

	// silentSince maps each of listSilentNewMembers to the first check that has found it. Only replaceDueControllers uses it.
	silentSince map[string]time.Time

	// replacementMutex serializes the replacements, and guards replacedAt.
	replacementMutex sync.Mutex
	replacedAt       time.Time
}

func (g *controllerGroup) listMembersAndStandbys() []string {
	return addresslist.Merge(listMemberAddresses(g.replica.GetStatus()), g.listStandbys())
}

// commitLabels returns once this leader has committed the labels of each member and standby that answers.
func (g *controllerGroup) commitLabels(ctx context.Context) error {
	isObserved := func() bool {
		observed := *g.observedAddresses.Load()
		return !slices.ContainsFunc(g.listMembersAndStandbys(), func(address string) bool { return !slices.Contains(observed, address) })
	}
	if isObserved() {
		return nil
	}
	g.observationMutex.Lock()
	defer g.observationMutex.Unlock()
	if isObserved() {
		return nil
	}
	return g.commitObservation(ctx)
}

// observeControllers does for the members and standbys what heartbeats do for nodes, and records this leader's election.
func (g *controllerGroup) observeControllers(ctx context.Context) error {
	g.observationMutex.Lock()
	defer g.observationMutex.Unlock()
	return g.commitObservation(ctx)
}

func (g *controllerGroup) commitObservation(ctx context.Context) error {
	addresses := g.listMembersAndStandbys()
	answers := health.AskMembers(ctx, g.config.Endpoint, addresses, api.HealthRequest{})
	if ctx.Err() != nil {
		return ctx.Err()
	}
	members, memberAnswers := listMemberAddresses(g.replica.GetStatus()), maps.Clone(answers)
	var standbys []api.ControllerStatus
	observedStandbys := map[string]clusterstate.Standby{}
	for _, address := range addresses {
		if !slices.Contains(members, address) && answers[address] != nil {
			standbys = append(standbys, api.ControllerStatus{Address: address})
			observedStandbys[address] = g.describeStandby(address, answers[address])
			delete(memberAnswers, address)
		}
	}
	g.standbyMutex.Lock()
	g.observedStandbys = observedStandbys
	g.standbyMutex.Unlock()
	g.controllerHealth.Store(&memberAnswers)
	if g.staleness.Load() != nil {
		return nil
	}
	var observed []clusterstate.Controller
	for _, status := range append(g.listControllers(), standbys...) {
		controller := clusterstate.Controller{Address: status.Address, IsDown: status.IsDown}
		if answer := answers[status.Address]; answer != nil {
			controller.ProcessIdentity = answer.Process.ProcessIdentity
			controller.Machine, controller.Zone = answer.Process.Machine, answer.Process.Zone
		}
		if status.IsLeader {
			controller.LeaderTerm = g.leaderTerm.GetTerm()
		}
		observed = append(observed, controller)
	}
	g.machine.read(func(state *clusterstate.State) {
		observed = slices.DeleteFunc(observed, func(controller clusterstate.Controller) bool { return !state.IsNewObservation(controller) })
	})
	if len(observed) > 0 {
		if err := g.commitIdempotent(ctx, clusterstate.Observe{Controllers: observed}); err != nil {
			return err
		}
	}
	g.observedAddresses.Store(&addresses)
	return nil
}

// listControllers includes a controller that the Raft group has removed while it rejoins, and a member that the configuration omits.
func (g *controllerGroup) listControllers() (controllers []api.ControllerStatus) {
	group, answers := g.replica.GetStatus(), *g.controllerHealth.Load()
	for _, address := range listMemberAddresses(group) {
		status := api.ControllerStatus{Address: address, IsLeader: address == g.config.Endpoint.GetAddress(), IsDown: true}
		status.IsRetiring = !slices.Contains(group.Addresses, address)
		for _, member := range group.Members {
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

// recordLeaderlessTime explains a gap in the history that is longer than an election. This leader may have been down meanwhile.
func (g *controllerGroup) recordLeaderlessTime(ctx context.Context) {
	durations := concurrent.Map(listMemberAddresses(g.replica.GetStatus()), maxConcurrentCalls, func(address string) time.Duration {
		ctx, cancel := context.WithTimeout(ctx, failureCheckInterval)
		defer cancel()
		duration, _ := api.GetLeaderlessTime.Call(ctx, g.config.Endpoint, address, api.Empty{}) // An error leaves 0.
		return duration
	})
	// A longer time may be that of a controller that was cut off alone.
	durations = slices.DeleteFunc(durations, func(duration time.Duration) bool { return duration == 0 })
	if len(durations) == 0 || slices.Min(durations) < nodeTimeout/2 {
		return
	}
	duration := slices.Min(durations).Round(time.Second)
	message := fmt.Sprintf("the controllers had no leader for about %v; failures of that time are missing, or have a later time", duration)
	if err := g.commitIdempotent(ctx, clusterstate.Observe{Events: []api.Event{{Kind: api.EventOutage, Message: message}}}); err != nil {
		g.config.Logger.Warn(message, "error", err)
	}
}

func (g *controllerGroup) announceLeadership(context.Context) error {
	var silentControllers []string
	for _, controller := range g.listControllers() {
		if controller.IsDown {
			silentControllers = append(silentControllers, controller.Address)
		}
	}
	g.changedAddresses.Store(new(g.listChangedAddresses()))
	g.sessions.announceLeadership(g.leaderTerm.GetTerm(), silentControllers)
	return nil
}
