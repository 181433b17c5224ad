package archive

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/node/changefeed"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// consumer is a stock client of a router.
type consumer struct {
	t       *testing.T
	client  *redis.Client
	cursor  string
	options []any
}

func (c *archivedCluster) startConsumer(options ...any) *consumer {
	started := &consumer{t: c.t, client: c.NewNodeClient(c.StartRouter()), cursor: changefeed.PresentCursor, options: options}
	require.Empty(c.t, started.readUntilPresent())
	return started
}

func (c *consumer) readPage() (transactions []changefeed.Transaction, _ error) {
	reply, err := c.client.Do(c.t.Context(), append([]any{"CHANGES", c.cursor}, c.options...)...).Slice()
	if err != nil {
		return nil, err
	}
	c.cursor = reply[0].(string)
	for _, line := range reply[1].([]any) {
		var transaction changefeed.Transaction
		require.NoError(c.t, json.Unmarshal([]byte(line.(string)), &transaction))
		transactions = append(transactions, transaction)
	}
	return transactions, nil
}

// readUntilError returns each transaction as text, up to the time of the call or to an error.
func (c *consumer) readUntilError() (transactions []string, _ error) {
	for now := time.Now(); time.Since(now) < time.Minute; {
		page, err := c.readPage()
		if err != nil {
			return transactions, err
		}
		for _, transaction := range page {
			var events []string
			for _, event := range transaction.Events {
				words := []string{event.Name}
				if event.Key != nil {
					words = append(words, *event.Key)
				} else if event.BinaryKey != nil {
					words = append(words, fmt.Sprintf("%x", event.BinaryKey))
				}
				events = append(events, strings.Join(append(words, event.Fields...), " "))
			}
			transactions = append(transactions, strings.Join(events, ", "))
		}
		if position, _ := changefeed.ParseCursor(c.cursor); position.Timestamp.ToTime().After(now) {
			return transactions, nil
		}
	}
	return transactions, fmt.Errorf("the feed stays at %s", c.cursor)
}

func (c *consumer) readUntilPresent() []string {
	c.t.Helper()
	transactions, err := c.readUntilError()
	require.NoError(c.t, err)
	return transactions
}

func TestFeedHasTransactionsExpiryAndSlotEvents(t *testing.T) {
	c, ctx := startArchivedCluster(t), t.Context()
	all, wallets := c.startConsumer("COUNT", 2), c.startConsumer("MATCH", "*wallet", "SLOTS", int(slot.HashKey([]byte("a"))))
	client := all.client
	_, err := client.TxPipelined(ctx, func(pipeline redis.Pipeliner) error {
		pipeline.DecrBy(ctx, "{a}wallet", 5)
		pipeline.HSet(ctx, "{a}items", "sword", 1, "shield", 2)
		return nil
	})
	require.NoError(t, err)
	beforeFailure := markTime()
	require.Error(t, client.Eval(ctx, "redis.call('SET', KEYS[1], 1) error('failed')", []string{"{a}wallet"}).Err())
	require.NoError(t, client.Do(ctx, "ONCE", "{a}token", 100, "INCR", "{a}wallet").Err())
	require.NoError(t, client.Set(ctx, "\xff", 1, 200*time.Millisecond).Err())
	time.Sleep(2 * time.Second)
	c.restoreTime(beforeFailure, "--tag", "a")
	c.restoreTime(beforeFailure, "--slots", "5")
	require.NoError(t, client.FlushAll(ctx).Err())
	transactions := all.readUntilPresent()
	require.Equal(t, []string{"incrby {a}wallet, hset {a}items sword shield", "incrby {a}wallet", "set ff, expire ff", "expired ff"}, transactions[:4])
	require.Contains(t, transactions[4], "restore {a}wallet")
	require.Equal(t, []string{"reload", "flushall"}, transactions[5:])
	require.Equal(t, []string{"incrby {a}wallet", "incrby {a}wallet", "del {a}wallet, restore {a}wallet", "flushall"}, wallets.readUntilPresent())
}

func TestFeedHasOneEventForEachLargeWrite(t *testing.T) {
	c, ctx := startArchivedCluster(t), t.Context()
	feed, value := c.startConsumer(), strings.Repeat("x", 1<<20)
	require.NoError(t, c.client.Set(ctx, "{a}1", value, 0).Err())
	require.NoError(t, c.client.Copy(ctx, "{a}1", "{a}2", 0, false).Err())
	require.NoError(t, c.client.MSet(ctx, "{a}1", value, "{a}2", value, "{a}3", value, "{a}4", value, "{a}5", value).Err())
	time.Sleep(time.Second)
	require.Equal(t, []string{"set {a}1", "copy_to {a}2", "set {a}1, set {a}2, set {a}3, set {a}4, set {a}5"}, feed.readUntilPresent())
}

