package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBudgetAboveTheCgroupLimitIsAWarning(t *testing.T) {
	require.Empty(t, listMemoryWarnings(1<<30, 0))
	require.Empty(t, listMemoryWarnings(1<<30, 1<<30))
	require.Contains(t, listMemoryWarnings(1<<30, 512<<20)[0], "--memory is 1.0 GiB, above the cgroup's limit of 512 MiB")
}
