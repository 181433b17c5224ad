package api

import "cmp"

// The values of NodeStatus.Degradation.
const (
	SlowCPU    = "slow_cpu"
	SlowDisk   = "slow_disk"
	PacketLoss = "packet_loss"
	SlowLink   = "slow_link"
)

var degradationDescriptions = map[string]string{
	SlowCPU: "too little CPU time", SlowDisk: "a slow disk", PacketLoss: "packet loss", SlowLink: "a slow network link",
}

// DescribeDegradation returns a noun phrase for a NodeStatus.Degradation.
func DescribeDegradation(name string) string { return cmp.Or(degradationDescriptions[name], name) }
