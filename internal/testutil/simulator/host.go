package simulator

import (
	"time"
)

// Hardware describes a Host. A test may change each field at any time; the processors follow within hostPollInterval.
type Hardware struct {
	// Cores is the number of processors. At 0, computation takes no time.
	Cores int
	// StolenShare and NeighborShare are the parts of the time in which the hypervisor, or another program of the host,
	// takes all cores. Their sum must be below 1. Each does so in bursts of BurstDuration on average, 10 ms by default.
	StolenShare, NeighborShare float64
	BurstDuration              time.Duration
	// QuotaCores, unless it is 0, is the CPU quota of a cgroup that holds all processes.
	QuotaCores float64
	// Costs is the CPU time of the work on this host.
	Costs Costs

	// LinkBytesPerSecond, unless it is 0, limits the traffic with other hosts in each direction.
	LinkBytesPerSecond int
	// LinkQueue is the queueing delay at which senders wait, 100 ms by default. No packet is lost.
	LinkQueue time.Duration
	// LinkDelay is added to all traffic with other hosts, in each direction.
	LinkDelay time.Duration
	// IsDisconnected holds back all traffic with other hosts.
	IsDisconnected bool
}

// Costs holds the CPU time of each kind of work. A step of a script always takes 20 ns.
type Costs struct {
	// Command is charged for each run of a handler, also for a call from a script.
	Command time.Duration
	// Apply is charged on each replica for each put or delete in its store.
	Apply time.Duration
	// Message is charged to the sender and to the recipient of each write to a socket.
	Message time.Duration
	// Sync is charged for each sync of a file.
	Sync time.Duration
	// NetworkKiB, DiskKiB and ApplyKiB are charged for each KiB that is sent or received, written to a file, and applied.
	NetworkKiB, DiskKiB, ApplyKiB time.Duration
}

// ScaleCosts returns the costs of a real core, multiplied by factor. The virtual clock allows a million switches of
// goroutines a second, so a test of overload needs a factor of 10 or more. At 20, a core leads about 1,300 writes a second.
func ScaleCosts(factor float64) Costs {
	scale := func(micros float64) time.Duration { return time.Duration(micros * factor * float64(time.Microsecond)) }
	return Costs{Command: scale(25), Apply: scale(2), Message: scale(3), Sync: scale(5), NetworkKiB: scale(0.5), DiskKiB: scale(0.5), ApplyKiB: scale(1)}
}

// Host is a computer whose processors and link are shared by the processes of several Machines.
type Host struct {
	Hardware

	world      *World
	machines   []*Machine
	processors processorState
	// egress and ingress are the two directions of the link.
	egress, ingress linkQueue
}

// NewHost returns a host without machines.
func (w *World) NewHost(hardware Hardware) *Host {
	now := time.Now()
	h := &Host{Hardware: hardware, world: w}
	h.processors = processorState{createdAt: now, updatedAt: now, hasChanged: make(chan struct{}, 1)}
	w.RunExternally(h.scheduleProcesses)
	return h
}

// AddMachine runs the present and all later processes of m on the host. m must not have a host.
func (h *Host) AddMachine(m *Machine) {
	if m.host != nil {
		panic("the machine already has a host")
	}
	m.host, h.machines = h, append(h.machines, m)
	h.publishCoreCount()
}

// AddProgram runs p on the host.
func (h *Host) AddProgram(p *Program) { h.AddMachine(p.machine) }

// Compute takes cost of the CPU time of the caller's process, and at least that much time.
func (w *World) Compute(cost time.Duration) {
	startedAt := time.Now()
	w.GetProcess().charge(cost)
	time.Sleep(cost - time.Since(startedAt))
}

// getCosts returns no costs on a machine without limited processors.
func (m *Machine) getCosts() Costs {
	if m.host == nil || m.host.Cores == 0 {
		return Costs{}
	}
	return m.host.Costs
}

// spend is Compute of the cost that selectCost chooses for the caller's host.
func (w *World) spend(selectCost func(Costs) time.Duration) {
	if cost := selectCost(w.GetProcess().Machine.getCosts()); cost > 0 {
		w.Compute(cost)
	}
}

func (w *World) spendOnCommand() { w.spend(func(c Costs) time.Duration { return c.Command }) }

func (w *World) spendOnApply(operationCount, byteCount int) {
	w.spend(func(c Costs) time.Duration {
		return c.Apply*time.Duration(operationCount) + scaleByKiB(c.ApplyKiB, byteCount)
	})
}

// spendOnScript takes its time on every machine.
func (w *World) spendOnScript(stepCount int) {
	cost := time.Duration(stepCount) * scriptStepDuration
	w.GetProcess().charge(cost)
	time.Sleep(cost)
}

func (h *Host) isDisconnected() bool { return h != nil && h.IsDisconnected }

func (p *Process) chargeForMessage(byteCount int) {
	costs := p.Machine.getCosts()
	p.charge(costs.Message + scaleByKiB(costs.NetworkKiB, byteCount))
}

func scaleByKiB(costPerKiB time.Duration, byteCount int) time.Duration {
	return costPerKiB * time.Duration(byteCount) >> 10
}
