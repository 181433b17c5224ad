package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestRoundThatALaterHoldCanDrainIsNotThrottled(t *testing.T) {
	e := &Exporter{limits: NewDefaultLimits(), spec: new(api.MigrationSpec)}
	e.cutover.holdRoundBytes, e.cutover.holdRound = 2*minLargeRoundBytes, 150*time.Millisecond
	require.False(t, e.needsShorterRounds())
	e.cutover.holdRound = 300 * time.Millisecond
	require.True(t, e.needsShorterRounds())
}
