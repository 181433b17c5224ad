package bench

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/slotkv/slotkv/internal/tools/bench/traffic"
	"github.com/slotkv/slotkv/internal/tools/plot"
)

// ReadReport reads the output of `slotkv bench --json`.
func ReadReport(path string) (*Report, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var report Report
	if err := json.Unmarshal(content, &report); err != nil {
		return nil, fmt.Errorf("parse report %s: %w", path, err)
	}
	if report.Version != reportVersion {
		return nil, fmt.Errorf("report %s has version %d, expected %d", path, report.Version, reportVersion)
	}
	return &report, nil
}

// MergeReports combines the reports of clients that ran at the same time. The
// result fails its Check if a client of the group is missing or repeated.
func MergeReports(reports []*Report) (*Report, error) {
	first := reports[0]
	merged := &Report{Version: reportVersion, Server: first.Server, ShardCount: first.ShardCount, Config: first.Config}
	merged.Config.Rate, merged.Config.Workload.RecordCount = 0, 0
	for _, report := range reports {
		if report.Config.TimelineInterval != first.Config.TimelineInterval {
			return nil, fmt.Errorf("the reports have the timeline intervals %s and %s, expected one",
				first.Config.TimelineInterval, report.Config.TimelineInterval)
		}
		merged.addReport(report)
	}
	slices.Sort(merged.ClientIndexes)
	expectedCount := first.Config.ClientCount
	if len(merged.ClientIndexes) != expectedCount || len(slices.Compact(slices.Clone(merged.ClientIndexes))) != expectedCount {
		merged.Errors = append(merged.Errors,
			fmt.Sprintf("the reports are from clients %v, expected each of %d once", merged.ClientIndexes, expectedCount))
	}
	var err error
	merged.Timeline, err = mergeTimelines(reports)
	merged.summarize()
	return merged, err
}

func (r *Report) addReport(other *Report) {
	r.ClientIndexes = append(r.ClientIndexes, other.ClientIndexes...)
	r.Config.Rate += other.Config.Rate
	r.Config.Workload.RecordCount += other.Config.Workload.RecordCount
	r.Config.Workload.Slots = r.Config.Workload.Slots.Union(other.Config.Workload.Slots)
	r.AddProblems(other.Problems)
	r.Errors = append(r.Errors, other.Errors...)
	r.Load = Scan{r.Load.RecordCount + other.Load.RecordCount, max(r.Load.Seconds, other.Load.Seconds)}
	r.ReadBack = Scan{r.ReadBack.RecordCount + other.ReadBack.RecordCount, max(r.ReadBack.Seconds, other.ReadBack.Seconds)}
	r.LoadedBytes, r.IsDataReused = r.LoadedBytes+other.LoadedBytes, r.IsDataReused || other.IsDataReused
	r.IsGeneratorBehind = r.IsGeneratorBehind || other.IsGeneratorBehind
	r.MovingBytes += other.MovingBytes
	r.Events = append(r.Events, other.Events...)
	for _, scenario := range other.Scenarios {
		if !slices.ContainsFunc(r.Scenarios, func(s ScenarioResult) bool { return s.Name == scenario.Name }) {
			r.Scenarios = append(r.Scenarios, scenario)
		}
	}
	for _, phase := range other.Phases {
		sum := r.FindPhase(phase.Name)
		if sum == nil {
			sum = &Phase{Name: phase.Name, ServerCPUSeconds: map[string]float64{}, RouterCPUSeconds: map[string]float64{}}
			r.Phases = append(r.Phases, sum)
		}
		sum.Seconds = max(sum.Seconds, phase.Seconds)
		sum.ClientCPUSeconds += phase.ClientCPUSeconds
		// Several clients observe the same node over the same time.
		for address, seconds := range phase.ServerCPUSeconds {
			sum.ServerCPUSeconds[address] = max(sum.ServerCPUSeconds[address], seconds)
		}
		for address, seconds := range phase.RouterCPUSeconds {
			sum.RouterCPUSeconds[address] = max(sum.RouterCPUSeconds[address], seconds)
		}
		for class, histogram := range phase.Histograms {
			sum.Histograms[class].Add(histogram)
		}
		sum.PacerDelays.Add(phase.PacerDelays)
	}
}

func mergeTimelines(reports []*Report) (merged []TimelinePoint, err error) {
	pointsByTime := map[int64][]TimelinePoint{}
	for _, report := range reports {
		for _, point := range report.Timeline {
			pointsByTime[point.UnixMillis] = append(pointsByTime[point.UnixMillis], point)
		}
	}
	for _, unixMillis := range slices.Sorted(maps.Keys(pointsByTime)) {
		sum := TimelinePoint{UnixMillis: unixMillis}
		var all, latencies traffic.Histogram
		for _, point := range pointsByTime[unixMillis] {
			if err := latencies.UnmarshalText([]byte(point.Histogram)); err != nil {
				return nil, fmt.Errorf("decode the histogram at %d ms: %w", unixMillis, err)
			}
			all.Add(latencies)
			sum.addCounts(point)
		}
		sum.finishCounts(all)
		merged = append(merged, sum)
	}
	return merged, nil
}

// RenderPlot draws the timeline as SVG. It omits the first and the last interval, which are partial.
func (r *Report) RenderPlot(title string) []byte {
	timeline := plot.Timeline{Title: cmp.Or(title,
		fmt.Sprintf("%s, %d shards, workload %s", r.Server, r.ShardCount, r.Config.Workload.Name))}
	if len(r.Timeline) < 3 {
		return timeline.RenderSVG()
	}
	points, interval := r.Timeline[1:len(r.Timeline)-1], r.Config.TimelineInterval.Seconds()
	toSeconds := func(unixMillis int64) float64 { return float64(unixMillis-points[0].UnixMillis) / 1000 }
	for _, point := range points {
		timeline.Points = append(timeline.Points, plot.Point{
			Seconds: toSeconds(point.UnixMillis) + interval/2, P50: point.P50, P99: point.P99, Max: point.Max,
			OperationsPerSecond: float64(point.Count) / interval, FailuresPerSecond: float64(point.FailedCount) / interval,
		})
	}
	for _, event := range r.Events {
		timeline.Spans = append(timeline.Spans, plot.Span{
			Lane: event.Label, Detail: cmp.Or(event.Detail, event.Label),
			StartSeconds: toSeconds(event.StartUnixMillis), EndSeconds: toSeconds(event.EndUnixMillis),
		})
	}
	return timeline.RenderSVG()
}
