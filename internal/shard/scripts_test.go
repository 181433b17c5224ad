package shard

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// operationCounter counts the applied storage operations.
type operationCounter struct {
	OwnershipMachine
	count *atomic.Int64
}

func (c operationCounter) ObserveEffects(_ uint64, effects effects.Effects) {
	for group := range effects.IterateGroups() {
		c.count.Add(int64(group.OperationCount))
	}
}

func TestEvictionAfterAnImportOfManyScriptsIsBounded(t *testing.T) {
	const importedCount = 20 * maxEvictableScriptCount
	var operationCount atomic.Int64
	s := startSingleReplicaWith(t, func(fixed OwnershipMachine) OwnershipMachine { return operationCounter{fixed, &operationCount} })
	leader := s.GetLeader()
	formatSHA := func(index int) string { return fmt.Sprintf("%040x", index) }
	var imported effects.Effects
	for index := range importedCount {
		imported = effects.AppendPut(imported, storage.ScriptSlot, encodeEvictableKey(formatSHA(index)), []byte("return 1"))
	}
	imported = effects.AppendPut(imported, storage.ScriptSlot, []byte(formatSHA(importedCount)), []byte("return 'permanent'"))
	future, err := leader.RestoreScripts(imported)
	require.NoError(t, err)
	require.Equal(t, Confirmed, future.Wait())
	usedSHAs := []string{formatSHA(0), formatSHA(importedCount / 2), formatSHA(importedCount/2 + 1), formatSHA(importedCount - 1)}
	for _, sha := range usedSHAs {
		require.NotNil(t, leader.findScript(sha))
	}

	result := s.ExecuteOnShard(&command.Context{Reply: &resp.Writer{}}, &Request{
		Arrival: time.Now(), Run: func(c *command.Context) error { return c.Host.StoreEvictableScript("new", []byte("return 2")) },
	})
	require.Equal(t, Confirmed, result.CommitFuture.Wait())
	requireReply(t, s, "SET applied 1", "+OK\r\n")

	require.Less(t, int(operationCount.Load())-importedCount, 2*maxEvictableScriptCount, "operations of the eviction")
	require.NoError(t, leader.accessScripts(func(txn *storage.Txn) error {
		storedCount := 0
		for index := range importedCount {
			if _, isStored := txn.Get(encodeEvictableKey(formatSHA(index))); isStored {
				storedCount++
			}
		}
		require.Equal(t, maxEvictableScriptCount-1, storedCount)
		for _, sha := range append(usedSHAs, "new") {
			_, isStored := txn.Get(encodeEvictableKey(sha))
			require.True(t, isStored, sha)
		}
		return nil
	}))
	require.True(t, leader.findScript(formatSHA(importedCount)).isPermanent)
}
