package control

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/extended"
	"github.com/slotkv/slotkv/internal/testutil/mutationtest"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

// mutantVariable names the element of mutants with which the simulated tests are built.
const mutantVariable = "SLOTKV_MUTANT"

// mutants each remove one mechanism of the control plane, without which test must fail.
var mutants = map[string]struct{ file, original, replacement, test string }{
	"a timeout closes the connection": {
		"rpc/transport/late_answer.go", "if isSent.Load() &&", "if false &&", "TestCallsThatTimeOutCauseFewConnections",
	},
	"a degraded machine gets leaders": {
		"controller/leader_spreading.go", "state.IsMachineDegraded(machine) ||", "", "TestDegradedMachine",
	},
	"a degraded follower gets reads": {
		"shardclient/replicas.go", "r.stream.state.IsDegraded &&", "false &&", "TestDegradedLeader",
	},
	"dials have no budget": {
		"rpc/transport/late_answer.go", "e.dialBudgets.recordTimeout(address)", "", "TestCallsThatTimeOutCauseFewConnections",
	},
	"a handler outlives its caller": {
		"rpc/transport/method.go", "setTimeoutHeader(ctx, httpRequest.Header)", "", "TestHandlerEndsAtTheTimeoutOfItsCaller",
	},
	"a controller waits behind nodes": {
		"rpc/transport/handshake.go", "queue = e.priorityHandshakes", "", "TestHandshakeOfAControllerPassesThoseOfNodes",
	},
	"a late answer starts a search for the leader": {
		"controller/term.go", "if t.heartbeats.hasLiveSession(", "if false && t.heartbeats.hasLiveSession(", "TestLateAnswerOfALiveLeader",
	},
	"a slow session is closed": {
		"node/controllerclient/session/stream.go", "3 * api.KeepaliveInterval", "time.Second", "TestStalledControllersReceiveNoConnection",
	},
	"a silent map source is kept": {
		"node/controllerclient/session/pool.go", "case p.mapSource == source", "case false", "TestNodesLeaveTheMap",
	},
	"a silent controller is not named": {
		"controller/controllers.go", "if controller.IsDown {", "if false {", "TestNodesLeaveTheMap",
	},
	"probes start at once": {
		"node/controllerclient/probe.go", "probeDelay = 4 * time.Second", "probeDelay = 0", "TestElectionOfTheControllersCausesNoProbe",
	},
	"no election is broadcast": {
		"node/controllerclient/broadcast/service.go", "maxReportCount = 4", "maxReportCount = 0", "TestMapsFollowElections",
	},
	"no election is fetched": {
		"node/controllerclient/broadcast/comparison.go", "s.view.ObserveElections(elections)", "_ = elections", "TestNodeThatMissed",
	},
	"a zone's outage starts repairs": {
		"controller/outage/tracker.go", "if t.IsMassFailure {", "if false {", "TestLostZone",
	},
	"the last node of a zone is repaired at once": {
		"controller/outage/tracker.go", "t.failureEndedAt.Add(repairDelay)", "t.failureEndedAt", "TestLostZone",
	},
	"a plan runs during an outage": {
		"controller/outage/tracker.go", "if t.IsPaused() {\n\t\treturn 0", "if false {\n\t\treturn 0", "TestPlanWaits",
	},
	"a wait keeps its seed": {
		"operator/admin/polling.go", "min(len(shards), 1)", "0", "TestPlanWaits",
	},
}

func applyMutant(overlay mutationtest.Overlay) error {
	if mutant, isSelected := mutants[os.Getenv(mutantVariable)]; isSelected {
		return overlay.Replace(simulator.GetSourcePath(mutant.file), mutant.original, mutant.replacement)
	}
	return nil
}

func init() { simulator.UseRealTime(TestMutants) }

// runWithMutant runs the tests that match pattern with five seeds, because a redundant mechanism can hide a mutant in one schedule.
func runWithMutant(mutantName, pattern string) (output []byte, err error) {
	test := exec.Command("go", "test", "-vet=off", "-count=5", "-failfast", "-run", pattern, ".")
	test.Env = append(os.Environ(), mutantVariable+"="+mutantName)
	return test.CombinedOutput()
}

func TestMutants(t *testing.T) {
	extended.Require(t)
	var patterns []string
	for name, mutant := range mutants {
		patterns = append(patterns, mutant.test)
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mutationtest.SkipIfUnchanged(t, simulator.GetSourcePath(mutant.file))
			output, _ := runWithMutant(name, mutant.test)
			require.Contains(t, string(output), "| --- FAIL: "+mutant.test, "expected a failure of the simulated process")
		})
	}
	t.Run("the same seeds pass without a mutant", func(t *testing.T) {
		t.Parallel()
		output, err := runWithMutant("", strings.Join(patterns, "|"))
		require.NoError(t, err, "%s", output)
	})
}
