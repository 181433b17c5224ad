package monitoring

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/backup"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestMetricsReportAFence(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	const restoreID = 1
	_, err := backup.RunStep(t.Context(), cluster.Admin, api.RestoreStepFence, restoreID, backup.Options{Slots: slot.NewSet(slot.HashKey([]byte("key")))})
	require.NoError(t, err)

	t.Run("replies", func(t *testing.T) {
		var leader *clustertest.Process
		clustertest.WaitUntil(t, "the fence refuses a command", func() error {
			leader = cluster.FindLeader(0)
			if err := cluster.NewNodeClient(leader).Get(t.Context(), "key").Err(); err == nil || !strings.Contains(err.Error(), "is being restored") {
				return fmt.Errorf("GET returned the error %w", err)
			}
			return nil
		})
		require.NotContains(t, waitForResponse(t, leader, "/metrics", http.StatusOK, "\nslotkv_unavailable_replies_total "), "\nslotkv_unavailable_replies_total 0\n")
	})
	t.Run("transactions", func(t *testing.T) {
		client := cluster.NewNodeClient(cluster.FindLeader(0))
		getCount := func() int {
			count, err := strconv.Atoi(client.InfoMap(t.Context(), "stats").Item("Stats", "total_unavailable_replies"))
			require.NoError(t, err)
			return count
		}
		initialCount, transaction := getCount(), client.TxPipeline()
		transaction.Set(t.Context(), "key", 1, 0)
		transaction.Get(t.Context(), "key")
		_, err := transaction.Exec(t.Context())
		require.ErrorContains(t, err, "UNAVAILABLE")
		require.Equal(t, initialCount+1, getCount())
	})
	t.Run("readiness", func(t *testing.T) {
		clustertest.WaitUntil(t, "the shard serves, and the cluster is not ready", func() error {
			for _, controller := range cluster.ListControllers() {
				_, metrics, _ := fetch(auth.ClientCredentials{}, controller, "/metrics")
				if strings.Contains(metrics, "\nslotkv_cluster_is_ready 0\n") && strings.Contains(metrics, `slotkv_shard_is_serving{shard="0"} 1`) {
					return nil
				}
			}
			return errors.New("no controller reports both")
		})
	})
}
