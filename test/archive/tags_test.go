package archive

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/backup"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// backUpValues sets each of keys to the last element of directory, and takes a backup there.
func (c *archivedCluster) backUpValues(directory string, keys ...string) string {
	for _, key := range keys {
		require.NoError(c.t, c.client.Set(c.t.Context(), key, filepath.Base(directory), 0).Err())
	}
	c.RunCLI("backup", "--dir", directory)
	return directory
}

// interruptTagRestore restores the first two of four tags, and returns the arguments that resume the restore.
func interruptTagRestore(c *archivedCluster, directory string, tags []string) (tagKeys [][]byte, options backup.Options) {
	for _, tag := range tags {
		tagKeys = append(tagKeys, []byte(tag))
	}
	ctx, interrupt := context.WithCancel(c.t.Context())
	options = backup.Options{Directory: directory, ReplacesKeys: true, Concurrency: 1, OnProgress: func(p backup.Progress) {
		if p.Phase == "restoring" && p.Fraction > 0.3 {
			interrupt()
		}
	}}
	_, err := backup.RestoreTags(ctx, c.Admin, tagKeys, options)
	require.ErrorContains(c.t, err, "2 of 4 hash tags are restored")
	options.ResumedID, err = strconv.ParseUint(regexp.MustCompile(`--resume (\d+)`).FindStringSubmatch(err.Error())[1], 10, 64)
	require.NoError(c.t, err)
	return tagKeys, options
}

func TestInterruptedRestoreOfTagsKeepsItsBackupAndLaterRestores(t *testing.T) {
	c, parent := startCluster(t, clustertest.Options{ShardCount: 1}), t.TempDir()
	monday, tuesday := c.backUpValues(filepath.Join(parent, "monday"), "a", "b", "c", "d"), c.backUpValues(filepath.Join(parent, "tuesday"), "a", "b", "c", "d")
	c.RunCLI("restore", "--dir", tuesday, "--tag", "d", "--replace")
	tagKeys, options := interruptTagRestore(c, monday, []string{"a", "b", "c", "d"})

	c.RunCLI("restore", "--dir", tuesday, "--tag", "a", "--replace")
	_, err := backup.RestoreTags(t.Context(), c.Admin, tagKeys[1:2], backup.Options{Directory: monday, ReplacesKeys: true})
	require.NoError(t, err)
	require.NoError(t, c.client.Set(t.Context(), "b", "purchased", 0).Err())
	pruneArgs := []string{"backup", "prune", "--dir", parent, "--keep", "1"}
	require.Contains(t, clustertest.RequireSuccess(t, pruneArgs...), "restoring")

	for _, options.IsDryRun = range []bool{true, false} {
		summary, err := backup.RestoreTags(t.Context(), c.Admin, tagKeys, options)
		require.NoError(t, err)
		require.Equal(t, []string{"a", "b"}, summary.SupersededTags)
	}
	for key, expected := range map[string]string{"a": "tuesday", "b": "purchased", "c": "monday", "d": "monday"} {
		require.Equal(t, expected, c.client.Get(t.Context(), key).Val())
	}
	clustertest.RequireSuccess(t, pruneArgs...)
	require.NoDirExists(t, monday)
}

func TestResumedRestoreOfTagsKeepsALaterRestoreOfSlots(t *testing.T) {
	c, parent, tags := startCluster(t, clustertest.Options{ShardCount: 1}), t.TempDir(), []string{"a", "b", "c", "d"}
	monday, tuesday := c.backUpValues(filepath.Join(parent, "monday"), tags...), c.backUpValues(filepath.Join(parent, "tuesday"), tags...)
	restoreSlot := func(tag string) {
		c.RunCLI("restore", "--dir", tuesday, "--slots", fmt.Sprint(slot.HashKey([]byte(tag))), "--replace")
	}
	restoreSlot("d")
	tagKeys, options := interruptTagRestore(c, monday, tags)
	restoreSlot("a")
	restoreSlot("c")
	require.NoError(t, c.client.Set(t.Context(), "a", "purchased", 0).Err())
	for _, options.IsDryRun = range []bool{true, false} {
		summary, err := backup.RestoreTags(t.Context(), c.Admin, tagKeys, options)
		require.NoError(t, err)
		require.Equal(t, []string{"a", "c"}, summary.SupersededTags)
	}
	for key, expected := range map[string]string{"a": "purchased", "b": "monday", "c": "tuesday", "d": "monday"} {
		require.Equal(t, expected, c.client.Get(t.Context(), key).Val())
	}
}

