package control

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/operator/localcluster"
	"github.com/slotkv/slotkv/internal/operator/process"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// startStandby starts a controller whose --controllers are the current ones and itself. The other processes keep theirs.
func startStandby(t *testing.T, cluster *clustertest.Cluster, zone string) *clustertest.Process {
	standby := cluster.AddController()
	standby.Machine, standby.Zone, standby.Controllers = "", zone, standby.PeerAddress
	for _, controller := range waitForStatus(t, cluster, "the controllers answer", func(api.ClusterStatus) bool { return true }).Controllers {
		standby.Controllers += "," + controller.Address
	}
	cluster.Start(standby)
	waitForStatus(t, cluster, "the standby is listed", func(status api.ClusterStatus) bool {
		return slices.Contains(status.StandbyControllers, standby.PeerAddress)
	})
	return standby
}

func waitForControllers(t *testing.T, cluster *clustertest.Cluster, expected ...*clustertest.Process) {
	t.Helper()
	waitForStatus(t, cluster, "the expected controllers vote", func(status api.ClusterStatus) bool {
		return len(status.Controllers) == len(expected) && !slices.ContainsFunc(expected, func(p *clustertest.Process) bool {
			controller := status.FindController(p.PeerAddress)
			return !controller.IsVoter || controller.IsDown
		})
	})
}

func TestAllProcessesFollowTheReplacementOfEveryController(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2, SpareCount: 1})
	waitForNoWarning(t, cluster)
	absent := []*clustertest.Process{cluster.FindFollowers(1)[0], cluster.ListShardNodes(localcluster.NoShard)[0]}
	cluster.Stop(absent...)
	var standbys []*clustertest.Process
	for index, replaced := range cluster.ListControllers() {
		standbys = append(standbys, startStandby(t, cluster, ""))
		if index == 1 {
			cluster.Kill(replaced)
		}
		require.Contains(t, cluster.RunCLI("controller", "replace", replaced.PeerAddress), standbys[index].PeerAddress+" has replaced")
		cluster.Kill(replaced)
	}
	waitForControllers(t, cluster, standbys...)
	cluster.Start(absent...)
	waitForNoWarning(t, cluster)
	require.NotContains(t, cluster.RunCLI("events", "--kind", "process"), "heartbeats have ceased")

	// No node is configured with a current controller.
	time.Sleep(2 * api.FollowerHeartbeatInterval)
	cluster.Restart(append(cluster.ListNodes(), standbys...)...)
	waitForNoWarning(t, cluster)
	cluster.Migrate("0-9", 1)
	cluster.RunCLI("ok-to-stop", standbys[0].PeerAddress)
}

func TestReplacedControllerIsAStandbyOnlyWithAnEmptyDirectory(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	controllers, standby := cluster.ListControllers(), startStandby(t, cluster, "")
	retired := controllers[0]
	cluster.RunCLI("controller", "replace", retired.PeerAddress)
	waitForControllers(t, cluster, controllers[1], controllers[2], standby)
	cluster.Restart(retired)
	clustertest.RequireFailure(t, "no standby can replace", "controller", "replace", controllers[1].PeerAddress, "--seed", cluster.GetSeed())

	cluster.Stop(retired)
	require.NoError(t, os.RemoveAll(cluster.GetDataDirectory(retired)))
	cluster.Start(retired)
	waitForStatus(t, cluster, "the reinstalled controller is listed", func(status api.ClusterStatus) bool {
		return slices.Contains(status.StandbyControllers, retired.PeerAddress)
	})
	cluster.RunCLI("controller", "replace", controllers[1].PeerAddress)
	waitForControllers(t, cluster, retired, controllers[2], standby)
}

