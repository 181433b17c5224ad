package archive

import (
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/storage/storagetest"
)

func (s *testShard) writeConcurrently(name string, base api.BackupBase, onChunk func(int) error) (parts []api.BackupPart, _ error) {
	root := s.openBackup(name)
	require.NoError(s.t, root.Create(s.t.Context()))
	storagetest.Flush(s.t, s.store)
	snapshot := s.store.TakeSnapshot(slot.NewFullSet())
	defer snapshot.Close()
	var mutex sync.Mutex
	writer := NewWriter(s.t.Context(), root, api.WriteBackupRequest{Slots: testSlots, NamePrefix: "part-0", Base: base}, onChunk, func(part api.BackupPart) {
		mutex.Lock()
		defer mutex.Unlock()
		parts = append(parts, part)
	})
	writer.WorkerCount, writer.rangeBytes = 3, 1<<20
	err := writer.WriteSnapshot(snapshot)
	return parts, err
}

func TestConcurrentWorkersWriteEachSlotOnce(t *testing.T) {
	s := newTestShard(t)
	var base api.BackupBase
	for _, name := range []string{"full", "incremental"} {
		parts, err := s.writeConcurrently(name, base, func(int) error { return nil })
		require.NoError(t, err)
		require.GreaterOrEqual(t, len(parts), 3)
		var covered slot.Set
		actual := map[string]string{}
		for _, part := range parts {
			require.False(t, covered.Overlaps(part.Slots))
			covered = covered.Union(part.Slots)
			records, err := s.readBackup(api.BackupBase{Name: name, Parts: []api.BackupPart{part}}, Selection{Slots: testSlots})
			require.NoError(t, err)
			maps.Copy(actual, records)
			if base.Name != "" && len(records) > 0 {
				require.Less(t, part.WrittenBytes, part.FileBytes/30)
			}
		}
		require.Equal(t, testSlots, covered)
		require.True(t, maps.Equal(s.records, actual), "the records of backup %s differ", name)
		base = api.BackupBase{Name: name, Parts: parts}
	}
}

func TestWriteSnapshotReturnsErrorOfFailedWorker(t *testing.T) {
	expected := errors.New("onChunk failed")
	var chunkCount atomic.Int64
	_, err := newTestShard(t).writeConcurrently("failed", api.BackupBase{}, func(int) error {
		if chunkCount.Add(1) == 100 {
			return expected
		}
		return nil
	})
	require.ErrorIs(t, err, expected)
}
