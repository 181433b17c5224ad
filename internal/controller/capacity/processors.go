package capacity

import (
	"cmp"
	"math"
	"slices"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	// minDeliveredShare keeps the utilization of a stopped machine finite.
	minDeliveredShare = 0.02
)

// processorTime is in cores. All fields are 0 if no node of the machine reports them.
type processorTime struct {
	// nominal is what the processors and quotas allow, and delivered what the nodes use or could use of that.
	nominal, delivered, used float64
}

// measureProcessors combines the reports of one machine's nodes.
func measureProcessors(nodes []Node) (total processorTime) {
	nodes = selectNodes(nodes, func(n *Node) bool { return n.Usage.TotalMillicores > 0 })
	for _, sharers := range groupBy(nodes, func(n Node) uint64 { return uint64(n.Usage.CPUSet) }) {
		set := measureCPUSet(sharers)
		total = processorTime{total.nominal + set.nominal, total.delivered + set.delivered, total.used + set.used}
	}
	return total
}

// measureCPUSet takes the least of several bounds, because a neighbor, a hypervisor, a pause and a quota each show in only one.
func measureCPUSet(nodes []Node) processorTime {
	var quota, unusedQuota float64
	for _, group := range groupBy(nodes, func(n Node) uint64 { return n.Usage.QuotaGroup }) {
		group = preferCurrent(group)
		quota += float64(group[0].Usage.QuotaMillicores) / 1000
		unusedQuota += computeMean(group, func(r *api.UsageReport) int64 { return r.UnusedQuotaMillicores })
	}
	cores := float64(nodes[0].Usage.TotalMillicores) / 1000
	all := nodes
	nodes = preferCurrent(nodes)
	if slices.ContainsFunc(nodes, func(n Node) bool { return n.Usage.QuotaMillicores == 0 }) {
		quota, unusedQuota = math.Inf(1), math.Inf(1)
	}
	unpausedShare := 1 - computeMean(nodes, func(r *api.UsageReport) int64 { return r.PausedShare })
	var used float64
	for _, node := range all {
		if own := float64(node.Usage.OwnMillicores) / 1000; node.isOutdated() && !nodes[0].isOutdated() {
			used += own * unpausedShare // Its report may precede the loss of CPU time.
		} else {
			used += own
		}
	}
	idle := computeMean(nodes, func(r *api.UsageReport) int64 { return r.IdleMillicores })
	contended := inferAvailableCores(cores, computeMean(nodes, func(r *api.UsageReport) int64 { return r.RunningShare }))
	unstolenShare := 1 - computeMean(nodes, func(r *api.UsageReport) int64 { return r.StolenShare })
	nominal := min(cores, quota)
	unused := max(min(max(idle, contended)*unstolenShare, cores*unpausedShare-used, unusedQuota), 0)
	// The time that an outdated report leaves unexplained is lost only if timers are late too. That node may have become busier.
	if idle < api.MinIdleShare*cores && unpausedShare > 1-api.MinPausedShare && slices.ContainsFunc(all, Node.isOutdated) {
		used = max(used, cores*unpausedShare-unused)
	}
	delivered := max(min(used+unused, cores*unstolenShare, nominal), minDeliveredShare*nominal)
	return processorTime{nominal, delivered, used}
}

// inferAvailableCores returns the cores that a queue with the nodes' run-queue delay has left. It exceeds the idle time beside a neighbor
// that yields. The delay of c servers at utilization u is about u^(√(2c+2)-1) / (c(1-u)) service times (Sakasegawa's approximation).
func inferAvailableCores(cores, runningShare float64) float64 {
	low, high := 0.0, 1.0
	for range 10 {
		if u := (low + high) / 2; runningShare*math.Pow(u, math.Sqrt(2*cores+2)-1) < (1-runningShare)*cores*(1-u) {
			low = u
		} else {
			high = u
		}
	}
	return cores * (1 - high)
}

// preferCurrent omits the outdated nodes, and the idle ones, which measure over longer windows, unless none would remain.
func preferCurrent(nodes []Node) []Node {
	busy := selectNodes(nodes, func(n *Node) bool { return n.Usage.IsBusy() })
	if current := selectNodes(busy, func(n *Node) bool { return !n.isOutdated() }); len(current) > 0 {
		return current
	} else if len(busy) > 0 {
		return busy
	}
	return nodes
}

func selectNodes(nodes []Node, isSelected func(*Node) bool) []Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool { return !isSelected(&n) })
}

// computeMean returns the mean of a field in thousandths, in whole units.
func computeMean(nodes []Node, getField func(*api.UsageReport) int64) float64 {
	var sum int64
	for index := range nodes {
		sum += getField(&nodes[index].Usage)
	}
	return float64(sum) / 1000 / float64(len(nodes))
}

// groupBy sorts nodes.
func groupBy(nodes []Node, getKey func(Node) uint64) (groups [][]Node) {
	slices.SortStableFunc(nodes, func(a, b Node) int { return cmp.Compare(getKey(a), getKey(b)) })
	for start, end := 0, 0; start < len(nodes); start = end {
		for end < len(nodes) && getKey(nodes[end]) == getKey(nodes[start]) {
			end++
		}
		groups = append(groups, nodes[start:end])
	}
	return groups
}

const (
	// A delivered share within noiseFactor of the median counts as the median, and from certainFactor on as measured.
	noiseFactor   = 1.1
	certainFactor = 1.3
	// minRelevantUtilization is the one from which a loss of CPU time counts fully.
	minRelevantUtilization = 0.25
)

// filterShare returns the delivered share by which leaders are planned. meanUtilization is the cluster's demand over its nominal capacity.
// It does not depend on the leaders, so a transfer cannot change the result.
func filterShare(share, medianShare, meanUtilization float64) float64 {
	certainty := math.Log(max(share/medianShare, medianShare/share)/noiseFactor) / math.Log(certainFactor/noiseFactor)
	relevance := meanUtilization / min(share, medianShare) / minRelevantUtilization
	return medianShare * math.Pow(share/medianShare, min(max(certainty, 0), 1)*min(relevance*relevance, 1))
}

// findMedian returns the lower median, or 0 without values. It sorts values.
func findMedian(values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
