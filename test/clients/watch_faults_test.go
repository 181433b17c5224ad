//go:build extended

package clients

import (
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

const (
	faultRoundCount = 3
	// commitsPerFault includes a whole transaction that starts after the fault.
	commitsPerFault = 2
)

// startConflictProgram runs args until the test's context ends. It restarts only phpredis after SIGSEGV, which is its
// known bug two_redirects_crash_phpredis. The counters are in the cluster, so a restart hides no violation.
func startConflictProgram(t *testing.T, name string, args []string) {
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		for {
			output, err := exec.CommandContext(t.Context(), args[0], args[1:]...).CombinedOutput()
			t.Log(name, err, string(output))
			exit, hasExited := errors.AsType[*exec.ExitError](err)
			if name != "phpredis" || !hasExited || exit.Sys().(syscall.WaitStatus).Signal() != syscall.SIGSEGV {
				return
			}
		}
	})
}

// runWatchScenario applies one fault after another while programs like node/conflicts.js run. Those spend most
// of their time between WATCH and an EXEC that must not commit.
func runWatchScenario(t *testing.T, programs map[string][]string, stopsLeaders bool) {
	installNodePackages(t)
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	observer := cluster.NewClient()
	for name, program := range programs {
		startConflictProgram(t, name, slices.Concat(program, []string{cluster.GetSeed(), slot.MakeKey(0, name)}))
	}
	waitForCounter := func(name string, minValue int64) (value int64) {
		clustertest.WaitUntil(t, name+" advances", func() (err error) {
			if value, err = observer.IncrBy(t.Context(), slot.MakeKey(0, name), 0).Result(); err != nil {
				observer.ReloadState(t.Context())
			} else if value < minValue {
				err = fmt.Errorf("value is %d, expected %d", value, minValue)
			}
			return err
		})
		return value
	}
	checkAfter := func(fault string) {
		t.Log(fault)
		expected := map[string]int64{}
		for name := range programs {
			expected[name] = waitForCounter(name+":commits", 0) + commitsPerFault
		}
		for name := range programs {
			waitForCounter(name+":commits", expected[name])
			assert.Zero(t, waitForCounter(name+":violations", 0), "%s committed without its WATCH after %s", name, fault)
		}
		if t.Failed() {
			t.FailNow()
		}
	}
	checkAfter("the start")
	for range faultRoundCount {
		for _, destination := range []int{1, 0} {
			cluster.Migrate(movingSlots, destination)
			checkAfter("a migration")
			cluster.RunCLI("shard", "transfer-leadership", fmt.Sprint(destination))
			checkAfter("a handover")
		}
		stopOverload := startOverload(t, cluster, slot.MakeKey(0, ""))
		clustertest.WaitUntil(t, "a request is refused", func() error {
			if err := observer.Incr(t.Context(), slot.MakeKey(0, "probe")).Err(); err == nil || !strings.Contains(err.Error(), "overloaded") {
				return errors.Join(errors.New("the shard is not overloaded"), err)
			}
			return nil
		})
		stopOverload()
		checkAfter("an overload")
		cluster.Restart(cluster.FindFollowers(0)[0])
		cluster.WaitUntilReady()
		checkAfter("the restart of a follower")
		if !stopsLeaders {
			continue
		}
		for _, stopProcesses := range []func(...*clustertest.Process){cluster.Stop, cluster.Kill} {
			leader := cluster.FindLeader(0)
			stopProcesses(leader)
			cluster.Start(leader)
			cluster.WaitUntilReady()
			checkAfter("the restart of the leader")
		}
	}
}

func TestClusterClientsKeepWatchUnderContinuousFaults(t *testing.T) {
	t.Parallel()
	runWatchScenario(t, map[string][]string{
		"ioredis": {"node", "node/conflicts.js", "ioredis"}, "redis-py": {getPython(), "python/conflicts.py", "cluster"},
		"phpredis": {"php", "php/conflicts.php", "cluster"},
	}, false)
}

// These are the forms that docs/clients.md recommends.
func TestRecommendedFormsKeepWatchUnderContinuousFaults(t *testing.T) {
	t.Parallel()
	runWatchScenario(t, map[string][]string{
		"ioredis": {"node", "node/conflicts.js", "ioredis-connection"}, "redis-py": {getPython(), "python/conflicts.py", "connection"},
		"phpredis": {"php", "php/conflicts.php", "connection"}, "node-redis": {"node", "node/conflicts.js", "node-redis"},
	}, true)
}
