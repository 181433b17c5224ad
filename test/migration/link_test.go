package migration

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/driver"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/operator/localcluster"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/extended"
)

// linkFailure drops the packets between two processes in one or both directions.
type linkFailure struct {
	name                                string
	isOutboundDropped, isInboundDropped bool
}

var (
	bothDirections = linkFailure{"both directions", true, true}
	outboundOnly   = linkFailure{"outbound", true, false}
	inboundOnly    = linkFailure{"inbound", false, true}
	linkFailures   = []linkFailure{bothDirections, outboundOnly, inboundOnly}
)

// inject lasts until Network.Heal. The directions are those of process.
func (f linkFailure) inject(cluster *clustertest.Cluster, process, peer *clustertest.Process) {
	local, remote := localcluster.ListPeerAddresses(process), localcluster.ListPeerAddresses(peer)
	if f.isOutboundDropped {
		cluster.Network.Block(local, remote)
	}
	if f.isInboundDropped {
		cluster.Network.Block(remote, local)
	}
}

// failLink requires the migration to end, and the slot to be served, while the link is still down.
func (c *faultCase) failLink(failure linkFailure, process, peer *clustertest.Process) {
	failure.inject(c.cluster, process, peer)
	c.point.disable()
	c.cluster.WaitForMigration(c.status)
	c.waitForActivation()
	c.cluster.Network.Heal()
}

func (c *faultCase) failLeaderLink(failure linkFailure) {
	c.failLink(failure, c.leaders[sourceShard], c.leaders[destinationShard])
}

// selectLinkFailure rotates over the directions, because each step has its own slot.
func (c *faultCase) selectLinkFailure() linkFailure {
	return linkFailures[int(c.getSlot())%len(linkFailures)]
}

// failFollowerLink cuts the leader of leaderShard off from one follower of followerShard.
func (c *faultCase) failFollowerLink(leaderShard, followerShard int) {
	followers := c.cluster.FindFollowers(followerShard)
	c.failLink(c.selectLinkFailure(), c.leaders[leaderShard], followers[int(c.getSlot())%len(followers)])
}

func findControllerLeader(t *testing.T, cluster *clustertest.Cluster) *clustertest.Process {
	status, err := cluster.Admin.GetStatus(t.Context())
	require.NoError(t, err)
	index := slices.IndexFunc(status.Controllers, func(controller api.ControllerStatus) bool { return controller.IsLeader })
	return cluster.FindProcess(status.Controllers[index].Address)
}

func TestMigrationSurvivesFailedLink(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2, UsesProxies: true})
	for index, failure := range linkFailures {
		t.Run("between the leaders at Handoff, "+failure.name, func(t *testing.T) {
			defer cluster.Network.Heal()
			id := slot.ID(index)
			source, destination := cluster.FindLeader(sourceShard), cluster.FindLeader(destinationShard)
			traffic := startLedger(t, cluster, id)
			handoff := enableFailpoint(t, cluster, source, driver.StepPropose, protocol.KindHandoff)
			// The source's own Activate would follow only after its acknowledgement timeout.
			activate := enableFailpoint(t, cluster, source, driver.StepSend, protocol.KindActivate)
			defer activate.disable()
			status := cluster.StartMigration(strconv.Itoa(index), destinationShard)
			handoff.waitUntilReached()
			failure.inject(cluster, source, destination)
			startedAt := time.Now()
			handoff.disable()
			traffic.waitForProgress()
			t.Logf("writes resumed %v after the proposal of Handoff", time.Since(startedAt))

			activate.disable()
			require.Equal(t, api.MigrationSucceeded, cluster.WaitForMigration(status).State)
			traffic.finish()
		})
	}
	t.Run("between the leaders from the start", func(t *testing.T) {
		defer cluster.Network.Heal()
		const id, keyCount, valueBytes = 10, 1500, 1024
		loadKeys(t, cluster.NewClient(), id, keyCount, valueBytes)
		traffic := startLedger(t, cluster, id)
		bothDirections.inject(cluster, cluster.FindLeader(sourceShard), cluster.FindLeader(destinationShard))
		require.Equal(t, api.MigrationSucceeded, cluster.WaitForMigration(cluster.StartMigration(strconv.Itoa(id), destinationShard)).State)
		traffic.finish()
		requireKeys(t, cluster.NewClient(), id, keyCount, valueBytes)
	})
	t.Run("between the source and the controller during a cancel", func(t *testing.T) {
		defer cluster.Network.Heal()
		point := enableFailpoint(t, cluster, cluster.FindLeader(destinationShard), driver.StepReceive, protocol.KindBeginImport)
		defer point.disable()
		bothDirections.inject(cluster, cluster.FindLeader(sourceShard), findControllerLeader(t, cluster))
		status := cluster.StartMigration("11", destinationShard)
		cancelled, err := cluster.Admin.CancelMigration(t.Context(), status.ID)
		require.NoError(t, err)
		require.Equal(t, api.MigrationCancelled, cancelled.State)
	})
	verifyCluster(t, cluster)
}

func TestStatusShowsStuckMigration(t *testing.T) {
	extended.Require(t)
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	point := enableFailpoint(t, cluster, cluster.FindLeader(sourceShard), driver.StepSend, protocol.KindActivate)
	status := cluster.StartMigration("0", destinationShard)
	expected := fmt.Sprintf("migration %d from shard 0 to shard 1 is stuck in state failover-granted", status.ID)
	clustertest.WaitUntil(t, "status warns of the migration", func() error {
		if output := clustertest.RunCommand(t, "status", "--seed", cluster.GetSeed()).Stdout; !strings.Contains(output, expected) {
			return fmt.Errorf("the output lacks %q: %s", expected, output)
		}
		return nil
	})

	point.disable()
	require.Equal(t, api.MigrationSucceeded, cluster.WaitForMigration(status).State)
	cluster.WaitUntilReady()
	require.NotContains(t, cluster.RunCLI("status"), "is stuck")
}
