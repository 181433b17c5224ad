package shard

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/raft/replica/replicatest"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

const spilledKeyCount = 450

var spilledValue = strings.Repeat("v", 10_000)

// recordingOwnership keeps the effects of each entry.
type recordingOwnership struct {
	OwnershipMachine
	mutex   sync.Mutex
	entries []effects.Effects
}

func (o *recordingOwnership) ObserveEffects(_ uint64, effects effects.Effects) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.entries = append(o.entries, bytes.Clone(effects))
}

// takeEntries returns the entries since the last call, once all are applied.
func (o *recordingOwnership) takeEntries(t *testing.T, s *Shard) []effects.Effects {
	_, err := s.GetLeader().ProposeMarker(t.Context(), nil)
	require.NoError(t, err)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	entries := o.entries
	o.entries = nil
	return entries
}

// runLargeTransaction deletes a string of many chunks, and then writes 4.5 MB between two increments.
func runLargeTransaction(c *command.Context) error {
	lines := []string{"INCR held", "DEL {held}chunks"}
	for index := range spilledKeyCount {
		lines = append(lines, fmt.Sprintf("SET {held}%d %s EX 3600", index, spilledValue))
	}
	return runNestedCommands(c, append(lines, "INCR held"))
}

func runNestedCommands(c *command.Context, lines []string) error {
	c.IsNested = true
	for _, line := range lines {
		args := bytes.Fields([]byte(line))
		definition, _ := command.Lookup(args)
		if err := c.Run(definition, args); err != nil {
			return err
		}
	}
	return nil
}

func requireLargeTransaction(t *testing.T, s *Shard, isCommitted bool) {
	t.Helper()
	last := fmt.Sprint("{held}", spilledKeyCount-1)
	if isCommitted {
		requireReply(t, s, "GET held", "$1\r\n3\r\n")
		requireReply(t, s, "EXISTS {held}chunks {held}0 "+last, ":2\r\n")
		requireReply(t, s, "GET "+last, "$10000\r\n"+spilledValue+"\r\n")
		requireReply(t, s, "DBSIZE", fmt.Sprintf(":%d\r\n", spilledKeyCount+1))
	} else {
		requireReply(t, s, "GET held", "$1\r\n1\r\n")
		requireReply(t, s, "EXISTS {held}0 "+last, ":0\r\n")
		requireReply(t, s, "GETRANGE {held}chunks -1 -1", "$1\r\nx\r\n")
		requireReply(t, s, "DBSIZE", ":2\r\n")
	}
}

// A successor or a restored backup has any prefix of the entries.
func TestLargeTransactionIsAtomicAfterEachOfItsSmallEntries(t *testing.T) {
	recorder := &recordingOwnership{}
	s := startSingleReplicaWith(t, func(fixed OwnershipMachine) OwnershipMachine {
		recorder.OwnershipMachine = fixed
		return recorder
	})
	requireReply(t, s, "SET held 1", "+OK\r\n")
	requireReply(t, s, "SETRANGE {held}chunks 1000000 x", ":1000001\r\n")
	initialEntries := recorder.takeEntries(t, s)
	result := executeOnHeldSlot(s, Request{Run: runLargeTransaction})
	require.NoError(t, result.Err)
	require.Equal(t, Confirmed, result.CommitFuture.Wait())
	entries := recorder.takeEntries(t, s)
	requireLargeTransaction(t, s, true)

	commitIndex := -1
	for index, entry := range entries {
		require.Less(t, len(entry), 300<<10)
		for operation := range entry.IterateOperations() {
			if commitIndex < 0 && string(operation.Key) == "t" {
				commitIndex = index
			}
		}
	}
	id := slot.HashKey([]byte("held"))
	for _, count := range []int{1, commitIndex, commitIndex + 1, commitIndex + 2, len(entries) - 1} {
		successor := startSingleReplica(t)
		leader := successor.GetLeader()
		successor.SetSlots(slot.Set{}, slot.Set{})
		// The sweeper must not load the slot before it has all entries.
		leader.slots[id].slotLock.Lock()
		successor.SetSlots(slot.NewFullSet(), slot.Set{})
		for _, entry := range append(initialEntries, entries[:count]...) {
			isApplied, err := leader.committer.addEffects(entry, nil, 0).waitUntilApplied(t.Context())
			require.True(t, isApplied, err)
		}
		leader.slots[id].slotLock.Unlock()
		requireLargeTransaction(t, successor, count > commitIndex)
		replicatest.WaitUntil(t, "no part is left", func() bool { return countMemberBytes(successor, id) < 1000 })
	}
}

