package controller

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/controller/addresslist"
	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/controller/health"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	// minReplacementInterval lets every running node learn one group from a heartbeat's reply before the next change.
	minReplacementInterval = api.FollowerHeartbeatInterval + 2*heartbeatMargin
	membershipPollInterval = 50 * time.Millisecond
	// maxStandbyCount bounds the announcements that a leader keeps.
	maxStandbyCount = 64
)

func (g *controllerGroup) listAddresses(ctx context.Context, _ api.Empty) ([]string, error) {
	if _, err := queryState(ctx, g, func(*clusterstate.State) (api.Empty, error) { return api.Empty{}, nil }); err != nil {
		return nil, err
	}
	return listMemberAddresses(g.replica.GetStatus()), nil
}

func (g *controllerGroup) receiveAnnouncement(ctx context.Context, address string) ([]string, error) {
	g.standbyMutex.Lock()
	maps.DeleteFunc(g.announcedAt, func(_ string, announcedAt time.Time) bool { return time.Since(announcedAt) > nodeTimeout })
	if len(g.announcedAt) < maxStandbyCount {
		g.announcedAt[address] = time.Now()
	}
	g.standbyMutex.Unlock()
	return g.listAddresses(ctx, api.Empty{})
}

// listStandbys returns the recently announced controllers outside the group, including retired ones.
func (g *controllerGroup) listStandbys() []string {
	members := g.replica.GetStatus().Addresses
	g.standbyMutex.Lock()
	defer g.standbyMutex.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(g.announcedAt)), func(address string) bool {
		return time.Since(g.announcedAt[address]) > nodeTimeout || slices.Contains(members, address)
	})
}

// probeStandbys returns the standbys that answer and can join.
func (g *controllerGroup) probeStandbys(ctx context.Context) (standbys []clusterstate.Standby) {
	addresses := g.listStandbys()
	answers := health.AskMembers(ctx, g.config.Endpoint, addresses, api.HealthRequest{})
	for _, address := range addresses {
		if answer := answers[address]; answer != nil && answer.Process.SupportedVersion >= g.replica.GetClusterVersion() {
			standbys = append(standbys, g.describeStandby(address, answer))
		}
	}
	return standbys
}

// describeStandby takes no controller for empty that has yet to leave the group.
func (g *controllerGroup) describeStandby(address string, answer *api.MemberHealth) clusterstate.Standby {
	return clusterstate.Standby{
		NodeIdentity: api.NodeIdentity{PeerAddress: address, Machine: answer.Process.Machine, Zone: answer.Process.Zone},
		IsEmpty:      answer.AppliedIndex == 0 && len(answer.Members) == 0 && !slices.Contains(listMemberAddresses(g.replica.GetStatus()), address),
	}
}

// getObservedStandby returns the zero value of all but the address if the last observation has no answer of the standby.
func (g *controllerGroup) getObservedStandby(address string) clusterstate.Standby {
	g.standbyMutex.Lock()
	defer g.standbyMutex.Unlock()
	standby := g.observedStandbys[address]
	standby.PeerAddress = address
	return standby
}

func (g *controllerGroup) replaceController(ctx context.Context, request api.ReplaceControllerRequest) (api.ControllerReplacement, error) {
	g.replacementMutex.Lock()
	defer g.replacementMutex.Unlock()
	// A new leader also needs this time to hear from the standbys and the nodes.
	err := clock.Sleep(ctx, minReplacementInterval-time.Since(cmp.Or(g.replacedAt, g.startedAt)))
	if err != nil {
		return api.ControllerReplacement{}, err
	}
	g.waitForStandby(ctx, request)
	if err := g.commitLabels(ctx); err != nil {
		return api.ControllerReplacement{}, err
	}
	standbys := g.probeStandbys(ctx)
	g.stops.reservationMutex.Lock()
	defer g.stops.reservationMutex.Unlock()
	status := g.replica.GetStatus()
	replacement, err := queryState(ctx, g, func(state *clusterstate.State) (api.ControllerReplacement, error) {
		return g.planReplacement(state, status, standbys, request)
	})
	if err != nil || request.IsDryRun || slices.Equal(replacement.Addresses, status.Addresses) {
		return replacement, err
	}
	err = g.commitIdempotent(ctx, clusterstate.RetireController{Controller: replacement.Controller, Standby: replacement.Standby})
	if err != nil {
		return replacement, err
	}
	defer func() { g.replacedAt = time.Now() }()
	return replacement, g.commitAddresses(replacement.Addresses)
}

