package operations

import (
	"archive/zip"
	"cmp"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/operator/localcluster"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// Each release has a fixture: the data directories of a killed cluster of two shards, a backup of it, and from 0.5.0 on its archive.
// Every later release must open it, so it is never regenerated.
const (
	fixturePath = "testdata/format-v1.zip"
	// fixturePathFormat takes a cluster version.
	fixturePathFormat = "testdata/format-v%d.zip"
	// fixtureBasePort is recorded in the members' addresses.
	fixtureBasePort     = 28950
	fixtureShardCount   = 2
	fixtureElementCount = 600
	fixtureScript       = "return redis.call('INCR', KEYS[1])"
	fixtureBitOffset    = 800_000
	fixtureExpiry       = 4102444800 // 2100-01-01
	// fixtureTimeFile has a time after the last write, which the archive covers.
	fixtureTimeFile = "archive-time"
	// fixtureRoutedKey is written through a router, so its shard stores a result.
	fixtureRoutedKey = "{a}routed"
)

var newFixturePath = flag.String("write-fixture", "", "write a fixture of the current format to this new file")

// fixtureTags put one copy of the keys in each of a moved and two unmoved slots. The last copy is only
// in the Raft log.
var fixtureTags = []string{"{b}", "{a}", "{c}"}

var fixtureSeed = fmt.Sprint("127.0.0.1:", fixtureBasePort)

func TestFormatVersion1Opens(t *testing.T) { requireFixtureOpens(t, clusterversion.Release010) }
func TestFormatVersion2Opens(t *testing.T) { requireFixtureOpens(t, clusterversion.Release020) }
func TestFormatVersion3Opens(t *testing.T) { requireFixtureOpens(t, clusterversion.Release030) }
func TestFormatVersion4Opens(t *testing.T) { requireFixtureOpens(t, clusterversion.Release040) }
func TestFormatVersion5Opens(t *testing.T) { requireFixtureOpens(t, clusterversion.Release050) }
func TestFormatVersion6Opens(t *testing.T) { requireFixtureOpens(t, clusterversion.Release060) }

func TestArchiveOfVersion5Restores(t *testing.T) {
	requireArchiveRestores(t, clusterversion.Release050)
}
func TestArchiveOfVersion6Restores(t *testing.T) {
	requireArchiveRestores(t, clusterversion.Release060)
}

func requireArchiveRestores(t *testing.T, version clusterversion.Version) {
	t.Parallel()
	directory := t.TempDir()
	extractFixture(t, fmt.Sprintf(fixturePathFormat, version), directory)
	restoreTime, err := os.ReadFile(filepath.Join(directory, fixtureTimeFile))
	require.NoError(t, err)
	c := clustertest.Start(t, clustertest.Options{})
	c.RunCLI("restore", "--dir", filepath.Join(directory, "archive"), "--to-time", string(restoreTime))
	client := c.NewClient()
	requireFixtureKeys(t, client)
	requireLaterKeys(t, client)
	require.Equal(t, "1", client.Get(t.Context(), fixtureRoutedKey).Val())
}

func extractFixture(t *testing.T, path, directory string) {
	archive, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer archive.Close()
	require.NoError(t, os.CopyFS(directory, archive))
}

func requireFixtureOpens(t *testing.T, version clusterversion.Version) {
	directory := prepareFixtureDirectory(t)
	extractFixture(t, fmt.Sprintf(fixturePathFormat, version), directory)

	client := startFixtureCluster(t, directory)
	requireAllKeys := func() {
		requireFixtureKeys(t, client)
		if version > clusterversion.Release010 {
			requireLaterKeys(t, client)
		}
		if version >= clusterversion.Release050 {
			require.Equal(t, "1", client.Get(t.Context(), fixtureRoutedKey).Val())
		}
	}
	requireAllKeys()
	require.Contains(t, clustertest.RequireSuccess(t, "migrations", "--seed", fixtureSeed), "0-3999")
	clustertest.RequireSuccess(t, "migrate", "--seed", fixtureSeed, "--slots", "0-3999", "--to", "0")
	clustertest.RequireSuccess(t, "verify", "--seed", fixtureSeed)

	clustertest.RequireSuccess(t, "restore", "--seed", fixtureSeed, "--dir", filepath.Join(directory, "backup"), "--replace")
	requireAllKeys()
	clustertest.RequireSuccess(t, "restore", "--seed", fixtureSeed, "--dir", filepath.Join(directory, "backup"), "--replace", "--tag", fixtureTags[0])
	requireTagKeys(t, client, fixtureTags[0])
}

// The second fixture holds a backup of the same keys, and an incremental one after a change of one key.
func TestBackupFormatVersion2Restores(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	extractFixture(t, "testdata/backup-v2.zip", directory)
	c := clustertest.Start(t, clustertest.Options{})
	require.Contains(t, c.RunCLI("restore", "--dir", filepath.Join(directory, "incremental")), "needs:")
	client := c.NewClient()
	requireFixtureKeys(t, client)
	require.Equal(t, "incremental", client.Get(t.Context(), "changed").Val())
}

func prepareFixtureDirectory(t *testing.T) (directory string) {
	var ports *localcluster.PortReservation
	require.Eventually(t, func() (isReserved bool) {
		ports, _ = localcluster.ReserveFixedBasePort(fixtureBasePort, fixtureShardCount*localcluster.ReplicasPerShard)
		return ports != nil
	}, 5*time.Minute, 100*time.Millisecond, "the ports from %d are in use", fixtureBasePort)
	t.Cleanup(ports.Release)
	directory = t.TempDir()
	t.Cleanup(func() { killFixtureCluster(t, directory) })
	return directory
}

func startFixtureCluster(t *testing.T, directory string) *redis.ClusterClient {
	clustertest.RequireSuccess(t, "cluster", "up", "--detach", "--dir", filepath.Join(directory, "cluster"),
		"--shards", fmt.Sprint(fixtureShardCount), "--base-port", fmt.Sprint(fixtureBasePort))
	client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{fixtureSeed}})
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func killFixtureCluster(t *testing.T, directory string) {
	if cluster, err := localcluster.Open(filepath.Join(directory, "cluster")); err == nil {
		require.NoError(t, cluster.Kill(cluster.Processes...))
		require.NoError(t, replica.RemoveDurabilityMarkers(cluster.Directory))
	}
}

