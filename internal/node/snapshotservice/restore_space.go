package snapshotservice

import (
	"context"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/storage"
)

// reclaimPollInterval is how long one call waits for a compaction.
const reclaimPollInterval = time.Second

// useStore calls use unless the service is closed, and keeps the store open meanwhile.
func (s *Service) useStore(id api.ShardID, use func(*storage.Store)) error {
	s.storeMutex.RLock()
	defer s.storeMutex.RUnlock()
	if err := s.lifetime.Err(); err != nil {
		return err
	} else if err := s.checkShard(id); err != nil {
		return err
	}
	use(s.shard.Store())
	return nil
}

func (s *Service) serveRestoreDisk(_ context.Context, request api.RestoreSpaceRequest) (disk api.RestoreDisk, err error) {
	err = s.useStore(request.Shard, func(store *storage.Store) {
		storedBytes := request.RestoredBytes + store.EstimateBytes(request.KeptSlots)
		freedBytes := s.shard.GetReplica().MeasureReclaimableLogBytes(request.RestoredBytes)
		disk.SpareBytes, disk.GrowthBytes = store.MeasureSpareBytesAt(storedBytes, freedBytes)
		disk.FileSystemID = store.GetFileSystemID()
	})
	return disk, err
}

// serveReclaimSpace compacts the cleared slots while that writes nothing. Once new data lies above
// them, the same compaction needs free space, and a full disk would keep both copies.
func (s *Service) serveReclaimSpace(ctx context.Context, request api.ReclaimSpaceRequest) (isDone bool, err error) {
	err = s.useStore(request.Shard, func(store *storage.Store) {
		// The log holds a second copy of the new data.
		spareBytes, _ := store.MeasureSpareBytesAt(store.GetStats().DiskBytes+2*request.RestoredBytes, 0)
		isDone = spareBytes >= 0
	})
	if err != nil || isDone || s.reclaimedIndex.Load() == request.Index {
		return true, err
	}
	for s.shard.Store().GetAppliedIndex() < request.Index {
		if err := clock.Sleep(ctx, markerPollInterval); err != nil {
			return false, err
		}
	}
	select {
	case result := <-s.reclaims.DoChan("", func() (any, error) {
		return nil, s.useStore(request.Shard, func(store *storage.Store) {
			store.CompactDeletedData(s.lifetime)
			s.reclaimedIndex.Store(request.Index)
		})
	}):
		err = result.Err
	case <-time.After(reclaimPollInterval):
	}
	return s.reclaimedIndex.Load() == request.Index, err
}
