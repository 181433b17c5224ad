package archive

import (
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/objectstore"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/storage/storagetest"
)

const (
	recordCount = 20_000
	valueBytes  = 500
)

var testSlots = slot.NewRangeSet(0, 3)

// testShard is a store, the model of its records, and the parent directory of its backups.
type testShard struct {
	t         *testing.T
	store     *storage.Store
	records   map[string]string
	random    *rand.ChaCha8
	directory string
}

func formatKey(number int) string { return fmt.Sprintf("x%07d", number) }

func newTestShard(t *testing.T) *testShard {
	s := &testShard{t, storagetest.NewStore(t), map[string]string{}, rand.NewChaCha8([32]byte{}), t.TempDir()}
	for number := 0; number < 2*recordCount; number += 2 {
		s.putRecord(number)
	}
	return s
}

func getSlot(number int) slot.ID { return slot.ID(number / 2 % 3) }

func (s *testShard) putRecord(number int) {
	value := make([]byte, valueBytes)
	_, _ = s.random.Read(value)
	s.records[formatKey(number)] = string(value)
	storagetest.Apply(s.store, effects.AppendPut(nil, getSlot(number), []byte(formatKey(number)), value))
}

func (s *testShard) openBackup(name string) objectstore.Root {
	root, err := objectstore.Open(objectstore.Location{Path: filepath.Join(s.directory, name)})
	require.NoError(s.t, err)
	return root
}

func (s *testShard) writeBackup(name string, base api.BackupBase) api.BackupBase {
	return s.writeBackupWithPrefix(name, FormatNamePrefix(cryptorand.Text(), 1), base)
}

func (s *testShard) writeBackupWithPrefix(name, namePrefix string, base api.BackupBase) api.BackupBase {
	root, written := s.openBackup(name), api.BackupBase{Name: name}
	require.NoError(s.t, root.Create(s.t.Context()))
	snapshot := s.store.TakeSnapshot(slot.NewFullSet())
	defer snapshot.Close()
	writer := NewWriter(s.t.Context(), root, api.WriteBackupRequest{Slots: testSlots, NamePrefix: namePrefix, Base: base},
		func(int) error { return nil }, func(part api.BackupPart) { written.Parts = append(written.Parts, part) })
	require.NoError(s.t, writer.WriteSnapshot(snapshot))
	require.Len(s.t, written.Parts, 1)
	return written
}

func (s *testShard) readBackup(backup api.BackupBase, selection Selection) (map[string]string, error) {
	records := map[string]string{}
	return records, ReadPart(s.t.Context(), s.openBackup(backup.Name), backup.Parts[0], selection, func(group effects.Group) error {
		for put := range group.Effects.IterateOperations() {
			records[string(put.Key)] = string(put.Value)
		}
		return nil
	})
}

func (s *testShard) requireContents(backup api.BackupBase) {
	records, err := s.readBackup(backup, Selection{Slots: testSlots})
	require.NoError(s.t, err)
	require.Len(s.t, records, len(s.records))
	for key, value := range s.records {
		require.True(s.t, records[key] == value, "key %s differs", key)
	}
}

func (s *testShard) findPack(backup string) string {
	paths, err := filepath.Glob(filepath.Join(s.directory, backup, "*.pack"))
	require.NoError(s.t, err)
	return paths[0]
}

func TestIncrementalBackupStoresOnlyChangedChunks(t *testing.T) {
	s := newTestShard(t)
	full := s.writeBackup("full", api.BackupBase{})
	s.requireContents(full)

	// The store's files change, and the positions of all records after the inserted and the deleted one.
	storagetest.Flush(t, s.store)
	s.putRecord(101)
	s.putRecord(20_000)
	delete(s.records, formatKey(600))
	storagetest.Apply(s.store, effects.AppendDelete(nil, getSlot(600), []byte(formatKey(600))))
	second := s.writeBackup("second", full)
	s.requireContents(second)
	require.Less(t, second.Parts[0].WrittenBytes, full.Parts[0].WrittenBytes/30)

	third := s.writeBackup("third", second)
	s.requireContents(third)
	require.ElementsMatch(t, []string{"full", "second"}, third.Parts[0].Dependencies)

	require.NoError(t, os.Remove(s.findPack("full")))
	_, err := s.readBackup(third, Selection{Slots: testSlots})
	require.ErrorContains(t, err, "the backup is incomplete")
	s.requireContents(s.writeBackup("repaired", third))
}

