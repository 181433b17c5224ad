//go:build extended

package chaos

import (
	"context"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/mutationtest"
	"github.com/slotkv/slotkv/internal/tools/chaos"
)

// A round nearly always catches its mutant. The further ones are for a machine too busy to make progress in one.
var roundCount = flag.Int("rounds", 6, "runs within which each mutant must be caught")

// roundTimeout ends a round whose mutant prevents the cluster's recovery.
const roundTimeout = 30 * time.Second

var mutants = map[string]struct {
	file         string
	replacements []string
	// faults are the ones that can expose the mutant.
	faults string
}{
	"no read quorum": {"internal/raft/core/leader_term.go", []string{
		"t.waiting = append(t.waiting, done)", "n.host.RunCallback(func() { done(true) })",
	}, "stale-leader"},
	"acknowledgement before fsync": {"internal/raft/raftlog/write.go", []string{
		// Each batch is synced only before the next one.
		"w.file.SyncData(); err != nil {\n\t\treturn err\n\t}\n\tif w.segment.length", "error(nil); err != nil {\n\t\treturn err\n\t}\n\tif w.segment.length",
		"err := l.switchSegmentIfDue(&b)", "if w.file != nil { _ = w.file.SyncData() }; err := l.switchSegmentIfDue(&b)",
	}, "power-loss"},
	"the previous epoch's owner keeps serving": {"internal/migration/protocol/apply.go", []string{
		"s.setOwnedSlots(s.owned.Subtract(export.Spec.Slots))", "",
		"if export.IsHandedOff() {\n\t\t// A later", "if export.IsHandedOff() {\n\t\ts.setOwnedSlots(s.owned.Subtract(export.Spec.Slots))\n\t\t// A later",
	}, "kill"},
	"activation without proof": {"internal/migration/driver/import_hold.go", []string{
		"if err == nil && record != nil {",
		"if record == nil { _, err = d.commitEntry(d.lifetime, &protocol.Entry{Kind: protocol.KindActivate, Epoch: spec.ID, Slots: &spec.Slots}) } else {",
	}, "pause"},
	"an old disk is trusted": {"internal/raft/raftlog/durability_marker.go", []string{"{ return l.freshness }", "{ return FreshnessProven }"}, "old-disk"},
}

func TestChaosCatchesMutants(t *testing.T) {
	t.Parallel()
	for name, mutant := range mutants {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path := filepath.Join(clustertest.GetModuleDirectory(), mutant.file)
			overlay := mutationtest.WriteOverlay(t, path, mutant.replacements...)
			mutationtest.SkipIfUnchanged(t, path)
			binary := filepath.Join(t.TempDir(), "slotkv")
			build := exec.Command("go", "build", "-tags", "failpoints", "-overlay", overlay, "-o", binary, "./cmd/slotkv")
			build.Dir = clustertest.GetModuleDirectory()
			output, err := build.CombinedOutput()
			require.NoError(t, err, "%s", output)

			for round := 1; round <= *roundCount; round++ {
				violations, err := runWorstCase(t, binary, mutant.faults)
				// A crash or a timeout does not count: the history must show a wrong answer.
				if index := slices.IndexFunc(violations, func(text string) bool { return strings.Contains(text, "not linearizable") }); index >= 0 {
					require.Error(t, err, "the exit code must show the violation")
					t.Logf("caught in round %d with %d violations, such as:\n%.200s", round, len(violations), violations[index])
					return
				}
			}
			require.Fail(t, "the mutant was not caught", "%d rounds", *roundCount)
		})
	}
}

func TestWorstCaseFaultsCauseNoViolationWithoutMutant(t *testing.T) {
	t.Parallel()
	clustertest.RequireSuccess(t, "chaos", "--worst-case", "--dir", t.TempDir(), "--shards", "2", "--rate", "500",
		"--duration", "0", "--min-faults", "6", "--faults", "stale-leader,power-loss,old-disk")
}

// runWorstCase returns the violations in the history of one run, and the run's error.
func runWorstCase(t *testing.T, binary, faults string) (violations []string, runErr error) {
	ctx, cancel := context.WithTimeout(t.Context(), roundTimeout)
	defer cancel()
	directory := t.TempDir()
	command := exec.CommandContext(ctx, binary, "chaos", "--worst-case", "--dir", directory, "--shards", "2", "--rate", "500",
		"--duration", "5s", "--min-faults", "2", "--faults", faults)
	// After an interrupt, the clients record the operations in flight, so the history is complete.
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	output, runErr := command.CombinedOutput()
	result, err := chaos.CheckHistory(filepath.Join(directory, "history.jsonl"))
	if err != nil {
		t.Logf("no history: %v\n%s", err, output)
	}
	return result.Violations, runErr
}
