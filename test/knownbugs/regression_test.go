//go:build knownbugs

package knownbugs

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// In each of these scripts a client library drops its WATCH. Without --require-watch they can lose an update.
var droppedWatchScripts = []string{
	"phpredis_follower_watch_lost_at_cutover",
	"phpredis_loses_watch_between_handovers",
	"watch_lost_after_follower_redirect",
	"watch_lost_after_leader_stop",
	"watch_lost_after_two_leader_changes",
}

func TestRequiredWatchPreventsLostUpdates(t *testing.T) {
	t.Parallel()
	binaryDirectory := buildBinaries(t)
	for _, name := range droppedWatchScripts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result, output := runScript(t, binaryDirectory, name, "--require-watch")
			require.Equal(t, resultPassed, result, output)
			// That result proves nothing unless the script drops its WATCH on this machine.
			requireFailure(t, binaryDirectory, knownBug{script: name, dependsOnTiming: true})
		})
	}
}

func TestStockClientsSendEveryFormOfOnce(t *testing.T) {
	t.Parallel()
	result, output := runScript(t, buildBinaries(t), "once_forms_from_stock_clients")
	require.Equal(t, resultPassed, result, output)
}

func TestPopsOnManySlotsGetNoError(t *testing.T) {
	binaryDirectory := buildBinaries(t)
	for _, name := range []string{"pops_on_many_slots_fail_without_fault", "alternating_keys_exhaust_watch_memory"} {
		result, output := runScript(t, binaryDirectory, name)
		require.Equal(t, resultPassed, result, output)
	}
}

// These load the machine, so they run alone.
func TestRouterServesSlowPipelinesUploadsAndManyBusyConnections(t *testing.T) {
	binaryDirectory := buildBinaries(t)
	for _, name := range []string{
		"router_refuses_slow_pipeline", "redis_py_pipeline_with_unread_input_is_refused", "upload_beside_small_writes_never_succeeds",
		"starved_router_answers_late",
	} {
		t.Run(name, func(t *testing.T) {
			result, output := runScript(t, binaryDirectory, name)
			require.Equal(t, resultPassed, result, output)
		})
	}
}

func TestTimeIsTheClockOfExpiry(t *testing.T) {
	t.Parallel()
	result, output := runScript(t, buildBinaries(t), "time_differs_from_expiry_clock")
	require.Equal(t, resultPassed, result, output)
}

func TestUnconfirmedLeaderExpiresNoKeyEarly(t *testing.T) {
	t.Parallel()
	result, output := runScript(t, buildBinaries(t), "unconfirmed_leader_expires_keys_early")
	require.Equal(t, resultPassed, result, output)
}

func TestTopologyMachineReturnsToThePreviousRelease(t *testing.T) {
	t.Setenv("SLOTKV_0_6_BINARY", clustertest.BuildRelease(t, release060Commit))
	result, output := runScript(t, buildBinaries(t), "topology_machine_returns_to_previous_release")
	require.Equal(t, resultPassed, result, output)
}

// It overloads a shard, so it runs alone.
func TestRebuildFinishesWhileWritesExceedTheRetainedLog(t *testing.T) {
	result, output := runScript(t, buildBinaries(t), "rebuild_outlasts_retained_log")
	require.Equal(t, resultPassed, result, output)
}

func TestRebuildContinuesAfterALeaderChange(t *testing.T) {
	t.Parallel()
	result, output := runScript(t, buildBinaries(t), "rebuild_repeats_after_leader_change")
	require.Equal(t, resultPassed, result, output)
}

// directConnectionScripts show how a library mishandles a redirect or a failed node. Nodes have no rule against that.
var directConnectionScripts = []string{
	"abandoned_watch_refuses_commands",
	"abandoned_watch_reorders_pipeline",
	"go_redis_watch_skips_callback",
	"ioredis_reorders_pipeline_after_kill",
	"node_redis_hangs_after_long_stall",
	"phpredis_once_fails_after_cutover",
	"read_overtakes_write_after_cutover",
	"read_overtakes_write_at_leader_stop",
	"slow_command_under_watch_times_out",
	"transaction_in_mixed_pipeline_fails",
	"watch_lost_after_follower_redirect",
	"watch_lost_after_leader_stop",
	"watch_lost_after_two_leader_changes",
}

func TestRouterHidesTheFaultsOfDirectConnections(t *testing.T) {
	t.Parallel()
	binaryDirectory := buildBinaries(t)
	for _, name := range directConnectionScripts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result, output := runScript(t, binaryDirectory, name, "--router")
			require.Equal(t, resultPassed, result, output)
		})
	}
}

func TestNodeNeitherEndsNorBypassesAWatch(t *testing.T) {
	t.Parallel()
	binaryDirectory := buildBinaries(t)
	for _, name := range []string{"refusals_end_old_watch", "redis_py_closes_watching_pipeline"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result, output := runScript(t, binaryDirectory, name)
			require.Equal(t, resultPassed, result, output)
		})
	}
}
