package recovery

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// shardFixture is a cluster of one shard, and every write that it has acknowledged.
type shardFixture struct {
	*clustertest.Cluster
	t            *testing.T
	acknowledged map[string]string
}

func startShard(t *testing.T, options clustertest.Options) *shardFixture {
	t.Parallel()
	return &shardFixture{Cluster: clustertest.Start(t, options), t: t, acknowledged: map[string]string{}}
}

// writeKeys writes new keys with incompressible values, and returns the first value.
func (f *shardFixture) writeKeys(count, valueBytes int) (firstValue string) {
	f.t.Helper()
	random := rand.NewChaCha8([32]byte{byte(len(f.acknowledged)), byte(len(f.acknowledged) >> 8)})
	values := map[string]string{}
	for i := range count {
		value := make([]byte, valueBytes)
		_, _ = random.Read(value)
		values[fmt.Sprint("key:", len(f.acknowledged)+i)] = string(value)
	}
	firstValue = values[fmt.Sprint("key:", len(f.acknowledged))]
	clustertest.WaitUntil(f.t, "the keys are written", func() error {
		_, err := f.ConnectNode(f.FindLeader(0).ClientAddress).Pipelined(f.t.Context(), func(pipeline redis.Pipeliner) error {
			for key, value := range values {
				pipeline.Set(f.t.Context(), key, value, 0)
			}
			return nil
		})
		return err
	})
	maps.Copy(f.acknowledged, values)
	return firstValue
}

func (f *shardFixture) requireAllKeys() {
	f.t.Helper()
	for key, expected := range f.acknowledged {
		clustertest.WaitUntil(f.t, "a key is read", func() error {
			value, err := f.ConnectNode(f.FindLeader(0).ClientAddress).Get(f.t.Context(), key).Result()
			require.False(f.t, errors.Is(err, redis.Nil) || err == nil && value != expected, "the acknowledged write of %s is lost", key)
			return err
		})
	}
}

// requireRejoined shows that node votes and holds the data: it takes over leadership and serves.
func (f *shardFixture) requireRejoined(node *clustertest.Process) {
	f.t.Helper()
	f.transferLeadership(node)
	f.requireAllKeys()
}

func (f *shardFixture) transferLeadership(node *clustertest.Process) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, node.Name+" takes over leadership", func() error {
		leader := f.FindLeader(0)
		if leader == node {
			return nil
		}
		ctx, cancel := context.WithTimeout(f.t.Context(), time.Second)
		defer cancel()
		_, err := admin.CallNode(ctx, f.Admin, leader.ClientAddress, api.YieldLeadership, api.TransferLeadershipRequest{Node: node.PeerAddress})
		return errors.Join(err, fmt.Errorf("%s leads", leader.Name))
	})
}

// requireNoAnswer sends reads until all nodes say UNAVAILABLE, which takes many times the duration of an election.
func (f *shardFixture) requireNoAnswer(nodes ...*clustertest.Process) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, "the nodes are unavailable", func() (otherErr error) {
		for _, node := range nodes {
			err := f.ConnectNode(node.ClientAddress).Exists(f.t.Context(), "key:0").Err()
			require.Error(f.t, err, "%s answered", node.Name)
			if !redis.HasErrorPrefix(err, "UNAVAILABLE the shard has no quorum") {
				otherErr = err
			}
		}
		return otherErr
	})
}

