package control

import (
	"testing"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

// mutants each remove one mechanism of the control plane.
var mutants = clustertest.Mutants{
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
		"controller/outage/tracker.go", "t.resumedAt.Add(repairDelay)", "t.resumedAt", "TestLostZone",
	},
	"a plan runs during an outage": {
		"controller/outage/tracker.go", "if t.IsPaused() {\n\t\treturn 0", "if false {\n\t\treturn 0", "TestPlanWaits",
	},
	"a plan runs until a lost zone is marked down": {
		"controller/rebalancing.go", "p.suspectsMassFailure(state, now)", "false", "TestNoMoveStarts",
	},
	"a returned node gets leaders at once": {
		"controller/leader_spreading.go", "wasAbsent && !leadership.MustMove", "wasAbsent && false", "TestReturnedZone",
	},
	"a handover ignores a recent return": {
		"raft/core/transfer.go", "link.returnTicks = routerReconnectTicks", "link.returnTicks = 0", "TestStoppingLeaderAvoids",
	},
	"a wait keeps its seed": {
		"operator/admin/polling.go", "min(len(shards), 1)", "0", "TestPlanWaits",
	},
}

func init() { simulator.UseRealTime(TestMutants) }

func TestMutants(t *testing.T) { mutants.RequireFailures(t) }
