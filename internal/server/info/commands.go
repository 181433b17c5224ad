package info

import (
	"fmt"
	"maps"
	"slices"

	"github.com/slotkv/slotkv/internal/server/session"
	"github.com/slotkv/slotkv/internal/server/statistics"
)

// DescribeCommandCalls returns the section Commandstats.
func DescribeCommandCalls(commands []statistics.CommandStats) (fields []session.Field) {
	for _, stats := range commands {
		micros := stats.LatencySum.Microseconds()
		fields = append(fields, session.Field{"cmdstat_" + stats.Name, fmt.Sprintf("calls=%d,usec=%d,usec_per_call=%.2f,rejected_calls=%d,failed_calls=%d",
			stats.Calls, micros, float64(micros)/float64(stats.Calls), stats.RejectedCalls, stats.FailedCalls)})
	}
	return fields
}

// DescribeCommandLatencies returns the section Latencystats.
func DescribeCommandLatencies(commands []statistics.CommandStats) (fields []session.Field) {
	for _, stats := range commands {
		fields = append(fields, session.Field{"latency_percentiles_usec_" + stats.Name,
			fmt.Sprintf("p50=%d.000,p99=%d.000,p99.9=%d.000", stats.FindPercentile(50), stats.FindPercentile(99), stats.FindPercentile(99.9))})
	}
	return fields
}

// DescribeErrors returns the section Errorstats.
func DescribeErrors(countsByCode map[string]int64) (fields []session.Field) {
	for _, code := range slices.Sorted(maps.Keys(countsByCode)) {
		fields = append(fields, session.Field{"errorstat_" + code, fmt.Sprint("count=", countsByCode[code])})
	}
	return fields
}
