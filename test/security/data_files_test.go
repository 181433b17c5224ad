package security

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

func createKeyFile(t *testing.T) (path, key string) {
	path = filepath.Join(t.TempDir(), "key")
	clustertest.RequireSuccess(t, "backup", "keygen", path)
	clustertest.RequireFailure(t, "exists", "backup", "keygen", path)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return path, strings.TrimSpace(string(content))
}

func requireOnlyEncryptedFiles(t *testing.T, directory string) {
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry os.DirEntry, err error) error {
		if content, _ := os.ReadFile(path); err == nil && !entry.IsDir() && !strings.HasPrefix(string(content), "age-encryption.org/v1\n") {
			return fmt.Errorf("%s is not encrypted", path)
		}
		return err
	}))
}

func TestEncryptedBackups(t *testing.T) {
	cluster, directory, ctx := clustertest.Start(t, clustertest.Options{}), t.TempDir(), t.Context()
	client, key := cluster.NewClient(), slot.MakeKey(5, "k")
	keyPath, _ := createKeyFile(t)
	otherKeyPath, _ := createKeyFile(t)
	makeArgs := func(name string, args ...string) []string {
		return append(args, "--dir", filepath.Join(directory, name), "--encryption-key-file", keyPath)
	}
	var value string
	for range 20_000 {
		value += rand.Text()
	}
	require.NoError(t, client.Set(ctx, key, value, 0).Err())
	require.NotContains(t, cluster.RunCLI(makeArgs("first", "backup")...), "cannot read")
	require.NoError(t, client.Set(ctx, "other", 1, 0).Err())
	cluster.RunCLI(makeArgs("second", "backup", "--base", filepath.Join(directory, "first"), "--relay")...)
	requireOnlyEncryptedFiles(t, directory)
	clustertest.RequireSuccess(t, makeArgs("second", "backup", "check")...)
	clustertest.RequireSuccess(t, makeArgs("", "backup", "prune", "--keep", "1")...)
	clustertest.RequireFailure(t, "is encrypted; pass its key", "backup", "check", "--dir", filepath.Join(directory, "second"))
	clustertest.RequireFailure(t, "is encrypted; pass its key", "backup", "prune", "--keep", "1", "--dir", directory)
	clustertest.RequireFailure(t, "encrypted with a key that", "backup", "check", "--dir", filepath.Join(directory, "second"), "--encryption-key-file", otherKeyPath)
	for _, selection := range [][]string{{"--slots", "5"}, {"--slots", "5", "--relay"}, {"--tag", key}} {
		require.NoError(t, client.Del(ctx, key).Err())
		cluster.RunCLI(makeArgs("second", append([]string{"restore", "--replace"}, selection...)...)...)
		require.True(t, value == client.Get(ctx, key).Val(), selection)
	}
}

func TestEncryptedArchiveKeepsItsKeyFromClients(t *testing.T) {
	cluster, directory, ctx := clustertest.Start(t, clustertest.Options{}), t.TempDir(), t.Context()
	client, key := cluster.NewClient(), slot.MakeKey(5, "k")
	keyPath, secret := createKeyFile(t)
	archivePath := filepath.Join(directory, "archive")
	cluster.RunCLI("archive", "start", "--dir", archivePath, "--encryption-key-file", keyPath)
	require.NoError(t, client.Set(ctx, key, "old", 0).Err())
	time.Sleep(time.Second)
	restoredAt := time.Now().Format(time.RFC3339Nano)
	time.Sleep(time.Second)
	require.NoError(t, client.Set(ctx, key, "new", 0).Err())
	clustertest.RequireFailure(t, "is encrypted", "archive", "start", "--seed", cluster.GetSeed(), "--dir", archivePath)
	cluster.RunCLI("archive", "start", "--dir", archivePath, "--encryption-key-file", keyPath, "--retention", "48h")
	cluster.RunCLI("restore", "--dir", archivePath, "--encryption-key-file", keyPath, "--to-time", restoredAt, "--slots", "5", "--replace")
	require.Equal(t, "old", client.Get(ctx, key).Val())
	requireOnlyEncryptedFiles(t, archivePath)

	node := cluster.NewNodeClient(cluster.FindLeader(0))
	for _, call := range [][]any{{"SLOTKV", "CONTROLLER", "catalog.sync", "{}"}, {"SLOTKV", "NODE", "shard.merge_catalog", `{"shard":0}`}} {
		response, err := node.Do(ctx, call...).Text()
		require.NoError(t, err)
		require.Contains(t, response, archivePath)
		require.NotContains(t, response, secret)
	}
	require.ErrorContains(t, node.Do(ctx, "SLOTKV", "NODE", "salvage.read_chunk", "{}").Err(), "NOPERM")
	cluster.RunCLI("backup", "--dir", filepath.Join(directory, "backup"))
	require.NotContains(t, cluster.RunCLI("events"), secret)
	require.Empty(t, listFilesWith(t, directory, secret))
	cluster.RunCLI("archive", "stop")
}

// The test reads the nodes' files.
func init() { simulator.UseRealTime(TestDeletedValuesLeaveTheFiles) }

// generateIncompressibleText returns bytes that a table holds verbatim. The entropy coder of the last level would hide rand.Text.
func generateIncompressibleText() string {
	text := make([]byte, 256)
	_, _ = rand.Read(text) // It never fails.
	return string(text)
}

func TestDeletedValuesLeaveTheFiles(t *testing.T) {
	cluster, ctx := clustertest.Start(t, clustertest.Options{ShardCount: 2, NodeArgs: []string{"--erasure-period", "10s"}}), t.Context()
	client, deleted, overwritten, kept := cluster.NewClient(), generateIncompressibleText(), generateIncompressibleText(), rand.Text()
	movedKey, hashKey := slot.MakeKey(5, "k"), slot.MakeKey(6, "k")
	require.NoError(t, client.Set(ctx, movedKey, deleted, 0).Err())
	require.NoError(t, cluster.ConnectNode(cluster.FindLeader(0).ClientAddress).ConfigSet(ctx, "notify-keyspace-events", "EA").Err())
	deletedName := generateIncompressibleText() // The last event record of its slot has it.
	require.NoError(t, client.Set(ctx, slot.MakeKey(7, deletedName), "", 0).Err())
	require.NoError(t, client.Del(ctx, slot.MakeKey(7, deletedName)).Err())
	require.NoError(t, client.HSet(ctx, hashKey, "mail", overwritten, "name", kept).Err())
	cluster.Stop(cluster.ListNodes()...) // The values reach the tables.
	cluster.Start(cluster.ListNodes()...)
	cluster.WaitUntilReady()
	cluster.Migrate("5", 1)
	require.Contains(t, fmt.Sprint(listFilesWith(t, cluster.Directory, deleted)), ".sst")
	clustertest.WaitUntil(t, "the key is deleted", func() error { return client.Del(ctx, movedKey).Err() })
	clustertest.WaitUntil(t, "the field is overwritten", func() error { return client.HSet(ctx, hashKey, "mail", "").Err() })
	clustertest.WaitUntil(t, "no file holds the values", func() error {
		time.Sleep(time.Second)
		for _, text := range []string{deleted, overwritten, deletedName} {
			if paths := listFilesWith(t, cluster.Directory, text); paths != nil {
				return fmt.Errorf("%q is in %s", text, paths)
			}
		}
		return nil
	})
	require.Equal(t, kept, client.HGet(ctx, hashKey, "name").Val())
	cluster.RunCLI("verify")
}