func (f *shardFixture) eraseDisk(p *clustertest.Process) {
	require.NoError(f.t, os.RemoveAll(f.GetDataDirectory(p)))
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// listLiveTables returns the tables in the manifest of a stopped store. A killed node may also leave
// tables of an unfinished checkpoint or compaction, which it deletes unread.
func listLiveTables(t *testing.T, directory string) (paths []string) {
	database, err := pebble.Open(directory, &pebble.Options{ReadOnly: true, Logger: quietLogger{pebble.DefaultLogger}})
	require.NoError(t, err)
	levels, err := database.SSTables()
	require.NoError(t, errors.Join(err, database.Close()))
	for _, table := range slices.Concat(levels...) {
		paths = append(paths, filepath.Join(directory, table.BackingSSTNum.String()+".sst"))
	}
	return paths
}

// flipBit damages the first of paths that contains value, and reports whether one does.
func flipBit(t *testing.T, paths []string, value string) bool {
	return slices.ContainsFunc(paths, func(path string) bool {
		content, err := os.ReadFile(path)
		offset := bytes.Index(content, []byte(value[len(value)/2:][:16]))
		if err != nil || offset < 0 {
			return false
		}
		content[offset] ^= 1
		require.NoError(t, os.WriteFile(path, content, 0o600))
		return true
	})
}

// After https://github.com/etcd-io/etcd/issues/20418.
func TestResumedLeaderServesNoStaleRead(t *testing.T) {
	f := startShard(t, clustertest.Options{})
	for round := range 3 {
		leader := f.FindLeader(0)
		client := f.ConnectNode(leader.ClientAddress)
		clustertest.WaitUntil(t, "the old value is written", func() error { return client.Set(t.Context(), "key", "old", 0).Err() })
		var readers errgroup.Group
		var isOverwritten, isResumed atomic.Bool
		for range 8 {
			readers.Go(func() error {
				for isLast := false; !isLast; {
					isLast = isResumed.Load()
					mustBeNew := isOverwritten.Load()
					if client.Get(t.Context(), "key").Val() == "old" && mustBeNew {
						return fmt.Errorf("round %d read the old value", round)
					}
				}
				return nil
			})
		}
		f.Pause(leader)
		clustertest.WaitUntil(t, "the new value is written", func() error {
			return f.ConnectNode(f.FindLeader(0, leader).ClientAddress).Set(t.Context(), "key", "new", 0).Err()
		})
		isOverwritten.Store(true)
		// This read is in the socket before the old leader can learn of its successor.
		socket, err := net.Dial("tcp", leader.ClientAddress)
		require.NoError(t, err)
		_, err = socket.Write([]byte("GET key\r\n"))
		require.NoError(t, err)
		f.Resume(leader)
		isResumed.Store(true)
		line, err := bufio.NewReader(socket).ReadString('\n')
		require.NoError(t, errors.Join(err, socket.Close(), readers.Wait()))
		require.Equal(t, "-", line[:1], "expected a redirect or an error")
	}
}

// The damaged node and the leader hold the only copies of some writes, and the leader dies as the
// node returns. After https://github.com/etcd-io/etcd/issues/10254 and
// https://github.com/nats-io/nats-server/issues/7549.
func TestDamagedNodeWaitsAndRejoins(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(f *shardFixture, node *clustertest.Process, oldCopy, value string){
		"empty disk": func(f *shardFixture, node *clustertest.Process, _, _ string) { f.eraseDisk(node) },
		"old copy": func(f *shardFixture, node *clustertest.Process, oldCopy, _ string) {
			f.eraseDisk(node)
			require.NoError(f.t, os.Rename(oldCopy, f.GetDataDirectory(node)))
		},
		"flipped bit in the log": func(f *shardFixture, node *clustertest.Process, _, value string) {
			segments, err := filepath.Glob(filepath.Join(f.GetDataDirectory(node), "log", "*.segment"))
			require.NoError(f.t, err)
			require.True(f.t, flipBit(f.t, segments, value))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startShard(t, clustertest.Options{})
			f.writeKeys(20, 100)
			leader, followers := f.FindLeader(0), f.FindFollowers(0)
			damaged, lagging := followers[0], followers[1]
			oldCopy := f.GetDataDirectory(damaged) + ".copy"
			f.Kill(damaged)
			require.NoError(t, os.CopyFS(oldCopy, os.DirFS(f.GetDataDirectory(damaged))))
			f.Start(damaged)
			f.Kill(lagging)
			value := f.writeKeys(20, 100)

			f.Kill(leader, damaged)
			damage(f, damaged, oldCopy, value)
			f.Start(damaged, lagging)
			f.requireNoAnswer(damaged, lagging)
			f.Start(leader)
			f.requireRejoined(damaged)
		})
	}
}

