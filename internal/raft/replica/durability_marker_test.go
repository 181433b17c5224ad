package replica_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/raft/replica/replicatest"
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
