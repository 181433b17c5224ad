package simulation

import (
	"cmp"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/extended"
	"github.com/slotkv/slotkv/internal/testutil/mutationtest"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

// thresholds replaces constants, by package below internal, so that a few bytes take the paths of large data.
var thresholds = map[string]map[string]string{
	"base/slot":          {"Count": "256"},
	"migration/protocol": {"MinStagedBytes": "2 << 10", "maxPartBytes": "4 << 10", "minChunkBytes": "1 << 10", "maxChunkBytes": "2 << 10"},
	"node":               {"minMemoryBytes": "0"},
	"raft/raftlog":       {"tmpfsDirectory": `"."`},
	"raft/replica":       {"defaultCheckpointBytes": "96 << 10", "minCheckpointBytes": "16 << 10", "logCacheBytes": "16 << 10"},
	"redis/command":      {"minMultiEntryStringBytes": "600", "firstPartBytes": "512", "replyPartBytes": "256"},
	"redis/keyspace": {
		"partialCommitBytes": "256", "minSpilledBytes": "min(1200, storage.MinSpilledBytes)", "maxPackedStringBytes": "256", "ChunkBytes": "128",
		"maxAlwaysPackedBytes": "64", "maxPackedBytes": "128",
	},
	"rpc/transfer": {"blockBytes": "4 << 10"},
	"server":       {"maxBatchCommandCount": "6", "maxBufferedQueueLength": "1", "maxSuspendedInputBytes": "64", "minPreloadedWait": "0"},
	"server/scheduler": {
		"MaxWait": "20 * time.Millisecond", "maxUnrefusedCount": "1", "maxStartedPerTag": "2", "deviceDepth": "1", "turnDuration": "0",
	},
	"shard": {
		"maxBatchBytes": "1 << 10", "minEarlyConfirmationBytes": "256", "maxUncountedBytes": "128", "maxBacklogBytes": "8 << 10",
		"minLargeEntryBytes": "256", "maxLargeEntryBytes": "2 << 10",
	},
	"shard/rebuild":     {"minTableBytes": "8 << 10", "partBytes": "8 << 10"},
	"storage":           {"writebackBytes": "8 << 10", "scrubPassDelay": "time.Second", "scrubReadInterval": "time.Millisecond", "minSegmentBytes": "512", "overlayRotationBytes": "512", "maxUnindexedWrites": "3", "minReadAhead": "2", "maxResidentBytes": "256", "loadedBytesPerMiss": "4 << 10", "minGroupMissCount": "1"},
	"storage/pointread": {"minRangeDeletePageBytes": "32", "minSequentialBlockCount": "0", "chunkBytes": "6 << 10"},
}

// lowerThresholds applies all changes that fit the source, and returns an error for the others.
func lowerThresholds(overlay mutationtest.Overlay) error {
	// The store gets a KiB for each MiB of node.Config.MemoryBytes.
	err := overlay.Prepend(simulator.GetSourcePath("node/memory.go"), "return budgetBytes >> 10", "computeStoreBytes")
	// The real CPU time would make two runs differ.
	err = errors.Join(err, overlay.Prepend(simulator.GetSourcePath("node/own_load.go"), "return replica.OwnLoad{}", "measureLoad"))
	err = errors.Join(err,
		overlay.Replace(simulator.GetSourcePath("shard/clock_check.go"), "agreed.UnixMilli() }", "agreed.Add(Offset).UnixMilli() }\nvar Offset time.Duration"),
		overlay.Replace(simulator.GetSourcePath("../test/simulation/once_test.go"), "_, _ = offset, shard.MaxHold", "shard.Offset = offset"),
		overlay.Replace(simulator.GetSourcePath("base/clock/wall.go"),
			"ToWallTime(t time.Time) time.Time { return t }", "ToWallTime(t time.Time) time.Time { return Shift(t, true) }",
			"ToMonotonicTime(t time.Time) time.Time { return t }",
			"ToMonotonicTime(t time.Time) time.Time { return Shift(t, false) }\nvar Shift = func(t time.Time, _ bool) time.Time { return t }"),
		overlay.Replace(simulator.GetSourcePath("../test/simulation/clocks_test.go"), "_ = shift", "clock.Shift = shift", "_ = observe", "hlc.OnConfirmed = observe"),
		overlay.Replace(simulator.GetSourcePath("base/hlc/physical_clock.go"),
			"next.origin, next.isConfirmed = origin, true", "next.origin, next.isConfirmed = origin, true; OnConfirmed()",
			"p.state.Load().isConfirmed }", "p.state.Load().isConfirmed }; var OnConfirmed = func() {}"))
	err = errors.Join(err,
		overlay.Replace(simulator.GetSourcePath("storage/pebble_options.go"), "\nvar lastLevelCompression ",
			"\nfunc DisableZstd() { lastLevelCompression = *sstable.SnappyCompression }; var lastLevelCompression "),
		overlay.Replace(simulator.GetSourcePath("../test/simulation/archive_test.go"), "_ = storage.Options{}", "storage.DisableZstd()"))
	for directory, constants := range thresholds {
		for name, value := range constants {
			err = errors.Join(err, overlay.SetConstant(simulator.GetSourcePath(directory), name, value))
		}
	}
	return err
}

func TestThresholdsExist(t *testing.T) {
	require.NoError(t, lowerThresholds(mutationtest.Overlay{}), "update thresholds in build_test.go")
}

// buildSimulation returns the path of a binary that runs one schedule.
func buildSimulation(t *testing.T, overlay mutationtest.Overlay) string {
	t.Helper()
	_ = lowerThresholds(overlay) // TestThresholdsExist reports it.
	binaryPath, err := simulator.Build(overlay, cmp.Or(*buildDirectory, t.TempDir()))
	if errors.Is(err, simulator.ErrUnsupportedToolchain) && !extended.IsEnabled {
		t.Skip(err)
	}
	require.NoError(t, err)
	return binaryPath
}