// waitForStandby gives a controller that has just been started the time for its first announcement.
func (g *controllerGroup) waitForStandby(ctx context.Context, request api.ReplaceControllerRequest) {
	ctx, cancel := context.WithTimeout(ctx, announcementInterval+heartbeatMargin)
	defer cancel()
	isAwaited := func() bool {
		standbys := g.listStandbys()
		return len(standbys) == 0 || request.Standby != "" && !slices.Contains(standbys, request.Standby)
	}
	for slices.Contains(g.replica.GetStatus().Addresses, request.Controller) && isAwaited() {
		if clock.Sleep(ctx, membershipPollInterval) != nil {
			return
		}
	}
}

// commitAddresses outlasts the caller's request, because the next replacement must start from its result.
func (g *controllerGroup) commitAddresses(addresses []string) error {
	for !slices.Equal(g.replica.GetStatus().Addresses, addresses) {
		ctx, cancel := context.WithTimeout(g.leaderTerm.Context(), membershipPollInterval)
		err := g.replica.SetMembers(ctx, addresses)
		cancel()
		if err != nil && !errors.Is(err, context.DeadlineExceeded) {
			return transport.Errorf(transport.CodeUnavailable, "the controllers could not commit the addresses %v: %v", addresses, err)
		}
	}
	return nil
}

// planReplacement returns the current addresses if request repeats one that has been committed.
func (g *controllerGroup) planReplacement(
	state *clusterstate.State, status replica.Status, standbys []clusterstate.Standby, request api.ReplaceControllerRequest,
) (api.ControllerReplacement, error) {
	successor := state.RetiredControllers[request.Controller]
	if !slices.Contains(status.Addresses, request.Controller) {
		if !slices.Contains(status.Addresses, successor) || cmp.Or(request.Standby, successor) != successor {
			return api.ControllerReplacement{}, clusterstate.Refusef("%q is not among the controllers %v", request.Controller, status.Addresses)
		}
		return api.ControllerReplacement{Controller: request.Controller, Standby: successor, Addresses: status.Addresses}, nil
	}
	if err := checkOtherControllers(status, request.Controller); err != nil {
		return api.ControllerReplacement{}, err
	}
	return state.PlaceController(status.Addresses, standbys, request, time.Now())
}

// checkOtherControllers permits one change at a time, and the replacement of a controller without an active vote at any time.
func checkOtherControllers(status replica.Status, replaced string) error {
	if !isActiveVoter(status, replaced) {
		return nil
	}
	for _, address := range listMemberAddresses(status) {
		if !slices.Contains(status.Addresses, address) {
			return clusterstate.Refusef("the controllers are still replacing %s", address)
		} else if !isActiveVoter(status, address) {
			return clusterstate.Refusef("controller %s is down or has no vote yet; replace it before a running one", address)
		}
	}
	return nil
}

// listSilentNewMembers maps each controller that a replacement has chosen, and that neither votes nor answers, to the voter that it replaces.
func listSilentNewMembers(state *clusterstate.State, group replica.Status) map[string]string {
	replacedByAddress := map[string]string{}
	for _, member := range group.Members {
		// The successor may have been replaced too.
		successor := member.Address
		for range len(state.RetiredControllers) {
			if !slices.Contains(group.Addresses, successor) {
				successor = state.RetiredControllers[successor]
			}
		}
		isPresent := slices.ContainsFunc(group.Members, func(m replica.MemberStatus) bool { return m.Address == successor && (m.IsVoter || m.IsActive) })
		if successor != member.Address && member.IsVoter && slices.Contains(group.Addresses, successor) && !isPresent {
			replacedByAddress[successor] = member.Address
		}
	}
	return replacedByAddress
}

