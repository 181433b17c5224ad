package bench

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/slotkv/slotkv/internal/tools/bench/traffic"
)

const (
	reportVersion = 1
	// maxShardsPerPoint bounds the shards that a TimelinePoint names for each reason.
	maxShardsPerPoint = 8
	// maxGeneratorDelayMillis is the 99th percentile of the generator's own delay above which a run measures the generator.
	maxGeneratorDelayMillis = 100
)

// The phases. The event phase exists only with scenarios.
const (
	PhaseSteady = "steady"
	PhaseEvent  = "event"
)

// Report is the outcome of one run, or of several merged ones.
type Report struct {
	Version       int    `json:"version"`
	Server        string `json:"server"`
	ShardCount    int    `json:"shards"`
	ClientIndexes []int  `json:"client_indexes"`
	Config        Config `json:"config"`

	// IsPassed is true if Check finds nothing.
	IsPassed bool `json:"passed"`
	traffic.Problems
	// BadCount is set with a stock client. It sums the failed and the slow operations, and the wrong answers, which reveal duplicates.
	BadCount *int64   `json:"bad_operations,omitempty"`
	Errors   []string `json:"errors,omitempty"`
	// IsGeneratorBehind means that the latencies and failures are at least partly those of the generator's own machine.
	IsGeneratorBehind bool `json:"generator_behind"`
	// LongestWriteStallMillis is the highest latency of any write in any phase.
	LongestWriteStallMillis float64 `json:"longest_write_stall_ms"`

	Load         Scan `json:"load"`
	ReadBack     Scan `json:"read_back"`
	IsDataReused bool `json:"data_reused"`
	// LoadedBytes is the size of the loaded strings and full-size inventories, without keys. MovingBytes is its part in the moving slots.
	LoadedBytes int64            `json:"loaded_bytes"`
	MovingBytes int64            `json:"moving_bytes"`
	Phases      []*Phase         `json:"phases"`
	Scenarios   []ScenarioResult `json:"scenarios,omitempty"`
	Events      []Event          `json:"events,omitempty"`
	Timeline    []TimelinePoint  `json:"timeline"`
}

// Scan describes a pass over all records.
type Scan struct {
	RecordCount int64   `json:"records"`
	Seconds     float64 `json:"seconds"`
}

// ScenarioResult holds the value that a scenario returned, and its text form.
type ScenarioResult struct {
	Name    string `json:"name"`
	Summary string `json:"summary"`
	Result  any    `json:"result"`
}

// Event is a span on the timeline.
type Event struct {
	Label           string `json:"label"`
	Detail          string `json:"detail,omitempty"`
	StartUnixMillis int64  `json:"start_unix_ms"`
	EndUnixMillis   int64  `json:"end_unix_ms"`
}

// Latency summarizes a histogram, in milliseconds.
type Latency struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50_ms"`
	P90   float64 `json:"p90_ms"`
	P99   float64 `json:"p99_ms"`
	P999  float64 `json:"p99_9_ms"`
	Max   float64 `json:"max_ms"`
}

// SummarizeLatency returns the percentiles of the union of histograms.
func SummarizeLatency(histograms ...traffic.Histogram) Latency {
	var all traffic.Histogram
	for _, histogram := range histograms {
		all.Add(histogram)
	}
	return Latency{all.Count(), all.GetMillis(50), all.GetMillis(90), all.GetMillis(99), all.GetMillis(99.9), all.GetMillis(100)}
}

// TimelinePoint covers the operations that ended in one interval, which starts at UnixMillis.
type TimelinePoint struct {
	UnixMillis int64 `json:"unix_ms"`
	Latency
	// FailedCount includes UnknownCount. SlowCount is the part of Count above traffic.MaxGoodLatency.
	FailedCount  int64                 `json:"failed"`
	UnknownCount int64                 `json:"unknown,omitzero"`
	SlowCount    int64                 `json:"slow,omitzero"`
	Failures     traffic.FailureCounts `json:"failures,omitempty"`
	// GeneratorDelayMillis is the longest time by which an operation was generated late.
	GeneratorDelayMillis float64 `json:"generator_delay_ms,omitzero"`
	// Histogram is the text form of a traffic.Histogram, which is far smaller than its value.
	Histogram string `json:"histogram"`
}

func (p *TimelinePoint) addCounts(other TimelinePoint) {
	p.FailedCount += other.FailedCount
	p.UnknownCount += other.UnknownCount
	p.SlowCount += other.SlowCount
	p.Failures.AddCounts(other.Failures)
	p.GeneratorDelayMillis = max(p.GeneratorDelayMillis, other.GeneratorDelayMillis)
}

func (p *TimelinePoint) finishCounts(latencies traffic.Histogram) {
	p.Failures = p.Failures.LimitShards(maxShardsPerPoint)
	// Encoding into memory cannot fail.
	text, _ := latencies.MarshalText()
	p.Latency, p.Histogram = SummarizeLatency(latencies), string(text)
}

