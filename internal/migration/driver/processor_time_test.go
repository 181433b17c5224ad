package driver

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestProcessorTimeIsRead(t *testing.T) {
	idleTime, totalTime := readProcessorTime()
	require.Positive(t, idleTime)
	require.Greater(t, totalTime, idleTime)
}

func TestNiceTimeIsIdleUnlessTheNodeIsNiced(t *testing.T) {
	const content = "cpu  60 70 10 60 0 0 0 0\ncpu0 10 70 10 10 0 0 0 0\ncpu1 50 0 0 50 0 0 0 0\nintr 1\n"
	var allowed unix.CPUSet
	allowed.Set(0)
	for isNiced, expectedIdleTicks := range map[bool]int{false: 80, true: 10} {
		idleTime, totalTime := parseProcessorTime(content, &allowed, isNiced)
		require.EqualValues(t, expectedIdleTicks, idleTime/tickDuration)
		require.Equal(t, 100*tickDuration, totalTime)
	}
}
