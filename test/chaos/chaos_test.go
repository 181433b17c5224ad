//go:build extended

package chaos

import (
	"encoding/json"
	"encoding/xml"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/tools/chaos"
	"github.com/slotkv/slotkv/internal/tools/chaos/injector"
)

// Two injectors each go through all kinds of fault in turn, so twice their number includes every kind.
func TestShortRunHasNoViolation(t *testing.T) {
	t.Parallel()
	directory, err := os.MkdirTemp("", "slotkv-chaos-")
	require.NoError(t, err)
	output := clustertest.RequireSuccess(t, "chaos", "--json", "--dir", directory, "--rate", "500",
		"--duration", "0", "--min-migrations", "50", "--min-faults", fmt.Sprint(2*len(injector.ListFaultNames())))
	var report chaos.Report
	require.NoError(t, json.Unmarshal([]byte(output), &report))
	require.Empty(t, report.Violations)
	require.Len(t, report.Faults, len(injector.ListFaultNames()))
	require.Positive(t, report.Migrations["success"])

	timeline, err := os.ReadFile(report.TimelinePath)
	require.NoError(t, err)
	require.NoError(t, xml.Unmarshal(timeline, new(struct{})))
	require.Contains(t, string(timeline), "power-loss")
	clustertest.RequireSuccess(t, "chaos", "check", report.HistoryPath)
	// A failed run keeps its history and logs.
	require.NoError(t, os.RemoveAll(directory))
}
