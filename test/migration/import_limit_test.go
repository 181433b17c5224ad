//go:build extended

package migration

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestImportLimitMayDelayOneFieldBeyondTheStallTimeout(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	// The limit admits the value in 33 s.
	client, key, value := cluster.NewClient(), slot.MakeKey(7, "hash"), strings.Repeat("v", 3_300_000)
	require.NoError(t, client.HSet(t.Context(), key, "field", value).Err())
	cluster.RunCLI("import-limit", "--shard", "1", "--bytes-per-second", "100KB")
	cluster.Migrate("7", destinationShard)
	require.Equal(t, value, client.HGet(t.Context(), key, "field").Val())
}
