//go:build extended

package chaos

import (
	"encoding/json"
	"flag"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/mutationtest"
	"github.com/slotkv/slotkv/internal/tools/chaos"
)

// Without the flag the test only checks that each bug still compiles, because
// catching one is a random search that can take many minutes.
var roundCount = flag.Int("rounds", 0, "runs of 20 s within which each planted bug must be caught")

var plantedBugs = map[string]struct {
	file         string
	replacements []string
	// faults are the ones that can expose the bug.
	faults string
}{
	"no read quorum": {"internal/raft/replica/leader_term.go", []string{
		"t.waiting = append(t.waiting, done)", "if true { go done(true); r.mutex.Unlock(); return }",
	}, "stale-leader"},
	"acknowledgement before fsync": {"internal/raft/raftlog/write.go", []string{
		// Each batch is synced only before the next one.
		"w.file.SyncData(); err != nil {\n\t\treturn err\n\t}\n\tif err := l.durabilityMarker", "l.durabilityMarker",
		"err := l.switchSegmentIfDue(&b)", "if w.file != nil { _ = w.file.SyncData() }; err := l.switchSegmentIfDue(&b)",
	}, "power-loss"},
	"the previous epoch's owner keeps serving": {"internal/migration/protocol/apply.go", []string{
		"s.setOwnedSlots(s.owned.Subtract(export.Spec.Slots))", "",
		"if export.IsHandedOff() {\n\t\t// A later", "if export.IsHandedOff() {\n\t\ts.setOwnedSlots(s.owned.Subtract(export.Spec.Slots))\n\t\t// A later",
	}, "kill"},
	"activation without proof": {"internal/migration/driver/import_hold.go", []string{
		"if err == nil && record != nil {",
		"if record == nil { _, err = m.commitEntry(m.lifetime, &protocol.Entry{Kind: protocol.KindActivate, Epoch: spec.ID, Slots: &spec.Slots}) } else {",
	}, "kill,pause,partition"},
	"an old disk is trusted": {"internal/raft/raftlog/durability_marker.go", []string{"{ return l.freshness }", "{ return FreshnessProven }"}, "old-disk"},
}

func TestChaosCatchesPlantedBugs(t *testing.T) {
	for name, bug := range plantedBugs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			overlay := mutationtest.WriteOverlay(t, filepath.Join(clustertest.GetModuleDirectory(), bug.file), bug.replacements...)
			binary := filepath.Join(t.TempDir(), "slotkv")
			args := []string{"build", "-tags", "failpoints", "-overlay", overlay, "-o", binary, "./cmd/slotkv"}
			if *roundCount == 0 {
				args = []string{"build", "-overlay", overlay, "./" + filepath.Dir(bug.file)}
			}
			build := exec.Command("go", args...)
			build.Dir = clustertest.GetModuleDirectory()
			output, err := build.CombinedOutput()
			require.NoError(t, err, "%s", output)

			for round := 1; round <= *roundCount; round++ {
				output, err := exec.Command(binary, "chaos", "--json", "--dir", t.TempDir(), "--duration", "20s", "--faults", bug.faults).Output()
				var report chaos.Report
				require.NoError(t, json.Unmarshal(output, &report), "no report: %v", err)
				if count := len(report.Violations); count > 0 {
					require.Error(t, err, "the exit code must show the violation")
					t.Logf("caught in round %d with %d violations, %d of them in the history; the first and the last:\n%.300s\n%.300s",
						round, count, len(report.History.Violations), report.Violations[0], report.Violations[count-1])
					return
				}
			}
			require.Zero(t, *roundCount, "the bug was not caught")
		})
	}
}
