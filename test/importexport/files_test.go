//go:build extended

package importexport

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestFileSurvivesImportAndExport(t *testing.T) {
	t.Parallel()
	source := startServer(t, t.TempDir())
	loadEveryType(t, source.Client)
	source.run(t, "setrange", "above-32-MB", 33<<20, "end")
	expected, path := readContents(t, source.Client), source.saveFile(t)
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	client := cluster.NewClient()

	content, err := os.ReadFile(path)
	require.NoError(t, err)
	damagedPath := filepath.Join(t.TempDir(), "damaged.rdb")
	for message, damaged := range map[string][]byte{
		"truncated":          content[:len(content)/2],
		"corrupt":            bytes.Replace(content, []byte("string1999"), []byte("string199x"), 1),
		"expected an RDB he": []byte("this is a text file"),
	} {
		require.NoError(t, os.WriteFile(damagedPath, damaged, 0o600))
		clustertest.RequireFailure(t, message, "import", "files", "--seed", cluster.GetSeed(), path, damagedPath)
	}
	requireSameContents(t, nil, client)

	// The second run resumes the first, which an existing key has ended.
	require.NoError(t, client.Set(t.Context(), "list10000", "old", 0).Err())
	clustertest.RequireFailure(t, `key "list10000": BUSYKEY`, "import", "files", "--seed", cluster.GetSeed(), path)
	require.Equal(t, "old", client.Get(t.Context(), "list10000").Val())
	require.Contains(t, cluster.RunCLI("import", "files", "--replace", path), fmt.Sprint(len(expected), " keys"))
	requireSameContents(t, expected, client)

	directory := t.TempDir()
	exportPath := filepath.Join(directory, "dump.rdb")
	clustertest.RequireFailure(t, "has field expiry", "export", "live", "--seed", cluster.GetSeed(), "--output", exportPath)
	require.NoFileExists(t, exportPath)
	cluster.RunCLI("export", "live", "--output", exportPath, "--format", getExportFormat())
	requireSameContents(t, expected, startServer(t, directory).Client)
}

func TestFileWithTheEndMarkOfATransferIsImported(t *testing.T) {
	t.Parallel()
	source, cluster := startServer(t, t.TempDir()), clustertest.Start(t, clustertest.Options{})
	source.run(t, "set", "wallet", "value")
	content, err := os.ReadFile(source.saveFile(t))
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "piped.rdb")
	require.NoError(t, os.WriteFile(path, append(content, strings.Repeat("0f", 20)...), 0o600))
	cluster.RunCLI("import", "files", path)
	requireSameContents(t, readContents(t, source.Client), cluster.NewClient())
}

func TestUnsupportedDataIsReportedWithItsKeys(t *testing.T) {
	t.Parallel()
	source := startServer(t, t.TempDir())
	for _, line := range []string{
		"set kept value", "xadd events 1-1 a 1", "xadd events 2-1 b 2", "xgroup create events workers 0", "xreadgroup group workers first streams events >",
		"set elsewhere value", "move elsewhere 3",
	} {
		source.run(t, toArguments(line)...)
	}
	source.run(t, "xgroup", "createconsumer", "events", "workers", strings.Repeat("c", 5000))
	source.run(t, "function", "load", "#!lua name=library\nredis.register_function('one', function() return 1 end)")
	cluster := clustertest.Start(t, clustertest.Options{})
	args := []string{"import", "files", "--seed", cluster.GetSeed(), source.saveFile(t)}
	clustertest.RequireFailure(t, "--skip-unsupported", args...)
	requireSameContents(t, nil, cluster.NewClient())

	result := clustertest.RunCommand(t, append(args, "--skip-unsupported")...)
	require.Zero(t, result.ExitCode, result.Stderr)
	for _, expected := range []string{`stream .*"events"`, `database 3: "elsewhere"`, `function library: .*name=library`} {
		require.Regexp(t, expected, result.Stderr)
	}
	expected := readContents(t, source.Client)
	delete(expected, "events")
	requireSameContents(t, expected, cluster.NewClient())
}

func toArguments(line string) (args []any) {
	for word := range strings.FieldsSeq(line) {
		args = append(args, word)
	}
	return args
}

func TestTokensAndScriptsSurviveDumpAndExport(t *testing.T) {
	t.Parallel()
	ctx, cluster := t.Context(), clustertest.Start(t, clustertest.Options{})
	client := cluster.NewNodeClient(cluster.FindLeader(0))
	purchase := toArguments("once {a}token 1000 incr {a}coins")
	require.NoError(t, client.Do(ctx, purchase...).Err())
	require.NoError(t, client.Set(ctx, "other", "value", 0).Err())
	digest := client.ScriptLoad(ctx, "return 7").Val()
	payload, err := client.Dump(ctx, "{a}token").Result()
	require.NoError(t, err)
	require.NoError(t, client.RestoreReplace(ctx, "{a}token", 0, payload).Err())
	require.EqualValues(t, 1, client.Do(ctx, purchase...).Val())

	backupDirectory, directory := t.TempDir(), t.TempDir()
	path := filepath.Join(directory, "dump.rdb")
	cluster.RunCLI("backup", "--dir", backupDirectory)
	clustertest.RequireSuccess(t, "export", "backup", "--dir", backupDirectory, "--output", path, "--slots", fmt.Sprint(slot.HashKey([]byte("a"))))
	target := startServer(t, directory)
	require.ElementsMatch(t, []string{"{a}token", "{a}coins"}, target.Keys(ctx, "*").Val())
	require.NoError(t, target.Restore(ctx, "copy", 0, payload).Err())

	require.NoError(t, client.FlushAll(ctx).Err())
	require.NoError(t, client.ScriptFlush(ctx).Err())
	cluster.RunCLI("import", "files", path)
	require.EqualValues(t, 1, client.Do(ctx, purchase...).Val())
	require.EqualValues(t, 7, client.EvalSha(ctx, digest, nil).Val())
}

func TestMigrateFromAClusterNode(t *testing.T) {
	t.Parallel()
	primaries, _ := startSourceCluster(t, 1)
	source, cluster := primaries[0], clustertest.Start(t, clustertest.Options{})
	source.run(t, toArguments("hset player name ada level 3")...)
	expected := readContents(t, source.Client)
	host, port, _ := strings.Cut(cluster.FindLeader(0).ClientAddress, ":")
	source.run(t, "migrate", host, port, "player", 0, clustertest.WaitTimeout.Milliseconds())
	requireSameContents(t, expected, cluster.NewClient())
}

func TestInterruptedLoadOfSeveralSectionsResumes(t *testing.T) {
	t.Parallel()
	source := startServer(t, t.TempDir(), "--rdbcompression", "no")
	source.run(t, "eval", "for i = 1, 2000 do redis.call('set', 'key' .. i, i .. ('x'):rep(i % 50 == 0 and 2e6 or 1), 'pxat', ARGV[1] + i) end return 1", 0, farFutureMillis)
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	client, args := cluster.NewClient(), []string{"import", "files", "--seed", cluster.GetSeed(), source.saveFile(t)}
	// Without --replace, a key that the second run loaded again would end it too.
	require.NoError(t, client.Set(t.Context(), "key1000", "old", 0).Err())
	clustertest.RequireFailure(t, `key "key1000": BUSYKEY`, args...)
	require.NoError(t, client.Del(t.Context(), "key1000").Err())
	require.Contains(t, clustertest.RequireSuccess(t, args...), "2000 keys")
	requireSameContents(t, readContents(t, source.Client), client)
}
