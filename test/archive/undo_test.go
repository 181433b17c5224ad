package archive

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/operator/backup"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func (c *archivedCluster) listSegments() []string {
	paths, _ := filepath.Glob(filepath.Join(c.directory, "log", "*", "*", "*.segment"))
	return paths
}

func (c *archivedCluster) makeRestoreOptions(toTime string) backup.Options {
	parsedTime, err := time.Parse(time.RFC3339Nano, toTime)
	require.NoError(c.t, err)
	return backup.Options{Directory: c.directory, ToTime: &parsedTime, Slots: valueSlots, ReplacesKeys: true}
}

func TestRestoreWhoseUndoNeedsADamagedSegmentIsRefused(t *testing.T) {
	c := startArchivedCluster(t)
	toTime := c.writeValues("restored")
	c.waitUntilArchived()
	earlier := c.listSegments()
	c.writeValues("present")
	c.waitUntilArchived()
	for _, segment := range c.listSegments() {
		if !slices.Contains(earlier, segment) {
			require.NoError(t, os.Truncate(segment, 1))
		}
	}
	c.requireRefusal("could not be undone", toTime, "--slots", valueSlots.String())
	c.requireRefusal("could not be undone", toTime, "--tag", lowKey)
	c.requireRefusal("is damaged", toTime, "--tag", lowKey, "--dry-run")
	c.requireValues("present", "present")
	require.Zero(t, c.restoreTime(toTime, "--tag", lowKey, "--allow-inexact-time").UndoTime)

	c.RunCLI("archive", "stop")
	c.startArchive()
	undoTime := c.restoreTime(toTime, "--slots", valueSlots.String()).UndoTime
	c.requireValues("restored", "restored")
	c.restoreTime(undoTime.Format(time.RFC3339Nano), "--slots", valueSlots.String())
	c.requireValues("restored", "present")
}

// stopArchiveAfterUndoCheck starts a gap between the checks of a restore and its first change.
func (c *archivedCluster) stopArchiveAfterUndoCheck(progress backup.Progress) {
	if progress.Phase == "checking undo" && progress.Fraction == 1 {
		c.RunCLI("archive", "stop")
		time.Sleep(time.Second)
	}
}

func TestGapBeforeTheFenceRefusesARestoreOfSlots(t *testing.T) {
	c := startArchivedCluster(t)
	options := c.makeRestoreOptions(c.writeValues("restored"))
	c.writeValues("present")
	options.OnProgress = c.stopArchiveAfterUndoCheck
	_, err := backup.Restore(t.Context(), c.Admin, options)
	require.ErrorContains(t, err, "no key was deleted: the restore could not be undone")
	c.requireValues("present", "present")
}

func TestGapDuringARestoreOfTagsReplacesTheUndoTimeByAWarning(t *testing.T) {
	c := startArchivedCluster(t)
	options := c.makeRestoreOptions(c.writeValues("restored"))
	c.writeValues("present")
	options.OnProgress = c.stopArchiveAfterUndoCheck
	summary, err := backup.RestoreTag(t.Context(), c.Admin, lowKey, options)
	require.NoError(t, err)
	c.requireValues("restored", "present")
	require.Zero(t, summary.UndoTime)
	match := regexp.MustCompile(`--to-time (\S+) is archived, but omits the writes`).FindStringSubmatch(summary.UndoWarning)
	require.NotNil(t, match, "the warning is %q", summary.UndoWarning)
	c.requireRestoredValues(match[1], "present")
}

func TestWarningAfterAnOutageDuringARestoreOfTagsNamesTheCompleteUndo(t *testing.T) {
	c := startArchivedCluster(t)
	options := c.makeRestoreOptions(c.writeValues("restored"))
	options.BeforeFirstChange = func(string) { require.NoError(t, os.Rename(c.directory, c.directory+".unmounted")) }
	options.OnProgress = func(progress backup.Progress) {
		if progress.Phase == "checking undo" && progress.Fraction == 1 {
			c.writeValues("during the check")
		}
	}
	summary, err := backup.RestoreTag(t.Context(), c.Admin, lowKey, options)
	require.NoError(t, err)
	require.Zero(t, summary.UndoTime)
	match := regexp.MustCompile(`--to-time (\S+) undoes the restore`).FindStringSubmatch(summary.UndoWarning)
	require.NotNil(t, match, "the warning is %q", summary.UndoWarning)
	require.NoError(t, os.Rename(c.directory+".unmounted", c.directory))
	c.waitUntilArchived()
	c.requireRestoredValues(match[1], "during the check")
}

func TestUndoOfTagsIncludesTheWritesDuringItsCheck(t *testing.T) {
	c := startArchivedCluster(t)
	options := c.makeRestoreOptions(c.writeValues("restored"))
	c.writeValues("before the check")
	options.OnProgress = func(progress backup.Progress) {
		if progress.Phase == "checking undo" && progress.Fraction == 1 {
			c.writeValues("during the check")
		}
	}
	summary, err := backup.RestoreTags(t.Context(), c.Admin, [][]byte{[]byte(lowKey), []byte(highKey)}, options)
	require.NoError(t, err)
	c.requireValues("restored", "restored")
	c.requireRestoredValues(summary.UndoTime.Format(time.RFC3339Nano), "during the check")
}

