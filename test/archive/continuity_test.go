package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/backup"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/tools/chaos/faulthook"
)

func TestDisksThatReturnToACopyStartANewTimeline(t *testing.T) {
	c := startCluster(t, clustertest.Options{})
	c.startArchive()
	c.Stop(c.Processes...)
	copies := t.TempDir()
	for _, process := range c.Processes {
		require.NoError(t, os.CopyFS(filepath.Join(copies, process.Name), os.DirFS(c.GetDataDirectory(process))))
	}
	c.StartAll()
	require.NoError(t, c.client.Set(t.Context(), lowKey+":lost", "lost", 0).Err())
	lostAt := c.writeValues("lost")
	c.waitUntilArchived()
	c.Stop(c.Processes...)
	for _, process := range c.Processes {
		require.NoError(t, os.RemoveAll(c.GetDataDirectory(process)))
		require.NoError(t, os.Rename(filepath.Join(copies, process.Name), c.GetDataDirectory(process)))
	}
	require.NoError(t, replica.RemoveDurabilityMarkers(c.Directory))
	// The first leader after the return cannot see the archive.
	require.NoError(t, os.Rename(c.directory, c.directory+".unmounted"))
	c.StartAll()
	c.writeValues("after the return")
	c.Restart(c.FindLeader(0))
	require.NoError(t, os.Rename(c.directory+".unmounted", c.directory))
	require.Contains(t, c.waitUntilArchived().Shards[0].GapCause, "another history")
	c.requireRestoredValues(markTime(), "after the return")
	require.Zero(t, c.client.Exists(t.Context(), lowKey+":lost").Val())
	c.requireRestoredValues(lostAt, "lost")
}

func TestMigrationToAShardThatWasJustAddedLeavesNoGap(t *testing.T) {
	const addedShardCount = 3
	c := startCluster(t, clustertest.Options{SpareCount: 3 * addedShardCount})
	c.startArchive()
	for index := range addedShardCount {
		c.RunCLI("shard", "add")
		c.Migrate("5", index+1)
		c.writeValues(fmt.Sprint(index))
		time.Sleep(300 * time.Millisecond)
	}
	c.waitUntilArchived()
	require.Len(t, c.waitUntilArchived().Restorable, 1)
}

func TestEarlierBaseReplacesADamagedOne(t *testing.T) {
	for _, pattern := range []string{"part-*.pack", "manifest.json"} {
		t.Run(pattern[:4], func(t *testing.T) {
			c := startCluster(t, clustertest.Options{ShardCount: 1})
			c.writeValues("first")
			c.startArchive("--base-interval", "1m")
			time.Sleep(90 * time.Second)
			toTime := c.writeValues("expected")
			c.writeValues("later")
			c.waitUntilArchived()
			bases, _ := filepath.Glob(filepath.Join(c.directory, "bases", "*-0"))
			require.Greater(t, len(bases), 1)
			damageBase := func(base string) {
				files, _ := filepath.Glob(filepath.Join(base, pattern))
				require.NotEmpty(t, files)
				require.NoError(t, os.Truncate(files[0], 1))
			}
			for _, base := range bases[1:] {
				damageBase(base)
			}
			c.restoreTime(toTime, "--tag", lowKey)
			c.requireValues("expected", "later")
			c.requireRestoredValues(toTime, "expected")
			damageBase(bases[0])
			c.requireRefusal("is damaged", toTime)
			reservations, _ := filepath.Glob(filepath.Join(c.directory, "restoring-*"))
			require.Empty(t, reservations)
		})
	}
}

func TestPruningKeepsTheBaseThatReplacesAnIncompleteOne(t *testing.T) {
	requireRestoreAfterPruningPastSecondBase(t, os.Remove)
}

func TestPruningKeepsTheBaseThatReplacesADamagedOne(t *testing.T) {
	requireRestoreAfterPruningPastSecondBase(t, func(path string) error { return os.Truncate(path, 1) })
}

func requireRestoreAfterPruningPastSecondBase(t *testing.T, damageFile func(path string) error) {
	c := startCluster(t, clustertest.Options{ShardCount: 1})
	c.writeValues("first")
	c.startArchive("--retention", "2m", "--base-interval", "2m")
	var records []string
	for waited := 0; len(records) < 2; waited++ {
		require.Less(t, waited, 300, "there is no second base")
		time.Sleep(time.Second)
		records, _ = filepath.Glob(filepath.Join(c.directory, "bases", "*.json"))
	}
	require.NoError(t, damageFile(filepath.Join(strings.TrimSuffix(records[1], ".json"), "manifest.json")))
	time.Sleep(50 * time.Second)
	toTime := c.writeValues("expected")
	c.writeValues("later")
	time.Sleep(110 * time.Second) // The pruner runs every 30 s, so its horizon is then between the second base and toTime.
	c.requireRestoredValues(toTime, "expected")
}

func TestDamagedHorizonBlocksNoRestoreAndIsReplaced(t *testing.T) {
	c := startArchivedCluster(t, "--retention", "1m")
	toTime, path := c.writeValues("expected"), filepath.Join(c.directory, "horizon.json")
	time.Sleep(12 * time.Second)
	require.FileExists(t, path)
	require.NoError(t, os.WriteFile(path, []byte("damaged"), 0o600))
	c.writeValues("later")
	c.requireRestoredValues(toTime, "expected")
	time.Sleep(16 * time.Second)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(content), "checksum")
}

