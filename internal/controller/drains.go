package controller

import (
	"context"
	"slices"

	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// machineOperator serves the requests that name machines and zones. replicaMover and controllerGroup act on their results.
type machineOperator struct {
	*term
	mover *replicaMover
	group *controllerGroup
}

// selection holds the processes in some failure domains.
type selection struct {
	nodes, controllers []string
}

// listControllerIdentities takes the result of listMemberAddresses.
func listControllerIdentities(state *clusterstate.State, addresses []string) (controllers []api.NodeIdentity) {
	for _, address := range addresses {
		controllers = append(controllers, state.GetControllerIdentity(address))
	}
	return controllers
}

func selectDomains(state *clusterstate.State, controllers []string, selected ...api.FailureDomain) (result selection) {
	domains := state.NewDomains()
	isSelected := func(process api.NodeIdentity) bool {
		return slices.ContainsFunc(selected, func(domain api.FailureDomain) bool { return domains.ContainsProcess(domain, process) })
	}
	for address, node := range state.Nodes {
		if isSelected(node.NodeIdentity) {
			result.nodes = append(result.nodes, address)
		}
	}
	slices.Sort(result.nodes)
	for _, controller := range listControllerIdentities(state, controllers) {
		if isSelected(controller) {
			result.controllers = append(result.controllers, controller.PeerAddress)
		}
	}
	return result
}

// commitRequest normalizes and checks the domains of request. Unless that is a dry run, it commits the result of buildCommand.
func (o *machineOperator) commitRequest(
	ctx context.Context, request *api.MachinesRequest, buildCommand func(state *clusterstate.State, controllers []string) (clusterstate.Command, error),
) (createdIDs []uint64, err error) {
	var domains []api.FailureDomain
	for _, domain := range request.Domains {
		if domain.Name = api.NormalizeLabel(domain.Name); !slices.Contains(domains, domain) {
			domains = append(domains, domain)
		}
	}
	request.Domains = domains
	if err := o.group.commitLabels(ctx); err != nil {
		return nil, err
	}
	// The mutex also keeps a spare that was chosen before a drain from being committed after it.
	o.mover.stops.reservationMutex.Lock()
	defer o.mover.stops.reservationMutex.Unlock()
	controllers := listMemberAddresses(o.replica.GetStatus())
	command, err := queryState(ctx, o, func(state *clusterstate.State) (clusterstate.Command, error) {
		if ids, isApplied := state.FindReceipt(request.RequestID); isApplied {
			createdIDs = ids
			return nil, nil
		}
		if err := checkDomains(state, controllers, domains); err != nil {
			return nil, err
		}
		return buildCommand(state, controllers)
	})
	if err != nil || command == nil || request.IsDryRun {
		return createdIDs, err
	}
	return o.commit(ctx, request.RequestID, command)
}

func checkDomains(state *clusterstate.State, controllers []string, domains []api.FailureDomain) error {
	if len(domains) == 0 {
		return clusterstate.Refusef("the request names no machine and no zone")
	}
	for _, domain := range domains {
		isDraining := slices.ContainsFunc(state.Drains, func(drain clusterstate.Drain) bool { return drain.FailureDomain == domain })
		if selected := selectDomains(state, controllers, domain); len(selected.nodes)+len(selected.controllers) == 0 && !isDraining {
			return clusterstate.Refusef("no node or controller is in %s %q; see 'slotkv machine list'", domain.Kind, domain.Name)
		}
	}
	return nil
}

func (o *machineOperator) drainMachines(ctx context.Context, request api.MachinesRequest) (api.PlacementReport, error) {
	addDrains := func(state *clusterstate.State) []clusterstate.Drain {
		drains := clusterstate.ExcludeDrains(state.Drains, request.Domains)
		for _, domain := range request.Domains {
			drains = append(drains, clusterstate.Drain{FailureDomain: domain, AllowsUnsafePlacement: request.AllowsUnsafePlacement})
		}
		return drains
	}
	_, err := o.commitRequest(ctx, &request, func(state *clusterstate.State, _ []string) (clusterstate.Command, error) {
		return clusterstate.SetDrains{Drains: addDrains(state)}, nil
	})
	if err != nil {
		return api.PlacementReport{}, err
	}
	return o.buildReport(ctx, func(assumed *clusterstate.State) { assumed.Drains = addDrains(assumed) })
}

func (o *machineOperator) undrainMachines(ctx context.Context, request api.MachinesRequest) (api.Empty, error) {
	_, err := o.commitRequest(ctx, &request, func(state *clusterstate.State, _ []string) (clusterstate.Command, error) {
		command := clusterstate.SetDrains{
			Drains: clusterstate.ExcludeDrains(state.Drains, request.Domains), UnvacatedNodes: selectDomains(state, nil, request.Domains...).nodes,
		}
		for _, drain := range command.Drains {
			covered := selectDomains(state, nil, drain.FailureDomain).nodes
			isCovered := func(address string) bool { return slices.Contains(covered, address) }
			if len(command.Drains) == len(state.Drains) && slices.ContainsFunc(command.UnvacatedNodes, isCovered) {
				return nil, clusterstate.Refusef("the drain was started for %s; undrain that", drain)
			}
		}
		return command, nil
	})
	return api.Empty{}, err
}

func (o *machineOperator) forgetMachines(ctx context.Context, request api.MachinesRequest) (nodeCount int, err error) {
	counts, err := o.commitRequest(ctx, &request, func(state *clusterstate.State, controllers []string) (clusterstate.Command, error) {
		selected := selectDomains(state, controllers, request.Domains...)
		command := clusterstate.ForgetMachines{Domains: request.Domains, Nodes: selected.nodes}
		// A drain ends with its last process, so a machine that is added under the same name is a new one.
		command.Drains = slices.DeleteFunc(slices.Clone(state.Drains), func(drain clusterstate.Drain) bool {
			covered := selectDomains(state, controllers, drain.FailureDomain)
			isKept := func(address string) bool { return !slices.Contains(selected.nodes, address) }
			return len(covered.controllers) == 0 && !slices.ContainsFunc(covered.nodes, isKept)
		})
		nodeCount = len(selected.nodes)
		err := command.Validate(state)
		if err == nil && len(selected.controllers) > 0 {
			err = clusterstate.Refusef("controller %s is still a member; run 'slotkv controller replace' first", selected.controllers[0])
		}
		return command, err
	})
	if len(counts) > 0 {
		nodeCount = int(counts[0])
	}
	return nodeCount, err
}

func (o *machineOperator) balanceReplicas(ctx context.Context, request api.BalanceRequest) (api.PlacementReport, error) {
	var err error
	if !request.IsDryRun {
		_, err = o.commit(ctx, request.RequestID, clusterstate.RequestBalance{IsRequested: !request.IsCancellation})
	}
	if err != nil {
		return api.PlacementReport{}, err
	}
	return o.buildReport(ctx, func(assumed *clusterstate.State) { assumed.IsBalanceRequested = !request.IsCancellation })
}

// addDrainWarnings reminds the operator of each drain, because its spares are not used.
func addDrainWarnings(w *warningList, state *clusterstate.State, controllers []api.ControllerStatus) {
	var addresses []string
	for _, controller := range controllers {
		addresses = append(addresses, controller.Address)
	}
	for _, drain := range describeDrains(state, addresses) {
		if drain.CountMembers() > 0 {
			w.addVarying(drain.String()+" is draining", "%s is draining, and still has %d replicas and %d controllers; see 'slotkv machine list'",
				drain, drain.ReplicaCount, drain.ControllerCount)
		} else {
			w.add("%s is drained; stop it and run 'slotkv machine forget', or run 'slotkv machine undrain'", drain)
		}
	}
}