func TestFeedKeepsItsOrderThroughMigrationsFailoversAndOutages(t *testing.T) {
	c := startArchivedCluster(t)
	live := c.startConsumer()
	late, key := *live, slot.MakeKey(5, "hash")
	var expected, received []string
	for index, event := range []func(){
		func() { c.Migrate("0-99", 1) },
		func() { c.Restart(c.FindLeader(1)) },
		func() { c.Migrate("0-49", 0); c.Migrate("0-9", 1) },
		func() { c.Restart(c.ListNodes()...) },
		func() { require.NoError(t, os.Rename(c.directory, c.directory+".unmounted")) },
		func() { require.NoError(t, os.Rename(c.directory+".unmounted", c.directory)) },
	} {
		event()
		c.WaitUntilReady()
		require.NoError(t, live.client.HSet(t.Context(), key, index, 1).Err())
		expected, received = append(expected, fmt.Sprintf("hset %s %d", key, index)), append(received, live.readUntilPresent()...)
		require.Equal(t, expected, received)
		time.Sleep(6 * time.Second)
	}
	require.Equal(t, expected, late.readUntilPresent())
}

func TestFeedReportsEachKindOfGap(t *testing.T) {
	for name, makeGap := range map[string]func(*archivedCluster){
		"retention": func(c *archivedCluster) {
			c.startArchive("--retention", "5s")
			c.Migrate("0-9", 1)
			time.Sleep(20 * time.Second)
		},
		"stop": func(c *archivedCluster) {
			c.RunCLI("archive", "stop")
			require.ErrorContains(c.t, c.client.Do(c.t.Context(), "CHANGES", "$").Err(), "run 'slotkv archive start'")
			c.startArchive()
		},
		"deleted segment": func(c *archivedCluster) {
			c.Migrate("0-9", 1)
			c.waitUntilArchived()
			segments, _ := filepath.Glob(filepath.Join(c.directory, "log/*-0/*/*.segment"))
			require.NoError(c.t, os.Remove(segments[0]))
		},
		"forced recovery": func(c *archivedCluster) {
			nodes := c.ListShardNodes(1)
			c.Kill(nodes[1:]...)
			time.Sleep(5 * time.Second)
			clustertest.RequireSuccess(c.t, "force-recovery", "--seed", nodes[0].ClientAddress, "--accept-data-loss")
			c.waitUntilArchived()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startArchivedCluster(t)
			feed := c.startConsumer()
			c.writeValues("before the gap")
			makeGap(c)
			_, err := feed.readUntilError()
			require.ErrorContains(t, err, "FEEDGAP")
			clustertest.RequireFailure(t, "FEEDGAP", "changes", "--seed", c.ListShardNodes(0)[0].ClientAddress, "--from", feed.cursor)
			feed.cursor = markTime()
			require.NoError(t, feed.client.Del(t.Context(), lowKey).Err())
			require.Equal(t, []string{"del " + lowKey}, feed.readUntilPresent())
		})
	}
}

func TestFeedRefusesInvalidArgumentsAndReportsAStoppedShard(t *testing.T) {
	c := startArchivedCluster(t)
	feed := c.startConsumer()
	for expected, args := range map[string][]any{
		"neither an ID": {"17"}, "in the future": {"9999-01-01T00:00:00Z"}, "FEEDGAP": {"1970-01-01T00:00:00Z"},
		"COUNT is": {"$", "COUNT", 0}, "SLOTS is": {"$", "SLOTS", 16384}, "syntax error": {"$", "MATCH"},
	} {
		require.ErrorContains(t, feed.client.Do(t.Context(), append([]any{"CHANGES"}, args...)...).Err(), expected)
	}
	c.Kill(c.ListShardNodes(1)...)
	_, err := feed.readUntilError()
	require.ErrorContains(t, err, "UNAVAILABLE the change feed cannot advance")
}

func TestCursorInTheNearFutureMovesNoCommitTimestamp(t *testing.T) {
	c := startArchivedCluster(t)
	feed := c.startConsumer()
	require.NoError(t, feed.client.Do(t.Context(), "CHANGES", time.Now().Add(4*time.Second).Format(time.RFC3339Nano)).Err())
	writtenAt := c.writeValues("written")
	c.writeValues("later")
	c.requireRestoredValues(writtenAt, "written")
}
