package pacing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestShortOverloadHardlyRaisesTheThreshold(t *testing.T) {
	node := newSimulatedNode(100e6, time.Millisecond)
	quiet := node.pacer.getThreshold()
	node.counts[len(node.counts)-1] += commandsPerSecond
	node.run(3*time.Second, 0)
	require.Less(t, node.pacer.getThreshold(), (maxOutlierFactor+1)*quiet)
}
