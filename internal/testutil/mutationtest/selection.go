package mutationtest

import (
	"errors"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// baseVariable, if set, names a commit at which every mutant was caught.
const baseVariable = "SLOTKV_MUTANTS_SINCE"

// SkipIfUnchanged skips the mutant of t if none of the files at paths has changed since the commit in baseVariable.
func SkipIfUnchanged(t testing.TB, paths ...string) {
	t.Helper()
	base := os.Getenv(baseVariable)
	if base == "" {
		return
	}
	output, err := exec.Command("git", append([]string{"diff", "--quiet", base, "--"}, paths...)...).CombinedOutput()
	if exit, hasFailed := errors.AsType[*exec.ExitError](err); hasFailed && exit.ExitCode() == 1 {
		return
	}
	require.NoError(t, err, "compare with %s=%s: %s", baseVariable, base, output)
	t.Skipf("its files have not changed since %s", base)
}
