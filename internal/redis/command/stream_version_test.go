package command_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/redis/stream"
)

func TestOnlyExistingStreamsWorkWhileAReplicaMayRunTheFirstRelease(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	executor.Do("xadd", "existing", "1-0", "f", "v")
	dump, _, err := resp.ParseValue(executor.DoRaw("dump", "existing"))
	require.NoError(t, err)
	item := stream.Item{Kind: stream.ItemEntry, ID: stream.ID{Millis: 1}, Fields: stream.AppendFields(nil, commandtest.ToArguments("f", "v"))}

	executor.ClusterVersion = clusterversion.Release010
	for _, words := range [][]string{
		{"xadd", "new", "*", "f", "v"},
		{"xgroup", "create", "new", "group", "$", "mkstream"},
		{"restore", "new", "0", string(dump.Bytes)},
		{"importslot", "stream", "new", string(item.AppendEncoded(nil))},
	} {
		require.Contains(t, executor.Do(words...), "finish the upgrade", words[0])
		require.Empty(t, executor.CountStorageKeys("new"), words[0])
	}
	require.Contains(t, executor.Do("xadd", "existing", "2-0", "f", "v"), "2-0")
}
