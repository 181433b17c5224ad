//go:build extended

package e2e

import (
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// A node of 0.5.0 refuses a request with several transactions.
func TestNewRouterSendsPipelinedTransactionsToOldNodes(t *testing.T) {
	t.Parallel()
	u := startOldCluster(t, "e90286d8")
	pipeline := u.NewNodeClient(u.StartRouter("--request-timeout", clustertest.WaitTimeout.String())).Pipeline()
	var results []*redis.Cmd
	for range 10 {
		pipeline.Do(t.Context(), "MULTI")
		pipeline.Do(t.Context(), "INCR", "pipelined")
		results = append(results, pipeline.Do(t.Context(), "EXEC"))
	}
	_, err := pipeline.Exec(t.Context())
	require.NoError(t, err)
	for index, result := range results {
		require.Equal(t, []any{int64(index + 1)}, result.Val())
	}
}