func TestSeedWithAnOutdatedListResumesTheNewController(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{SpareCount: 1})
	waitForNoWarning(t, cluster)
	seed, controllers := cluster.ListShardNodes(localcluster.NoShard)[0], cluster.ListControllers()
	cluster.Stop(seed)
	standby := startStandby(t, cluster, "")
	cluster.RunCLI("controller", "replace", controllers[2].PeerAddress)
	cluster.Kill(controllers[2])
	waitForControllers(t, cluster, controllers[0], controllers[1], standby)
	time.Sleep(2 * api.FollowerHeartbeatInterval)
	cluster.Kill(controllers[0], controllers[1], standby)
	for _, controller := range []*clustertest.Process{controllers[1], standby} {
		require.NoError(t, replica.RemoveDurabilityMarkers(cluster.GetDataDirectory(controller)))
	}
	cluster.Start(controllers[1], standby, seed)
	waitForOutput := func(expected string, args ...string) (output string) {
		clustertest.WaitUntil(t, args[0]+" prints "+expected, func() error {
			if output = clustertest.RunCommand(t, append(args, "--seed", seed.ClientAddress)...).Stdout; !strings.Contains(output, expected) {
				return errors.New(output)
			}
			return nil
		})
		return output
	}
	require.NotContains(t, waitForOutput("controller "+standby.PeerAddress+" has no leader", "status"), controllers[2].PeerAddress)
	waitForOutput("controller "+controllers[1].PeerAddress+" has no leader", "status")
	require.Regexp(t, "resumed:.*"+standby.PeerAddress, waitForOutput("resumed:", "trust-disks", "--no-disk-was-restored"))
	waitForStatus(t, cluster, "the controllers have a leader", func(status api.ClusterStatus) bool { return status.HasControllerLeader() })
}

func TestControllerReplacementChecksItsRequest(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	leader := findControllerLeader(t, cluster)
	followers := localcluster.ExcludeProcesses(cluster.ListControllers(), leader)
	command := "controller replace " + leader.PeerAddress
	requireRefusal(t, cluster, "controller replace 127.0.0.1:1", "is not among the controllers")
	requireRefusal(t, cluster, command, "no standby can replace")
	requireRefusal(t, cluster, command+" --with "+cluster.ListNodes()[0].PeerAddress, "no standby can replace")
	requireRefusal(t, cluster, command+" --with "+followers[0].PeerAddress, "no standby can replace")
	standby := startStandby(t, cluster, "")
	require.Equal(t, standby.PeerAddress, runJSON[api.ControllerReplacement](t, cluster, command+" --dry-run").Standby)
	require.Contains(t, cluster.RunCLI("status"), standby.PeerAddress+" (standby)")

	cluster.Kill(followers[0])
	waitForWarning(t, cluster, "is down")
	requireRefusal(t, cluster, command, "replace it before a running one")
	cluster.Start(followers[0])
	waitForNoWarning(t, cluster)
	for range 2 {
		require.Equal(t, standby.PeerAddress, runJSON[api.ControllerReplacement](t, cluster, command).Standby)
	}
	// A retired controller returns only by name.
	requireRefusal(t, cluster, "controller replace "+standby.PeerAddress, "no standby can replace")
	cluster.RunCLI("controller", "replace", standby.PeerAddress, "--with", leader.PeerAddress)
	waitForControllers(t, cluster, append(followers, leader)...)
}

func TestControllerReplacementSurvivesTheLossOfTheLeader(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	leader := findControllerLeader(t, cluster)
	followers := localcluster.ExcludeProcesses(cluster.ListControllers(), leader)
	standby := startStandby(t, cluster, "")
	result := make(chan error, 1)
	go func() {
		_, err := admin.CallController(t.Context(), cluster.Admin, api.ReplaceController, api.ReplaceControllerRequest{Controller: followers[0].PeerAddress})
		result <- err
	}()
	for len(result) == 0 && !strings.Contains(process.ReadLogTail(cluster.GetLogPath(leader), 5), "start to replace") {
		time.Sleep(2 * time.Millisecond)
	}
	time.Sleep(rand.N(30 * time.Millisecond))
	cluster.Restart(leader, standby)
	require.NoError(t, <-result)
	waitForControllers(t, cluster, leader, followers[1], standby)
}

