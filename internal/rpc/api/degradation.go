package api

import "cmp"

var degradationDescriptions = map[string]string{
	"slow_cpu": "too little CPU time", "slow_disk": "a slow disk", "packet_loss": "packet loss", "slow_link": "a slow network link",
}

// DescribeDegradation returns a noun phrase for a NodeStatus.Degradation.
func DescribeDegradation(name string) string { return cmp.Or(degradationDescriptions[name], name) }
