package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/raft/replica/replicatest"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// A scan takes no lock, and can read the store between any two operations of an entry.
func TestTransactionChangesEachKeyRecordOnce(t *testing.T) {
	recorder := &recordingOwnership{}
	s := startSingleReplicaWith(t, func(fixed OwnershipMachine) OwnershipMachine {
		recorder.OwnershipMachine = fixed
		return recorder
	})
	requireReply(t, s, "HSET {held}inventory old 1", ":1\r\n")
	recorder.takeEntries(t, s)
	lines := []string{"DEL {held}inventory", "SET {held}scratch 1", "HSET {held}inventory new 2", "DEL {held}scratch"}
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
	require.Equal(t, map[string][]effects.OperationKind{
		"{held}inventory": {effects.OperationPut}, "{held}scratch": {effects.OperationDelete},
	}, kindsByKey)
	requireReply(t, s, "HGETALL {held}inventory", "*2\r\n$3\r\nnew\r\n$1\r\n2\r\n")
}

func TestScanOfOneTagWaitsForItsTransaction(t *testing.T) {
	s := startSingleReplica(t)
	resume, listing := pauseRequest(s, true, "MSET", "{held}a", "1", "{held}b", "2"), make(chan string)
	go func() {
		_, reply := submitCommand(t, s, time.Now(), "KEYS {held}*")
		listing <- reply
	}()
	state := &s.GetLeader().slots[heldSlot]
	replicatest.WaitUntil(t, "KEYS waits for the tag", func() bool {
		state.mutex.Lock()
		defer state.mutex.Unlock()
		return state.tagLocks.root.referenceCount.Load() == 2
	})
	resume()
	require.Contains(t, <-listing, "*2\r\n")
}
