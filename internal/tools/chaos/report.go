package chaos

import (
	"fmt"
	"io"
	"path/filepath"

	"github.com/slotkv/slotkv/internal/tools/bench"
	"github.com/slotkv/slotkv/internal/tools/chaos/faulthook"
	"github.com/slotkv/slotkv/internal/tools/chaos/history"
)

const maxShownViolations = 20

// Report is the verdict on a run.
type Report struct {
	Seed uint64 `json:"random_seed"`
	// Migrations counts by terminal state, and Faults by name.
	Migrations map[string]int64 `json:"migrations"`
	Faults     map[string]int64 `json:"faults"`
	// MidMigrationFaultCount faults began while a group of their targets took part in a migration.
	MidMigrationFaultCount int `json:"faults_during_migration"`
	// LostWriteCount is the number of unsynced file writes that power losses undid.
	LostWriteCount int            `json:"lost_file_writes"`
	History        history.Result `json:"history"`
	// The players' operations are checked as they end, and are not in the history.
	PlayerOperationCount int64    `json:"player_operations"`
	PlayerFailureCount   int64    `json:"player_failures"`
	Violations           []string `json:"violations"`

	HistoryPath  string `json:"history_path"`
	TimelinePath string `json:"timeline_path"`
	// ClusterDirectory holds the data and logs after a violation.
	ClusterDirectory string `json:"cluster_directory,omitempty"`
}

func newReport(config Config) Report {
	return Report{
		Seed: config.Seed, Migrations: map[string]int64{}, Faults: map[string]int64{}, Violations: []string{},
		HistoryPath: filepath.Join(config.Directory, "history.jsonl"), TimelinePath: filepath.Join(config.Directory, "timeline.svg"),
	}
}

func sumCounts(counts map[string]int64) (total int) {
	for _, count := range counts {
		total += int(count)
	}
	return total
}

func (r *Report) addPlayers(players *bench.Report) {
	r.PlayerOperationCount, r.PlayerFailureCount = players.FindPhase(bench.PhaseEvent).All.Count, players.FailedCount
	r.Violations = append(r.Violations, players.Errors...)
	for _, message := range players.WrongAnswers {
		r.Violations = append(r.Violations, "players: "+message)
	}
}

// Check returns an error if the run found a violation.
func (r *Report) Check() error {
	if len(r.Violations) > 0 {
		return fmt.Errorf("%d violations; see %s", len(r.Violations), filepath.Dir(r.HistoryPath))
	}
	return nil
}

// WriteText writes the report with tab-separated columns.
func (r *Report) WriteText(w io.Writer) {
	fmt.Fprintf(w, "random seed:\t%d\n", r.Seed)
	fmt.Fprintf(w, "migrations:\t%d: %s\n", sumCounts(r.Migrations), bench.FormatCounts(r.Migrations))
	if len(r.Faults) > 0 {
		fmt.Fprintf(w, "faults:\t%d: %s\n", sumCounts(r.Faults), bench.FormatCounts(r.Faults))
		fmt.Fprintf(w, "\t%d began during a migration of their targets; %d unsynced file writes were lost\n", r.MidMigrationFaultCount, r.LostWriteCount)
		if !faulthook.IsEnabled {
			fmt.Fprintln(w, "\tpower-loss and the clock faults need a binary built with -tags failpoints")
		}
	}
	fmt.Fprintf(w, "players:\t%d operations checked, %d failed\n", r.PlayerOperationCount, r.PlayerFailureCount)
	fmt.Fprintf(w, "files:\t%s %s\n", r.HistoryPath, r.TimelinePath)
	WriteVerdict(w, r.History, r.Violations)
}

// WriteVerdict writes the size of a checked history, and violations.
func WriteVerdict(w io.Writer, result history.Result, violations []string) {
	counts := result.OutcomeCounts
	fmt.Fprintf(w, "history:\t%d objects; %d operations succeeded, %d were rejected, %d have an unknown outcome\n",
		result.ObjectCount, counts[history.OK], counts[history.Rejected], counts[history.Unknown])
	fmt.Fprintf(w, "violations:\t%d\n", len(violations))
	for _, violation := range violations[:min(len(violations), maxShownViolations)] {
		fmt.Fprintf(w, "\t%s\n", violation)
	}
}
