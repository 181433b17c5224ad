package operations

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/operator/backup"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// findTagInSlot returns another hash tag of the slot of tag.
func findTagInSlot(tag string) string {
	for number := 0; ; number++ {
		if other := fmt.Sprintf("{other%d}", number); slot.HashKey([]byte(other)) == slot.HashKey([]byte(tag)) {
			return other
		}
	}
}

func TestTagRestoreIsAtomicAndLeavesOtherTags(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	client, ctx, directory := c.NewClient(), t.Context(), t.TempDir()
	const tag = "{b}"
	neighbor, id := findTagInSlot(tag), slot.HashKey([]byte(tag))
	require.NoError(t, client.ScriptLoad(ctx, fixtureScript).Err())
	writeFixtureKeys(t, client, tag)
	require.NoError(t, client.HExpire(ctx, tag+"hash3", time.Hour, fmt.Sprintf("member-%020d", 0)).Err())
	for index := range 300 {
		require.NoError(t, client.XAdd(ctx, &redis.XAddArgs{Stream: tag + "events", Values: []any{"index", index}}).Err())
	}
	events := client.XRange(ctx, tag+"events", "-", "+").Val()
	require.NoError(t, client.Set(ctx, neighbor+"old", 1, 0).Err())
	c.RunCLI("backup", "--dir", directory)

	// After a flush, the neighbor's large values get the versions that the tag has in the backup.
	require.NoError(t, c.NewNodeClient(c.FindOwner(id)).FlushAll(ctx).Err())
	writeFixtureKeys(t, client, neighbor)
	require.NoError(t, client.MSet(ctx, tag+"counter", "damaged", tag+"text", "damaged", tag+"later", 1).Err())
	c.Migrate(fmt.Sprint(id), 1)
	restore := []string{"restore", "--seed", c.GetSeed(), "--dir", directory, "--tag"}
	clustertest.RequireFailure(t, "--replace deletes them", append(restore, "b")...)
	clustertest.RequireFailure(t, `no key with hash tag "absent"`, append(restore, "absent", "--replace")...)
	clustertest.RequireFailure(t, "several hash tags", append(restore, "{b},{c}", "--replace")...)

	var readers errgroup.Group
	readContext, stopReads := context.WithCancel(ctx)
	defer stopReads()
	readers.Go(func() error {
		for readContext.Err() == nil {
			values, err := client.MGet(ctx, tag+"counter", tag+"session", tag+"later").Result()
			if state := fmt.Sprint(values); err == nil && state != "[damaged <nil> 1]" && state != "[41 token <nil>]" {
				return fmt.Errorf("a reader saw %s", state)
			} else if err != nil && strings.Contains(err.Error(), "being restored") {
				return err
			}
		}
		return nil
	})
	err := client.Watch(ctx, func(transaction *redis.Tx) error {
		require.Contains(t, clustertest.RequireSuccess(t, append(restore, "b", "--replace")...), "15 keys")
		_, err := transaction.TxPipelined(ctx, func(p redis.Pipeliner) error { return p.Del(ctx, tag+"counter").Err() })
		return err
	}, tag+"counter")
	require.ErrorIs(t, err, redis.TxFailedErr)
	stopReads()
	require.NoError(t, readers.Wait())

	requireTagKeys(t, client, tag)
	requireTagKeys(t, client, neighbor)
	require.Equal(t, events, client.XRange(ctx, tag+"events", "-", "+").Val())
	require.Positive(t, client.HTTL(ctx, tag+"hash3", fmt.Sprintf("member-%020d", 0)).Val()[0])
	require.Zero(t, client.Exists(ctx, neighbor+"old").Val())
	require.EqualValues(t, 29, client.DBSize(ctx).Val())
	require.Contains(t, c.RunCLI("verify"), "OK: 29 keys")
}