// writeFixtureKeys writes each type in its packed and its per-member layout.
func writeFixtureKeys(t *testing.T, client *redis.ClusterClient, tag string) {
	ctx := t.Context()
	_, err := client.Pipelined(ctx, func(p redis.Pipeliner) error {
		p.Set(ctx, tag+"counter", 41, 0)
		p.SetArgs(ctx, tag+"session", "token", redis.SetArgs{ExpireAt: time.Unix(fixtureExpiry, 0)})
		p.Set(ctx, tag+"text", strings.Repeat("long", 50_000), 0)
		for _, count := range []int{3, fixtureElementCount} {
			for i := range count {
				member := fmt.Sprintf("member-%020d", i)
				p.HSet(ctx, fmt.Sprint(tag, "hash", count), member, i)
				p.RPush(ctx, fmt.Sprint(tag, "list", count), member)
				p.SAdd(ctx, fmt.Sprint(tag, "set", count), member)
				p.ZAdd(ctx, fmt.Sprint(tag, "zset", count), redis.Z{Score: float64(i), Member: member})
				p.Do(ctx, "xadd", fmt.Sprint(tag, "stream", count), i+1, "field", member)
			}
		}
		p.XGroupCreate(ctx, tag+"stream3", "workers", "0")
		p.XReadGroup(ctx, &redis.XReadGroupArgs{Group: "workers", Consumer: "first", Streams: []string{tag + "stream3", ">"}, Count: 2, Block: -1})
		p.SetBit(ctx, tag+"bitmap", fixtureBitOffset, 1)
		return nil
	})
	require.NoError(t, err)
}

func requireFixtureKeys(t *testing.T, client *redis.ClusterClient) {
	for _, tag := range fixtureTags {
		requireTagKeys(t, client, tag)
	}
}

// requireLaterKeys checks the keys that the fixture of release 0.1.0 lacks.
func requireLaterKeys(t *testing.T, client *redis.ClusterClient) {
	ctx := t.Context()
	for _, tag := range fixtureTags {
		require.Len(t, client.XRange(ctx, fmt.Sprint(tag, "stream", fixtureElementCount), "-", "+").Val(), fixtureElementCount)
		pending, err := client.XPending(ctx, tag+"stream3", "workers").Result()
		require.NoError(t, err)
		require.Equal(t, map[string]int64{"first": 2}, pending.Consumers)
		require.EqualValues(t, fixtureBitOffset, client.BitPos(ctx, tag+"bitmap", 1).Val())
	}
}