func TestIncrementalBackupDoesNotInheritDamage(t *testing.T) {
	flipByte := func(content []byte) []byte { content[len(content)/2] ^= 1; return content }
	truncate := func(content []byte) []byte { return content[:len(content)-1] }
	for name, test := range map[string]struct {
		damage    func([]byte) []byte
		isTrusted bool
	}{"flipped byte": {flipByte, false}, "truncated": {truncate, false}, "truncated and trusted": {truncate, true}} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t)
			full := s.writeBackup("full", api.BackupBase{})
			base := s.writeBackup("second", full)
			content, err := os.ReadFile(s.findPack("full"))
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(s.findPack("full"), test.damage(content), 0o600))
			_, err = s.readBackup(base, Selection{Slots: testSlots})
			require.ErrorContains(t, err, "is damaged")

			base.IsTrusted = test.isTrusted
			third := s.writeBackup("third", base)
			s.requireContents(third)
			require.Less(t, third.Parts[0].WrittenBytes, full.Parts[0].WrittenBytes/2, "intact packs are reused")
		})
	}
}

func TestPackWithoutUniqueNameIsNotTrusted(t *testing.T) {
	const namePrefix = "part-000001" // as in 0.2.0
	s := newTestShard(t)
	base := s.writeBackup("second", s.writeBackupWithPrefix("full", namePrefix, api.BackupBase{}))
	require.NoError(t, os.RemoveAll(filepath.Join(s.directory, "full")))
	original := s.records[formatKey(100)]
	s.putRecord(100)
	s.writeBackupWithPrefix("full", namePrefix, api.BackupBase{})
	s.records[formatKey(100)], base.IsTrusted = original, true
	storagetest.Apply(s.store, effects.AppendPut(nil, getSlot(100), []byte(formatKey(100)), []byte(original)))
	s.requireContents(s.writeBackup("third", base))
}

func TestChainDropsABackupThatIsMostlyReplaced(t *testing.T) {
	s := newTestShard(t)
	full := s.writeBackup("full", api.BackupBase{})
	for number := 0; number < 2*recordCount; number += 2 {
		if number%10_000 >= 1000 {
			s.putRecord(number)
		}
	}
	second := s.writeBackup("second", full)
	require.Equal(t, []string{"full"}, second.Parts[0].Dependencies)
	third := s.writeBackup("third", second)
	require.NoError(t, os.RemoveAll(filepath.Join(s.directory, "full")))
	s.requireContents(third)
}

func TestRangeSelectionReadsFewChunksAndMissesNoKey(t *testing.T) {
	s := newTestShard(t)
	backup := s.writeBackup("full", api.BackupBase{})
	for first := 0; first < 2*recordCount; first += 194 {
		ranges := []keyspace.KeyRange{{Lower: []byte(formatKey(first)), Upper: []byte(formatKey(first + 194))}}
		records, err := s.readBackup(backup, Selection{Slots: testSlots, Ranges: map[slot.ID][]keyspace.KeyRange{0: ranges, 1: ranges, 2: ranges, 3: ranges}})
		require.NoError(t, err)
		require.Less(t, len(records), recordCount/10)
		for number := first; number < first+194; number++ {
			require.True(t, records[formatKey(number)] == s.records[formatKey(number)], "key %d differs", number)
		}
	}
}

func TestEveryFlippedByteIsDetectedOrHarmless(t *testing.T) {
	s := &testShard{t, storagetest.NewStore(t), map[string]string{}, rand.NewChaCha8([32]byte{}), t.TempDir()}
	s.putRecord(0)
	s.putRecord(2)
	backup := s.writeBackup("full", api.BackupBase{})
	for _, path := range []string{s.findPack("full"), filepath.Join(s.directory, "full", backup.Parts[0].Name)} {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		for offset := range content {
			content[offset] ^= 0x80
			require.NoError(t, os.WriteFile(path, content, 0o600))
			if records, err := s.readBackup(backup, Selection{Slots: testSlots}); err == nil {
				require.Equal(t, s.records, records)
			} else {
				require.ErrorContains(t, err, "is damaged")
			}
			content[offset] ^= 0x80
		}
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
}

// Equal values in one chunk compress in a backup, but a block of a table is too small for that.
func TestCheckEstimatesTheSizeInAStore(t *testing.T) {
	s := &testShard{t: t, store: storagetest.NewStore(t), random: rand.NewChaCha8([32]byte{}), directory: t.TempDir()}
	const copyCount, documentBytes = 1000, 3800
	document := make([]byte, documentBytes)
	_, _ = s.random.Read(document)
	for number := range copyCount {
		storagetest.Apply(s.store, effects.AppendPut(nil, 0, []byte(formatKey(number)), document))
		storagetest.Apply(s.store, effects.AppendPut(nil, 1, []byte(formatKey(number)), make([]byte, documentBytes)))
	}
	part := s.writeBackup("full", api.BackupBase{}).Parts[0]
	require.Less(t, part.FileBytes, int64(copyCount*documentBytes*3/4))
	totals, err := CheckPart(t.Context(), s.openBackup("full"), part, testSlots, func(int) {})
	require.NoError(t, err)
	require.InEpsilon(t, copyCount*documentBytes, totals[0].StoredBytes, 0.05)
	require.Less(t, totals[1].StoredBytes, totals[0].StoredBytes/10)
}
