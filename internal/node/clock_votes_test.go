package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClockVotesCountEachMachineOnce(t *testing.T) {
	const hour = time.Hour
	for name, votes := range map[string]clockVotes{
		"no answer":           {"own": {0}},
		"own machine only":    {"own": {0, 0, 0}},
		"tie":                 {"own": {0, 0}, "a": {hour}},
		"tie of four":         {"own": {0}, "a": {0}, "b": {hour}, "c": {hour}},
		"disagreeing machine": {"own": {0}, "a": {0, hour}},
	} {
		_, isDecided := votes.findMajorityOffset()
		require.False(t, isDecided, name)
	}
	for expected, votes := range map[time.Duration]clockVotes{
		0:           {"own": {0}, "a": {time.Millisecond}},
		hour:        {"own": {0, 0, 0}, "a": {hour}, "b": {hour}},
		time.Second: {"own": {0}, "a": {time.Second}, "b": {hour}},
	} {
		offset, isDecided := votes.findMajorityOffset()
		require.True(t, isDecided, votes)
		require.Equal(t, expected, offset)
	}
}