func TestBlockedClientIsServedByATagRestore(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	client, ctx, directory := c.NewClient(), t.Context(), t.TempDir()
	require.NoError(t, client.RPush(ctx, "queue", "job").Err())
	c.RunCLI("backup", "--dir", directory)
	require.NoError(t, client.Del(ctx, "queue").Err())
	popped := make(chan []string, 1)
	go func() { popped <- client.BLPop(ctx, clustertest.WaitTimeout, "queue").Val() }()
	clustertest.WaitUntil(t, "the client blocks", func() error {
		if info := c.NewNodeClient(c.FindLeader(0)).Info(ctx, "clients").Val(); !strings.Contains(info, "blocked_clients:1") {
			return fmt.Errorf("INFO is %q", info)
		}
		return nil
	})
	c.RunCLI("restore", "--dir", directory, "--tag", "queue")
	require.Equal(t, []string{"queue", "job"}, <-popped)

	// A request that is sent again after an unknown outcome must not delete later writes.
	key := []byte("queue")
	request := api.RestoreTagRequest{RestoreID: 7, QuotedKey: strconv.Quote("queue"), ReplacesKeys: true, Checksum: xxh3.Hash(nil)}
	for _, expectedLength := range []int64{0, 1} {
		require.NoError(t, client.RPush(ctx, "queue", "later").Err())
		clustertest.WaitUntil(t, "the request commits", func() error {
			request.LeaseID = acquireLease(t, c, slot.HashKey(key))
			response, err := admin.CallNode(ctx, c.Admin, c.FindLeader(0).ClientAddress, api.RestoreTag, request)
			if err == nil && response.Committed.IsEmpty() {
				err = fmt.Errorf("the response is %+v", response)
			}
			return err
		})
		require.Equal(t, expectedLength, client.LLen(ctx, "queue").Val())
	}
	request.RestoreID, request.Puts = 8, effects.AppendPut(nil, slot.HashKey(key), keyspace.AppendRecordKey(nil, key), []byte{0})
	request.Checksum = xxh3.Hash(request.Puts)
	clustertest.WaitUntil(t, "a malformed record is refused", func() error {
		request.LeaseID = acquireLease(t, c, slot.HashKey(key))
		response, err := admin.CallNode(ctx, c.Admin, c.FindLeader(0).ClientAddress, api.RestoreTag, request)
		if err == nil && !strings.Contains(response.Refusal, "is not a record") {
			err = fmt.Errorf("the response is %+v", response)
		}
		return err
	})
	require.EqualValues(t, 1, client.LLen(ctx, "queue").Val())
}

func TestSlotRestoreFencesOnlyItsSlotsAndSurvivesTheirMigration(t *testing.T) {
	t.Parallel()
	forEachTransferPath(t, runSlotRestoreScenario)
}

func runSlotRestoreScenario(t *testing.T, path transferPath) {
	const valueCount = 12
	c := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	client, ctx := c.NewClient(), t.Context()
	value := makeRandomText(valueCount * mebibyte)
	for index := range valueCount {
		require.NoError(t, client.Set(ctx, slot.MakeKey(5, fmt.Sprint(index)), value[index*mebibyte:][:mebibyte], 0).Err())
	}
	setAll := func(text string) {
		for _, id := range []slot.ID{4, 5, 6, 16000} {
			require.NoError(t, client.Set(ctx, slot.MakeKey(id, "state"), text, 0).Err())
		}
	}
	setAll("saved")
	_, err := backup.Create(ctx, c.Admin, path.options)
	require.NoError(t, err)
	setAll("later")
	require.NoError(t, client.Del(ctx, slot.MakeKey(5, "0")).Err())
	require.NoError(t, client.Set(ctx, slot.MakeKey(7, "new"), 1, 0).Err())
	path.options.Slots = slot.NewSet(5)
	_, err = backup.Restore(ctx, c.Admin, path.options)
	require.ErrorContains(t, err, "--replace deletes them")

	// Slot 5 moves while it is loaded in part.
	path.options.Slots, path.options.ReplacesKeys, path.options.Concurrency = slot.NewSet(5, 7, 16000), true, 1
	summary, err := backup.Restore(ctx, c.Admin, path.interruptPhase("restoring", func() {
		c.Migrate("5-6", 1)
		for _, id := range []slot.ID{5, 16000} {
			require.ErrorContains(t, client.Get(ctx, slot.MakeKey(id, "state")).Err(), "being restored")
		}
		require.NoError(t, client.Append(ctx, slot.MakeKey(6, "state"), " and meanwhile").Err())
	}))
	require.NoError(t, err)
	path.requirePathTaken(summary)
	require.EqualValues(t, valueCount+2, summary.KeyCount)
	for id, expected := range map[slot.ID]string{4: "later", 5: "saved", 6: "later and meanwhile", 16000: "saved"} {
		require.Equal(t, expected, client.Get(ctx, slot.MakeKey(id, "state")).Val(), "slot %d", id)
	}
	for index := range valueCount {
		require.True(t, value[index*mebibyte:][:mebibyte] == client.Get(ctx, slot.MakeKey(5, fmt.Sprint(index))).Val(), "value %d differs", index)
	}
	require.Zero(t, client.Exists(ctx, slot.MakeKey(7, "new")).Val())
	c.RunCLI("verify")
}