func TestControllersAdoptAnEditedConfigurationButNoOutdatedOne(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	former, outdated := cluster.ListControllers(), cluster.ControllerAddresses
	current := []*clustertest.Process{former[0], former[1], cluster.AddController()}
	cluster.Stop(former...)
	cluster.ControllerAddresses = localcluster.ListPeerAddresses(current...)
	cluster.Start(current...)
	waitForControllers(t, cluster, current...)

	cluster.Stop(current...)
	cluster.ControllerAddresses = outdated
	cluster.Start(former...)
	time.Sleep(10 * time.Second)
	waitForWarning(t, cluster, "controller "+current[2].PeerAddress+" is down")
}

func TestNewControllerKnowsEarlierForcedRecoveries(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	cluster.RunCLI("verify")
	nodes := cluster.ListShardNodes(0)
	cluster.Kill(nodes[1:]...)
	clustertest.WaitUntil(t, "the survivor is forced", func() error {
		result := clustertest.RunCommand(t, "force-recovery", "--seed", nodes[0].ClientAddress, "--accept-data-loss")
		return expectf(result.ExitCode == 0, "%s", result.Stderr)
	})
	cluster.Start(nodes[1:]...)
	waitForNoWarning(t, cluster)
	standby := startStandby(t, cluster, "")
	cluster.RunCLI("controller", "replace", cluster.ListControllers()[0].PeerAddress)
	expected, err := os.ReadFile(filepath.Join(cluster.GetDataDirectory(cluster.ListControllers()[0]), "generations.json"))
	require.NoError(t, err)
	copied, err := os.ReadFile(filepath.Join(cluster.GetDataDirectory(standby), "generations.json"))
	require.NoError(t, err)
	require.Equal(t, string(expected), string(copied))
}

func TestReservedStandbyReplacesNoControllerUntilItsRestart(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	command := []string{"controller", "replace", cluster.ListControllers()[0].PeerAddress}
	standby := startStandby(t, cluster, "")
	cluster.RunCLI("ok-to-stop", standby.PeerAddress, "--reserve", "1h")
	requireRefusal(t, cluster, strings.Join(command, " "), standby.PeerAddress+" is reserved for a stop")
	cluster.Restart(standby)
	clustertest.WaitUntil(t, "the controller is replaced", func() error {
		result := clustertest.RunCommand(t, append(command, "--seed", cluster.GetSeed())...)
		return expectf(result.ExitCode == 0, "%s", result.Stderr)
	})
}

func TestRestartedStandbyJoinsAfterItsOnlyConfiguredControllerHasRetired(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	former := cluster.ListControllers()
	first, second := startStandby(t, cluster, ""), startStandby(t, cluster, "")
	second.Controllers = second.PeerAddress + "," + former[0].PeerAddress
	cluster.Restart(second)
	cluster.RunCLI("controller", "replace", former[0].PeerAddress, "--with", first.PeerAddress)
	time.Sleep(3 * time.Second)
	cluster.Stop(former[0])
	cluster.Restart(second)
	cluster.RunCLI("controller", "replace", former[1].PeerAddress, "--with", second.PeerAddress)
	waitForControllers(t, cluster, first, second, former[2])
}

func TestStandbyThatDiesBeforeItsPromotionIsReplaced(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{UsesProxies: true})
	former := cluster.ListControllers()
	cluster.RunCLI("settings", "--repair-delay", "1s")
	chosen := startStandby(t, cluster, "")
	time.Sleep(3 * time.Second) // The leader accepts replacements now.
	cluster.Network.Block([]string{chosen.PeerAddress}, localcluster.ListPeerAddresses(former...))
	_, err := admin.CallController(t.Context(), cluster.Admin, api.ReplaceController, api.ReplaceControllerRequest{Controller: former[0].PeerAddress})
	require.NoError(t, err)
	cluster.Kill(chosen)
	waitForWarning(t, cluster, "controller "+chosen.PeerAddress+" is down")
	second := cluster.AddController()
	second.Machine, second.Controllers = "", second.PeerAddress+","+former[1].PeerAddress
	cluster.Start(second)
	waitForControllers(t, cluster, second, former[1], former[2])
}
