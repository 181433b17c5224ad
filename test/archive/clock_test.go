package archive

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/operator/backup"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

const (
	dayOffset = 24 * time.Hour
	// stepDelay lets every node notice a step of its clock.
	stepDelay = 3 * time.Second
)

type clockShifter func(*clustertest.Process, time.Duration)

func (shift clockShifter) stepClocks(nodes []*clustertest.Process, offset time.Duration) {
	for _, node := range nodes {
		shift(node, offset)
	}
	time.Sleep(stepDelay)
}

func (c *archivedCluster) moveLeader(shardID string, node *clustertest.Process) {
	clustertest.WaitUntil(c.t, node.Name+" leads", func() error {
		if result := clustertest.RunCommand(c.t, "shard", "transfer-leadership", shardID, "--seed", c.GetSeed(), "--to", node.ClientAddress); result.ExitCode != 0 {
			return errors.New(result.Stderr)
		}
		return nil
	})
}

func TestOneMachineWithAWrongClockBesideADeadOneReachesNoTimestamp(t *testing.T) {
	c, shiftClock := startClusterOnMachines(t, 2, true)
	c.startArchive()
	listNodesOnMachine := func(index int) []*clustertest.Process {
		return []*clustertest.Process{c.ListShardNodes(0)[index%3], c.ListShardNodes(1)[index%3]}
	}
	index := slices.Index(c.ListShardNodes(0), c.FindLeader(0))
	c.Kill(listNodesOnMachine(index + 1)...)
	shiftClock.stepClocks(listNodesOnMachine(index), dayOffset)
	toTime := c.writeValues("expected")
	c.writeValues("later")
	require.Len(t, c.waitUntilArchived().Restorable, 1)
	c.requireRestoredValues(toTime, "expected")
}

func TestNodeThatRestartsWithAWrongClockTakesTheConfirmedTimeOfItsOnlyPeer(t *testing.T) {
	c, shiftClock := startClusterOnMachines(t, 1, true)
	c.startArchive()
	nodes := c.ListNodes()
	c.Kill(nodes[1])
	shiftClock(nodes[0], 30*dayOffset)
	c.Restart(nodes[0])
	c.moveLeader("0", nodes[0])
	toTime := c.writeValues("expected")
	time.Sleep(15 * time.Second)
	c.writeValues("later")
	require.Len(t, c.waitUntilArchived().Restorable, 1)
	c.requireRestoredValues(toTime, "expected")
}

func TestUnconfirmedLeaderServesPrunesNothingAndRecordsInexactTimes(t *testing.T) {
	c, shiftClock := startClusterOnMachines(t, 1, true)
	c.startArchive("--retention", "10m")
	beforeRestart, nodes := c.writeValues("before"), c.ListNodes()
	c.Stop(nodes...)
	shiftClock(nodes[0], 30*dayOffset)
	time.Sleep(10 * time.Second)
	c.Start(nodes[0], nodes[1])
	c.moveLeader("0", nodes[0])
	unconfirmedAt := c.writeValues("unconfirmed")
	time.Sleep(15 * time.Second)
	c.writeValues("still unconfirmed")
	clustertest.RequireFailure(t, "no majority of the machines has confirmed", "archive", "status", "--seed", c.GetSeed())
	c.requireRefusal("could not be undone", beforeRestart)

	c.Start(nodes[2])
	time.Sleep(stepDelay)
	confirmedAt := c.writeValues("confirmed")
	require.Len(t, c.waitUntilArchived().Restorable, 2)
	c.requireRefusal("is inexact", unconfirmedAt)
	c.requireRestoredValues(beforeRestart, "before")
	c.requireRestoredValues(confirmedAt, "confirmed")
}

