package archive

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/operator/backup"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestUndoOfASlotRestoreLosesNoAcknowledgedWrite(t *testing.T) {
	c := startArchivedCluster(t)
	toTime := c.writeValues("0")
	require.NoError(t, c.client.Set(t.Context(), highKey, "unselected", 0).Err())
	require.NoError(t, c.client.Set(t.Context(), lowKey+":later", "", 0).Err())
	dryRun := c.restoreTime(toTime, "--slots", "0-99", "--dry-run")
	require.Equal(t, []int64{1, 2}, []int64{dryRun.KeyCount, dryRun.PresentKeyCount})

	lastCount, leader := make(chan int64), c.NewNodeClient(c.FindLeader(0))
	go func() {
		var count int64
		for reply := leader.Incr(t.Context(), lowKey); reply.Err() == nil && reply.Val() > count; reply = leader.Incr(t.Context(), lowKey) {
			count = reply.Val()
		}
		lastCount <- count
	}()
	undoTime := c.restoreTime(toTime, "--slots", "0-99").UndoTime
	expected := <-lastCount
	require.Positive(t, expected)
	c.requireValues("0", "unselected")
	c.restoreTime(undoTime.Format(time.RFC3339Nano), "--slots", "0-99")
	c.requireValues(fmt.Sprint(expected), "unselected")
}

func TestTimeInsideAnotherRestoreIsRefused(t *testing.T) {
	c := startArchivedCluster(t)
	toTime, err := time.Parse(time.RFC3339, c.writeValues("value"))
	require.NoError(t, err)
	var clearedAt string
	options := backup.Options{Directory: c.directory, ToTime: &toTime, Slots: valueSlots, ReplacesKeys: true}
	options.OnProgress = func(p backup.Progress) {
		if p.Phase == "clear" && p.Fraction == 1 {
			clearedAt = markTime()
		}
	}
	_, err = backup.Restore(t.Context(), c.Admin, options)
	require.NoError(t, err)
	c.requireRefusal("was being loaded by a restore", clearedAt)
	c.requireRefusal("was being loaded by a restore", clearedAt, "--tag", lowKey)
	c.requireValues("value", "value")
}

func TestRunningRestoreKeepsItsTimeFromBeingPruned(t *testing.T) {
	c := startArchivedCluster(t, "--retention", "10s")
	toTime, err := time.Parse(time.RFC3339, c.writeValues("old"))
	require.NoError(t, err)
	c.writeValues("new")
	options := backup.Options{Directory: c.directory, ToTime: &toTime, Slots: valueSlots, ReplacesKeys: true}
	options.OnProgress = func(p backup.Progress) {
		if p.Phase == "checking" && p.Fraction == 1 {
			time.Sleep(time.Minute)
		}
	}
	_, err = backup.Restore(t.Context(), c.Admin, options)
	require.NoError(t, err)
	c.requireValues("old", "old")
}

func formatPlayerKey(player int, name string) string {
	return fmt.Sprintf("{player:%d}:%s", player, name)
}

// loadPlayers gives each player a packed and a large value.
func (c *archivedCluster) loadPlayers(count int) {
	ctx := c.t.Context()
	_, err := c.client.Pipelined(ctx, func(pipeline redis.Pipeliner) error {
		for player := range count {
			pipeline.Set(ctx, formatPlayerKey(player, "wallet"), 100, 0)
			for item := range 30 {
				pipeline.HSet(ctx, formatPlayerKey(player, "items"), item, strings.Repeat("x", 200))
			}
		}
		return nil
	})
	require.NoError(c.t, err)
}

func (c *archivedCluster) describePlayer(player int) string {
	ctx := c.t.Context()
	return fmt.Sprintf("%s coins, %d items", c.client.Get(ctx, formatPlayerKey(player, "wallet")).Val(), len(c.client.HGetAll(ctx, formatPlayerKey(player, "items")).Val()))
}

func TestTagsFileRestoresOnlyItsPlayersAndCanBeUndone(t *testing.T) {
	runTagsScenario(startArchivedCluster(t))
}

