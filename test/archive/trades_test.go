package archive

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/backup"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// startTrade leaves lowKey prepared, as a router does that dies before or after the decision in the slot of highKey.
func (c *archivedCluster) startTrade(value string, isDecided bool) {
	trade := c.StartManualTrade(c.t, highKey)
	trade.Prepare("SET", lowKey, value)
	require.True(c.t, !isDecided || trade.Decide("SET", highKey, value))
}

func TestRestoreAndExportResolveAPreparedPartByItsDecision(t *testing.T) {
	for expected, isDecided := range map[string]bool{"before": false, "traded": true} {
		t.Run(expected, func(t *testing.T) {
			c, backupDirectory := startArchivedCluster(t), filepath.Join(t.TempDir(), "backup")
			c.writeValues("before")
			c.startTrade("traded", isDecided)
			toTime := markTime()
			c.RunCLI("backup", "--dir", backupDirectory)
			// The selections of lowKey alone lack the decider slot.
			for _, selection := range [][]string{{"--slots", "5"}, {"--tag", lowKey}} {
				c.writeValues("later")
				c.restoreTime(toTime, selection...)
				c.requireValues(expected, "later")
				c.writeValues("later")
				c.RunCLI(append([]string{"restore", "--dir", backupDirectory, "--replace"}, selection...)...)
				c.requireValues(expected, "later")
			}
			c.requireRestoredValues(toTime, expected)

			exportPath := filepath.Join(t.TempDir(), "dump.rdb")
			clustertest.RequireSuccess(t, "export", "backup", "--dir", backupDirectory, "--slots", "5", "--output", exportPath)
			exported, err := os.ReadFile(exportPath)
			require.NoError(t, err)
			require.Contains(t, string(exported), expected)
		})
	}
}

func TestRestoreResolvesAPartWhoseDeciderItHasFenced(t *testing.T) {
	for expected, isDecided := range map[string]bool{"before": false, "traded": true} {
		c := startArchivedCluster(t)
		c.writeValues("before")
		c.startTrade("traded", isDecided)
		runStep := func(step api.RestoreStep, key string) {
			_, err := backup.RunStep(t.Context(), c.Admin, step, 1, backup.Options{Slots: slot.NewSet(slot.HashKey([]byte(key))), ReplacesKeys: true})
			require.NoError(t, err)
		}
		for _, step := range []api.RestoreStep{api.RestoreStepFence, api.RestoreStepCancel} {
			runStep(step, highKey)
			runStep(step, lowKey)
		}
		c.requireValues(expected, expected)
	}
}

func runTrade(t *testing.T, router *redis.Client, keys ...string) {
	_, err := router.TxPipelined(t.Context(), func(pipeline redis.Pipeliner) error {
		for _, key := range keys {
			pipeline.Incr(t.Context(), key)
		}
		return nil
	})
	require.NoError(t, err)
}

func TestDryRunNamesTheTradesWithPlayersOutsideTheSelection(t *testing.T) {
	c := startArchivedCluster(t)
	router := c.NewNodeClient(c.StartRouter())
	runTrade(t, router, "{a}k", "{early}k")
	toTime := markTime()
	runTrade(t, router, "{a}k", "{b}k")
	runTrade(t, router, "{a}k", "{c}k")
	runTrade(t, router, "{c}k", "{d}k")
	c.Migrate("3300", 1)
	runTrade(t, router, "{b}k", "{d}k", "{e}k")
	runTrade(t, router, "{f}k", "{b}k")
	c.waitUntilArchived()
	tagsPath := filepath.Join(t.TempDir(), "tags")
	require.NoError(t, os.WriteFile(tagsPath, []byte("a\nb\n"), 0o600))
	selectedSlots := slot.NewSet(slot.HashKey([]byte("a")), slot.HashKey([]byte("b")))
	for _, selection := range [][]string{{"--dry-run", "--tags-file", tagsPath}, {"--dry-run", "--slots", selectedSlots.String()}} {
		var tags []backup.SplitTrade
		for _, trade := range c.restoreTime(toTime, selection...).SplitTrades {
			tags = append(tags, backup.SplitTrade{SelectedTags: trade.SelectedTags, OtherTags: trade.OtherTags})
		}
		require.Equal(t, []backup.SplitTrade{
			{SelectedTags: []string{"a"}, OtherTags: []string{"c"}},
			{SelectedTags: []string{"b"}, OtherTags: []string{"d", "e"}},
			{SelectedTags: []string{"b"}, OtherTags: []string{"f"}},
		}, tags)
	}
	require.Regexp(t, `3 transactions until .* outside the selection(.|\n)*\["b"\] +\["d" "e"\]`,
		c.RunCLI("restore", "--dir", c.directory, "--to-time", toTime, "--dry-run", "--tags-file", tagsPath))
}

func TestFeedDeliversATradeAsOneTransaction(t *testing.T) {
	c := startArchivedCluster(t)
	all, low := c.startConsumer(), c.startConsumer("SLOTS", "5")
	c.startTrade("aborted", false)
	c.writeValues("plain")
	require.Len(t, all.readUntilPresent(), 2)
	c.startTrade("traded", true)
	afterDecision := &consumer{t: t, client: all.client, cursor: markTime()}
	require.NoError(t, c.client.Del(t.Context(), highKey).Err())
	// The part applies seconds later, when its timeout has passed.
	require.Equal(t, []string{"set " + highKey + ", set " + lowKey, "del " + highKey}, all.readUntilPresent())
	require.Equal(t, []string{"del " + highKey}, afterDecision.readUntilPresent())
	require.Equal(t, []string{"set " + lowKey, "set " + lowKey}, low.readUntilPresent())
}
