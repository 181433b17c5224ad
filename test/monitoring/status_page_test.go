package monitoring

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestStatusPageDuringMigrationsAndShardFailure(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 3})
	controller, client := cluster.ListControllers()[0], cluster.NewClient()
	for index := range 300 {
		require.NoError(t, client.Set(t.Context(), slot.MakeKey(0, fmt.Sprint(index)), strings.Repeat("v", 1000), 0).Err())
	}
	cluster.RunCLI("import-limit", "--shard", "1", "--keys-per-second", "1")
	slowMigration := cluster.StartMigration("0", 1)
	var lastID string
	for id := 6000; id < 6006; id++ {
		lastID = fmt.Sprint(cluster.Migrate(fmt.Sprint(id), 2).ID)
	}
	page := waitForResponse(t, controller, "/", http.StatusOK, `id="ended-`+lastID+`"`)
	require.Contains(t, page, fmt.Sprintf(`id="running-%d"`, slowMigration.ID))

	cluster.RunCLI("cancel", fmt.Sprint(slowMigration.ID))
	page = waitForResponse(t, controller, "/", http.StatusOK, `<span class="badge degraded">cancelled</span>`)
	require.Equal(t, strings.Index(page, `<tr id="ended-`), strings.Index(page, fmt.Sprintf(`<tr id="ended-%d"`, slowMigration.ID)), "the last to end is first")

	cluster.Kill(cluster.FindLeader(2), cluster.FindFollowers(2)[0])
	clustertest.WaitUntil(t, "the page shows the failed shard and the load of another", func() error {
		if err := client.Get(t.Context(), slot.MakeKey(0, "0")).Err(); err != nil {
			return err
		}
		page = waitForResponse(t, controller, "/", http.StatusOK, "shard 2 has no serving leader")
		if !strings.Contains(page, "</i><code>0</code>") {
			return errors.New("slot 0 is not among the busiest slots")
		}
		return nil
	})
	require.Contains(t, page, ">Not ready<")
	require.Contains(t, page, `unknown</td><td data-label="Leader">none</td>`)
	require.NotContains(t, page, "Cannot read")
}

func TestStatusPageAfterLeaderCrashAndWithoutControllerQuorum(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 1})
	controllers, client := cluster.ListControllers(), cluster.NewClient()
	clustertest.WaitUntil(t, "the status has the page's URL", func() error {
		if status := cluster.RunCLI("status"); !strings.Contains(status, "http://"+controllers[0].HTTPAddress+"/") {
			return errors.New(status)
		}
		return nil
	})
	leader := cluster.FindLeader(0)
	cluster.Kill(leader)
	crashEvent := fmt.Sprintf("node %s of shard 0 is down", leader.ClientAddress)
	waitForResponse(t, controllers[0], "/", http.StatusOK, crashEvent)
	waitForResponse(t, controllers[0], "/", http.StatusOK, fmt.Sprintf(`replica %s of shard 0 is down <span class="onset">since `, leader.ClientAddress))

	cluster.Kill(controllers[1:]...)
	var page string
	clustertest.WaitUntil(t, "the page shows the load without a controller leader", func() error {
		if err := client.Set(t.Context(), slot.MakeKey(7, "key"), "value", 0).Err(); err != nil {
			return err
		}
		page = waitForResponse(t, controllers[0], "/", http.StatusOK, ">Serving, without a controller leader<")
		if !strings.Contains(page, "</i><code>7</code>") {
			return errors.New("slot 7 is not among the busiest slots")
		}
		return nil
	})
	for _, text := range []string{"Shards serving</dt><dd>1 / 1", "Controllers up</dt><dd>1 / 3", "controller " + controllers[1].PeerAddress + " does not answer", crashEvent} {
		require.Contains(t, page, text)
	}

	cluster.Kill(cluster.FindLeader(0, leader))
	waitForResponse(t, controllers[0], "/", http.StatusOK, ">Not ready<")
}