func runTagsScenario(c *archivedCluster) {
	t, ctx := c.t, c.t.Context()
	c.loadPlayers(5)
	c.Migrate("100-4000", 1)
	toTime := markTime()
	for _, player := range []int{0, 4, 9} {
		require.NoError(t, c.client.Set(ctx, formatPlayerKey(player, "wallet"), 7, 0).Err())
	}
	require.NoError(t, c.client.HDel(ctx, formatPlayerKey(1, "items"), "3").Err())
	require.NoError(t, c.client.Del(ctx, formatPlayerKey(2, "items")).Err())
	requirePlayers := func(expected ...string) {
		t.Helper()
		require.Equal(t, expected, []string{c.describePlayer(0), c.describePlayer(1), c.describePlayer(2), c.describePlayer(4), c.describePlayer(9)})
	}
	tagsFile := filepath.Join(t.TempDir(), "players.txt")
	require.NoError(t, os.WriteFile(tagsFile, []byte("\ufeffplayer:0\r\n{player:1}:wallet\r\n\r\n player:2\nplayer:3\nplayer:0\nplayer:9"), 0o600))

	c.requireRefusal("no key was changed: hash tag", toTime, "--tags-file", tagsFile, "--replace=false")
	require.Equal(t, []backup.TagChange{
		{Tag: "player:0", ChangedKeyCount: 1}, {Tag: "player:1", ChangedKeyCount: 1}, {Tag: "player:2", CreatedKeyCount: 1}, {Tag: "player:9", DeletedKeyCount: 1},
	}, c.restoreTime(toTime, "--tags-file", tagsFile, "--dry-run").TagChanges)
	damaged := []string{"7 coins, 30 items", "100 coins, 29 items", "100 coins, 0 items", "7 coins, 30 items", "7 coins, 0 items"}
	requirePlayers(damaged...)

	summary := c.restoreTime(toTime, "--tags-file", tagsFile)
	require.Equal(t, []int{5, 1, 8}, []int{summary.TagCount, summary.EmptyTagCount, int(summary.KeyCount)})
	require.Empty(t, summary.RelayReason)
	requirePlayers("100 coins, 30 items", "100 coins, 30 items", "100 coins, 30 items", "7 coins, 30 items", " coins, 0 items")
	require.Empty(t, c.restoreTime(toTime, "--tags-file", tagsFile, "--dry-run").TagChanges)

	c.restoreTime(summary.UndoTime.Format(time.RFC3339Nano), "--tags-file", tagsFile, "--relay")
	requirePlayers(damaged...)
	c.RunCLI("verify")
}

func TestResumedRestoreKeepsTheWritesToItsFinishedTags(t *testing.T) {
	const playerCount = 6
	c := startArchivedCluster(t)
	c.loadPlayers(playerCount)
	var tagKeys [][]byte
	for player := range playerCount {
		tagKeys = append(tagKeys, []byte(formatPlayerKey(player, "wallet")))
	}
	ctx, interrupt := context.WithCancel(t.Context())
	options := backup.Options{Directory: c.directory, ToTime: new(time.Now()), ReplacesKeys: true, Concurrency: 1, OnProgress: func(p backup.Progress) {
		if p.Phase == "restoring" && p.Fraction > 0.3 {
			interrupt()
		}
	}}
	_, err := backup.RestoreTags(ctx, c.Admin, tagKeys, options)
	require.ErrorContains(t, err, "2 of 6 hash tags are restored")
	failure := err.Error()
	options.ResumedID, err = strconv.ParseUint(regexp.MustCompile(`--resume (\d+)`).FindStringSubmatch(failure)[1], 10, 64)
	require.NoError(t, err)
	for _, key := range tagKeys {
		require.NoError(t, c.client.Set(t.Context(), string(key), 7, 0).Err())
	}
	summary, err := backup.RestoreTags(t.Context(), c.Admin, tagKeys, options)
	require.NoError(t, err)
	require.Contains(t, failure, "undo it with --to-time "+hlc.ConvertTime(summary.UndoTime).String())
	options.ToTime = &summary.UndoTime
	_, err = backup.RestoreTags(t.Context(), c.Admin, tagKeys, options)
	require.ErrorContains(t, err, "belongs to a restore of another backup or time")
	for player, expected := range []string{"7", "7", "100", "100", "100", "100"} {
		require.Equal(t, expected, c.client.Get(t.Context(), string(tagKeys[player])).Val())
	}
}

func TestOversizedTagIsRefusedBeforeAnyTagChanges(t *testing.T) {
	c := startCluster(t, clustertest.Options{ShardCount: 1, MemoryBytes: 128 << 20})
	for index := range 32 {
		require.NoError(t, c.client.Set(t.Context(), fmt.Sprint("{large}", index), strings.Repeat("x", 256<<10), 0).Err())
	}
	c.startArchive()
	toTime, tagsFile := c.writeValues("old"), filepath.Join(t.TempDir(), "tags")
	c.writeValues("new")
	require.NoError(t, os.WriteFile(tagsFile, []byte(lowKey+"\nlarge"), 0o600))
	c.requireRefusal("needs a --memory", toTime, "--tags-file", tagsFile, "--dry-run")
	c.requireRefusal("needs a --memory", toTime, "--tags-file", tagsFile, "--concurrency", "1")
	c.requireValues("new", "new")
	progress := clustertest.RunCommand(t, c.makeRestoreArgs(toTime, "--tag", lowKey)...).Stderr
	require.Regexp(t, `(?s)--resume \d+, or undo it with --to-time .*restoring:`, progress)
}
