package importexport

import (
	"fmt"
	"net"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/operator/importer"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestFileImportLoadsScriptsOnEveryShard(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*testing.T, *clustertest.Cluster){
		"migration": func(_ *testing.T, cluster *clustertest.Cluster) { cluster.Migrate("8192", 0) },
		"silent follower": func(t *testing.T, cluster *clustertest.Cluster) {
			follower := cluster.FindFollowers(1)[0]
			cluster.Kill(follower)
			listener, err := net.Listen("tcp", follower.ClientAddress)
			require.NoError(t, err)
			t.Cleanup(func() { _ = listener.Close() })
		},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cluster, path := t.Context(), clustertest.Start(t, clustertest.Options{ShardCount: 2}), filepath.Join(t.TempDir(), "dump.rdb")
			node := cluster.NewNodeClient(cluster.FindLeader(1))
			var digests []string
			for index := range 30 {
				digest, err := node.ScriptLoad(ctx, fmt.Sprint("return ", index)).Result()
				require.NoError(t, err)
				digests = append(digests, digest)
			}
			cluster.RunCLI("export", "live", "--output", path)
			require.NoError(t, node.ScriptFlush(ctx).Err())
			injectOnce := sync.OnceFunc(func() { injectFault(t, cluster) })
			options := importer.Options{StallTimeout: clustertest.WaitTimeout, OnProgress: func(importer.Progress) { injectOnce() }, OnFinding: func(importer.Finding) {}}
			_, err := importer.ImportFiles(ctx, cluster.Admin, []string{path}, false, options)
			require.NoError(t, err)
			areLoaded, err := node.ScriptExists(ctx, digests...).Result()
			require.NoError(t, err)
			require.NotContains(t, areLoaded, false)
		})
	}
}
