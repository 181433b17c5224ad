package archive

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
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
