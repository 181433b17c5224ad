package shard

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/raft/replica/replicatest"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/storagetest"
)

func TestStalledStoreLeavesFollowerReadsToTheLeader(t *testing.T) {
	var isStalled atomic.Bool
	stall := make(chan struct{})
	store, err := storage.Open(storage.Options{Directory: "store", FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && isStalled.Load() && strings.HasSuffix(op.Path, ".sst") {
			<-stall
		}
		return nil
	}))})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	s := startConfiguredReplica(t, Config{Store: store}, func(fixed OwnershipMachine) OwnershipMachine { return fixed })
	requireReply(t, s, "SET held 1", "+OK\r\n")
	storagetest.Flush(t, store)

	isStalled.Store(true)
	var reader sync.WaitGroup
	defer reader.Wait()
	defer close(stall)
	reader.Go(func() {
		snapshot := store.TakeSnapshot(heldSlots)
		defer snapshot.Close()
		records := snapshot.NewIterator(heldSlot, nil, nil)
		defer records.Close()
		records.First()
	})
	replicatest.WaitUntil(t, "the read counts as stalled", func() bool { return store.PollSlowRead() && store.IsReadStalled() })

	c, request, _ := prepareCommand(t, s, time.Now(), "GET other")
	result, needsLeader := s.ExecuteOnFollower(c, request, &ReadBarrier{s, &replica.ReadRound{Outcome: replica.ReadAllowed}})
	require.Equal(t, NotLeader, result.Status)
	require.True(t, needsLeader)
}
