package archive

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/operator/backup"
	"github.com/slotkv/slotkv/internal/operator/standby"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// startSwitch returns once the report of primary satisfies isReached. result receives the error of the switch.
func (c *archivedCluster) startSwitch(ctx context.Context, primary *archivedCluster, isReached func(standby.Report) bool) (result <-chan error) {
	ended := make(chan error, 1)
	go func() {
		options := standby.SwitchOptions{Archive: backup.Options{Directory: c.directory}, OnDelay: func(error) {}}
		_, err := standby.Switch(ctx, c.Admin, primary.Admin, options)
		ended <- err
	}()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(5 * time.Millisecond) {
		report, err := standby.Describe(ctx, primary.Admin)
		if err == nil && isReached(report) {
			return ended
		}
		require.True(c.t, time.Now().Before(deadline), "the report is %+v, and the error %v", report, err)
	}
}

// interruptCommittedSwitch ends the switch once primary has its cut.
func (c *archivedCluster) interruptCommittedSwitch(primary *archivedCluster) {
	ctx, interrupt := context.WithCancel(c.t.Context())
	result := c.startSwitch(ctx, primary, func(report standby.Report) bool { return !report.Cut.IsZero() })
	interrupt()
	require.Error(c.t, <-result)
}

func (c *archivedCluster) requireReadOnly() {
	c.t.Helper()
	require.ErrorContains(c.t, c.NewNodeClient(c.FindOwner(5)).Set(c.t.Context(), lowKey, "refused", 0).Err(), "READONLY")
}

func TestOldPrimaryOfACommittedSwitchIsNotPromoted(t *testing.T) {
	primary := startArchivedCluster(t)
	copied := primary.createStandby(1)
	copied.interruptCommittedSwitch(primary)
	clustertest.RequireFailure(t, "--abandon-switch", "standby", "promote", "--seed", primary.GetSeed())
	clustertest.RequireFailure(t, "has not finished", "standby", "status", "--seed", primary.GetSeed())
	clustertest.RequireFailure(t, "other direction", "standby", "switch", "--seed", primary.GetSeed(), "--primary", copied.GetSeed(), "--dir", primary.directory)
	copied.switchFrom(primary)
	copied.writeValues("on the new primary")
	primary.requireReadOnly()
	primary.RunCLI("standby", "status")
}

func TestCommittedSwitchIsAbandonedAfterTheLossOfTheOtherCluster(t *testing.T) {
	primary := startArchivedCluster(t)
	copied := primary.createStandby(1)
	primary.writeValues("before the switch")
	copied.interruptCommittedSwitch(primary)
	copied.Kill(copied.Processes...)
	primary.RunCLI("standby", "promote", "--abandon-switch")
	primary.requireValues("before the switch", "before the switch")
	primary.writeValues("after the promotion")
}

func TestPromotionThatRacesASwitchLeavesOnePrimary(t *testing.T) {
	primary := startArchivedCluster(t)
	copied := primary.createStandby(1)
	result := copied.startSwitch(t.Context(), primary, func(standby.Report) bool { return true })
	_, promotionErr := standby.Promote(t.Context(), primary.Admin, standby.PromoteOptions{})
	if switchErr := <-result; promotionErr == nil {
		require.Error(t, switchErr)
	} else {
		require.NoError(t, switchErr, "the promotion has returned %v", promotionErr)
		primary, copied = copied, primary
	}
	primary.writeValues("on the only primary")
	copied.requireReadOnly()
}

func TestPromotedStandbyRefusesTheCursorsOfItsRunningPrimary(t *testing.T) {
	primary := startArchivedCluster(t)
	copied, feed := primary.createStandby(1), primary.startConsumer()
	copied.promoteStandby()
	copied.startArchive()
	copied.writeValues("before the cursor")
	feed.readUntilPresent()
	feed.client = copied.NewNodeClient(copied.FindLeader(0))
	_, err := feed.readPage()
	require.ErrorContains(t, err, "FEEDGAP")
	require.ErrorContains(t, err, "belongs to another cluster")
}

// loseCopiedWrite recovers a shard of the standby from a replica that lacks the value "lost".
func (c *archivedCluster) loseCopiedWrite(primary *archivedCluster, shard int) {
	_, stop := c.startFollower(primary)
	primary.writeValues("kept")
	c.waitUntilCopied()
	survivor := c.FindFollowers(shard)[0]
	c.Stop(survivor)
	primary.writeValues("lost")
	c.waitUntilCopied()
	stop()
	others := slices.DeleteFunc(c.ListShardNodes(shard), func(node *clustertest.Process) bool { return node == survivor })
	c.Kill(others...)
	c.Start(survivor)
	time.Sleep(5 * time.Second)
	clustertest.RequireSuccess(c.t, "force-recovery", "--seed", survivor.ClientAddress, "--accept-data-loss")
	c.Start(others...)
	c.WaitUntilReady()
	c.client = c.NewClient()
}

const lostDataMessage = "may have lost data in a forced recovery"

func TestStandbyReportsItsForcedRecoveryUntilItIsCreatedAgain(t *testing.T) {
	primary := startArchivedCluster(t)
	copied := primary.createStandby(2)
	copied.loseCopiedWrite(primary, 1)
	for _, args := range [][]string{
		{"promote"}, {"status"}, {"follow", "--primary", primary.GetSeed()}, {"switch", "--primary", primary.GetSeed(), "--dir", copied.directory},
	} {
		clustertest.RequireFailure(t, lostDataMessage, slices.Concat([]string{"standby"}, args, []string{"--seed", copied.GetSeed()})...)
	}
	copied.requireValues("lost", "kept")
	copied.RunCLI("standby", "create", "--dir", primary.directory, "--replace")
	copied.startFollower(primary)
	primary.writeValues("later")
	copied.waitUntilCopied()
	copied.promoteStandby()
	copied.requireValues("later", "later")
}

func TestStandbyRemembersTheForcedRecoveryOfARemovedShard(t *testing.T) {
	primary := startArchivedCluster(t)
	copied := primary.createStandby(2)
	copied.loseCopiedWrite(primary, 0)
	copied.RunCLI("shard", "drain", "0")
	clustertest.RequireFailure(t, lostDataMessage, "standby", "status", "--seed", copied.GetSeed())
	copied.RunCLI("shard", "remove", "0")
	seed := copied.FindLeader(1).ClientAddress
	clustertest.RequireFailure(t, lostDataMessage, "standby", "promote", "--seed", seed)
	clustertest.RequireSuccess(t, "standby", "promote", "--seed", seed, "--accept-data-loss")
	copied.requireValues("kept", "lost")
}

func TestRunningFollowerEndsAtAForcedRecoveryOfAnIdleShard(t *testing.T) {
	primary := startArchivedCluster(t)
	copied := primary.createStandby(2)
	result, _ := copied.startFollower(primary)
	copied.waitUntilCopied()
	nodes := copied.ListShardNodes(1)
	copied.Kill(nodes[1:]...)
	time.Sleep(5 * time.Second)
	clustertest.RequireSuccess(t, "force-recovery", "--seed", nodes[0].ClientAddress, "--accept-data-loss")
	select {
	case err := <-result:
		require.ErrorIs(t, err, standby.ErrLostData)
	case <-time.After(time.Minute):
		require.Fail(t, "the follower is still running")
	}
	copied.RunCLI("standby", "promote", "--accept-data-loss")
	copied.writeValues("after the promotion")
}
