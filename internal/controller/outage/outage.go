// Package outage finds the machines and zones whose nodes have failed together, and decides how much optional
// work the controllers may start during and after such a failure. It has no I/O and no clock.
package outage

import (
	"cmp"
	"slices"
)

// minMassFailureCount replicas on several machines are more than independent failures explain.
const minMassFailureCount = 4

// Node is a node's location and liveness. An empty label belongs to no domain.
type Node struct {
	Machine, Zone      string
	IsDown, HasReplica bool
}

// Domain is a machine or a zone.
type Domain struct {
	// Kind is "machine" or "zone".
	Kind, Name string
}

func (d Domain) String() string { return d.Kind + " " + d.Name }

func (n Node) getMachine() Domain { return Domain{"machine", n.Machine} }

func (n Node) getZone() Domain { return Domain{"zone", n.Zone} }

// Outage is a zone of which most nodes are down, or a machine of which all are.
type Outage struct {
	Domain
	DownCount, NodeCount int
}

// Assessment describes the failures of a cluster.
type Assessment struct {
	// Outages has the zones first. It omits their machines.
	Outages []Outage
	// IsMassFailure is true if the replicas that are down span several machines, and are a zone's or a quarter of all.
	IsMassFailure bool
	// failedMachines includes the machines that Outages omits.
	failedMachines map[Domain]bool
}

// Explains reports whether one of the outages is the reason why node is down.
func (a Assessment) Explains(node Node) bool {
	return node.IsDown && (a.hasOutage(node.getZone()) || a.hasOutage(node.getMachine()))
}

func (a Assessment) hasOutage(domain Domain) bool {
	return slices.ContainsFunc(a.Outages, func(outage Outage) bool { return outage.Domain == domain })
}

// AssessNodes takes all nodes of a cluster.
func AssessNodes(nodes []Node) Assessment {
	zones := Assessment{Outages: listOutages(nodes, Node.getZone, func(o Outage) bool { return 2*o.DownCount > o.NodeCount })}
	others := slices.DeleteFunc(slices.Clone(nodes), zones.Explains)
	isEntirelyDown := func(o Outage) bool { return o.DownCount == o.NodeCount }
	assessment := Assessment{
		Outages:        append(zones.Outages, listOutages(others, Node.getMachine, isEntirelyDown)...),
		IsMassFailure:  isMassFailure(nodes, zones),
		failedMachines: map[Domain]bool{},
	}
	for _, machine := range listOutages(nodes, Node.getMachine, isEntirelyDown) {
		assessment.failedMachines[machine.Domain] = true
	}
	return assessment
}

func isMassFailure(nodes []Node, zones Assessment) bool {
	replicas := slices.DeleteFunc(slices.Clone(nodes), func(node Node) bool { return !node.HasReplica })
	failed := slices.DeleteFunc(slices.Clone(replicas), func(node Node) bool { return !node.IsDown })
	if 4*len(failed) < len(replicas) {
		failed = slices.DeleteFunc(failed, func(node Node) bool { return !zones.Explains(node) })
	}
	return len(failed) >= minMassFailureCount && slices.ContainsFunc(failed, func(node Node) bool { return node.Machine != failed[0].Machine })
}

// listOutages omits a domain with one failed node, which is no correlated failure.
func listOutages(nodes []Node, getDomain func(Node) Domain, isOutage func(Outage) bool) (outages []Outage) {
	counts := map[Domain]*Outage{}
	for _, node := range nodes {
		domain := getDomain(node)
		if counts[domain] == nil {
			counts[domain] = &Outage{Domain: domain}
		}
		counts[domain].NodeCount++
		if node.IsDown {
			counts[domain].DownCount++
		}
	}
	for _, count := range counts {
		if count.Name != "" && count.DownCount > 1 && isOutage(*count) {
			outages = append(outages, *count)
		}
	}
	slices.SortFunc(outages, func(a, b Outage) int { return cmp.Compare(a.Name, b.Name) })
	return outages
}
