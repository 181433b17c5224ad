package migration

import (
	"context"
	"fmt"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/driver"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// The faults hit migrations from shard 0 to shard 1.
const sourceShard, destinationShard = 0, 1

// A slot of inlineKeyCount keys travels in the destination's log, and one of stagedKeyCount as tables.
const inlineKeyCount, stagedKeyCount = 1500, 6000

// step is a failpoint of the leader of one shard.
type step struct {
	shard int
	name  string
	kind  protocol.Kind
	// isHandedOff reports whether Handoff has committed when the step is reached.
	isHandedOff bool
}

var steps = []step{
	{sourceShard, driver.StepSend, protocol.KindBeginImport, false},
	{destinationShard, driver.StepReceive, protocol.KindImportChunk, false},
	{destinationShard, driver.StepAcknowledge, protocol.KindImportChunk, false},
	{destinationShard, driver.StepReceive, protocol.KindImportChanges, false},
	{destinationShard, driver.StepAcknowledge, protocol.KindImportChanges, false},
	{sourceShard, driver.StepHold, protocol.KindHandoff, false},
	{sourceShard, driver.StepPropose, protocol.KindHandoff, false},
	{sourceShard, driver.StepSend, protocol.KindActivate, true},
	{destinationShard, driver.StepReceive, protocol.KindActivate, true},
	{destinationShard, driver.StepAcknowledge, protocol.KindActivate, true},
	{sourceShard, driver.StepReport, protocol.KindPurge, true},
	{sourceShard, driver.StepPropose, protocol.KindPurge, true},
}

// faultCase is a migration that has stopped at a step.
type faultCase struct {
	t       *testing.T
	cluster *clustertest.Cluster
	step    step
	point   *enabledFailpoint
	status  api.Migration
	// leaders are indexed by shard.
	leaders  []*clustertest.Process
	expected api.MigrationState
}

// A fault returns with every process running and connected, and the failpoint disabled.
type fault func(*faultCase)

var faults = map[string]fault{
	"kill source":                    func(c *faultCase) { c.killProcesses(c.leaders[sourceShard]) },
	"kill destination":               func(c *faultCase) { c.killProcesses(c.leaders[destinationShard]) },
	"kill both":                      func(c *faultCase) { c.killProcesses(c.leaders...) },
	"kill controllers":               func(c *faultCase) { c.killProcesses(c.cluster.ListControllers()...) },
	"pause source":                   func(c *faultCase) { c.pauseLeader(sourceShard) },
	"pause destination":              func(c *faultCase) { c.pauseLeader(destinationShard) },
	"isolate source":                 func(c *faultCase) { c.isolateLeader(sourceShard) },
	"isolate destination":            func(c *faultCase) { c.isolateLeader(destinationShard) },
	"link between the leaders":       func(c *faultCase) { c.failLeaderLink(bothDirections) },
	"link to the destination":        func(c *faultCase) { c.failLeaderLink(outboundOnly) },
	"link from the destination":      func(c *faultCase) { c.failLeaderLink(inboundOnly) },
	"link inside a shard":            func(c *faultCase) { c.failFollowerLink(c.step.shard, c.step.shard) },
	"link to a follower of the peer": func(c *faultCase) { c.failFollowerLink(c.step.shard, sourceShard+destinationShard-c.step.shard) },
	"link to the controller": func(c *faultCase) {
		c.failLink(c.selectLinkFailure(), c.leaders[sourceShard], findControllerLeader(c.t, c.cluster))
	},
	"cancel": (*faultCase).cancelMigration,
	"restart everything": func(c *faultCase) {
		c.cluster.Kill(c.cluster.Processes...)
		c.cluster.StartAll()
	},
}

func (c *faultCase) getSlot() slot.ID { return c.status.Slots.ListRanges()[0].First }

// waitForActivation waits until the destination serves the slot, without the process excluded.
func (c *faultCase) waitForActivation(excluded ...*clustertest.Process) {
	clustertest.WaitUntil(c.t, "the destination serves the slot", func() error {
		if owner := c.cluster.FindOwner(c.getSlot(), excluded...); owner.Shard != destinationShard {
			return fmt.Errorf("shard %d serves slot %d", owner.Shard, c.getSlot())
		}
		return nil
	})
}

func (c *faultCase) killProcesses(targets ...*clustertest.Process) {
	c.cluster.Kill(targets...)
	if c.cluster.IsRunning(c.point.node) {
		c.point.disable()
	}
	c.waitForActivation()
	c.cluster.StartAll()
}

// pauseLeader lets the old leader continue from its step only after the migration has moved on.
func (c *faultCase) pauseLeader(shard int) {
	target := c.leaders[shard]
	c.cluster.Pause(target)
	if c.point.node != target {
		c.point.disable()
	}
	c.cluster.FindLeader(shard, target)
	c.waitForActivation(target)
	c.cluster.Resume(target)
	c.point.disable()
}

// isolateLeader lets the old leader continue from its step at once, within reach of clients.
func (c *faultCase) isolateLeader(shard int) {
	target := c.leaders[shard]
	c.cluster.Isolate(target)
	c.point.disable()
	c.cluster.FindLeader(shard, target)
	c.waitForActivation(target)
	c.cluster.Network.Heal()
}

func (c *faultCase) cancelMigration() {
	_, err := c.cluster.Admin.CancelMigration(context.Background(), c.status.ID)
	c.point.disable()
	if c.step.isHandedOff {
		require.True(c.t, admin.IsRefusal(err), "%v", err)
	} else {
		require.NoError(c.t, err)
		c.expected = api.MigrationCancelled
	}
}

// runFaultCases injects the fault at each step, and expects the migration to resume and succeed.
func runFaultCases(t *testing.T, inject fault, selected []step, keyCount int) {
	const valueBytes = 1024
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2, UsesProxies: true})
	for index, step := range selected {
		isPassed := t.Run(fmt.Sprintf("%s:%s", step.name, step.kind), func(t *testing.T) {
			id := slot.ID(index)
			loadKeys(t, cluster.NewClient(), id, keyCount, valueBytes)
			traffic := startLedger(t, cluster, id)
			c := &faultCase{t: t, cluster: cluster, step: step, expected: api.MigrationSucceeded}
			c.leaders = []*clustertest.Process{cluster.FindLeader(sourceShard), cluster.FindLeader(destinationShard)}
			c.point = enableFailpoint(t, cluster, c.leaders[step.shard], step.name, step.kind)
			c.status = cluster.StartMigration(strconv.Itoa(index), destinationShard)
			c.point.waitUntilReached()
			inject(c)

			final := cluster.WaitForMigration(c.status)
			require.Equal(t, c.expected, final.State, final.Message)
			cluster.WaitUntilReady()
			traffic.finish()
			verifyCluster(t, cluster)
			require.Equal(t, final.State == api.MigrationSucceeded, cluster.FindOwner(id).Shard == destinationShard)
			requireKeys(t, cluster.NewClient(), id, keyCount, valueBytes)
		})
		require.True(t, isPassed, "the remaining steps need a healthy cluster")
	}
}

// TestBothLeadersDieAroundHandoff is the part of the fault matrix that runs by default.
func TestBothLeadersDieAroundHandoff(t *testing.T) {
	t.Parallel()
	runFaultCases(t, faults["kill both"], []step{steps[2], steps[6], steps[7]}, inlineKeyCount)
}