func TestSuccessorSweepsTheKeysOfPartsThatAnEarlierSweepHasPassed(t *testing.T) {
	recorder := &recordingOwnership{}
	s := startSingleReplicaWith(t, func(fixed OwnershipMachine) OwnershipMachine {
		recorder.OwnershipMachine = fixed
		return recorder
	})
	var lines []string
	for index := range spilledKeyCount {
		lines = append(lines, fmt.Sprintf("SET {held}%d %s PX 1", index, spilledValue))
	}
	result := executeOnHeldSlot(s, Request{Run: func(c *command.Context) error {
		c.NowMillis -= time.Minute.Milliseconds()
		return runNestedCommands(c, lines)
	}})
	require.NoError(t, result.Err)
	require.Equal(t, Confirmed, result.CommitFuture.Wait())
	entries := recorder.takeEntries(t, s)
	commitIndex := slices.IndexFunc(entries, func(entry effects.Effects) bool {
		for operation := range entry.IterateOperations() {
			if string(operation.Key) == "t" {
				return true
			}
		}
		return false
	})
	require.Positive(t, commitIndex)

	// The last entry of the earlier leader is that of a sweep, which raises the horizon.
	id := slot.HashKey([]byte("held"))
	var sweep storage.Txn
	s.GetLeader().overlay.Begin(&sweep, id)
	sweep.Put([]byte("h"), binary.BigEndian.AppendUint64(nil, uint64(time.Now().UnixMilli())))
	entries = append(entries[:commitIndex+1], bytes.Clone(sweep.GetEffects()))
	sweep.End()

	successor := startSingleReplica(t)
	leader := successor.GetLeader()
	successor.SetSlots(slot.Set{}, slot.Set{})
	leader.slots[id].slotLock.Lock()
	successor.SetSlots(slot.NewFullSet(), slot.Set{})
	for _, entry := range entries {
		isApplied, err := leader.committer.addEffects(entry, nil, 0).waitUntilApplied(t.Context())
		require.True(t, isApplied, err)
	}
	leader.slots[id].slotLock.Unlock()
	requireReply(t, successor, "SET held 1", "+OK\r\n")
	replicatest.WaitUntil(t, "the sweeper has deleted the expired keys", func() bool { return leader.EstimateKeyCount() == 1 })
}

func countMemberBytes(s *Shard, id slot.ID) (byteCount int) {
	var txn storage.Txn
	s.GetLeader().overlay.Begin(&txn, id)
	defer txn.End()
	iterator := txn.NewIterator([]byte("m"), []byte("n"))
	for iterator.First(); iterator.Valid(); iterator.Next() {
		byteCount += len(iterator.Value())
	}
	return byteCount
}

func TestSmallWritePassesALargeTransactionWhichPreventsAHold(t *testing.T) {
	s := startSingleReplica(t)
	requireReply(t, s, "SET held 1", "+OK\r\n")
	leader, result := s.GetLeader(), make(chan Result)
	require.NoError(t, leader.largeEntries.shares.Acquire(t.Context(), maxLargeEntryBytes))
	go func() { result <- executeOnHeldSlot(s, Request{Run: runLargeTransaction}) }()
	state := &leader.slots[slot.HashKey([]byte("held"))]
	replicatest.WaitUntil(t, "the transaction is being spilled", func() bool { return state.multiEntryWrites.Load() != nil })
	requireReply(t, s, "INCR other", ":1\r\n")
	require.ErrorIs(t, leader.HoldWrites(t.Context(), heldSlots), ErrMultiEntryWriteInProgress)
	leader.largeEntries.shares.Release(maxLargeEntryBytes)
	require.Equal(t, Confirmed, (<-result).CommitFuture.Wait())
	requireReply(t, s, "GET held", "$1\r\n3\r\n")
}

