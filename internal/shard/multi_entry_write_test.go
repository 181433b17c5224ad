package shard

import (
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

func executeOnHeldSlot(s *Shard, request Request) Result {
	request.Key = []byte("held")
	request.Slot, request.IsWrite, request.Arrival = slot.HashKey(request.Key), true, time.Now().Add(-MaxHold)
	return s.Execute(&command.Context{Reply: &resp.Writer{}}, &request)
}

// startMultiEntryWrite returns once a multi-entry write that locks the key "held" runs. It commits parts until finish is
// called, and then sets the key to "built".
func startMultiEntryWrite(t *testing.T, s *Shard) (finish func()) {
	started, stop, result := make(chan struct{}), make(chan struct{}), make(chan Result)
	listKeys := func() [][]byte {
		close(started)
		return [][]byte{[]byte("held")}
	}
	go func() {
		result <- executeOnHeldSlot(s, Request{Run: func(c *command.Context) error {
			record := c.Lookup([]byte("held"))
			for {
				c.AllocateVersion()
				if err := c.Host.CommitPart(c, listKeys); err != nil {
					return err
				}
				select {
				case <-stop:
					c.SaveString(&record, []byte("built"))
					return nil
				default:
				}
			}
		}})
	}()
	<-started
	return func() {
		close(stop)
		finished := <-result
		require.Equal(t, Executed, finished.Status)
		require.Equal(t, Confirmed, finished.CommitFuture.Wait())
	}
}

func TestMultiEntryWriteDelaysOnlyTheWritesOfItsKeys(t *testing.T) {
	s := startSingleReplica(t)
	requireReply(t, s, "SET held old", "+OK\r\n")
	finish := startMultiEntryWrite(t, s)
	requireReply(t, s, "INCR {held}other", ":1\r\n")
	requireReply(t, s, "GET held", "$3\r\nold\r\n")

	attempts, result := make(chan string, 2), make(chan Result)
	go func() {
		result <- executeOnHeldSlot(s, Request{Run: func(c *command.Context) error {
			record := c.Lookup([]byte("held"))
			attempts <- string(record.Payload)
			c.SaveString(&record, append([]byte("after "), record.Payload...))
			return nil
		}})
	}()
	require.Equal(t, "old", <-attempts)
	requireReply(t, s, "GET held", "$3\r\nold\r\n")
	finish()
	require.Equal(t, Confirmed, (<-result).CommitFuture.Wait())
	requireReply(t, s, "GET held", "$11\r\nafter built\r\n")
}

// SMOVE keeps the union constant, so a multi-entry write that observed only a part of one would miscount.
func TestMultiEntryWritesAreIsolatedFromConcurrentCommands(t *testing.T) {
	const memberCount = 20_000
	s := startSingleReplica(t)
	members := make([]string, memberCount)
	for index := range members {
		members[index] = strconv.Itoa(index)
	}
	expectedCount := fmt.Sprintf(":%d\r\n", memberCount)
	requireReply(t, s, "SADD {t}a "+strings.Join(members, " "), expectedCount)
	var writers sync.WaitGroup
	var isStopped atomic.Bool
	for _, formatCommand := range []func(index int) string{
		func(index int) string { return "SMOVE {t}a {t}b " + members[index%memberCount] },
		func(index int) string { return fmt.Sprintf("SETRANGE {t}string%d 20000 x", index%100) },
		func(index int) string { return fmt.Sprintf("DEL {t}string%d", index%100) },
	} {
		writers.Go(func() {
			for index := 0; !isStopped.Load(); index++ {
				result, _ := submitCommand(t, s, time.Now(), formatCommand(index))
				assert.NoError(t, result.Err)
				assert.Equal(t, Confirmed, result.CommitFuture.Wait())
			}
		})
	}
	defer writers.Wait()
	defer isStopped.Store(true)
	requireReply(t, s, "SUNIONSTORE {t}union {t}a {t}b", expectedCount)
	requireReply(t, s, "ZUNIONSTORE {t}sorted 2 {t}a {t}b", expectedCount)
	requireReply(t, s, "ONCE {t}token 60 ZUNIONSTORE {t}sorted 2 {t}a {t}b", expectedCount)
	requireReply(t, s, "SINTERSTORE {t}common {t}a {t}b", ":0\r\n")
	requireReply(t, s, "ZINTERCARD 2 {t}union {t}sorted", expectedCount)
}

func TestSecondMultiEntryWriteOfATagRunsAfterTheFirst(t *testing.T) {
	s := startSingleReplica(t)
	finish := startMultiEntryWrite(t, s)
	partialCommitErrors, result := make(chan error, 2), make(chan Result)
	go func() {
		result <- executeOnHeldSlot(s, Request{Run: func(c *command.Context) error {
			err := c.Host.CommitPart(c, func() [][]byte { return nil })
			partialCommitErrors <- err
			return err
		}})
	}()
	require.ErrorIs(t, <-partialCommitErrors, errHeld)
	finish()
	require.NoError(t, <-partialCommitErrors)
	require.Equal(t, Executed, (<-result).Status)
}

func TestMultiEntryWritePreventsAHoldWhichThenDelaysNewMultiEntryWrites(t *testing.T) {
	s := startSingleReplica(t)
	finish := startMultiEntryWrite(t, s)
	requireReply(t, s, "SET {held}other 1", "+OK\r\n") // It runs after the multi-entry write's first partial commit.
	require.ErrorIs(t, s.GetLeader().HoldWrites(t.Context(), heldSlots), ErrMultiEntryWriteInProgress)
	finish()
	delayed := executeOnHeldSlot(s, Request{Run: func(c *command.Context) error {
		return c.Host.CommitPart(c, func() [][]byte { return nil })
	}})
	require.Equal(t, NotLeader, delayed.Status)
	requireReply(t, s, "SET held 1", "+OK\r\n")
	require.NoError(t, s.GetLeader().HoldWrites(t.Context(), heldSlots))
}

func TestSlotRefusesCommandsUntilItsRestoreIsComplete(t *testing.T) {
	s := startSingleReplica(t)
	runStep := func(run func(*command.Context) error) {
		result := executeOnHeldSlot(s, Request{AccessesWholeSlot: true, Run: run})
		require.NoError(t, result.Err)
		require.Equal(t, Confirmed, result.CommitFuture.Wait())
	}
	requireReply(t, s, "SET held 1", "+OK\r\n")
	runStep(func(c *command.Context) error { return c.FenceForRestore(1, true) })
	for _, line := range []string{"GET held", "SET held 2"} {
		result, _ := submitCommand(t, s, time.Now(), line)
		require.ErrorIs(t, result.Err, keyspace.ErrRestoring)
	}
	requireReply(t, s, "SET other 1", "+OK\r\n")
	runStep(func(c *command.Context) error { return c.ClearForRestore(1) })
	runStep(func(c *command.Context) error {
		return c.RestoreBatch(keyspace.RestoreBatch{RestoreID: 1, IsLast: true})
	})
	result, _ := submitCommand(t, s, time.Now(), "GET held")
	require.ErrorIs(t, result.Err, keyspace.ErrRestoring)
	runStep(func(c *command.Context) error { return c.ReleaseRestore(1) })
	requireReply(t, s, "GET held", "$-1\r\n")
}

func TestCommitPartReportsTheDelaySinceTheStartOfItsCommand(t *testing.T) {
	const elapsedMillis = 3_600_000
	var delayMillis int64
	result := executeOnHeldSlot(startSingleReplica(t), Request{Run: func(c *command.Context) error {
		c.NowMillis -= elapsedMillis
		err := c.Host.CommitPart(c, func() [][]byte { return nil })
		delayMillis = c.PartDelayMillis
		return err
	}})
	require.Equal(t, Executed, result.Status)
	require.InDelta(t, elapsedMillis, delayMillis, elapsedMillis/2)
}
