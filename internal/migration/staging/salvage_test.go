package staging

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/slotkv/slotkv/internal/rpc/transfer"
)

func TestTableThatIsDamagedOnEveryReplicaIsSalvaged(t *testing.T) {
	content := make([]byte, salvageChunkBytes+1000)
	_, _ = rand.Read(content)
	id, table := ImportID{7, 5}, Table{"A", transfer.Digest{FileBytes: int64(len(content)), Checksum: xxh3.Hash(content)}}
	copies := [][]byte{bytes.Clone(content), bytes.Clone(content), content[:len(content)-100]}
	copies[0][10] ^= 1
	clear(copies[1][salvageChunkBytes-512 : salvageChunkBytes+512])
	areas := startReplicatedAreas(t)
	for index, a := range areas {
		path := a.getTablePath(id, table.Name)
		require.NoError(t, os.Mkdir(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, copies[index], 0o600))
		a.findUnverifiedTables()
	}
	var arrivals []<-chan struct{}
	for _, a := range areas {
		arrivals = append(arrivals, a.startFetchIfMissing(id, table))
	}
	for index, a := range areas {
		select {
		case <-arrivals[index]:
		case <-time.After(time.Minute):
			require.FailNow(t, "the table was not staged")
		}
		require.NoError(t, verifyFileDigest(a.getTablePath(id, table.Name), table.Digest))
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
	areas := startReplicatedAreas(t)
	table := areas[0].makeCommittedHeader(ImportID{7, 5}, Table{"A", transfer.Digest{FileBytes: int64(len(content)), Checksum: xxh3.Hash(content)}})
	writeCopy := func(a *Area, damaged []byte) string {
		path := a.getTablePath(table.ImportID, table.Name)
		require.NoError(t, os.Mkdir(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		return path
	}
	ingestedPath, damaged := filepath.Join(t.TempDir(), "000001.sst"), slices.Concat([]byte("broken"), content[6:], []byte("suffix"))
	require.NoError(t, os.Link(writeCopy(areas[0], damaged), ingestedPath))

	require.ErrorContains(t, areas[0].repairStagedTable(t.Context(), table), "expected at least 2")
	actual, err := os.ReadFile(ingestedPath)
	require.NoError(t, err)
	require.Equal(t, damaged, actual)

	writeCopy(areas[1], content[:len(content)-100]) // The third replica has no copy.
	require.NoError(t, areas[0].repairStagedTable(t.Context(), table))
	require.NoError(t, verifyFileDigest(ingestedPath, table.Committed))
	require.NoError(t, verifyFileDigest(areas[0].getTablePath(table.ImportID, table.Name), table.Committed))
}