func TestCorruptStoreIsRebuiltFromPeers(t *testing.T) {
	f := startShard(t, clustertest.Options{MemoryBytes: 64 << 20})
	value := f.writeKeys(10, 1000)
	node := f.FindFollowers(0)[0]
	clustertest.WaitUntil(t, "the value is in a table", func() error {
		f.writeKeys(20, 200<<10)
		f.Kill(node)
		defer f.Start(node)
		if !flipBit(t, listLiveTables(t, filepath.Join(f.GetDataDirectory(node), "store")), value) {
			return errors.New("no table holds it")
		}
		return nil
	})
	// Verification reads every key of every replica.
	clustertest.WaitUntil(t, "the node has set its store aside", func() error {
		if !f.IsRunning(node) {
			f.Start(node)
		}
		_, err := os.Stat(filepath.Join(f.GetDataDirectory(node), "store.damaged"))
		if err != nil {
			clustertest.RunCommand(t, "verify", "--seed", f.FindLeader(0).ClientAddress, "--settle-timeout", "2s")
		}
		return err
	})
	f.requireRejoined(node)
	f.RunCLI("verify")
}

func TestPowerLossOfTheWholeClusterNeedsNoOperator(t *testing.T) {
	f := startShard(t, clustertest.Options{})
	f.writeKeys(50, 100)
	erased := f.FindLeader(0)
	f.Kill(f.Processes...)
	require.NoError(t, replica.RemoveDurabilityMarkers(f.Directory))
	f.eraseDisk(erased)
	f.eraseDisk(f.ListControllers()[0])
	f.StartAll()
	f.requireRejoined(erased)
}

func TestForceRecoveryAfterLosingAMajority(t *testing.T) {
	f := startShard(t, clustertest.Options{})
	f.writeKeys(50, 100)
	survivor, lostNodes, controllers := f.FindLeader(0), f.FindFollowers(0), f.ListControllers()
	arguments := []string{"force-recovery", "--seed", survivor.ClientAddress, "--accept-data-loss"}
	clustertest.RequireFailure(t, "--accept-data-loss", arguments[:3]...)
	clustertest.RequireFailure(t, "needs no recovery", arguments...)
	clustertest.RequireFailure(t, "not among the controllers", append(arguments, "--controller", survivor.PeerAddress)...)

	lost := slices.Concat(lostNodes, controllers[1:])
	f.Kill(lost...)
	for _, p := range lost {
		f.eraseDisk(p)
	}
	for _, flags := range [][]string{{"--accept-stale-map"}, {"--controller", controllers[0].PeerAddress}} {
		arguments := slices.Concat(arguments, flags)
		clustertest.WaitUntil(t, "the recovery is accepted", func() error {
			if result := clustertest.RunCommand(t, arguments...); result.ExitCode != 0 {
				return errors.New(result.Stderr)
			}
			return nil
		})
	}
	f.writeKeys(5, 100)
	f.StartAll()
	f.requireRejoined(lostNodes[0])
}

func TestFullShardServesReadsDeletesAndExports(t *testing.T) {
	f := startShard(t, clustertest.Options{ShardCount: 2})
	source := f.FindOwner(0)
	keys := []string{slot.MakeKey(0, "deleted"), slot.MakeKey(0, "exported")}
	require.NoError(t, f.NewClient().MSet(t.Context(), keys[0], "1", keys[1], "2").Err())
	f.Kill(f.ListShardNodes(source.Shard)...)
	f.NodeArgs = []string{"--disk-reserve", "1000TiB"}
	f.StartAll()

	client := f.NewClient()
	clustertest.WaitUntil(t, "writes are refused", func() error {
		if err := client.Set(t.Context(), keys[0], "1", 0).Err(); !redis.HasErrorPrefix(err, "OOM") {
			return fmt.Errorf("SET returned %w", err)
		}
		return nil
	})
	require.Equal(t, "2", client.Get(t.Context(), keys[1]).Val())
	require.Equal(t, int64(1), client.Del(t.Context(), keys[0]).Val())
	f.Migrate("0", 1-source.Shard)
	require.Equal(t, int64(3), client.Incr(t.Context(), keys[1]).Val())
}
