//go:build extended

package spec

import (
	_ "embed"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

//go:embed migration.pml
var migrationModel []byte

//go:embed staging.pml
var stagingModel []byte

//go:embed rebuild.pml
var rebuildModel []byte

//go:embed follower_read.pml
var followerReadModel []byte

//go:embed retry.pml
var retryModel []byte

//go:embed clean_stop.pml
var cleanStopModel []byte

// variantPattern matches the names in the list of variants in the model's header.
var variantPattern = regexp.MustCompile(`(?m)^ \*   ([A-Z]+(?:_[A-Z]+)+) `)

// checkModel explores the model with the given preprocessor options and returns Spin's report.
func checkModel(t *testing.T, model []byte, options ...string) string {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "model.pml"), model, 0o600))
	var output []byte
	for _, arguments := range [][]string{
		append(append([]string{"spin"}, options...), "-a", "model.pml"),
		{"gcc", "-O1", "-w", "-DSAFETY", "-DCOLLAPSE", "-DMEMLIM=4000", "-o", "pan", "pan.c"},
		{"./pan", "-m100000", "-w24"},
	} {
		command := exec.Command(arguments[0], arguments[1:]...)
		command.Dir = directory
		var err error
		output, err = command.CombinedOutput()
		require.NoError(t, err, "%v: %s", arguments, output)
	}
	return string(output)
}

func TestModelsSatisfyTheirProperties(t *testing.T) {
	t.Parallel()
	for _, model := range [][]byte{cleanStopModel, followerReadModel, retryModel, rebuildModel, stagingModel, migrationModel} {
		report := checkModel(t, model, "-DMAX_WRITES=3")
		require.Contains(t, report, "errors: 0")
		require.NotRegexp(t, "Search not completed|max search depth too small", report)
		t.Log(regexp.MustCompile(`\d+ states, stored`).FindString(report))
	}
}

func TestEveryVariantViolatesAProperty(t *testing.T) {
	checkVariants(t, migrationModel, 19)
	checkVariants(t, followerReadModel, 8)
	checkVariants(t, stagingModel, 5)
	checkVariants(t, cleanStopModel, 8)
	checkVariants(t, rebuildModel, 5)
	checkVariants(t, retryModel, 12)
}

func checkVariants(t *testing.T, model []byte, expectedCount int) {
	variants := variantPattern.FindAllSubmatch(model, -1)
	require.Len(t, variants, expectedCount)
	for _, match := range variants {
		t.Run(string(match[1]), func(t *testing.T) {
			t.Parallel()
			require.Contains(t, checkModel(t, model, "-D"+string(match[1])), "assertion violated")
		})
	}
}
