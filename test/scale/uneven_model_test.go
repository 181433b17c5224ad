//go:build extended

package scale

import (
	"cmp"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// The model needs root and four cores.
func TestUnevenModelRunsAndItsSummaryCanFail(t *testing.T) {
	// Looking up the programs makes a change to them invalidate the cached result.
	paths, err := filepath.Glob("*.py")
	require.NoError(t, err)
	for _, path := range paths {
		require.FileExists(t, path)
	}
	command := exec.CommandContext(t.Context(), cmp.Or(os.Getenv("PYTHON"), "python3"), "-B", "-m", "unittest", "test_scale")
	command.Env = append(os.Environ(), "SLOTKV_BINARY="+clustertest.GetBinary(t))
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}