// requireTagKeys checks what writeFixtureKeys has written, and increments the counter.
func requireTagKeys(t *testing.T, client *redis.ClusterClient, tag string) {
	ctx := t.Context()
	require.EqualValues(t, 42, redis.NewScript(fixtureScript).EvalSha(ctx, client, []string{tag + "counter"}).Val())
	require.Equal(t, fixtureExpiry*time.Second, client.ExpireTime(ctx, tag+"session").Val())
	text, err := client.Get(ctx, tag+"text").Result()
	require.NoError(t, err)
	require.True(t, strings.Repeat("long", 50_000) == text)
	for _, count := range []int{3, fixtureElementCount} {
		last := fmt.Sprintf("member-%020d", count-1)
		require.Equal(t, fmt.Sprint(count-1), client.HGet(ctx, fmt.Sprint(tag, "hash", count), last).Val())
		require.Equal(t, last, client.LIndex(ctx, fmt.Sprint(tag, "list", count), int64(count-1)).Val())
		require.Len(t, client.SMembers(ctx, fmt.Sprint(tag, "set", count)).Val(), count)
		require.EqualValues(t, count-1, client.ZRank(ctx, fmt.Sprint(tag, "zset", count), last).Val())
	}
}

// writeFixtureMessage leaves an outbox in the slot of fixtureRoutedKey, and a message log in slot 0.
func writeFixtureMessage(t *testing.T, routed *redis.Client) {
	subscription := routed.Subscribe(t.Context(), "news")
	defer subscription.Close()
	_, err := subscription.Receive(t.Context())
	require.NoError(t, err)
	require.NoError(t, routed.Eval(t.Context(), "return redis.call('PUBLISH', 'news', 'text')", []string{fixtureRoutedKey}).Err())
	message, err := subscription.ReceiveMessage(t.Context())
	require.NoError(t, err)
	require.Equal(t, "text", message.Payload)
}

func TestWriteFixture(t *testing.T) {
	directory := prepareFixtureDirectory(t)
	client := startFixtureCluster(t, directory)
	writeFixtureKeys(t, client, fixtureTags[0])
	clustertest.RequireSuccess(t, "archive", "start", "--seed", fixtureSeed, "--dir", filepath.Join(directory, "archive"))
	require.NoError(t, client.ScriptLoad(t.Context(), fixtureScript).Err())
	writeFixtureKeys(t, client, fixtureTags[1])
	clustertest.RequireSuccess(t, "migrate", "--seed", fixtureSeed, "--slots", "0-3999", "--to", "1")
	clustertest.RequireSuccess(t, "cluster", "down", "--dir", filepath.Join(directory, "cluster"))
	writeFixtureKeys(t, startFixtureCluster(t, directory), fixtureTags[2])
	cluster, err := localcluster.Open(filepath.Join(directory, "cluster"))
	require.NoError(t, err)
	routed := redis.NewClient(&redis.Options{Addr: cluster.ListRouterAddresses()[0]})
	defer routed.Close()
	require.NoError(t, routed.Set(t.Context(), fixtureRoutedKey, 1, 0).Err())
	writeFixtureMessage(t, routed)
	time.Sleep(time.Second)
	require.NoError(t, os.WriteFile(filepath.Join(directory, fixtureTimeFile), []byte(time.Now().UTC().Format(time.RFC3339Nano)), 0o644))
	time.Sleep(time.Second)
	clustertest.RequireSuccess(t, "archive", "stop", "--seed", fixtureSeed)
	clustertest.RequireSuccess(t, "backup", "--seed", fixtureSeed, "--dir", filepath.Join(directory, "backup"))
	killFixtureCluster(t, directory)

	for _, pattern := range []string{"*.log", "*.pid", "*.pid.start"} {
		paths, err := filepath.Glob(filepath.Join(directory, "cluster", pattern))
		require.NoError(t, err)
		for _, path := range paths {
			require.NoError(t, os.Remove(path))
		}
	}
	file, err := os.OpenFile(cmp.Or(*newFixturePath, filepath.Join(t.TempDir(), "fixture.zip")), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	require.NoError(t, err)
	archive := zip.NewWriter(file)
	require.NoError(t, archive.AddFS(os.DirFS(directory)))
	require.NoError(t, archive.Close())
	require.NoError(t, file.Close())
}