// formatLargeWrites returns commands that write 4.5 MB to keys that start with prefix.
func formatLargeWrites(prefix string) (lines []string) {
	for index := range spilledKeyCount {
		lines = append(lines, fmt.Sprintf("SET %s%d %s", prefix, index, spilledValue))
	}
	return lines
}

func TestConcurrentLargeTransactionsOnOneSlotAreAllApplied(t *testing.T) {
	const transactionCount = 3
	s, id := startSingleReplica(t), slot.HashKey([]byte("held"))
	var tags []string
	for index := 0; len(tags) < transactionCount; index++ {
		if tag := fmt.Sprintf("{%d}", index); slot.HashKey([]byte(tag)) == id {
			tags = append(tags, tag)
		}
	}
	leader, results := s.GetLeader(), make(chan Result)
	require.NoError(t, leader.largeEntries.shares.Acquire(t.Context(), maxLargeEntryBytes))
	for _, tag := range tags {
		go func() {
			results <- s.Execute(&command.Context{Reply: &resp.Writer{}}, &Request{
				Slot: id, Key: []byte(tag), IsWrite: true, Arrival: time.Now(),
				Run: func(c *command.Context) error { return runNestedCommands(c, formatLargeWrites(tag)) },
			})
		}()
	}
	state := &leader.slots[id]
	replicatest.WaitUntil(t, "all transactions are being spilled", func() bool {
		state.mutex.Lock()
		defer state.mutex.Unlock()
		count := 0
		return state.findMultiEntryWrite(func(*multiEntryWrite) bool { count++; return count == transactionCount }) != nil
	})
	leader.largeEntries.shares.Release(maxLargeEntryBytes)
	for range tags {
		result := <-results
		require.Equal(t, Executed, result.Status)
		require.Equal(t, Confirmed, result.CommitFuture.Wait())
	}
	for _, tag := range tags {
		line := "EXISTS"
		for index := range spilledKeyCount {
			line += fmt.Sprint(" ", tag, index)
		}
		requireReply(t, s, line, fmt.Sprintf(":%d\r\n", spilledKeyCount))
	}
	replicatest.WaitUntil(t, "no part is left", func() bool { return countMemberBytes(s, id) < 1000 })
}

// SCAN locks no tag, so it reads the key records between any two entries.
func TestLargeTransactionStoresNoIntermediateKeyRecord(t *testing.T) {
	recorder := &recordingOwnership{}
	s := startSingleReplicaWith(t, func(fixed OwnershipMachine) OwnershipMachine {
		recorder.OwnershipMachine = fixed
		return recorder
	})
	requireReply(t, s, "SET {held}replaced old", "+OK\r\n")
	recorder.takeEntries(t, s)
	lines := slices.Concat([]string{"DEL {held}replaced", "SET {held}temporary 1"}, formatLargeWrites("{held}"), []string{"DEL {held}temporary", "SET {held}replaced new"})
	result := executeOnHeldSlot(s, Request{Run: func(c *command.Context) error { return runNestedCommands(c, lines) }})
	require.NoError(t, result.Err)
	require.Equal(t, Confirmed, result.CommitFuture.Wait())
	kindsByKey := map[string][]effects.OperationKind{}
	for _, entry := range recorder.takeEntries(t, s) {
		for operation := range entry.IterateOperations() {
			if key, isKeyRecord := keyspace.ParseUserKey(operation.Key); isKeyRecord {
				kindsByKey[string(key)] = append(kindsByKey[string(key)], operation.Kind)
			}
		}
	}
	require.Equal(t, []effects.OperationKind{effects.OperationPut}, kindsByKey["{held}replaced"])
	require.NotContains(t, kindsByKey["{held}temporary"], effects.OperationPut)
	requireReply(t, s, "MGET {held}replaced {held}temporary", "*2\r\n$3\r\nnew\r\n$-1\r\n")
}
