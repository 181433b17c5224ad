package driver

import (
	"bytes"
	"crypto/rand"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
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

func TestTableIsAssembledOnlyWithItsDigest(t *testing.T) {
	content := make([]byte, salvageChunkBytes+1000)
	_, _ = rand.Read(content)
	digest, lastOffset := transfer.Digest{FileBytes: int64(len(content)), Checksum: xxh3.Hash(content)}, len(content)-1
	flipBits := func(mask byte, offsets ...int) []byte {
		damaged := bytes.Clone(content)
		for _, offset := range offsets {
			damaged[offset] ^= mask
		}
		return damaged
	}
	scatteredOffsets := []int{0, 2000, 4000, 6000, 8000, 10_000, 12_000, 14_000}
	for name, test := range map[string]struct {
		copies        [][]byte
		expectedError string
	}{
		"one bit on two copies":            {copies: [][]byte{flipBits(4, 10), flipBits(4, lastOffset), flipBits(4, lastOffset)}},
		"one byte on two copies":           {copies: [][]byte{flipBits(3, 5000), flipBits(6, 5000), flipBits(1, 10)}},
		"different bits of one byte":       {copies: [][]byte{flipBits(1, 10), flipBits(2, 10), flipBits(4, 10)}},
		"two copies":                       {copies: [][]byte{flipBits(1, 10, 600, lastOffset), flipBits(1, 5000)}},
		"more conflicts than combinations": {copies: [][]byte{flipBits(1, scatteredOffsets...), flipBits(2, scatteredOffsets...), flipBits(4, 10)}},
		"one bit on all copies": {
			copies:        [][]byte{flipBits(1, scatteredOffsets...), flipBits(1, 0), flipBits(1, 0)},
			expectedError: "none of 64 combinations",
		},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "A.sst")
			err := assembleTable(path, digest, func(offset int64) (chunks [][]byte, _ error) {
				for _, damaged := range test.copies {
					chunks = append(chunks, damaged[offset:])
				}
				return chunks, nil
			})
			if test.expectedError == "" {
				require.NoError(t, err)
				require.NoError(t, verifyFileDigest(path, digest))
				return
			}
			require.ErrorContains(t, err, test.expectedError)
			names, err := os.ReadDir(filepath.Dir(path))
			require.NoError(t, err)
			require.Empty(t, names)
		})
	}
}

func TestRepairOfAStagedTableReachesItsHardLink(t *testing.T) {
	content := bytes.Repeat([]byte("intact"), 1000)
	drivers := startReplicatedDrivers(t)
	table := drivers[0].makeCommittedHeader(importID{7, 5}, stagedTable{"A", transfer.Digest{FileBytes: int64(len(content)), Checksum: xxh3.Hash(content)}})
	writeCopy := func(d *Driver, damaged []byte) string {
		path := d.getTablePath(table.importID, table.Name)
		require.NoError(t, os.Mkdir(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		return path
	}
	ingestedPath, damaged := filepath.Join(t.TempDir(), "000001.sst"), slices.Concat([]byte("broken"), content[6:], []byte("suffix"))
	require.NoError(t, os.Link(writeCopy(drivers[0], damaged), ingestedPath))

	require.ErrorContains(t, drivers[0].repairStagedTable(t.Context(), table), "expected at least 2")
	actual, err := os.ReadFile(ingestedPath)
	require.NoError(t, err)
	require.Equal(t, damaged, actual)

	writeCopy(drivers[1], content[:len(content)-100]) // The third replica has no copy.
	require.NoError(t, drivers[0].repairStagedTable(t.Context(), table))
	require.NoError(t, verifyFileDigest(ingestedPath, table.Committed))
	require.NoError(t, verifyFileDigest(drivers[0].getTablePath(table.importID, table.Name), table.Committed))
}