func TestResumedRestoreOfTagsKeepsTheWritesAfterAFlushOrImport(t *testing.T) {
	c, parent, tags := startCluster(t, clustertest.Options{ShardCount: 1}), t.TempDir(), []string{"a", "b", "c", "d"}
	directory := c.backUpValues(filepath.Join(parent, "monday"), tags...)
	tagKeys, options := interruptTagRestore(c, directory, tags)
	c.RunCLI("restore", "--dir", directory, "--slots", fmt.Sprint(slot.HashKey([]byte("b"))), "--replace")
	require.NoError(t, c.client.FlushAll(t.Context()).Err())
	for _, step := range []api.RestoreStep{api.ImportStepFence, api.ImportStepRelease} {
		_, err := backup.RunStep(t.Context(), c.Admin, step, 1<<32, backup.Options{Slots: slot.NewSet(slot.HashKey([]byte("c")))})
		require.NoError(t, err)
	}
	for _, tag := range tags[:3] {
		require.NoError(t, c.client.Set(t.Context(), tag, "later", 0).Err())
	}
	summary, err := backup.RestoreTags(t.Context(), c.Admin, tagKeys, options)
	require.NoError(t, err)
	var values []string
	for _, tag := range tags {
		values = append(values, c.client.Get(t.Context(), tag).Val())
	}
	require.Equal(t, []string{"later", "later", "later", "monday"}, values)
	require.Equal(t, []string{"b", "c"}, summary.SupersededTags)
}

func TestTagWithTooManyKeysIsRefusedBeforeAnyChange(t *testing.T) {
	const memoryBytes, bytesPerDeletedKey, batchSize = 64 << 20, 512, 4096
	c := startCluster(t, clustertest.Options{ShardCount: 1, MemoryBytes: memoryBytes})
	directory := c.backUpValues(filepath.Join(t.TempDir(), "old"), "small", "large")
	require.NoError(t, c.client.Set(t.Context(), "small", "new", 0).Err())
	for batch := range memoryBytes / bytesPerDeletedKey / batchSize {
		var pairs []any
		for index := range batchSize {
			pairs = append(pairs, fmt.Sprintf("{large}:%d:%d", batch, index), "sixteen bytes ..")
		}
		require.NoError(t, c.client.MSet(t.Context(), pairs...).Err())
	}
	for _, isDryRun := range []bool{true, false} {
		options := backup.Options{Directory: directory, ReplacesKeys: true, Concurrency: 1, IsDryRun: isDryRun}
		_, err := backup.RestoreTags(t.Context(), c.Admin, [][]byte{[]byte("small"), []byte("large")}, options)
		require.ErrorContains(t, err, "that this restore can delete")
		require.ErrorContains(t, err, "no key was changed")
	}
	require.Equal(t, "new", c.client.Get(t.Context(), "small").Val())
}

func TestMisreadLineOfATagsFileIsRefused(t *testing.T) {
	c, path := startCluster(t, clustertest.Options{ShardCount: 1}), filepath.Join(t.TempDir(), "tags")
	directory := c.backUpValues(filepath.Join(t.TempDir(), "old"), "a", "José", "x, y")
	require.NoError(t, c.client.Set(t.Context(), "a", "new", 0).Err())
	require.NoError(t, c.client.Set(t.Context(), "only; here", "new", 0).Err())
	args := []string{"restore", "--seed", c.GetSeed(), "--dir", directory, "--tags-file", path, "--replace"}
	for line, cause := range map[string]string{
		`"José"`: "the quotation mark", "José,7": "the separator", "José\u00a0": "the unprintable character U+00A0", "{Jos\xe9}": "bytes that are not UTF-8",
		"Jose\u0301": "decomposed characters",
	} {
		require.NoError(t, os.WriteFile(path, []byte("a\n\n"+line), 0o600))
		clustertest.RequireFailure(t, "line 3 of --tags-file has "+cause, args...)
		clustertest.RequireFailure(t, "line 3 of --tags-file has "+cause, append(args, "--dry-run")...)
	}
	clustertest.RequireFailure(t, "it takes one value", append(args, "--tags-file", path+"2")...)
	clustertest.RequireFailure(t, "--resume is 0", "restore", "--seed", c.GetSeed(), "--dir", directory, "--replace", "--resume", "0")
	require.Equal(t, "new", c.client.Get(t.Context(), "a").Val())

	require.NoError(t, os.WriteFile(path, []byte("header\na\nx, y\nonly; here"), 0o600))
	for range 2 {
		require.Contains(t, clustertest.RequireSuccess(t, args...), `["header" "only; here"]`)
	}
	require.Equal(t, "old", c.client.Get(t.Context(), "a").Val())
}

