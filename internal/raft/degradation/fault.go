// Package degradation decides whether a replica is clearly slower than the other members of its group, for a reason other
// than its own load. It has no I/O and no clock, and no safety property depends on it.
package degradation

// Fault is the resource in which a replica is degraded. Its values are part of the wire format.
type Fault uint8

// Faults. Each can cause the symptoms of the later ones.
const (
	NoFault Fault = iota
	// SlowCPU is only a level, because the controllers move leaders by CPU time. Release 0.6.0 reports it as a fault too.
	SlowCPU
	SlowDisk
	PacketLoss
	SlowLink
	faultCount
)

// String returns the name in reports and metrics, or "" for NoFault.
func (f Fault) String() string {
	return [faultCount]string{SlowCPU: "slow_cpu", SlowDisk: "slow_disk", PacketLoss: "packet_loss", SlowLink: "slow_link"}[f]
}

// Levels holds the symptom of each Fault during one window:
//
//   - SlowCPU: the mean lateness of a timer, in microseconds
//   - SlowDisk: the duration of the log write that a random write waits for, in microseconds
//   - PacketLoss: the lost TCP segments for each million, on the link with the fewest
//   - SlowLink: the median round trip on the fastest link, in microseconds
//
// One bad machine leaves every other one a good link, so only its own levels rise.
type Levels [faultCount]int64

// unknown is the level of a window without enough samples.
const unknown = -1

var unknownLevels = Levels{unknown, unknown, unknown, unknown, unknown}

// Usage is what a process has consumed, in total or in one second.
type Usage struct {
	CPUMicros, DiskBytes, NetworkBytes int64
}

// busyUsage is the least that can delay a healthy machine.
var busyUsage = Usage{CPUMicros: 250_000, DiskBytes: 4 << 20, NetworkBytes: 16 << 20}

func (u Usage) getAmount(fault Fault) int64 {
	return [faultCount]int64{SlowCPU: u.CPUMicros, SlowDisk: u.DiskBytes, PacketLoss: u.NetworkBytes, SlowLink: u.NetworkBytes}[fault]
}

func (u Usage) combineWith(other Usage, combine func(own, other int64) int64) Usage {
	return Usage{combine(u.CPUMicros, other.CPUMicros), combine(u.DiskBytes, other.DiskBytes), combine(u.NetworkBytes, other.NetworkBytes)}
}
