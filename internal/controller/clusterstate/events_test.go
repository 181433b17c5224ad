package clusterstate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestEventsOfOneKindDisplaceNoOthers(t *testing.T) {
	var history History
	history.recordEvent(api.EventElection, nil, "election")
	for index := range 6000 {
		history.recordEvent(api.EventOperator, nil, "request %d", index)
		history.takeEvents(time.Time{})
		require.LessOrEqual(t, len(history.Events), maxEventCount+evictionBatchSize)
	}
	require.Greater(t, len(history.Events), maxEventCount)
	require.Equal(t, "election", history.Events[0].Message)
	require.Equal(t, "request 5999", history.Events[len(history.Events)-1].Message)
}
