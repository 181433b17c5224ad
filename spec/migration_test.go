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
var model []byte

// variantPattern matches the names in the list of variants in the model's header.
var variantPattern = regexp.MustCompile(`(?m)^ \*   ([A-Z]+(?:_[A-Z]+)+) `)

// checkModel explores the model with the given preprocessor options and returns Spin's report.
func checkModel(t *testing.T, options ...string) string {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "migration.pml"), model, 0o600))
	var output []byte
	for _, arguments := range [][]string{
		append(append([]string{"spin"}, options...), "-a", "migration.pml"),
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

func TestModelSatisfiesItsProperties(t *testing.T) {
	t.Parallel()
	report := checkModel(t, "-DMAX_WRITES=3")
	require.Contains(t, report, "errors: 0")
	require.NotRegexp(t, "Search not completed|max search depth too small", report)
	t.Log(regexp.MustCompile(`\d+ states, stored`).FindString(report))
}

func TestEveryVariantViolatesAProperty(t *testing.T) {
	variants := variantPattern.FindAllSubmatch(model, -1)
	require.Len(t, variants, 17)
	for _, match := range variants {
		t.Run(string(match[1]), func(t *testing.T) {
			t.Parallel()
			require.Contains(t, checkModel(t, "-D"+string(match[1])), "assertion violated")
		})
	}
}
