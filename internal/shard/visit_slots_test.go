package shard

import (
	"bytes"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

func TestFlushFailsIfASlotMovesMeanwhile(t *testing.T) {
	all := slot.NewFullSet()
	for name, owned := range map[string][2]slot.Set{
		"lost before its visit":  {all, slot.NewRangeSet(0, slot.Count-2)},
		"gained after its visit": {slot.NewRangeSet(1, slot.Count-1), all},
	} {
		s := startSingleReplica(t)
		s.SetSlots(owned[0], slot.Set{})
		requireReply(t, s, "SET held 1", "+OK\r\n")
		resume := pauseRequest(s, false, "GET", "held")
		c, request, execute := prepareCommand(t, s, time.Now(), "FLUSHALL")
		results := make(chan Result)
		go func() { results <- execute(c, request) }()
		lock := &s.GetLeader().slots[heldSlot].slotLock
		require.Eventually(t, func() (hasWaitingWriter bool) {
			if hasWaitingWriter = !lock.TryRLock(); !hasWaitingWriter {
				lock.RUnlock()
			}
			return hasWaitingWriter
		}, time.Minute, time.Millisecond)
		s.SetSlots(owned[1], slot.Set{})
		resume()
		result := <-results
		require.Equal(t, Confirmed, result.CommitFuture.Wait())
		require.ErrorContains(t, result.Err, "UNKNOWNOUTCOME", name)
		requireReply(t, s, "FLUSHALL", "+OK\r\n")
	}
}

func TestFlushResetsTheEstimatedKeyCount(t *testing.T) {
	s := startSingleReplica(t)
	requireReply(t, s, "SET key 1", "+OK\r\n")
	require.EqualValues(t, 1, s.GetLeader().EstimateKeyCount())
	requireReply(t, s, "FLUSHALL", "+OK\r\n")
	require.Zero(t, s.GetLeader().EstimateKeyCount())
}

// pausingOwnership blocks the apply of the first entry that writes a key record.
type pausingOwnership struct {
	OwnershipMachine
	pause func()
}

func (o pausingOwnership) ObserveEffects(_ uint64, effects effects.Effects) {
	for operation := range effects.IterateOperations() {
		if _, isKeyRecord := keyspace.ParseUserKey(operation.Key); isKeyRecord {
			o.pause()
		}
	}
}

func TestKeysWaitsForThePartsOfACommittedTransaction(t *testing.T) {
	paused, resumed := make(chan struct{}), make(chan struct{})
	resume := sync.OnceFunc(func() { close(resumed) })
	defer resume()
	s := startSingleReplicaWith(t, func(fixed OwnershipMachine) OwnershipMachine {
		return pausingOwnership{fixed, sync.OnceFunc(func() { close(paused); <-resumed })}
	})
	results := make(chan Result, 1)
	go func() { results <- executeOnHeldSlot(s, Request{Run: runLargeTransaction}) }()
	<-paused
	c, request, execute := prepareCommand(t, s, time.Now(), "KEYS *")
	time.AfterFunc(500*time.Millisecond, resume)
	require.Equal(t, Confirmed, execute(c, request).CommitFuture.Wait())
	require.Equal(t, Confirmed, (<-results).CommitFuture.Wait())
	require.Equal(t, spilledKeyCount, bytes.Count(c.Reply.Bytes(), []byte("{held}")))
}
