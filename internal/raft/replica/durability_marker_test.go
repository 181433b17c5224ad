package replica_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/raft/replica/replicatest"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

// Each file system stands for the mount namespace of a container that shares the host's /dev/shm.
func TestReplicasWithTheSameDirectoryPathRestart(t *testing.T) {
	t.Parallel()
	fileSystems := []vfs.FS{vfs.NewMem(), vfs.NewMem(), vfs.NewMem()}
	g := replicatest.Create(t, replicatest.Options{Configure: func(node *replicatest.Node, config *replica.Config) {
		config.FS, config.DiskReserveBytes = fileSystems[node.Index], 1
	}})
	for _, node := range g.Nodes {
		node.Directory = g.Nodes[0].Directory
		node.Open()
	}
	values := commitValues(t, g, 3, 100)
	requireReplicated(t, g, values)
	for _, node := range g.Nodes {
		node.Kill()
	}
	g.Nodes[0].Open()
	g.Nodes[1].Open()
	requireReplicated(t, g, values)
}

// moveDirectory gives the stopped node a copy of its log at directory.
func moveDirectory(t *testing.T, node *replicatest.Node, directory string) {
	require.NoError(t, os.CopyFS(directory, os.DirFS(node.Directory)))
	node.Directory = directory
}

// makeLogDirectory returns an unused path whose durability markers are removed with it.
func makeLogDirectory(t *testing.T) string {
	directory := filepath.Join(t.TempDir(), "log")
	t.Cleanup(func() { require.NoError(t, replica.RemoveDurabilityMarkers(directory)) })
	return directory
}

func TestFormerDirectoryIsNotProvenAfterARunFromACopy(t *testing.T) {
	t.Parallel()
	g := replicatest.Start(t, replicatest.Options{})
	requireReplicated(t, g, commitValues(t, g, 3, 100))
	node := g.Nodes[1]
	formerDirectory := node.Directory
	node.Kill()
	moveDirectory(t, node, makeLogDirectory(t))
	node.Open()
	values := commitValues(t, g, 3, 100)
	requireReplicated(t, g, values)
	for _, node := range g.Nodes {
		node.Kill()
	}
	node.Directory, node.Machine = formerDirectory, &replicatest.ListMachine{}
	node.Open()
	require.False(t, node.Replica.GetStatus().IsDiskProven)
	g.Nodes[0].Open()
	g.Nodes[2].Open()
	requireReplicated(t, g, values)
}

// hideDurabilityMarker removes the marker of the log in directory, as on another host, until restore is called.
func hideDurabilityMarker(t *testing.T, directory string) (restore func()) {
	tmpfsDirectory := "/dev/shm"
	if simulator.IsActive() {
		tmpfsDirectory = os.TempDir()
	}
	paths, err := filepath.Glob(fmt.Sprintf("%s/slotkv-witness-%d/*", tmpfsDirectory, os.Getuid()))
	require.NoError(t, err)
	directory, err = filepath.EvalSymlinks(directory)
	require.NoError(t, err)
	for _, path := range paths {
		if content, _ := os.ReadFile(path); bytes.Contains(content, []byte(directory+"\x00")) { // Other tests delete theirs.
			require.NoError(t, os.Remove(path))
			return func() { require.NoError(t, os.WriteFile(path, content, 0o600)) }
		}
	}
	require.FailNow(t, "no durability marker names "+directory)
	return nil
}

func TestFormerDirectoryDoesNotVoteAfterARunOnAnotherHost(t *testing.T) {
	t.Parallel()
	g := replicatest.Start(t, replicatest.Options{})
	requireReplicated(t, g, commitValues(t, g, 3, 100))
	current, moved, lagging := g.Nodes[0], g.Nodes[1], g.Nodes[2]
	formerDirectory := moved.Directory
	moved.Kill()
	restoreMarker := hideDurabilityMarker(t, formerDirectory)
	moveDirectory(t, moved, makeLogDirectory(t))
	moved.Open()
	requireReplicated(t, g, commitValues(t, g, 3, 100))
	lagging.Kill()
	values := commitValues(t, g, 3, 100)
	current.Kill()
	moved.Kill()

	restoreMarker()
	moved.Directory, moved.Machine = formerDirectory, &replicatest.ListMachine{}
	moved.Open()
	require.True(t, moved.Replica.GetStatus().IsDiskProven)
	lagging.Open()
	replicatest.WaitUntil(t, "the former directory loses its proof", func() bool { return !moved.Replica.GetStatus().IsDiskProven })
	current.Open()
	requireReplicated(t, g, values)
}

func TestMarkersOfADeletedGroupDoNotAffectAnotherAtItsPaths(t *testing.T) {
	t.Parallel()
	g := replicatest.Start(t, replicatest.Options{})
	requireReplicated(t, g, commitValues(t, g, 50, 100))
	var directories []string
	for _, node := range g.Nodes {
		node.Kill()
		eraseDisk(t, node)
		directories, node.Directory = append(directories, node.Directory), makeLogDirectory(t)
	}
	for _, node := range g.Nodes {
		node.Open()
	}
	values := commitValues(t, g, 3, 100)
	requireReplicated(t, g, values)
	for i, node := range g.Nodes {
		node.Kill()
		moveDirectory(t, node, directories[i])
	}
	for _, node := range g.Nodes {
		node.Open()
		require.True(t, node.Replica.GetStatus().IsDiskProven)
	}
	requireReplicated(t, g, values)
}

func TestRebootedReplicasResumeBesideAPeerThatCannotStoreTheirCounts(t *testing.T) {
	t.Parallel()
	g := replicatest.Start(t, replicatest.Options{})
	values := commitValues(t, g, 3, 100)
	requireReplicated(t, g, values)
	countsPath := filepath.Join(g.Nodes[2].Directory, "resumptions.json")
	require.NoError(t, os.Mkdir(countsPath, 0o700)) // This fails every write of the file.
	for _, node := range g.Nodes[:2] {
		node.Kill()
		require.NoError(t, replica.RemoveDurabilityMarkers(node.Directory))
	}
	for _, node := range g.Nodes[:2] {
		node.Open()
	}
	requireReplicated(t, g, commitValues(t, g, 3, 100))

	require.NoError(t, os.Remove(countsPath))
	replicatest.WaitUntil(t, "the counts are stored", func() bool {
		_, err := os.Stat(countsPath)
		return err == nil
	})
}
