package driver

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProcessorTimeIsRead(t *testing.T) {
	idleTime, totalTime := readProcessorTime()
	require.Positive(t, idleTime)
	require.Greater(t, totalTime, idleTime)
}