func TestDryRunPredictsTheRefusalsOfARestore(t *testing.T) {
	c := startCluster(t, clustertest.Options{ShardCount: 1})
	directory := c.backUpValues(filepath.Join(t.TempDir(), "old"), "a")
	args := []string{"restore", "--seed", c.GetSeed(), "--dir", directory, "--dry-run", "--json"}
	clustertest.RequireFailure(t, "the backup has no key", append(args, "--tag", "b", "--replace")...)
	for _, selection := range [][]string{nil, {"--tag", "a"}} {
		for _, replacesKeys := range []bool{false, true} {
			var summary backup.Summary
			output := clustertest.RunCommand(t, append(append(args, selection...), fmt.Sprint("--replace=", replacesKeys))...)
			require.NoError(t, json.Unmarshal([]byte(output.Stdout), &summary), output.Stderr)
			require.Equal(t, replacesKeys, summary.Refusal == "", selection)
		}
	}
}

func TestTagsOfOneSlotDoNotEndEachOthersLeases(t *testing.T) {
	c := startCluster(t, clustertest.Options{ShardCount: 1})
	var keys []string
	var tagKeys [][]byte
	for number := 0; len(keys) < 8; number++ {
		if key := strconv.Itoa(number); slot.HashKey([]byte(key)) == 0 {
			keys, tagKeys = append(keys, key), append(tagKeys, []byte(key))
		}
	}
	directory := c.backUpValues(filepath.Join(t.TempDir(), "old"), keys...)
	require.NoError(t, c.client.Del(t.Context(), keys...).Err())
	// The first writer reports its progress before it yields the slot.
	countWrittenKeys := sync.OnceValue(func() int64 {
		time.Sleep(time.Second)
		return c.client.Exists(t.Context(), keys...).Val()
	})
	summary, err := backup.RestoreTags(t.Context(), c.Admin, tagKeys, backup.Options{Directory: directory, OnProgress: func(p backup.Progress) {
		if p.Phase == "restoring" {
			countWrittenKeys()
		}
	}})
	require.NoError(t, err)
	require.Equal(t, len(keys), summary.TagCount)
	require.EqualValues(t, 1, countWrittenKeys())
}

func TestDryRunComparesValuesAsClientsSeeThem(t *testing.T) {
	c, ctx := startCluster(t, clustertest.Options{ShardCount: 1}), t.Context()
	runCommands := func(commands ...[]any) {
		for _, args := range commands {
			require.NoError(t, c.client.Do(ctx, args...).Err(), args)
		}
	}
	var members []redis.Z
	for index := range 5000 {
		members = append(members, redis.Z{Score: float64(index + 10), Member: index})
	}
	runCommands([]any{"zadd", "{same}scores", 1, "a"}, []any{"set", "{same}session", 1, "px", 3000},
		[]any{"rpush", "{other}list", "a", "b"}, []any{"hset", "{other}hash", "a", 1}, []any{"xadd", "{other}stream", "1-1", "a", 1}, []any{"zadd", "{other}scores", 1, "a"})
	runCommands([]any{"hset", "{same}player", "coins", 1, "boost", 1}, []any{"hpexpire", "{same}player", 3000, "fields", 1, "boost"},
		[]any{"hset", "{same}boosts", "boost", 1}, []any{"hpexpire", "{same}boosts", 3000, "fields", 1, "boost"})
	directory := c.backUpValues(filepath.Join(t.TempDir(), "old"), "{other}equal")
	require.NoError(t, c.client.ZAdd(ctx, "{same}scores", members...).Err())
	runCommands([]any{"zremrangebyrank", "{same}scores", 1, -1}, []any{"lmove", "{other}list", "{other}list", "left", "right"},
		[]any{"hexpire", "{other}hash", 3600, "fields", 1, "a"}, []any{"xadd", "{other}stream", "2-1", "a", 1}, []any{"zadd", "{other}scores", 2, "a"})
	time.Sleep(3 * time.Second)
	runCommands([]any{"del", "{same}session", "{same}boosts"}, []any{"hdel", "{same}player", "boost"})

	err := c.client.Watch(ctx, func(tx *redis.Tx) error {
		summary, err := backup.RestoreTags(ctx, c.Admin, [][]byte{[]byte("same"), []byte("other")}, backup.Options{Directory: directory, IsDryRun: true})
		require.NoError(t, err)
		require.Equal(t, []backup.TagChange{{Tag: "other", ChangedKeyCount: 4}}, summary.TagChanges)
		_, err = tx.TxPipelined(ctx, func(pipeline redis.Pipeliner) error { return pipeline.Set(ctx, "{other}equal", "new", 0).Err() })
		return err
	}, "{other}list")
	require.NoError(t, err)
	require.Equal(t, []string{"b", "a"}, c.client.LRange(ctx, "{other}list", 0, -1).Val())
	c.RunCLI("verify")
}