// listOverdueReplacements returns a request for each of listSilentNewMembers that has been so for the repair delay.
func (g *controllerGroup) listOverdueReplacements(state *clusterstate.State, group replica.Status, now time.Time) (requests []api.ReplaceControllerRequest) {
	previous, delay := g.silentSince, state.Settings.RepairDelay
	g.silentSince = map[string]time.Time{}
	for _, address := range slices.Sorted(maps.Keys(listSilentNewMembers(state, group))) {
		g.silentSince[address] = cmp.Or(previous[address], now)
		if delay > 0 && now.Sub(g.silentSince[address]) > max(delay, nodeTimeout) {
			requests = append(requests, api.ReplaceControllerRequest{Controller: address})
		}
	}
	return requests
}

// replaceDueControllers replaces a controller that a drain covers, that the configuration of all others omits, or that blocks a replacement.
func (g *controllerGroup) replaceDueControllers(ctx context.Context) error {
	group := g.replica.GetStatus()
	var requests []api.ReplaceControllerRequest
	g.machine.read(func(state *clusterstate.State) {
		requests = slices.Concat(
			listConfiguredReplacements(state, group.Addresses, *g.controllerHealth.Load()), g.listOverdueReplacements(state, group, time.Now()),
			listDrainReplacements(state, group),
		)
	})
	if len(g.listStandbys()) == 0 {
		return nil
	}
	for _, request := range requests {
		// The status or the placement report explains a refusal.
		if _, err := g.replaceController(ctx, request); !transport.HasCode(err, api.CodeRefused) {
			return err
		}
	}
	return nil
}

// listConfiguredReplacements returns the changes toward the --controllers with which all running members have been started. Outdated
// configurations agree too, so it never adds a retired controller.
func listConfiguredReplacements(state *clusterstate.State, addresses []string, answers health.Answers) (requests []api.ReplaceControllerRequest) {
	var configured, omitted []string
	for _, address := range addresses {
		switch answer := answers[address]; {
		case answer == nil:
			omitted = append(omitted, address)
		case configured != nil && !addresslist.AreEqual(configured, answer.Process.Controllers):
			return nil
		default:
			configured = answer.Process.Controllers
		}
	}
	added := slices.DeleteFunc(slices.Clone(configured), func(address string) bool {
		return slices.Contains(addresses, address) || state.RetiredControllers[address] != ""
	})
	if len(configured) != len(addresses) || len(added) != len(omitted) {
		return nil
	}
	for index, address := range omitted {
		requests = append(requests, api.ReplaceControllerRequest{Controller: address, Standby: added[index], AllowsUnsafePlacement: true})
	}
	return requests
}

// listDrainReplacements returns a request for each controller that a drain covers, those without an active vote first.
func listDrainReplacements(state *clusterstate.State, group replica.Status) (requests []api.ReplaceControllerRequest) {
	if len(state.Drains) == 0 {
		return nil
	}
	domains := state.NewDomains()
	for _, isActive := range []bool{false, true} {
		for _, address := range group.Addresses {
			drain, isDraining := state.FindDrain(domains, state.GetControllerIdentity(address))
			if isDraining && isActiveVoter(group, address) == isActive {
				requests = append(requests, api.ReplaceControllerRequest{Controller: address, AllowsUnsafePlacement: drain.AllowsUnsafePlacement})
			}
		}
	}
	return requests
}

func isActiveVoter(group replica.Status, address string) bool {
	return slices.ContainsFunc(group.Members, func(m replica.MemberStatus) bool { return m.Address == address && m.IsVoter && m.IsActive })
}
