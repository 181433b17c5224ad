package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestOnsetLastsAsLongAsItsCondition(t *testing.T) {
	var table onsetTable
	start := time.Unix(1000, 0)
	update := func(elapsed time.Duration, warnings ...warning) map[string]api.Onset {
		return table.update(warnings, start, start.Add(elapsed))
	}
	down := warning{"down", "down"}
	require.Equal(t, api.Onset{Time: start, MayBeEarlier: true}, update(0, down)["down"])
	update(time.Minute, warning{"stuck", "stuck for 5s"})
	require.Equal(t, map[string]api.Onset{"stuck for 65s": {Time: start.Add(time.Minute)}, "down": {Time: start.Add(2 * time.Minute)}},
		update(2*time.Minute, warning{"stuck", "stuck for 65s"}, down))
}
