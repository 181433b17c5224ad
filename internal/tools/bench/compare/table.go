package compare

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/slotkv/slotkv/internal/tools/bench"
	"github.com/slotkv/slotkv/internal/tools/bench/migrator"
)

// Table holds the figure of every run that passed its checks.
type Table struct {
	// Guarantees describes each system that ran.
	Guarantees map[string]string `json:"guarantees"`
	Rows       []*Row            `json:"rows"`
	Failures   []Failure         `json:"failures,omitempty"`
}

// Row is one metric. Values has an entry for each system that ran.
type Row struct {
	Benchmark     string               `json:"benchmark"`
	Target        string               `json:"target"`
	Label         string               `json:"label"`
	IsLowerBetter bool                 `json:"is_lower_better"`
	Values        map[string][]float64 `json:"values"`

	extract func(*bench.Report) float64
}

// Failure is a run without a valid figure.
type Failure struct {
	Run     string `json:"run"`
	System  string `json:"system"`
	Message string `json:"message"`
}

func (t *Table) addRows(b benchmark) (rows []*Row) {
	for _, m := range b.metrics {
		rows = append(rows, &Row{b.name, m.target, m.label, m.isLowerBetter, map[string][]float64{}, m.extract})
	}
	t.Rows = append(t.Rows, rows...)
	return rows
}

// addRun returns a one-line summary of the run.
func (t *Table) addRun(rows []*Row, s system, runName string, report *bench.Report, err error) string {
	t.Guarantees[s.name] = s.guarantee
	if err != nil {
		message := strings.ReplaceAll(err.Error(), "\n", "; ")
		t.Failures = append(t.Failures, Failure{runName, s.name, message})
		return "FAILED: " + message
	}
	var parts []string
	for _, row := range rows {
		// A figure of 0 is one that the system does not report.
		if value := row.extract(report); value > 0 {
			row.Values[s.name] = append(row.Values[s.name], value)
			parts = append(parts, row.Label+" "+formatValue(value))
		}
	}
	return strings.Join(parts, ", ")
}

// Check fails if a run of slotkv failed. A peer's failure is a result.
func (t *Table) Check() error {
	for _, failure := range t.Failures {
		if failure.System == currentSystem {
			return fmt.Errorf("run %s failed: %.200s", failure.Run, failure.Message)
		}
	}
	return nil
}

func formatValue(value float64) string {
	switch {
	case value >= 20:
		return fmt.Sprintf("%.0f", value)
	case value >= 2:
		return fmt.Sprintf("%.1f", value)
	}
	return fmt.Sprintf("%.2f", value)
}

func findMedian(values []float64) float64 {
	sorted := slices.Sorted(slices.Values(values))
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}

func formatCell(values []float64) string {
	switch len(values) {
	case 0:
		return "-"
	case 1:
		return formatValue(values[0])
	}
	return fmt.Sprintf("%s (%s-%s)", formatValue(findMedian(values)), formatValue(slices.Min(values)), formatValue(slices.Max(values)))
}

// formatRatio divides slotkv's median by that of the best peer.
func (r *Row) formatRatio() string {
	var medians []float64
	for _, s := range systems {
		if s.product != migrator.SlotKV && len(r.Values[s.name]) > 0 {
			medians = append(medians, findMedian(r.Values[s.name]))
		}
	}
	if len(medians) == 0 || len(r.Values[currentSystem]) == 0 {
		return "-"
	}
	best := slices.Max(medians)
	if r.IsLowerBetter {
		best = slices.Min(medians)
	}
	return formatValue(findMedian(r.Values[currentSystem])/best) + "x"
}

// WriteText writes the guarantees, the failures and then the figures, with tab-separated columns.
func (t *Table) WriteText(w io.Writer) {
	names := slices.DeleteFunc(ListSystemNames(), func(name string) bool { return t.Guarantees[name] == "" })
	for _, name := range names {
		fmt.Fprintf(w, "%s:\t%s\n", name, t.Guarantees[name])
	}
	for _, failure := range t.Failures {
		fmt.Fprintf(w, "FAILED:\t%s: %.160s\n", failure.Run, failure.Message)
	}
	fmt.Fprintf(w, "\nmedian (range)\t%s\t/best peer\n", strings.Join(names, "\t"))
	for _, row := range t.Rows {
		fmt.Fprintf(w, "%s: %s", row.Benchmark, row.Label)
		for _, name := range names {
			fmt.Fprint(w, "\t", formatCell(row.Values[name]))
		}
		fmt.Fprint(w, "\t", row.formatRatio(), "\n")
	}
}
