package capacity

import (
	"cmp"
	"math"
	"slices"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	// contendedShare is what a scheduler gives to the nodes beside a neighbor that takes all idle time.
	contendedShare = 0.5
	// minDeliveredShare keeps the utilization of a stopped machine finite.
	minDeliveredShare = 0.02
)

// processorTime is in cores. All fields are 0 if no node of the machine reports them.
type processorTime struct {
	// nominal is what the processors and quotas allow, and delivered what the nodes use or could use of that.
	nominal, delivered, used float64
}

// measureProcessors combines the reports of one machine's nodes.
func measureProcessors(reports []api.UsageReport) (total processorTime) {
	reports = slices.DeleteFunc(slices.Clone(reports), func(r api.UsageReport) bool { return r.TotalMillicores == 0 })
	for _, sharers := range groupBy(reports, func(r api.UsageReport) uint64 { return uint64(r.CPUSet) }) {
		set := measureCPUSet(sharers)
		total = processorTime{total.nominal + set.nominal, total.delivered + set.delivered, total.used + set.used}
	}
	return total
}

// measureCPUSet takes the least of three bounds, because a neighbor, a pause and a quota each show in only one.
func measureCPUSet(reports []api.UsageReport) processorTime {
	var quota, unusedQuota float64
	for _, group := range groupBy(reports, func(r api.UsageReport) uint64 { return r.QuotaGroup }) {
		if group[0].QuotaMillicores == 0 {
			quota, unusedQuota = math.Inf(1), math.Inf(1)
		}
		quota += float64(group[0].QuotaMillicores) / 1000
		unusedQuota += computeMean(group, func(r api.UsageReport) int64 { return r.UnusedQuotaMillicores })
	}
	cores := float64(reports[0].TotalMillicores) / 1000
	used := float64(len(reports)) * computeMean(reports, func(r api.UsageReport) int64 { return r.OwnMillicores })
	// An idle node measures over longer windows, and has no probes.
	if busy := slices.DeleteFunc(slices.Clone(reports), func(r api.UsageReport) bool { return !r.IsBusy() }); len(busy) > 0 {
		reports = busy
	}
	idle := computeMean(reports, func(r api.UsageReport) int64 { return r.IdleMillicores })
	contended := cores*contendedShare*computeMean(reports, func(r api.UsageReport) int64 { return r.RunningShare }) - used
	unused := max(idle, contended) * (1 - computeMean(reports, func(r api.UsageReport) int64 { return r.StolenShare }))
	unpaused := cores*(1-computeMean(reports, func(r api.UsageReport) int64 { return r.PausedShare })) - used
	nominal := min(cores, quota)
	delivered := used + max(min(unused, unpaused, unusedQuota), 0)
	return processorTime{nominal, min(max(delivered, minDeliveredShare*nominal), nominal), used}
}

// computeMean returns the mean of a field in thousandths, in whole units.
func computeMean(reports []api.UsageReport, getField func(api.UsageReport) int64) float64 {
	var sum int64
	for _, report := range reports {
		sum += getField(report)
	}
	return float64(sum) / 1000 / float64(len(reports))
}

// groupBy sorts reports.
func groupBy(reports []api.UsageReport, getKey func(api.UsageReport) uint64) (groups [][]api.UsageReport) {
	slices.SortFunc(reports, func(a, b api.UsageReport) int { return cmp.Compare(getKey(a), getKey(b)) })
	for start, end := 0, 0; start < len(reports); start = end {
		for end < len(reports) && getKey(reports[end]) == getKey(reports[start]) {
			end++
		}
		groups = append(groups, reports[start:end])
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
