package api

import (
	"cmp"
	"fmt"
	"slices"
)

// UsageReport is what a node has measured since its previous heartbeat. CPU figures are thousandths of a core, and shares thousandths of 1.
type UsageReport struct {
	// CPUSet is equal for the nodes of a machine that may run on the same processors. It and the CPU figures are 0 if the kernel does not tell.
	CPUSet          uint32 `json:"set,omitempty"`
	TotalMillicores int64  `json:"total,omitempty"`
	// OwnMillicores is what the process has used, and IdleMillicores what remains of the CPUSet beside all processes and the hypervisor.
	OwnMillicores  int64 `json:"own,omitempty"`
	IdleMillicores int64 `json:"idle,omitempty"`
	// StolenShare is the part of the demanded CPU time that the hypervisor has withheld.
	StolenShare int64 `json:"stolen,omitempty"`
	// RunningShare is the part of their runnable time in which the threads of the process have run. It is 0 if unknown.
	RunningShare int64 `json:"running,omitempty"`
	// PausedShare is the part of the time in which the process could not run, and TimerDelayMicros the mean lateness of a timer.
	PausedShare      int64 `json:"paused,omitempty"`
	TimerDelayMicros int64 `json:"timer,omitempty"`
	// LongestPauseMicros is the greatest such lateness.
	LongestPauseMicros int64 `json:"pause,omitempty"`
	// QuotaGroup identifies the cgroup with the lowest CPU quota. QuotaMillicores is 0 without one.
	QuotaGroup            uint64 `json:"group,omitempty"`
	QuotaMillicores       int64  `json:"quota,omitempty"`
	UnusedQuotaMillicores int64  `json:"unused,omitempty"`

	// Load is Rates.GetLoad without the averaging.
	Load                 int64 `json:"load,omitempty"`
	ClientBytesPerSecond int64 `json:"clients,omitempty"`
	DiskBytesPerSecond   int64 `json:"disk,omitempty"`
	// LinkDelayMicros and LogWriteMicros are those of the replica, or 0 if unknown.
	LinkDelayMicros int64 `json:"link,omitempty"`
	LogWriteMicros  int64 `json:"write,omitempty"`
}

// A busy node reports twice in each HeartbeatInterval below MinIdleShare of idle CPU time, and from MinPausedShare on.
const (
	MinIdleShare   = 0.05
	MinPausedShare = 0.3
)

// minBusyMillicores exceeds the CPU usage of an idle node.
const minBusyMillicores = 10

// IsBusy reports whether the node has work, so that a change of its machine's capacity matters at once.
func (r UsageReport) IsBusy() bool { return r.OwnMillicores >= minBusyMillicores }

// ResourceLoad is in cores for CPU time, and otherwise in bytes a second.
type ResourceLoad struct {
	Demand float64 `json:"demand"`
	// Capacity is 0 while no limit is known.
	Capacity float64 `json:"capacity,omitempty"`
}

// MachineLoad is the estimate by which the controllers assign leaders to a machine.
type MachineLoad struct {
	Machine     string       `json:"machine"`
	Zone        string       `json:"zone,omitempty"`
	LeaderCount int          `json:"leader_count"`
	CPU         ResourceLoad `json:"cpu"`
	Link        ResourceLoad `json:"link"`
	Disk        ResourceLoad `json:"disk"`
	// Utilization is the highest ratio of a demand to its capacity, and Bottleneck that resource: cpu, link or disk.
	Utilization float64 `json:"utilization"`
	Bottleneck  string  `json:"bottleneck"`
}

// DescribeUtilization returns a percentage and its resource.
func (l MachineLoad) DescribeUtilization() string {
	return fmt.Sprintf("%.0f%% %s", 100*l.Utilization, l.Bottleneck)
}

// ListBusiestMachines returns the machines with a known capacity, in descending order of utilization.
func (s ClusterStatus) ListBusiestMachines() []MachineLoad {
	machines := slices.DeleteFunc(slices.Clone(s.Machines), func(l MachineLoad) bool { return l.CPU.Capacity+l.Link.Capacity+l.Disk.Capacity == 0 })
	slices.SortStableFunc(machines, func(a, b MachineLoad) int { return cmp.Compare(b.Utilization, a.Utilization) })
	return machines
}

// ZoneLoss predicts the load after the successors have replaced the leaders of a zone.
type ZoneLoss struct {
	Zone string `json:"zone"`
	// Utilization is that of BusiestMachine, in another zone.
	Utilization    float64 `json:"utilization"`
	BusiestMachine string  `json:"busiest_machine,omitempty"`
	// StoppedShardCount shards would lack a majority.
	StoppedShardCount int `json:"stopped_shard_count,omitempty"`
	// IsTolerated means that no shard would stop, and Utilization is at most 1.
	IsTolerated bool `json:"is_tolerated"`
}

// Describe returns the verdict and its reason.
func (l ZoneLoss) Describe() string {
	switch {
	case l.StoppedShardCount > 0:
		return fmt.Sprintf("not tolerated: %d shards would lack a majority", l.StoppedShardCount)
	case l.BusiestMachine == "":
		return "tolerated"
	case l.IsTolerated:
		return fmt.Sprintf("tolerated: machine %s would be the busiest, at %.0f%%", l.BusiestMachine, 100*l.Utilization)
	}
	return fmt.Sprintf("not tolerated: machine %s would be at %.0f%%", l.BusiestMachine, 100*l.Utilization)
}