func TestTagRestoreIsRefusedBeyondTheMemoryOfATransaction(t *testing.T) {
	t.Parallel()
	c, directory := clustertest.Start(t, clustertest.Options{MemoryBytes: 256 * mebibyte}), t.TempDir()
	client, value := c.NewClient(), makeRandomText(mebibyte)
	for tag, keyCount := range map[string]int{"fitting": 12, "large": 13} {
		for index := range keyCount {
			clustertest.WaitUntil(t, "the write succeeds", func() error { return client.Set(t.Context(), fmt.Sprintf("{%s}%d", tag, index), value, 0).Err() })
		}
	}
	c.RunCLI("backup", "--dir", directory)
	require.NoError(t, client.Set(t.Context(), "large", "later", 0).Err())
	clustertest.RequireFailure(t, "needs a --memory of 263 MiB", "restore", "--seed", c.GetSeed(), "--dir", directory, "--tag", "large", "--replace")
	require.Equal(t, "later", client.Get(t.Context(), "large").Val())
	c.RunCLI("restore", "--dir", directory, "--tag", "fitting", "--replace")
}

func TestTagRestoreCountsTheMemoryOfWrittenAndDeletedKeys(t *testing.T) {
	t.Parallel()
	c, parent := clustertest.Start(t, clustertest.Options{MemoryBytes: 256 * mebibyte}), t.TempDir()
	client, value := c.NewClient(), makeRandomText(mebibyte)
	// These values leave 16 MiB of the budget, which is less than 33,000 records need and more than their bytes need.
	for index := range 12 {
		clustertest.WaitUntil(t, "the write succeeds", func() error { return client.Set(t.Context(), fmt.Sprint("{t}large", index), value, 0).Err() })
	}
	c.RunCLI("backup", "--dir", parent+"/few")
	for batch := range 33 {
		var pairs []any
		for index := range 1000 {
			pairs = append(pairs, fmt.Sprintf("{t}%x", batch*1000+index), "")
		}
		clustertest.WaitUntil(t, "the write succeeds", func() error { return client.MSet(t.Context(), pairs...).Err() })
	}
	c.RunCLI("backup", "--dir", parent+"/many")
	clustertest.WaitUntil(t, "the write succeeds", func() error { return client.Set(t.Context(), "t", "later", 0).Err() })
	clustertest.RequireFailure(t, "needs a --memory of", "restore", "--seed", c.GetSeed(), "--dir", parent+"/many", "--tag", "t", "--replace")
	clustertest.RequireFailure(t, "delete them first", "restore", "--seed", c.GetSeed(), "--dir", parent+"/few", "--tag", "t", "--replace")
	require.Equal(t, "later", client.Get(t.Context(), "t").Val())
}
