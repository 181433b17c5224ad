package clustertest

import (
	"cmp"
	"fmt"

	"github.com/slotkv/slotkv/internal/operator/localcluster"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

// hostsByLogPath gives a process the same host at each start.
var hostsByLogPath = map[string]*simulator.Host{}

// assignMachines puts the replicas of each shard into the zones z0 to z2, and the shards on the machines of a zone in turn.
func (c *Cluster) assignMachines(machinesPerZone int) {
	for index, node := range c.ListNodes() {
		node.Zone = fmt.Sprint("z", index%localcluster.ReplicasPerShard)
		node.Machine = fmt.Sprint(node.Zone, "-m", index/localcluster.ReplicasPerShard%machinesPerZone)
	}
}

// AddHosts gives each Process.Machine of the nodes, or else each node, a host with hardware.
func (c *Cluster) AddHosts(hardware simulator.Hardware) {
	machines := map[string]*simulator.Host{}
	for _, node := range c.ListNodes() {
		if name := cmp.Or(node.Machine, node.Name); machines[name] == nil {
			machines[name] = c.AddHost(hardware, node)
		} else {
			c.PlaceOnHost(machines[name], node)
		}
	}
}

// AddHost returns a new host of processes, such as a router. It skips a test that runs in real time.
func (c *Cluster) AddHost(hardware simulator.Hardware, processes ...*Process) *simulator.Host {
	if !simulator.IsActive() {
		c.t.Skip("a host needs the simulator")
	}
	host := simulator.GetWorld().NewHost(hardware)
	c.PlaceOnHost(host, processes...)
	return host
}

// PlaceOnHost runs processes on host from now on. They must not have a host.
func (c *Cluster) PlaceOnHost(host *simulator.Host, processes ...*Process) {
	for _, p := range processes {
		hostsByLogPath[c.GetLogPath(p)] = host
		if c.IsRunning(p) {
			host.AddProgram(simulator.GetWorld().FindProgram(c.GetHandle(p).PID))
		}
	}
}

// GetHost returns the host of p, or nil.
func (c *Cluster) GetHost(p *Process) *simulator.Host { return hostsByLogPath[c.GetLogPath(p)] }
