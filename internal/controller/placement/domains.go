// Package placement chooses the nodes of a Raft group by their machines and zones. It has no I/O and no clock.
//
// There is one rule: no machine and no zone holds a majority of a group. A cluster with too few machines or zones for
// that must spread the group as evenly as they allow.
package placement

import (
	"cmp"
	"maps"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

// Location names the failure domains of a process. An empty name is unknown.
type Location struct{ Machine, Zone string }

// Domains holds the machines and zones of a cluster.
type Domains struct {
	machines, zones map[string]bool
	// A value of machineByHost or zoneByMachine is empty if the labels disagree.
	machineByHost, zoneByMachine map[string]string
}

// NewDomains takes all nodes. Those that are down count too, because an outage must not relax the rule.
func NewDomains(nodes []api.NodeIdentity) *Domains {
	d := &Domains{map[string]bool{}, map[string]bool{}, map[string]string{}, map[string]string{}}
	for _, node := range nodes {
		if machine := api.NormalizeLabel(node.Machine); machine != "" {
			mergeLabel(d.machineByHost, node.GetHost(), machine)
		}
	}
	for _, node := range nodes {
		machine := d.Locate(node).Machine
		if machine != "" {
			d.machines[machine] = true
		}
		if zone := api.NormalizeLabel(node.Zone); zone != "" {
			d.zones[zone] = true
			mergeLabel(d.zoneByMachine, cmp.Or(machine, node.PeerAddress), zone)
		}
	}
	return d
}

func mergeLabel(labels map[string]string, key, label string) {
	if previous, exists := labels[key]; exists && previous != label {
		label = ""
	}
	labels[key] = label
}

// Locate takes a label that process lacks from the nodes on its host or machine.
func (d *Domains) Locate(process api.NodeIdentity) Location {
	machine := process.GetMachine()
	if label, isLabeled := d.machineByHost[process.GetHost()]; isLabeled && api.NormalizeLabel(process.Machine) == "" {
		machine = label
	}
	return Location{machine, cmp.Or(api.NormalizeLabel(process.Zone), d.zoneByMachine[machine])}
}

// ContainsProcess reports whether process is in domain, whose name is normalized.
func (d *Domains) ContainsProcess(domain api.FailureDomain, process api.NodeIdentity) bool {
	switch location := d.Locate(process); {
	case domain.Name == "":
		return false
	case domain.Kind == api.DomainZone:
		return location.Zone == domain.Name
	default:
		return domain.Kind == api.DomainMachine && (location.Machine == domain.Name || process.GetHost() == domain.Name)
	}
}

// CountOnly makes the rule ignore the machines and zones that have none of nodes.
func (d *Domains) CountOnly(nodes []api.NodeIdentity) {
	clear(d.machines)
	clear(d.zones)
	d.countLocations(nodes)
}

func (d *Domains) countLocations(processes []api.NodeIdentity) {
	for _, location := range d.LocateAll(processes) {
		d.machines[location.Machine], d.zones[location.Zone] = true, true
	}
	delete(d.machines, "")
	delete(d.zones, "")
}

// IncludeControllers returns the domains for the group of controllers, which may have machines and zones without nodes.
func (d *Domains) IncludeControllers(controllers []api.NodeIdentity) *Domains {
	included := &Domains{maps.Clone(d.machines), maps.Clone(d.zones), d.machineByHost, d.zoneByMachine}
	included.countLocations(controllers)
	return included
}

// LocateAll is Locate for each of processes.
func (d *Domains) LocateAll(processes []api.NodeIdentity) []Location {
	locations := make([]Location, len(processes))
	for index, process := range processes {
		locations[index] = d.Locate(process)
	}
	return locations
}

// LabelControllers gives each controller whose machine or zone is unknown one of its own, because it may run apart from all nodes.
func (d *Domains) LabelControllers(controllers ...api.NodeIdentity) (labeled []api.NodeIdentity) {
	for _, controller := range controllers {
		location := d.Locate(controller)
		controller.Machine, controller.Zone = cmp.Or(location.Machine, controller.PeerAddress), cmp.Or(location.Zone, controller.PeerAddress)
		labeled = append(labeled, controller)
	}
	return labeled
}