func TestInexactTimeStaysRefusedWithoutItsMarkerFiles(t *testing.T) {
	c, shiftClock := startClusterOnMachines(t, 1, true)
	c.startArchive()
	before := c.writeValues("before")
	c.waitUntilArchived()
	shiftClock.stepClocks(c.ListNodes(), 20*time.Second)
	whileAhead := c.writeValues("ahead")
	shiftClock.stepClocks(c.ListNodes(), 0)
	time.Sleep(20 * time.Second)
	exact := c.writeValues("exact")
	c.waitUntilArchived()

	markers, err := filepath.Glob(filepath.Join(c.directory, "*", "*.timeline-*"))
	require.NoError(t, err)
	require.NotEmpty(t, markers)
	for _, marker := range markers {
		require.NoError(t, os.Remove(marker))
	}
	c.requireRefusal("is inexact", whileAhead)
	require.Len(t, c.waitUntilArchived().Restorable, 2)
	c.requireRestoredValues(before, "before")
	c.requireRestoredValues(exact, "exact")
}

func TestTimesAfterAJumpOfAllClocksAreRefusedUntilRealTimeCatchesUp(t *testing.T) {
	const offset = 40 * time.Second
	c, shiftClock := startClusterOnMachines(t, 1, true)
	c.startArchive()
	before := c.writeValues("before")
	c.waitUntilArchived()
	shiftClock.stepClocks(c.ListNodes(), offset)
	c.writeValues("ahead")
	time.Sleep(offset)
	whileAhead := c.writeValues("ahead for longer than the offset")
	shiftClock.stepClocks(c.ListNodes(), 0)
	c.Restart(c.FindLeader(0))
	afterCorrection := c.writeValues("corrected")
	time.Sleep(6 * time.Second)
	require.Contains(t, c.RunCLI("status"), "into the future")
	c.requireRefusal("is inexact", afterCorrection)
	time.Sleep(offset)
	exact := c.writeValues("exact")
	require.Len(t, c.waitUntilArchived().Restorable, 2)
	c.requireRefusal("is inexact", whileAhead)
	c.requireRefusal("is inexact", afterCorrection, "--tag", lowKey)
	c.requireRestoredValues(before, "before")
	c.requireRestoredValues(exact, "exact")
	c.restoreTime(whileAhead, "--tag", lowKey, "--allow-inexact-time")
	c.requireValues("ahead", "exact")
}

func TestJumpOfAllClocksPrunesNothing(t *testing.T) {
	for name, restartsNodes := range map[string]bool{"while running": false, "at a restart": true} {
		t.Run(name, func(t *testing.T) {
			c, shiftClock := startClusterOnMachines(t, 1, false)
			c.startArchive("--retention", "2m")
			before := c.writeValues("before")
			c.waitUntilArchived()
			if restartsNodes {
				c.Stop(c.ListNodes()...)
			}
			shiftClock.stepClocks(c.ListNodes(), 30*dayOffset)
			if restartsNodes {
				c.Start(c.ListNodes()...)
			}
			c.writeValues("ahead")
			time.Sleep(45 * time.Second)
			shiftClock.stepClocks(c.ListNodes(), 0)
			require.Zero(t, c.restoreTime(before, "--tag", lowKey, "--allow-inexact-time").UndoTime)
			c.requireValues("before", "ahead")
		})
	}
}

// listMajorityOfFirstShard returns a majority of the nodes whose clocks the first of three shards compares, which is no majority for the others.
func (c *archivedCluster) listMajorityOfFirstShard() []*clustertest.Process {
	return append(c.ListShardNodes(0), c.FindFollowers(1)[0])
}

// startClusterWithShardAhead returns a time at which both keys were "old". The clocks of shard 0 then gain dayOffset.
func startClusterWithShardAhead(t *testing.T) (_ *archivedCluster, toTime string) {
	c, shiftClock := startClusterOnMachines(t, 3, false)
	c.startArchive()
	toTime = c.writeValues("old")
	c.waitUntilArchived()
	shiftClock.stepClocks(c.listMajorityOfFirstShard(), dayOffset)
	c.writeValues("new")
	return c, toTime
}

