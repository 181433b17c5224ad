//go:build extended

package protocol

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/mutationtest"
)

const defaultScheduleCount = 5000

// mutation removes a guard from the protocol by replacing source text.
type mutation struct {
	file string
	// replacements holds pairs of old and new text.
	replacements []string
}

var mutations = map[string]mutation{
	"Handoff ignores later effects": {"apply.go", []string{"export.Changes.Index > entry.Index", "false"}},
	"Handoff applies after Abort": {"apply.go", []string{
		"if export == nil || !export.IsLive() {\n\t\treturn errNoExport\n\t}\n\tif export.Changes", "if export == nil {\n\t\treturn errNoExport\n\t}\n\tif export.Changes"}},
	"a prepared export needs no release": {"preparation.go", []string{"e.Spec.IsPrepared() && !e.IsReleased", "false"}},
	"Release is not persisted":           {"preparation.go", []string{"s.saveExport(export)", ""}},
	"Abort applies after Handoff": {"apply.go", []string{
		"case export.IsHandedOff():\n\t\treturn errNoExport\n\tcase export.IsLive():", "default:"}},
	"no epoch check":                      {"record.go", []string{"t[id] >= spec.ID", "t[id] >= spec.ID && false"}},
	"epochs are not persisted":            {"apply.go", []string{"s.store.PutRecord(epochsKey, s.highestEpochs.encode())", ""}},
	"Discard leaves no epoch":             {"apply.go", []string{"\t\treturn\n\t}\n\ts.raiseEpochs(entry)", "\t\treturn\n\t}"}},
	"Discard keeps the data":              {"apply.go", []string{"s.store.ClearSlots(record.Spec.Slots)", ""}},
	"BeginImport keeps old data":          {"apply.go", []string{"s.store.ClearSlots(spec.Slots)", ""}},
	"an aborted import survives the next": {"apply.go", []string{"earlier != nil && earlier.Spec.ID < spec.ID", "false"}},
	"Purge deletes owned slots":           {"apply.go", []string{".Subtract(s.owned).Subtract(s.GetImportingSlots())", ".Subtract(s.GetImportingSlots())"}},
	"Purge deletes imported slots":        {"apply.go", []string{".Subtract(s.GetImportingSlots())", ""}},
	"no digest check":                     {"apply.go", []string{"digest != entry.Digest", "false"}},
	"no cursor and digest checks": {"apply.go", []string{
		"!record.Progress.isContinuedBy(entry)", "false", "digest != entry.Digest", "digest.ByteCount-previous.ByteCount == 0"}},
	"the stream starts at the newest snapshot": {"progress.go", []string{"p.Stream.Index == 0 || entry.Position.Index < p.Stream.Index", "true"}},
	"the last effect is not persisted":         {"state.go", []string{"s.saveChanges(export)", ""}},
	"Activate without proof of Handoff": {"exporter_cutover.go", []string{
		"e.host.Propose(handoff)",
		"e.sendEntry(&Entry{Kind: KindActivate, Slots: &e.spec.Slots, Index: final.Index}, false)\n\te.host.Propose(handoff)"}},
	"Activate skips the final changes":        {"apply.go", []string{"if record.Progress.Stream.Index < entry.Index {", "if false {"}},
	"the final changes are not persisted":     {"state.go", []string{`json:"final_changes,omitzero"`, `json:"-"`}},
	"success is reported before Activate":     {"exporter.go", []string{"if !export.IsHandedOff() {", "if true {"}},
	"Purge does not wait for the destination": {"exporter.go", []string{"e.isDestinationDone && e.isReported", "e.isReported"}},
	"a hold has no deadline":                  {"exporter.go", []string{`e.abandonHold("the drain missed its deadline")`, "e.cutover.deadline = now.Add(time.Hour)"}},
	"a minority stages a table":               {"snapshot_route.go", []string{"2*holderCount > voterCount", "holderCount <= voterCount"}},
	"learners count as holders":               {"snapshot_route.go", []string{"2*holderCount > voterCount", "2*max(holderCount, len(holders)) > voterCount"}},
	"a missing log does not abort": {"exporter_cutover.go", []string{
		`e.abortExport("the source cannot read its log after index %d: %v", e.sent.Stream.Index, err)`, `e.resetConnection(err.Error()); e.progressAt = e.now`}},
}

var recoveryMutations = map[string]mutation{
	"a slot that has returned is served from its old copy": {"ownership_repair.go", []string{"owner.Epoch > max(s.highestEpochs[id], api.InitialEpoch)", "false"}},
	"a handoff is never revoked":                           {"apply.go", []string{"errors.Is(err, errImportLost)", "false"}},
	"an import without an export stays": {"ownership_repair.go", []string{
		"return !slices.ContainsFunc(source", "return slices.ContainsFunc(source", "m.IsSameMigration(spec) && m.IsActive()", "m.IsSameMigration(spec) && !m.IsActive()"}},
	"an old copy acknowledges an Activate": {"apply.go", []string{"s.highestEpochs[id] < entry.Epoch", "false"}},
	"a revocation deletes the data":        {"ownership_repair.go", []string{".Subtract(imported.Intersect(revoked))", ""}},
	"a silent shard has no copy":           {"repair_plan.go", []string{"shard != in.Shard && in.Reports[shard] == nil", "false"}},
	"any copy is kept":                     {"repair_plan.go", []string{"case f.own.rank > f.other.rank:", "case f.own.rank > 0:"}},
	"the controllers keep a wrong owner":   {"repair_plan.go", []string{"plan.Misassigned.Overlaps(in.Misassigned)", "false"}},
}

func TestRecoverySimulationCatchesRemovedGuards(t *testing.T) {
	requireMutationsAreCaught(t, "TestSimulationWithForcedRecoveries", recoveryMutations)
}

// TestSimulationCatchesRemovedGuards builds the simulation against each mutation and expects a
// schedule to fail.
func TestSimulationCatchesRemovedGuards(t *testing.T) {
	requireMutationsAreCaught(t, "TestSimulation", mutations)
}

func requireMutationsAreCaught(t *testing.T, testName string, mutations map[string]mutation) {
	for name, mutation := range mutations {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			overlayPath := mutationtest.WriteOverlay(t, mutation.file, mutation.replacements...)
			mutationtest.SkipIfUnchanged(t, mutation.file)
			output, err := exec.Command("go", "test", "-vet=off", "-overlay", overlayPath, "-failfast", "-run", "^"+testName+"$", ".",
				"-args", "-schedules=5000", "-serial").CombinedOutput()
			require.Error(t, err, "no schedule failed")
			_, failure, isFound := strings.Cut(string(output), "--- FAIL: "+testName+"/")
			require.True(t, isFound, "%s", output)
			t.Log("caught by", strings.Fields(failure)[0])
		})
	}
}
