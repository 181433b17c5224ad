//go:build extended

package protocol

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/mutationtest"
)

// mutations has a file, and then its old and new text.
var mutations = map[string][3]string{
	"none":                                   {},
	"a write after the scan is not compared": {"comparison.go", "if c.phase == Unscanned {", "if c.phase != Scanning {"},
	"a write during the scan is not compared":   {"comparison.go", "if c.phase == Unscanned {", "if c.phase != Scanned {"},
	"a scan covers a later snapshot":            {"comparison.go", "state.Phase != Streaming", "false"},
	"a scan survives a reset":                   {"comparison.go", "if scanID == c.scanID {", "if c.pending = map[string]*pendingKey{}; true {"},
	"a replaced key is compared in part":        {"comparison.go", "key.isWhole = key.isWhole || scope.IsWhole", "key.isWhole = scope.IsWhole"},
	"a write does not explain a difference":     {"comparison.go", "key.difference, key.isConfirmed = nil, false", "key.isConfirmed = false"},
	"a failed round counts":                     {"comparison.go", "c.RecordWrites(round.Scopes...)", ""},
	"a checkpoint omits the running round":      {"comparison.go", "slices.Clone(c.round)", "slices.Clone(c.round[:0])"},
	"a checkpoint is saved during the scan":     {"comparison.go", "if c.phase != Scanned {", "if c.phase == Unscanned {"},
	"a checkpoint covers another snapshot":      {"comparison.go", "checkpoint.Generation != state.Generation", "checkpoint.Offset > state.ReceivedOffset"},
	"a write during the finish is ignored":      {"finish.go", "result.WriteCount != f.writeCount", "false"},
	"a repair is not compared":                  {"finish.go", "StepRepair:\n\t\tf.step = StepCompare", "StepRepair:\n\t\tf.step = StepPrepareRelease"},
	"a slot that has moved keeps its follower":  {"assignment.go", "a.Slots.Intersect(a.SelectShard(shards).Slots)", "a.Slots"},
	"a slot that has returned keeps its keys":   {"assignment.go", ".Subtract(state.LostSlots)", ""},
	"a moved slot makes its shard load again":   {"assignment.go", "a.Slots = a.ListCurrentSlots(state, shards)", "a.Slots = slot.Set{}"},
	"a slot gets a second follower":             {"assignment.go", "shard.Slots.Intersect(unassigned); !slots.IsEmpty()", "shard.Slots; slots.Overlaps(unassigned)"},
	"an assignment is left without an importer": {"assignment.go", " + importerCount - 1)", ")"},
}

func TestModelCatchesRemovedGuards(t *testing.T) {
	for name, mutation := range mutations {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory, err := os.Getwd()
			require.NoError(t, err)
			overlay := mutationtest.Overlay{}
			// Copying sets of 16,384 slots takes most of a schedule's time.
			require.NoError(t, overlay.SetConstant(filepath.Join(directory, "../../../base/slot"), "Count", "64"))
			if mutation[0] != "" {
				require.NoError(t, overlay.Replace(filepath.Join(directory, mutation[0]), mutation[1], mutation[2]))
			}
			overlayPath, err := overlay.Write(t.TempDir())
			require.NoError(t, err)
			scheduleFlag := "-schedules=20000"
			if mutation[0] == "" {
				scheduleFlag = "-schedules=500"
			}
			output, err := exec.Command("go", "test", "-vet=off", "-overlay", overlayPath, "-failfast", "-run", "^TestModel$", ".", "-args", scheduleFlag).CombinedOutput()
			if mutation[0] == "" {
				require.NoError(t, err, "%s", output)
				return
			}
			require.Error(t, err, "no schedule failed")
			require.Contains(t, string(output), "--- FAIL: TestModel/")
		})
	}
}
