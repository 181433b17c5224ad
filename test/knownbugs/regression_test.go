//go:build knownbugs

package knownbugs

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// In each of these scripts a client library drops its WATCH. Without --require-watch they can lose an update.
var droppedWatchScripts = []string{
	"phpredis_follower_watch_lost_at_cutover",
	"phpredis_loses_watch_between_handovers",
	"redis_py_closes_watching_pipeline",
	"refusals_end_old_watch",
	"watch_lost_after_follower_redirect",
	"watch_lost_after_leader_stop",
	"watch_lost_after_two_leader_changes",
}

func TestRequiredWatchPreventsLostUpdates(t *testing.T) {
	binaryDirectory := buildBinaries(t)
	for _, name := range droppedWatchScripts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result, output := runScript(t, binaryDirectory, name, "--require-watch")
			require.Equal(t, resultPassed, result, output)
		})
	}
}

func TestStockClientsSendEveryFormOfOnce(t *testing.T) {
	result, output := runScript(t, buildBinaries(t), "once_forms_from_stock_clients")
	require.Equal(t, resultPassed, result, output)
}

func TestRebuildFinishesWhileWritesExceedTheRetainedLog(t *testing.T) {
	result, output := runScript(t, buildBinaries(t), "rebuild_outlasts_retained_log")
	require.Equal(t, resultPassed, result, output)
}
