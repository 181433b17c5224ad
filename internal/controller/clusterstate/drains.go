package clusterstate

import (
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/controller/placement"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// No apply reads a drain, because the leader chooses the spares.

// Drain marks a machine or zone that all members of Raft groups leave. It also covers the processes that start there later.
type Drain struct {
	api.FailureDomain
	// AllowsUnsafePlacement is that of api.MachinesRequest.
	AllowsUnsafePlacement bool `json:"allows_unsafe_placement,omitempty"`
}

// SetDrains replaces State.Drains.
type SetDrains struct {
	Drains []Drain `json:"drains"`
	// UnvacatedNodes are the peer addresses of nodes that lose Node.IsVacated.
	UnvacatedNodes []string `json:"unvacated_nodes,omitempty"`
}

func (c SetDrains) apply(s *State, _ time.Time) ([]uint64, error) {
	for _, drain := range ExcludeDrains(c.Drains, listDomains(s.Drains)) {
		s.recordEvent(api.EventMembership, nil, "%s starts to drain", drain)
	}
	for _, drain := range ExcludeDrains(s.Drains, listDomains(c.Drains)) {
		s.recordEvent(api.EventMembership, nil, "%s accepts replicas again", drain)
	}
	s.Drains = c.Drains
	for _, address := range c.UnvacatedNodes {
		if node := s.Nodes[address]; node != nil {
			node.IsVacated = false
		}
	}
	return nil, nil
}

func listDomains(drains []Drain) (domains []api.FailureDomain) {
	for _, drain := range drains {
		domains = append(domains, drain.FailureDomain)
	}
	return domains
}

// ExcludeDrains returns a copy of drains without those of domains.
func ExcludeDrains(drains []Drain, domains []api.FailureDomain) []Drain {
	return slices.DeleteFunc(slices.Clone(drains), func(drain Drain) bool { return slices.Contains(domains, drain.FailureDomain) })
}

// FindDrain returns a drain that covers process.
func (s *State) FindDrain(domains *placement.Domains, process api.NodeIdentity) (_ Drain, isDraining bool) {
	for _, drain := range s.Drains {
		if domains.ContainsProcess(drain.FailureDomain, process) {
			return drain, true
		}
	}
	return Drain{}, false
}

// ListDrainingNodes returns the set of the peer addresses of the nodes that a drain covers.
func (s *State) ListDrainingNodes() map[string]bool {
	if len(s.Drains) == 0 {
		return nil
	}
	domains, isDraining := s.NewDomains(), map[string]bool{}
	for address, node := range s.Nodes {
		_, isDraining[address] = s.FindDrain(domains, node.NodeIdentity)
	}
	return isDraining
}

// ForgetMachines is ForgetNode for all of Nodes, or for none. It returns their number in place of an ID.
type ForgetMachines struct {
	Domains []api.FailureDomain `json:"domains"`
	// Nodes are the peer addresses of the nodes in Domains.
	Nodes []string `json:"nodes"`
	// Drains replaces State.Drains.
	Drains []Drain `json:"drains"`
}

// Validate returns the refusal of the command's apply.
func (c ForgetMachines) Validate(s *State) error {
	var running []string
	for _, address := range c.Nodes {
		switch node, err := s.FindNode(address); {
		case err != nil:
			return err
		case node.Shard != nil:
			return Refusef("node %s is a replica of shard %d; run 'slotkv machine drain' first", node.ClientAddress, *node.Shard)
		case !node.IsDown:
			running = append(running, node.ClientAddress)
		}
	}
	if len(running) > 0 {
		return Refusef("%d nodes, such as %s, are not marked down yet; stop them first, and wait until 'slotkv machine list' counts them as down",
			len(running), running[0])
	}
	return nil
}

func (c ForgetMachines) apply(s *State, _ time.Time) ([]uint64, error) {
	if err := c.Validate(s); err != nil {
		return nil, err
	}
	for _, address := range c.Nodes {
		delete(s.Nodes, address)
	}
	for _, domain := range c.Domains {
		s.recordEvent(api.EventMembership, nil, "%s is forgotten", domain)
	}
	s.Drains = c.Drains
	s.publishAll()
	return []uint64{uint64(len(c.Nodes))}, nil
}

// RequestBalance sets State.IsBalanceRequested.
type RequestBalance struct {
	IsRequested bool `json:"is_requested"`
}

func (c RequestBalance) apply(s *State, _ time.Time) ([]uint64, error) {
	s.IsBalanceRequested = c.IsRequested
	return nil, nil
}