func TestUndoTimeIsArchivedBeforeTheFirstDeletion(t *testing.T) {
	c := startArchivedCluster(t)
	options := c.makeRestoreOptions(c.writeValues("restored"))
	var fencedAt, changedAt time.Time
	var restorable []api.TimeRange
	options.OnProgress = func(progress backup.Progress) {
		if progress.Phase == "fence" {
			fencedAt = time.Now()
		}
	}
	options.BeforeFirstChange = func(string) {
		changedAt = time.Now()
		restorable, _ = backup.ListRestorableTimes(t.Context(), backup.Options{Directory: c.directory})
	}
	summary, err := backup.Restore(t.Context(), c.Admin, options)
	require.NoError(t, err)
	require.Len(t, restorable, 1)
	require.WithinRange(t, summary.UndoTime, restorable[0].First, restorable[0].Last)
	require.Less(t, changedAt.Sub(fencedAt), 2*time.Second, "the fenced slots have waited for a regular segment, on virtual time")
}

func TestRestoreWaitsForNoShardOutsideItsSelection(t *testing.T) {
	c := startArchivedCluster(t)
	toTime := c.writeValues("restored")
	c.writeValues("present")
	c.waitUntilArchived()
	seed := c.FindLeader(0).ClientAddress
	c.Pause(c.ListShardNodes(1)...)
	startedAt := time.Now()
	clustertest.RequireSuccess(t, "restore", "--seed", seed, "--dir", c.directory, "--to-time", toTime, "--tag", lowKey, "--replace")
	require.Less(t, time.Since(startedAt), 5*time.Second, "a call has timed out, on virtual time")
	c.Resume(c.ListShardNodes(1)...)
	require.Equal(t, "restored", c.client.Get(t.Context(), lowKey).Val())
}

func TestResumedRestoreReportsNoUndoTimeThatItsFirstAttemptLacked(t *testing.T) {
	const offset = 20 * time.Second
	c, shiftClock := startClusterOnMachines(t, 3, false)
	c.startArchive()
	options := c.makeRestoreOptions(c.writeValues("restored"))
	c.writeValues("present")
	shiftClock.stepClocks(c.listMajorityOfFirstShard(), offset)
	time.Sleep(2 * offset)

	// The last shard restores highKey with a timestamp before the start of the restore.
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	options.AllowsInexactTime, options.Concurrency = true, 1
	options.OnProgress = func(progress backup.Progress) {
		if progress.Phase == "restoring" {
			interrupt()
		}
	}
	tagKeys := [][]byte{[]byte(highKey), []byte(lowKey)}
	_, err := backup.RestoreTags(ctx, c.Admin, tagKeys, options)
	require.ErrorContains(t, err, "1 of 2 hash tags are restored")
	require.NotContains(t, err.Error(), "undo it")
	options.ResumedID, err = strconv.ParseUint(regexp.MustCompile(`--resume (\d+)`).FindStringSubmatch(err.Error())[1], 10, 64)
	require.NoError(t, err)

	time.Sleep(2 * offset)
	shiftClock.stepClocks(c.ListNodes(), offset)
	time.Sleep(2 * offset)
	summary, err := backup.RestoreTags(t.Context(), c.Admin, tagKeys, options)
	require.NoError(t, err)
	require.Zero(t, summary.UndoTime)
	c.requireValues("restored", "restored")
}

func TestRestoreOfATagThatIsTooLargeForItsUndoIsRefused(t *testing.T) {
	c := startCluster(t, clustertest.Options{ShardCount: 1, MemoryBytes: 128 << 20})
	c.startArchive()
	toTime := c.writeValues("restored")
	c.writeValues("present")
	for index := range 32 {
		require.NoError(t, c.client.Set(t.Context(), fmt.Sprint(lowKey, index), strings.Repeat("x", 256<<10), 0).Err())
	}
	c.requireRefusal("could not be undone", toTime, "--tag", lowKey)
	c.requireValues("present", "present")
	require.Zero(t, c.restoreTime(toTime, "--tag", lowKey, "--allow-inexact-time").UndoTime)
	c.requireValues("restored", "present")
}

func TestInterruptedWaitForTheUndoTimeRemovesTheFences(t *testing.T) {
	c := startArchivedCluster(t)
	options := c.makeRestoreOptions(c.writeValues("restored"))
	c.writeValues("present")
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	options.AllowsInexactTime = true
	options.OnProgress = func(progress backup.Progress) {
		c.stopArchiveAfterUndoCheck(progress)
		if progress.Phase == "fence" && progress.Fraction == 1 {
			time.AfterFunc(5*time.Second, interrupt)
		}
	}
	_, err := backup.Restore(ctx, c.Admin, options)
	require.EqualError(t, err, "no key was deleted: context canceled")
	c.requireValues("present", "present")
}

func TestRestoreOfASlotThatLeftAndReturnedDuringAnOutageIsRefused(t *testing.T) {
	c := startArchivedCluster(t)
	toTime := c.writeValues("restored")
	c.waitUntilArchived()
	require.NoError(t, os.Rename(c.directory, c.directory+".unmounted"))
	c.locationArgs = []string{"--dir", c.directory + ".unmounted"}
	c.Migrate("5", 1)
	c.writeValues("present")
	c.Migrate("5", 0)
	c.requireRefusal("could not be undone", toTime, "--slots", "5")
	c.requireValues("present", "present")
}
