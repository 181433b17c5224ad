package controller

import (
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/controller/health"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// stopCoordinator decides whether processes may stop, and reserves their stops.
type stopCoordinator struct {
	*term
	group *controllerGroup
	// reservationMutex makes each reservation of a stop count the earlier ones, and orders it with each choice of spares and standbys.
	reservationMutex sync.Mutex
	// stopGrantedAt maps a peer address to its last reservation in this term. reservationMutex guards it.
	stopGrantedAt map[string]time.Time
}

func (s *stopCoordinator) checkStop(ctx context.Context, request api.StopRequest) (api.StopVerdict, error) {
	return s.findStopObstacles(ctx, api.ReserveStopRequest{StopRequest: request})
}

// findStopObstacles uses no heartbeat, because the newest one may be seconds old. request.Duration is 0 for a query.
func (s *stopCoordinator) findStopObstacles(ctx context.Context, request api.ReserveStopRequest) (verdict api.StopVerdict, err error) {
	if err := s.staleness.Load().newError(); err != nil {
		return verdict, err
	}
	if len(request.Machines) > 0 {
		if err := s.group.commitLabels(ctx); err != nil {
			return verdict, err
		}
	}
	controllers, standbys := s.replica.GetStatus(), s.group.listStandbys()
	groups, err := queryState(ctx, s, func(state *clusterstate.State) ([]health.Group, error) {
		selected, err := selectProcesses(state, listMemberAddresses(controllers), standbys, request.StopRequest)
		verdict.Processes = slices.Sorted(maps.Values(selected))
		return listAffectedGroups(state, controllers, selected, request, time.Now()), err
	})
	if err != nil {
		return verdict, err
	}
	ask := func(addresses []string, request api.HealthRequest) health.Answers {
		return health.AskMembers(ctx, s.config.Endpoint, addresses, request)
	}
	obstacles, isPermanent := make([]string, len(groups)), make([]bool, len(groups))
	var checks errgroup.Group
	checks.SetLimit(maxConcurrentCalls)
	for index, group := range groups {
		checks.Go(func() error {
			obstacles[index], isPermanent[index] = group.FindObstacle(ask)
			return ctx.Err()
		})
	}
	err = checks.Wait()
	verdict.Obstacles = slices.DeleteFunc(obstacles, func(obstacle string) bool { return obstacle == "" })
	verdict.IsPermanent = slices.Contains(isPermanent, true)
	return verdict, err
}

// selectProcesses maps the peer address of each process in request to the address that the status shows.
func selectProcesses(state *clusterstate.State, controllers, standbys []string, request api.StopRequest) (map[string]string, error) {
	selected, allControllers := map[string]string{}, slices.Concat(controllers, standbys)
	for _, address := range request.Addresses {
		if node, err := state.FindNode(address); err == nil {
			selected[node.PeerAddress] = node.ClientAddress
		} else if slices.Contains(allControllers, address) {
			selected[address] = address
		} else {
			return nil, clusterstate.Refusef("no node or controller has the address %q", address)
		}
	}
	for _, machine := range request.Machines {
		processes := listMachineProcesses(state, controllers, machine)
		// A standby does not affect which members belong to the machine.
		withStandbys := listMachineProcesses(state, allControllers, machine)
		maps.DeleteFunc(withStandbys, func(address, _ string) bool { return !slices.Contains(standbys, address) })
		maps.Copy(processes, withStandbys)
		for _, address := range allControllers {
			if label := state.GetControllerIdentity(address).Machine; label != "" && api.NormalizeLabel(label) == api.NormalizeLabel(machine) {
				processes[address] = address
			}
		}
		if len(processes) == 0 {
			return nil, clusterstate.Refusef("no node or controller has the machine label or host %q", machine)
		}
		maps.Copy(selected, processes)
	}
	if len(selected) == 0 {
		return nil, clusterstate.Refusef("the request names no machine and no address")
	}
	return selected, nil
}

// listMachineProcesses resolves a machine label or host. A process without a label, such as a controller,
// belongs to every machine that has a node on its host. The exception is a host that simulates several
// machines: it has nodes outside the machine and several controllers, or another label and the only controller.
func listMachineProcesses(state *clusterstate.State, controllers []string, machine string) map[string]string {
	processes := map[string]string{}
	ownHosts, otherHosts, otherLabelHosts := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, node := range state.Nodes {
		hosts, nodeHosts := otherHosts, []string{getHost(node.PeerAddress), getHost(node.ClientAddress)}
		if node.Machine != "" && node.GetMachine() == api.NormalizeLabel(machine) || slices.Contains(nodeHosts, strings.ToLower(machine)) {
			hosts, processes[node.PeerAddress] = ownHosts, node.ClientAddress
		} else if node.Machine != "" {
			otherLabelHosts[nodeHosts[0]] = true
		}
		hosts[nodeHosts[0]], hosts[nodeHosts[1]] = true, true
	}
	controllerCounts := map[string]int{}
	for _, address := range controllers {
		controllerCounts[getHost(address)]++
	}
	isMachineHost := func(host string) bool {
		isSimulated := otherHosts[host] && controllerCounts[host] > 1 || otherLabelHosts[host] && controllerCounts[host] == len(controllers)
		return ownHosts[host] && !isSimulated
	}
	for _, node := range state.Nodes {
		if node.Machine == "" && isMachineHost(getHost(node.PeerAddress)) {
			processes[node.PeerAddress] = node.ClientAddress
		}
	}
	for _, address := range controllers {
		if host := getHost(address); strings.EqualFold(host, machine) || isMachineHost(host) {
			processes[address] = address
		}
	}
	return processes
}

func getHost(address string) string {
	host, _, _ := net.SplitHostPort(address) // Processes advertise only valid addresses.
	return strings.ToLower(host)
}

func listAffectedGroups(state *clusterstate.State, controllers replica.Status, selected map[string]string, request api.ReserveStopRequest, now time.Time) (groups []health.Group) {
	addGroup := func(name string, size int, members, retiring []string) {
		group := health.Group{Name: name, Size: size, Names: map[string]string{}, IsStopping: map[string]bool{}, IsReserved: map[string]bool{}}
		group.IsReserving, group.IsRetiring = request.Duration > 0, map[string]bool{}
		for _, address := range members {
			group.IsRetiring[address] = slices.Contains(retiring, address)
			group.IsReserved[address] = state.IsStopReserved(address, now) && !state.IsStopHolder(address, request.HolderID)
			if group.Names[address] = state.NameNode(address); selected[address] != "" {
				group.IsStopping[address] = true
			}
		}
		if len(group.IsStopping) > 0 {
			groups = append(groups, group)
		}
	}
	members := listMemberAddresses(controllers)
	retiring := slices.DeleteFunc(slices.Clone(members), func(address string) bool { return slices.Contains(controllers.Addresses, address) })
	addGroup("the group of controllers", len(controllers.Addresses), members, retiring)
	for _, shard := range state.ListShards() {
		addGroup(fmt.Sprint("shard ", shard.ID), api.ReplicaCount, shard.ListPeers(), shard.Retiring)
	}
	return groups
}
