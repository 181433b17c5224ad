package driver

import (
	"bytes"
	"crypto/rand"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/redis/topology"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transfer"
	"github.com/slotkv/slotkv/internal/rpc/transfer/pacing"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/rpc/transport/transporttest"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/storage/storagetest"
)

// startReplicatedDrivers returns the drivers of one shard, each of which knows its peers.
func startReplicatedDrivers(t *testing.T) (drivers []*Driver) {
	var endpoints []*transport.Endpoint
	var addresses []string
	for index := range api.ReplicaCount {
		endpoints = append(endpoints, transporttest.StartEndpoint(t))
		addresses = append(addresses, endpoints[index].GetAddress())
	}
	logger := slog.New(slog.DiscardHandler)
	for _, endpoint := range endpoints {
		s := shard.New(shard.Config{Store: storagetest.NewStore(t), Endpoint: endpoint, Logger: logger})
		regulator := &transfer.Regulator{
			Endpoint: endpoint, ReadCounts: func() pacing.Counts { return pacing.Counts{} }, ListLeaders: func([]string, string) []string { return nil },
		}
		d := New(Config{
			Shard: s, Endpoint: endpoint, View: topology.NewView(api.NodeIdentity{PeerAddress: endpoint.GetAddress()}),
			Regulator: regulator, InitialSlots: slot.NewFullSet(), Directory: t.TempDir(), Logger: logger,
			OnFatal: func(err error) { t.Error(err) },
		})
		require.NoError(t, s.Open(d, replica.Config{
			Directory: t.TempDir(), FS: vfs.NewMem(), Group: "test", Endpoint: endpoint, Peers: addresses, MayBootstrap: true, Logger: logger,
		}))
		t.Cleanup(func() {
			d.StopFetching()
			_ = s.Close()
			d.Close()
		})
		drivers = append(drivers, d)
	}
	for _, d := range drivers {
		require.Eventually(t, func() bool { return len(d.listPeers()) == api.ReplicaCount-1 }, time.Minute, time.Millisecond)
	}
	return drivers
}

func TestTableThatIsDamagedOnEveryReplicaIsSalvaged(t *testing.T) {
	content := make([]byte, salvageChunkBytes+1000)
	_, _ = rand.Read(content)
	id, table := importID{7, 5}, stagedTable{"A", transfer.Digest{FileBytes: int64(len(content)), Checksum: xxh3.Hash(content)}}
	copies := [][]byte{bytes.Clone(content), bytes.Clone(content), content[:len(content)-100]}
	copies[0][10] ^= 1
	clear(copies[1][salvageChunkBytes-512 : salvageChunkBytes+512])
	drivers := startReplicatedDrivers(t)
	for index, d := range drivers {
		path := d.getTablePath(id, table.Name)
		require.NoError(t, os.Mkdir(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, copies[index], 0o600))
		d.findUnverifiedTables()
	}
	var arrivals []<-chan struct{}
	for _, d := range drivers {
		arrivals = append(arrivals, d.startFetchIfMissing(id, table))
	}
	for index, d := range drivers {
		select {
		case <-arrivals[index]:
		case <-time.After(time.Minute):
			require.FailNow(t, "the table was not staged")
		}
		require.NoError(t, verifyFileDigest(d.getTablePath(id, table.Name), table.Digest))
	}
}

func TestWrongMajorityIsNotStaged(t *testing.T) {
	directory, header := t.TempDir(), tableHeader{Committed: transfer.Digest{FileBytes: 6, Checksum: xxh3.HashString("intact")}}
	err := writeMajorityTable(filepath.Join(directory, "A.sst"), header, func(int64) ([][]byte, error) {
		return [][]byte{[]byte("intact"), []byte("broken"), []byte("broken")}, nil
	})
	require.ErrorContains(t, err, "two copies are damaged")
	names, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, names)
}
