package storage

import (
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/storage/ballast"
)

func TestPredictedGrowthIncludesTheBallast(t *testing.T) {
	const capacityBytes, storedBytes = 1 << 30, 100 << 20
	store := openTestStore(t, newLimitedFS(capacityBytes), 2<<20)
	d := store.disk
	measureBallast := func() int64 { return d.ballast.GetTotalBytes() }
	_, growthBytes := store.MeasureSpareBytesAt(storedBytes, 0)
	initialBytes := measureBallast()

	d.ballast.Adjust(capacityBytes-storedBytes, computeReserveBytes(store.limits, storedBytes, capacityBytes), storedBytes)
	require.Greater(t, measureBallast(), initialBytes+ballast.StepBytes)
	const maxMetadataBytes = 1 << 20
	require.GreaterOrEqual(t, growthBytes, storedBytes+measureBallast()-initialBytes-maxMetadataBytes)
}

func TestSubvolumesOfOnePoolShareAnID(t *testing.T) {
	getID := func(fileSystemType, device, source string) string {
		return getPoolID(procfs.MountInfo{FSType: fileSystemType, MajorMinorVer: device, Source: source})
	}
	require.Equal(t, getID("zfs", "0:50", "tank/node-1"), getID("zfs", "0:51", "tank/data/node-2"))
	require.NotEqual(t, getID("zfs", "0:50", "tank/node"), getID("zfs", "0:51", "other/node"))
	require.Equal(t, getID("btrfs", "0:40", "/dev/sda"), getID("btrfs", "0:40", "/dev/sdb"))
	require.NotEqual(t, getID("btrfs", "0:40", "/dev/sda"), getID("btrfs", "0:41", "/dev/sdc"))
	require.Empty(t, getID("ext4", "8:1", "/dev/sda1"))
	require.Equal(t, "proc", findMount("/proc/self").FSType)
}
