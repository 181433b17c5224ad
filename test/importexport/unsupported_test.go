package importexport

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestLaterRDBVersionsAreImported(t *testing.T) {
	t.Parallel()
	// Redis 8.10 and Valkey 9.2 have these versions.
	for _, version := range []uint16{15, 81} {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			source, cluster, path := startScriptedSource(t), clustertest.Start(t, clustertest.Options{}), filepath.Join(t.TempDir(), "dump.rdb")
			source.setKey("key", "value", 0)
			source.runLocked(func() {
				source.rdbVersion = version
				require.NoError(t, os.WriteFile(path, source.encodeSnapshot(), 0o600))
			})
			require.Contains(t, cluster.RunCLI("import", "live", "--source", source.address, "--dir", t.TempDir(), "--finish"), "1 keys")
			client := cluster.NewClient()
			require.Equal(t, "value", client.GetDel(t.Context(), "key").Val())
			cluster.RunCLI("import", "files", path)
			require.Equal(t, "value", client.Get(t.Context(), "key").Val())
		})
	}
}

func TestRejectedCommandsAreSkippedAndRepaired(t *testing.T) {
	t.Parallel()
	source := startScriptedSource(t)
	source.setKey("{a}name", "old", 0)
	live := startImport(t, clustertest.Start(t, clustertest.Options{}), source.address)
	live.waitForKey("{a}name")
	// The skipped RENAME leaves the old string, so the destination rejects both INCRs, and must apply the commands around them once.
	source.runLocked(func() {
		source.values = map[string]scriptedValue{"{a}name": {text: "2"}, "{b}name": {text: "old"}, "{a}count": {text: "3"}}
		source.replicateCommands([]string{"RENAME", "{a}name", "{b}name"}, []string{"INCR", "{a}count"}, []string{"INCR", "{a}name"},
			[]string{"INCR", "{a}count"}, []string{"INCR", "{a}name"}, []string{"INCR", "{a}count"})
	})
	output := live.finish("--skip-unsupported").Stderr
	require.Regexp(t, `unsupported: command that slotkv rejects with "ERR value is not an integer.*"\{a\}name"`, output)
	require.Contains(t, output, "found 2 differences")
	require.Equal(t, "3", live.readFenced("get", "{a}count").Val())

	// One key differs and cannot be copied, and one cannot be compared.
	source.setKey("uncomparable", "1", 0)
	source.runLocked(func() {
		source.rdbVersion = 82
		source.values["uncopyable"], source.values["uncomparable"] = scriptedValue{text: "1", typeByte: 23}, scriptedValue{text: "1", typeByte: 24}
	})
	require.Contains(t, live.finish("--repair").Stderr, "--skip-unsupported")
	output = live.requireFinish("--repair", "--skip-unsupported")
	require.Regexp(t, `unsupported: .*path hash.*"uncopyable"`, output)
	require.Regexp(t, `unsupported: .*set with member expiry.*"uncomparable"`, output)
	require.Equal(t, []any{"2", "3"}, live.destination.MGet(t.Context(), "{a}name", "{a}count").Val())
	require.Equal(t, "old", live.destination.Get(t.Context(), "{b}name").Val())
}

func TestFileWithoutAChecksumIsRefusedByDefault(t *testing.T) {
	t.Parallel()
	source, cluster, path := startScriptedSource(t), clustertest.Start(t, clustertest.Options{}), filepath.Join(t.TempDir(), "dump.rdb")
	source.setKey("key", "value", 0)
	source.runLocked(func() {
		snapshot := source.encodeSnapshot()
		clear(snapshot[len(snapshot)-8:])
		require.NoError(t, os.WriteFile(path, snapshot, 0o600))
	})
	clustertest.RequireFailure(t, "--without-checksum", "import", "files", "--seed", cluster.GetSeed(), path)
	client := cluster.NewClient()
	require.Zero(t, client.Exists(t.Context(), "key").Val())
	cluster.RunCLI("import", "files", "--without-checksum", path)
	require.Equal(t, "value", client.Get(t.Context(), "key").Val())
}
