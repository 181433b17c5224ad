package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/raft/replica/replicatest"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
)

func waitForKeyCount(t *testing.T, s *Shard, expected int64) {
	replicatest.WaitUntil(t, "the sweeper has deleted the expired keys", func() bool { return s.GetLeader().EstimateKeyCount() == expected })
}

func TestMultiEntryWriteDelaysOnlyTheExpiryOfItsKeys(t *testing.T) {
	s := startSingleReplica(t)
	finish := startMultiEntryWrite(t, s)
	defer finish()
	requireReply(t, s, "SET {held}other 1 PX 1", "+OK\r\n")
	waitForKeyCount(t, s, 0)
}

func TestBusyTagDelaysTheExpiryOfOtherSlotsOnlyOnce(t *testing.T) {
	s := startSingleReplica(t)
	leader := s.GetLeader()
	state := &leader.slots[heldSlot]
	// delaySweeper locks the tag of a key that is about to expire.
	delaySweeper := func() (resume func() (Result, string)) {
		for attempt := 0; ; attempt++ {
			require.Less(t, attempt, 100, "the key always expires before its tag is locked")
			requireReply(t, s, "SET held 1 PX 100", "+OK\r\n")
			if resume = pauseRequest(s, true, "GET", "{held}other"); state.counters.GetKeyCount() > 0 {
				break
			}
			resume()
		}
		replicatest.WaitUntil(t, "a sweeper waits for the tag", func() bool {
			state.mutex.Lock()
			defer state.mutex.Unlock()
			return state.tagLocks.root.referenceCount.Load() == 2
		})
		time.Sleep(4 * maxSweepLockWait)
		return resume
	}
	for attempt := 0; leader.findExpiryBacklog(heldSlot) == &leader.expiryBacklog; attempt++ {
		require.Less(t, attempt, 10, "the slot has no sweeper of its own")
		delaySweeper()()
		waitForKeyCount(t, s, 0)
	}
	defer delaySweeper()()
	requireReply(t, s, "SET other 1 PX 1", "+OK\r\n")
	waitForKeyCount(t, s, 1)
}

// A flush restarts the versions, so a multi-entry write may get one whose cleanup the sweeper has listed.
func TestCleanupDropsAVersionOnlyUnderTheLockOfTheSlot(t *testing.T) {
	s := startSingleReplica(t)
	leader := s.GetLeader()
	own := newSweeper(leader, &expiryBacklog{})
	leader.busySlotBacklogs.Store(heldSlot, own.backlog)
	result := executeOnHeldSlot(s, Request{Run: func(c *command.Context) error {
		c.StartMultiEntryWrite(nil)
		return nil
	}})
	require.Equal(t, Confirmed, result.CommitFuture.Wait())
	var lockSets []keyspace.LockSet
	own.request.Slot = heldSlot
	keyspace.NewSweeper(&own.context.Transaction, func(key []byte, step func()) bool {
		return own.runStep(key, func() {
			if step(); own.context.HasEffects() {
				lockSets = append(lockSets, *own.context.Locks)
			}
		})
	}).Sweep(&leader.slots[heldSlot].counters, maxKeysPerSweep)
	require.Len(t, lockSets, 1)
	require.True(t, lockSets[0].IsWholeSlot)
}
