package recovery

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// listMachine returns the node and the controller that share the machine at index.
func (f *shardFixture) listMachine(index int) []*clustertest.Process {
	return []*clustertest.Process{f.ListShardNodes(0)[index], f.ListControllers()[index]}
}

func (f *shardFixture) startAfterReboot(processes ...*clustertest.Process) {
	for _, p := range processes {
		require.NoError(f.t, replica.RemoveDurabilityMarkers(f.GetDataDirectory(p)))
	}
	f.Start(processes...)
}

// requireService shows that the shard and the controllers both commit.
func (f *shardFixture) requireService() {
	f.t.Helper()
	f.writeKeys(5, 100)
	f.requireAllKeys()
	clustertest.WaitUntil(f.t, "the controllers list a serving shard", func() error {
		if result := clustertest.RunCommand(f.t, "status", "--seed", f.GetSeed()); result.ExitCode != 0 {
			return fmt.Errorf("%s%s", result.Stdout, result.Stderr)
		}
		return nil
	})
}

// trustDisks repeats the command until it has resumed expectedCount processes.
func (f *shardFixture) trustDisks(expectedCount int) {
	f.t.Helper()
	isTrusted := map[string]bool{}
	clustertest.WaitUntil(f.t, "the disks are trusted", func() error {
		var result api.TrustedDisks
		if err := json.Unmarshal([]byte(clustertest.RunCommand(f.t, "trust-disks", "--seed", f.GetSeed(), "--no-disk-was-restored", "--json").Stdout), &result); err != nil {
			return err
		}
		for _, address := range result.Trusted {
			isTrusted[address] = true
		}
		if len(isTrusted) != expectedCount {
			return fmt.Errorf("resumed %v, expected %d processes", isTrusted, expectedCount)
		}
		return nil
	})
}

func TestAnyTwoMachinesResumeAfterACleanStop(t *testing.T) {
	f := startShard(t, clustertest.Options{})
	f.writeKeys(50, 100)
	for absentIndex := range 3 {
		f.Stop(f.ListRunning()...)
		f.Start(slices.Concat(f.listMachine((absentIndex+1)%3), f.listMachine((absentIndex+2)%3))...)
		f.requireService()
	}
}

func TestStatusNeverListsAWaitingReplicaAsAFollower(t *testing.T) {
	f := startShard(t, clustertest.Options{})
	followers := f.FindFollowers(0)
	f.Kill(followers...)
	f.startAfterReboot(followers[0])
	time.Sleep(time.Second)
	for _, controller := range f.ListControllers() {
		f.Kill(controller)
		for range 5 {
			clustertest.WaitUntil(t, "the controllers answer", func() error {
				status, err := f.Admin.GetStatus(t.Context())
				for _, shard := range status.Shards {
					for _, node := range shard.Replicas {
						require.False(t, node.PeerAddress == followers[0].PeerAddress && node.Role != api.RoleLearner, "%+v", node)
					}
				}
				return err
			})
			time.Sleep(500 * time.Millisecond)
		}
		f.Start(controller)
		time.Sleep(2 * time.Second)
	}
}

func TestCleanRebootsBesideADeadMachineResumeWithTrustedDisks(t *testing.T) {
	f := startShard(t, clustertest.Options{})
	f.writeKeys(50, 100)
	f.Kill(f.listMachine(0)...)
	for _, rebooted := range [][]*clustertest.Process{f.listMachine(1), slices.Concat(f.listMachine(1), f.listMachine(2))} {
		f.Stop(rebooted...)
		f.startAfterReboot(rebooted...)
		f.trustDisks(len(rebooted))
		f.requireService()
	}
}

func TestCopyOfACleanShutdownDoesNotVote(t *testing.T) {
	f := startShard(t, clustertest.Options{})
	nodes, copyDirectory := f.ListShardNodes(0), filepath.Join(t.TempDir(), "copy")
	dead, restored, witness := nodes[0], nodes[1], nodes[2]
	f.Kill(dead)
	f.Stop(restored)
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(f.GetDataDirectory(restored))))
	f.Kill(witness)
	f.Start(dead)
	f.startAfterReboot(restored)
	f.trustDisks(1)
	f.writeKeys(5, 100)

	f.Kill(dead, restored)
	f.eraseDisk(restored)
	require.NoError(t, os.CopyFS(f.GetDataDirectory(restored), os.DirFS(copyDirectory)))
	f.startAfterReboot(restored)
	f.Start(witness)
	f.requireNoAnswer(restored, witness)
	f.Start(dead)
	f.requireAllKeys()
}

