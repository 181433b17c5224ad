package clustertest

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/extended"
	"github.com/slotkv/slotkv/internal/testutil/mutationtest"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

// mutantVariable names the mutant with which the simulated tests are built.
const mutantVariable = "SLOTKV_MUTANT"

// Mutants each replace text in a file below internal. A simulated test whose name starts with Test must then fail.
type Mutants map[string]struct{ File, Original, Replacement, Test string }

// ApplySelected is an argument of SimulateTests.
func (m Mutants) ApplySelected(overlay mutationtest.Overlay) error {
	if mutant, isSelected := m[os.Getenv(mutantVariable)]; isSelected {
		return overlay.Replace(simulator.GetSourcePath(mutant.File), mutant.Original, mutant.Replacement)
	}
	return nil
}

// RequireFailures runs the test of each mutant in the current package. t must use real time.
func (m Mutants) RequireFailures(t *testing.T) {
	extended.Require(t)
	for name, mutant := range m {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// Each count is another seed, and a redundant mechanism can hide the mutant in one schedule.
			test := exec.Command("go", "test", "-vet=off", "-count=5", "-failfast", "-run", mutant.Test, ".")
			test.Env = append(os.Environ(), mutantVariable+"="+name)
			output, _ := test.CombinedOutput()
			require.Contains(t, string(output), "| --- FAIL: "+strings.Split(mutant.Test, "/")[0], "expected a failure of the simulated process")
		})
	}
}
