package chaos

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// The second run meets the keys and the fragmented slot map that the first has left.
func TestRecordChecksAnExistingClusterTwice(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	for range 2 {
		output := cluster.RunCLI("chaos", "record", "--dir", t.TempDir(), "--duration", "0", "--min-migrations", "8", "--rate", "500")
		require.Contains(t, strings.Join(strings.Fields(output), " "), "violations: 0")
	}
}

func TestUnknownFaultIsRefused(t *testing.T) {
	t.Parallel()
	clustertest.RequireFailure(t, `unknown fault "flood"`, "chaos", "--faults", "kill,flood")
}