func TestTablesOfImportsCountTowardsTheBacklog(t *testing.T) {
	const mebibyte = 1 << 20
	cluster := clustertest.Create(t, clustertest.Options{ShardCount: 2, MemoryBytes: 128 * mebibyte})
	for _, node := range cluster.ListNodes() {
		node.Environment = []string{faulthook.VolumeVariable + "=" + cluster.GetDataDirectory(node)}
	}
	cluster.StartAll()
	c := wrapCluster(t, cluster)
	value := make([]byte, mebibyte/4)
	for index := range 64 {
		_, _ = rand.Read(value)
		require.NoError(t, c.client.Set(t.Context(), fmt.Sprint(lowKey, index), value, 0).Err())
	}
	c.startArchive()
	for _, node := range cluster.ListNodes() {
		require.NoError(t, faulthook.SetVolumeCapacity(cluster.GetDataDirectory(node), 256*mebibyte))
	}
	require.NoError(t, os.Rename(c.directory, c.directory+".unmounted"))
	for index := range 24 {
		clustertest.WaitUntil(t, "the slot moves", func() error {
			time.Sleep(3 * time.Second)
			if result := clustertest.RunCommand(t, "migrate", "--seed", c.GetSeed(), "--slots", "5", "--to", fmt.Sprint(1-index%2), "--observe", "0s"); result.ExitCode != 0 {
				return errors.New(result.Stderr)
			}
			return nil
		})
	}
}

func TestStopWaitsForAShardThatHasGivenAwayItsSlots(t *testing.T) {
	c := startArchivedCluster(t)
	// A file in place of the hour's directory fails the segments of shard 0 only.
	spanDirectories, _ := filepath.Glob(filepath.Join(c.directory, "log/*-0"))
	obstacle := filepath.Join(spanDirectories[0], time.Now().UTC().Format("2006-01-02T15"))
	require.NoError(t, os.WriteFile(obstacle, nil, 0o600))
	toTime := c.writeValues("expected")
	c.Migrate("0-8191", 1)
	defer time.AfterFunc(12*time.Second, func() { _ = os.Remove(obstacle) }).Stop()
	c.RunCLI("archive", "stop")
	c.writeValues("later")
	c.requireRestoredValues(toTime, "expected")
}

func TestRepeatedRestoreDeletesTheReservationOfAKilledOne(t *testing.T) {
	c := startArchivedCluster(t)
	toTime := c.writeValues("expected")
	c.waitUntilArchived()
	parsedTime, err := time.Parse(time.RFC3339Nano, toTime)
	require.NoError(t, err)
	listReservations := func() []string {
		paths, _ := filepath.Glob(filepath.Join(c.directory, "restoring-*"))
		return paths
	}
	interruptRestore := func(slots slot.Set) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		_, err := backup.Restore(ctx, c.Admin, backup.Options{
			Directory: c.directory, ToTime: &parsedTime, Slots: slots, ReplacesKeys: true, BeforeFirstChange: func(string) { cancel() },
		})
		require.Error(t, err)
	}
	interruptRestore(slot.NewSet(100))
	otherReservations := listReservations()
	interruptRestore(valueSlots)
	require.Len(t, listReservations(), 2)
	c.requireRestoredValues(toTime, "expected")
	require.Equal(t, otherReservations, listReservations())
}

func TestRestoreReportsNoUndoTimeThatTheArchiveWillLack(t *testing.T) {
	c := startArchivedCluster(t)
	toTime := c.writeValues("restored")
	c.RunCLI("archive", "stop")
	require.Zero(t, c.restoreTime(toTime, "--tag", lowKey).UndoTime)

	// The fence of an interrupted restore keeps the new run from taking a base of its slot.
	parsedTime, err := time.Parse(time.RFC3339Nano, toTime)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err = backup.Restore(ctx, c.Admin, backup.Options{
		Directory: c.directory, ToTime: &parsedTime, Slots: slot.NewSet(100), ReplacesKeys: true, BeforeFirstChange: func(string) { cancel() },
	})
	require.Error(t, err)
	clustertest.RequireFailure(t, "archiving has started", "archive", "start", "--seed", c.GetSeed(), "--dir", c.directory)
	c.writeValues("present")
	c.requireRefusal("could not be undone, because shard 0", toTime, "--tag", lowKey)
	c.requireRefusal("could not be undone, because shard 0", toTime, "--slots", valueSlots.String())
	c.requireValues("present", "present")
	require.NotZero(t, c.restoreTime(toTime, "--tag", highKey).UndoTime)
	require.Zero(t, c.restoreTime(toTime, "--tag", lowKey, "--allow-inexact-time").UndoTime)
	c.requireValues("restored", "restored")
}

func TestUndoWorksAfterADeletionThatNoAuditHasFound(t *testing.T) {
	c := startCluster(t, clustertest.Options{ShardCount: 1})
	c.startArchive()
	toTime := c.writeValues("restored")
	c.waitUntilArchived()
	time.Sleep(20 * time.Second) // The first audit ends.
	var segments []string
	for _, value := range []string{"deleted", "present"} {
		segments, _ = filepath.Glob(filepath.Join(c.directory, "log", "*", "*", "*.segment"))
		c.writeValues(value)
		time.Sleep(10 * time.Second)
	}
	require.NoError(t, os.Remove(segments[len(segments)-1]))
	undoTime := c.restoreTime(toTime, "--slots", valueSlots.String()).UndoTime
	c.requireValues("restored", "restored")
	c.requireRestoredValues(undoTime.Format(time.RFC3339Nano), "present")
}
