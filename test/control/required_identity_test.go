package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestRequiredIdentitiesAreBackedUpAndExemptRestores(t *testing.T) {
	t.Parallel()
	source, target := clustertest.Start(t, clustertest.Options{}), clustertest.Start(t, clustertest.Options{})
	directory, deadline := t.TempDir(), time.Now().Add(30*time.Minute).UnixMilli()
	requireIncrement := func(cluster *clustertest.Cluster, identity string, expected int) {
		t.Helper()
		client := cluster.NewNodeClient(cluster.FindLeader(0))
		require.ErrorContains(t, client.Incr(t.Context(), "{a}wallet").Err(), "NOIDENTITY")
		value, err := client.Do(t.Context(), "REQUEST", identity, deadline, "RUN", "INCR", "{a}wallet").Int()
		require.NoError(t, err)
		require.Equal(t, expected, value)
	}
	require.Contains(t, source.RunCLI("settings", "--require-identity", "*", "--require-watch", "*bag", "--json"), `"required_identities"`)
	requireIncrement(source, "first", 1)
	source.RunCLI("backup", "--dir", directory)
	requireIncrement(source, "second", 2)
	for _, selection := range [][]string{{"--tag", "a"}, nil} {
		source.RunCLI(append([]string{"restore", "--dir", directory, "--replace"}, selection...)...)
		requireIncrement(source, "second", 2)
		require.Equal(t, "1", source.NewClient().Get(t.Context(), "{a}wallet").Val(), "a resend has applied to the restored data")
	}

	target.RunCLI("restore", "--dir", directory)
	requireIncrement(target, "third", 2)
	require.NoError(t, target.NewNodeClient(target.FindLeader(0)).FlushAll(t.Context()).Err())
	target.RunCLI("settings", "--no-require-identity", "*")
	require.NoError(t, target.NewClient().Incr(t.Context(), "{a}wallet").Err())
}
