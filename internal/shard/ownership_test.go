package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/raft/replica/replicatest"
	"github.com/slotkv/slotkv/internal/redis/command"
)

// blockingWatcher stands for many watchers: Notify returns once the channel is closed.
type blockingWatcher chan struct{}

func (w blockingWatcher) Notify([]byte) { <-w }

func TestWatchersDelayTheReturnOfASlotButNotItsLoss(t *testing.T) {
	s, watcher := startSingleReplica(t), make(blockingWatcher)
	c, request, execute := prepareCommand(t, s, time.Now(), "GET held")
	request.Run = func(c *command.Context) error {
		s.Watch(c, []byte("held"), WatchModifications, watcher)
		return nil
	}
	require.Equal(t, Confirmed, execute(c, request).CommitFuture.Wait())
	lossEnded := make(chan struct{}, 1)
	go func() {
		s.SetSlots(slot.NewFullSet().Subtract(heldSlots), slot.Set{})
		lossEnded <- struct{}{}
		s.SetSlots(slot.NewFullSet(), slot.Set{})
	}()
	isOwned := func() bool { return s.OwnsSlot(request.Slot) }
	func() {
		defer close(watcher)
		replicatest.WaitUntil(t, "SetSlots returns", func() bool { return len(lossEnded) > 0 })
		require.Never(t, isOwned, 50*time.Millisecond, time.Millisecond)
	}()
	replicatest.WaitUntil(t, "the slot returns", isOwned)
}