// Phase covers the operations that ended in one part of a run.
type Phase struct {
	Name             string             `json:"name"`
	Seconds          float64            `json:"seconds"`
	ServerCPUSeconds map[string]float64 `json:"server_cpu_seconds"`
	RouterCPUSeconds map[string]float64 `json:"router_cpu_seconds,omitempty"`
	ClientCPUSeconds float64            `json:"client_cpu_seconds"`

	// These fields are derived from the others.
	OperationsPerSecond float64 `json:"operations_per_second"`
	ServerCPUMicros     float64 `json:"server_cpu_us_per_operation"`
	RouterCPUMicros     float64 `json:"router_cpu_us_per_operation,omitzero"`
	ClientCPUMicros     float64 `json:"client_cpu_us_per_operation"`
	All                 Latency `json:"all"`
	Reads               Latency `json:"reads"`
	Writes              Latency `json:"writes"`
	Moving              Latency `json:"moving_slots"`
	Other               Latency `json:"other_slots"`
	PacerDelay          Latency `json:"pacer_delay"`

	// Histograms is indexed by traffic.Class.
	Histograms  [traffic.ClassCount]traffic.Histogram `json:"histograms"`
	PacerDelays traffic.Histogram                     `json:"pacer_histogram"`
}

func (p *Phase) summarize() {
	h := &p.Histograms
	p.All = SummarizeLatency(h[:]...)
	p.Reads = SummarizeLatency(h[traffic.OtherRead], h[traffic.MovingRead])
	p.Writes = SummarizeLatency(h[traffic.OtherWrite], h[traffic.MovingWrite])
	p.Moving = SummarizeLatency(h[traffic.MovingRead], h[traffic.MovingWrite])
	p.Other = SummarizeLatency(h[traffic.OtherRead], h[traffic.OtherWrite])
	p.PacerDelay = SummarizeLatency(p.PacerDelays)
	if count := float64(p.All.Count); count > 0 {
		p.OperationsPerSecond = count / p.Seconds
		p.ServerCPUMicros, p.RouterCPUMicros, p.ClientCPUMicros = 0, 0, 1e6*p.ClientCPUSeconds/count
		for _, seconds := range p.RouterCPUSeconds {
			p.RouterCPUMicros += 1e6 * seconds / count
		}
		for _, seconds := range p.ServerCPUSeconds {
			p.ServerCPUMicros += 1e6 * seconds / count
		}
	}
}

// FindPhase returns the phase called name, or nil.
func (r *Report) FindPhase(name string) *Phase {
	if index := slices.IndexFunc(r.Phases, func(phase *Phase) bool { return phase.Name == name }); index >= 0 {
		return r.Phases[index]
	}
	return nil
}

func (r *Report) addScenario(name string, result fmt.Stringer, err error) {
	if result != nil {
		r.Scenarios = append(r.Scenarios, ScenarioResult{Name: name, Summary: result.String(), Result: result})
	}
	if err != nil {
		r.Errors = append(r.Errors, fmt.Sprintf("scenario %s: %v", name, err))
	}
}

func (r *Report) summarize() {
	for _, phase := range r.Phases {
		phase.summarize()
		r.LongestWriteStallMillis = max(r.LongestWriteStallMillis, phase.Writes.Max)
		r.IsGeneratorBehind = r.IsGeneratorBehind || phase.PacerDelay.P99 > maxGeneratorDelayMillis
	}
	r.IsGeneratorBehind = r.IsGeneratorBehind || r.FailureCodes[traffic.ReasonGenerator] > 0
	if r.Config.StockClient != "" {
		r.BadCount = new(r.FailedCount + r.SlowCount + r.WrongAnswerCount)
	}
	r.IsPassed = r.Check() == nil
}

// Check returns why the run failed, or nil.
func (r *Report) Check() error {
	var reasons []error
	if r.WrongAnswerCount > 0 {
		reasons = append(reasons, fmt.Errorf("%d wrong answers", r.WrongAnswerCount))
	}
	for _, message := range r.Errors {
		reasons = append(reasons, errors.New(message))
	}
	if limit := r.Config.MaxWriteStall; limit > 0 && r.LongestWriteStallMillis > 1000*limit.Seconds() {
		reasons = append(reasons, fmt.Errorf("a write stalled for %.0f ms, above the limit of %s", r.LongestWriteStallMillis, limit))
	}
	if r.Config.ToleratesFaults {
		return errors.Join(reasons...)
	}
	if r.FailedCount > 0 {
		reasons = append(reasons, fmt.Errorf("%d failed operations", r.FailedCount))
	}
	for _, reason := range slices.Sorted(maps.Keys(r.Retries)) {
		// Most stock clients return any other error to the application.
		if reason != traffic.ReasonMoved && reason != traffic.ReasonConflict && reason != traffic.ReasonTryAgain {
			reasons = append(reasons, fmt.Errorf("%d attempts ended with the error %s", r.Retries[reason], reason))
		}
	}
	return errors.Join(reasons...)
}
