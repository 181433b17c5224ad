package monitoring

import (
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestClusterFormsWhenEachProcessStartsAfterThePreviousIsReady(t *testing.T) {
	for name, interleaves := range map[string]bool{"controllers first": false, "machine by machine": true} {
		t.Run(name, func(t *testing.T) {
			cluster := clustertest.Create(t, clustertest.Options{ShardCount: 2, SpareCount: 1})
			controllers, nodes := cluster.ListControllers(), cluster.ListNodes()
			processes := slices.Concat(controllers, nodes)
			if interleaves {
				processes = slices.Concat(controllers[:1], nodes[:2], controllers[1:2], nodes[2:4], controllers[2:], nodes[4:])
			}
			for _, process := range processes {
				require.NoError(t, cluster.Cluster.Start(process))
				waitForResponse(t, process, "/readyz", http.StatusOK, "ok")
			}
			cluster.WaitUntilReady()
			require.NoError(t, cluster.NewClient().Set(t.Context(), "key", "value", 0).Err())
		})
	}
}

func TestEmptyProcessOfAFormedClusterIsNotReadyAlone(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	controllers, node := cluster.ListControllers(), cluster.ListNodes()[0]
	cluster.Kill(cluster.Processes...)
	for _, process := range []*clustertest.Process{node, controllers[0]} {
		require.NoError(t, os.RemoveAll(cluster.GetDataDirectory(process)))
	}
	requireNotReady := func(process *clustertest.Process) {
		require.NoError(t, cluster.Cluster.Start(process))
		waitForResponse(t, process, "/healthz", http.StatusOK, "ok")
		for range 5 {
			status, _, err := fetch(auth.ClientCredentials{}, process, "/readyz")
			require.NoError(t, err)
			require.Equal(t, http.StatusServiceUnavailable, status, process.Name)
			time.Sleep(time.Second)
		}
	}
	requireNotReady(node)
	requireNotReady(controllers[1])
	requireNotReady(controllers[0])
	waitForResponse(t, node, "/readyz", http.StatusServiceUnavailable, "has not registered")
}