func TestBackupAndMigrationSpreadNoFutureTimestamp(t *testing.T) {
	c, _ := startClusterWithShardAhead(t)
	summary, err := backup.Create(t.Context(), c.Admin, backup.Options{Directory: filepath.Join(t.TempDir(), "backup")})
	require.NoError(t, err)
	require.NotZero(t, summary.CutAt)
	migration := c.WaitForMigration(c.StartMigration("1", 2))
	require.Equal(t, api.MigrationFailed, migration.State)
	require.Contains(t, migration.Message, "ahead of the destination")
	toTime := c.writeValues("expected")
	c.writeValues("later")
	c.restoreTime(toTime, "--tag", highKey)
	c.requireValues("later", "expected")
	c.RunCLI("archive", "stop")
	c.Migrate("1", 2)
}

func TestRestoreThatCannotBeUndoneIsRefusedBeforeAnyChange(t *testing.T) {
	c, toTime := startClusterWithShardAhead(t)
	c.requireRefusal("could not be undone", toTime, "--slots", valueSlots.String(), "--dry-run")
	c.requireRefusal("could not be undone", toTime, "--slots", valueSlots.String())
	c.requireValues("new", "new")
	require.Zero(t, c.restoreTime(toTime, "--slots", valueSlots.String(), "--allow-inexact-time").UndoTime)
	c.requireValues("old", "old")
}

func TestSlowAnswerToAProbeAdmitsNoPartOfAWrongClock(t *testing.T) {
	c, shiftClock := startClusterOnMachines(t, 1, true)
	c.startArchive()
	follower := c.FindFollowers(0)[0]
	c.Pause(follower)
	shiftClock(c.FindLeader(0, follower), 3*time.Second)
	time.Sleep(1800 * time.Millisecond)
	c.Resume(follower)
	time.Sleep(100 * time.Millisecond)
	toTime := c.writeValues("expected")
	c.writeValues("later")
	c.requireRestoredValues(toTime, "expected")
}

func TestUnconfirmedSurvivorLeavesItsLostWritesRestorable(t *testing.T) {
	c, _ := startClusterOnMachines(t, 1, true)
	c.startArchive()
	c.writeValues("kept")
	c.waitUntilArchived()
	survivor := c.FindFollowers(0)[0]
	lostNodes := slices.DeleteFunc(c.ListShardNodes(0), func(node *clustertest.Process) bool { return node == survivor })
	c.Kill(survivor)
	time.Sleep(10 * time.Second)
	lostAt := c.writeValues("lost")
	c.waitUntilArchived()
	c.Kill(lostNodes...)
	c.Start(survivor)
	time.Sleep(5 * time.Second)
	clustertest.RequireSuccess(t, "force-recovery", "--seed", survivor.ClientAddress, "--accept-data-loss")
	c.client = c.NewClient()
	unconfirmedAt := c.writeValues("unconfirmed")
	time.Sleep(30 * time.Second) // The survivor's timestamps pass lostAt.
	c.Start(lostNodes...)
	clustertest.WaitUntil(t, "the clock is confirmed", func() error {
		report, err := backup.DescribeArchive(t.Context(), c.Admin)
		if err == nil && len(report.Restorable) < 2 {
			return fmt.Errorf("the report is %+v", report)
		}
		return err
	})
	c.requireRefusal("is inexact", unconfirmedAt)
	c.requireRestoredValues(lostAt, "lost")
}

func TestLeaderFollowsAStepOfTheOtherClocks(t *testing.T) {
	const offset = 4 * time.Second
	for name, isLeaderCorrected := range map[string]bool{"after its own": true, "without its own": false} {
		t.Run(name, func(t *testing.T) {
			c, shiftClock := startClusterOnMachines(t, 1, true)
			c.startArchive()
			shiftClock.stepClocks(c.ListNodes(), offset)
			if isLeaderCorrected {
				shiftClock.stepClocks([]*clustertest.Process{c.FindLeader(0)}, 0)
			}
			shiftClock.stepClocks(c.FindFollowers(0), 0)
			time.Sleep(2 * offset)
			toTime := c.writeValues("expected")
			c.writeValues("later")
			c.requireRestoredValues(toTime, "expected")
		})
	}
}