func TestStatusNamesAMissingProofAndOneCommandResumesTheCluster(t *testing.T) {
	f := startShard(t, clustertest.Options{})
	f.writeKeys(50, 100)
	survivors := slices.Concat(f.listMachine(1), f.listMachine(2))
	f.Kill(f.ListRunning()...)
	f.startAfterReboot(survivors...)

	var status api.ClusterStatus
	clustertest.WaitUntil(t, "the status counts the waiting replicas", func() error {
		result := clustertest.RunCommand(t, "status", "--seed", f.GetSeed(), "--json")
		require.NotZero(t, result.ExitCode)
		require.NoError(t, json.Unmarshal([]byte(result.Stdout), &status), result.Stderr)
		if !slices.Equal(status.Warnings[:1], api.ListMissingProofWarnings(len(survivors))) {
			return fmt.Errorf("the warnings are %q", status.Warnings)
		}
		return nil
	})
	require.Equal(t, 16384, status.Shards[0].SlotCount)
	require.Contains(t, strings.Join(status.Warnings, "\n"), "no proof that the disk is current; waiting for "+f.listMachine(0)[0].PeerAddress)

	clustertest.RequireFailure(t, "--no-disk-was-restored", "trust-disks", "--seed", f.GetSeed())
	var result api.TrustedDisks
	require.NoError(t, json.Unmarshal([]byte(f.RunCLI("trust-disks", "--no-disk-was-restored", "--json")), &result))
	require.Len(t, result.Trusted, len(survivors))
	require.Len(t, result.Unreachable, len(f.listMachine(0)))
	f.requireService()
	f.startAfterReboot(f.listMachine(0)...)
	f.requireRejoined(f.listMachine(0)[0])
}

func TestZeroedLastSegmentResumesOnlyIfTornLogsAreAccepted(t *testing.T) {
	f := startShard(t, clustertest.Options{})
	nodes := f.ListShardNodes(0)
	torn, current := nodes[0], nodes[1]
	f.waitUntilHealthy()
	f.Kill(torn)
	f.writeKeys(50, 100)
	f.Kill(nodes[1:]...)
	zeroedPath := filepath.Join(f.GetDataDirectory(torn), "log", "0000000000000100.segment")
	require.NoError(t, os.WriteFile(zeroedPath, make([]byte, 256<<10), 0o600))
	f.startAfterReboot(torn, current)

	f.trustDisks(1)
	clustertest.WaitUntil(t, "trust-disks names the torn log", func() error {
		result := clustertest.RunCommand(t, "trust-disks", "--seed", f.GetSeed(), "--no-disk-was-restored")
		if result.ExitCode != 1 || !strings.Contains(result.Stdout, "--accept-torn-logs") {
			return fmt.Errorf("the exit code is %d, and the output is %q", result.ExitCode, result.Stdout)
		}
		return nil
	})
	require.Regexp(t, "resumed:.*"+torn.ClientAddress, f.RunCLI("trust-disks", "--no-disk-was-restored", "--accept-torn-logs"))
	f.requireAllKeys()
}

func TestLogWithoutItsLastSegmentIsNotTrusted(t *testing.T) {
	t.Parallel()
	for name, destroySegment := range map[string]func(path string) error{
		"deleted": os.Remove,
		"emptied": func(path string) error { return os.Truncate(path, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			f := startShard(t, clustertest.Options{})
			nodes := f.ListShardNodes(0)
			damaged, current, lagging := nodes[0], nodes[1], nodes[2]
			f.waitUntilHealthy()
			f.Kill(damaged, lagging)
			f.Start(damaged) // A process starts a new segment.
			value := f.writeKeys(5, 100)
			f.Kill(damaged, current)
			paths, err := filepath.Glob(filepath.Join(f.GetDataDirectory(damaged), "log", "*.segment"))
			require.NoError(t, err)
			content, err := os.ReadFile(slices.Max(paths))
			require.NoError(t, err)
			require.True(t, strings.Contains(string(content), value), "the last segment lacks the value")
			require.NoError(t, destroySegment(slices.Max(paths)))
			f.startAfterReboot(damaged, lagging)

			f.trustDisks(1)
			f.requireNoAnswer(damaged, lagging)
			clustertest.RunCommand(t, "trust-disks", "--seed", f.GetSeed(), "--no-disk-was-restored", "--accept-torn-logs")
			f.requireNoAnswer(damaged, lagging)
			f.Start(current)
			f.requireRejoined(damaged)
		})
	}
}

func TestNodesRebootInTurnBesideAFailedOne(t *testing.T) {
	for name, fail := range map[string]func(*clustertest.Cluster, ...*clustertest.Process){"killed": (*clustertest.Cluster).Kill, "paused": (*clustertest.Cluster).Pause} {
		t.Run(name, func(t *testing.T) {
			f := startShard(t, clustertest.Options{})
			f.waitUntilHealthy()
			nodes := f.ListShardNodes(0)
			fail(f.Cluster, nodes[0])
			for _, rebooted := range []*clustertest.Process{nodes[1], nodes[2], nodes[1]} {
				leader := f.ConnectNode(f.FindLeader(0, nodes[0]).ClientAddress)
				var expected int64
				clustertest.WaitUntil(t, "the leader commits", func() (err error) {
					expected, err = leader.Incr(t.Context(), "counter").Result()
					return err
				})
				f.Stop(rebooted)
				f.startAfterReboot(rebooted)
				actual, err := f.ConnectNode(f.FindOwner(0, nodes[0]).ClientAddress).Get(t.Context(), "counter").Int64()
				require.NoError(t, err)
				require.Equal(t, expected, actual)
			}
		})
	}
}

func TestNodeResumesAfterItsFirstProcessSinceACleanRebootHasEnded(t *testing.T) {
	for name, restart := range map[string]func(*shardFixture, *clustertest.Process){
		"crash":  func(f *shardFixture, p *clustertest.Process) { f.Kill(p); f.Start(p) },
		"reboot": func(f *shardFixture, p *clustertest.Process) { f.Stop(p); f.startAfterReboot(p) },
	} {
		t.Run(name, func(t *testing.T) {
			f := startShard(t, clustertest.Options{})
			f.waitUntilHealthy()
			nodes := f.ListShardNodes(0)
			f.Pause(nodes[0])
			f.FindLeader(0, nodes[0])
			f.Stop(nodes[1])
			time.Sleep(2 * time.Second) // A witness that still leads would end each probe at once.
			f.startAfterReboot(nodes[1])
			time.Sleep(1500 * time.Millisecond) // The process has claimed both tokens, and still probes the paused voter.
			restart(f, nodes[1])
			f.FindOwner(0, nodes[0])
		})
	}
}

func TestSecondCleanRebootResumesAfterAFailedAttemptOfRecovery(t *testing.T) {
	f := startShard(t, clustertest.Options{})
	f.waitUntilHealthy()
	nodes := f.ListShardNodes(0)
	dead, rebooted, witness := nodes[0], nodes[1], nodes[2]
	f.Pause(dead)
	f.FindLeader(0, dead)
	f.Stop(rebooted)
	time.Sleep(2 * time.Second) // A witness that still leads would end each probe at once.
	f.Pause(witness)
	f.startAfterReboot(rebooted)
	time.Sleep(3 * time.Second)
	f.Resume(witness)
	time.Sleep(500 * time.Millisecond)
	f.Stop(rebooted)
	f.startAfterReboot(rebooted)
	f.FindOwner(0, dead)
}

func (f *shardFixture) findControllerLeader() (leader *clustertest.Process) {
	clustertest.WaitUntil(f.t, "a controller leads", func() error {
		status, err := f.Admin.GetStatus(f.t.Context())
		for _, controller := range status.Controllers {
			if controller.IsLeader {
				leader = f.FindProcess(controller.Address)
				return nil
			}
		}
		return errors.Join(errors.New("the status names no leader"), err)
	})
	return leader
}

func TestNodeRebootsBesideAVoterThatFailedWithTheControllersLeader(t *testing.T) {
	f := startShard(t, clustertest.Options{})
	f.waitUntilHealthy()
	followers := f.FindFollowers(0)
	f.Kill(followers[0], f.findControllerLeader())
	f.findControllerLeader()
	f.Stop(followers[1])
	f.startAfterReboot(followers[1])
	f.FindOwner(0, followers[0])
}

func TestRestoredControllersDoNotGrantAUsedStopToken(t *testing.T) {
	f := startShard(t, clustertest.Options{UsesProxies: true})
	f.waitUntilHealthy()
	nodes, copyDirectory := f.ListShardNodes(0), t.TempDir()
	dead, restored, witness := nodes[0], nodes[1], nodes[2]
	copied := append(f.ListControllers(), restored)
	f.Kill(dead)
	f.Stop(restored)
	for _, p := range copied {
		require.NoError(t, os.CopyFS(filepath.Join(copyDirectory, p.Name), os.DirFS(f.GetDataDirectory(p))))
	}
	f.Isolate(witness)
	f.Start(dead, restored)
	require.NoError(t, f.ConnectNode(f.FindOwner(0, witness).ClientAddress).Set(t.Context(), "key", "value", 0).Err())

	f.Kill(append(copied, dead)...)
	f.Network.Disconnect(restored.PeerAddress) // Its delayed probe would use up the witness's token.
	f.Network.Heal()
	for _, p := range copied {
		f.eraseDisk(p)
		require.NoError(t, os.CopyFS(f.GetDataDirectory(p), os.DirFS(filepath.Join(copyDirectory, p.Name))))
	}
	f.startAfterReboot(copied...)
	time.Sleep(5 * time.Second)
	f.requireNoAnswer(restored, witness)
	f.Start(dead)
	require.Equal(t, "value", f.ConnectNode(f.FindOwner(0).ClientAddress).Get(t.Context(), "key").Val())
}
