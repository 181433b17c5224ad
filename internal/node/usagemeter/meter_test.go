package usagemeter

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestReportCoversTheAllowedProcessors(t *testing.T) {
	var allowed unix.CPUSet
	allowed.Set(1)
	allowed.Set(2)
	previous, current := counters{readAt: time.Unix(0, 0)}, counters{readAt: time.Unix(2, 0), ownTime: time.Second, runningTime: 1, waitingTime: 3}
	previous.addProcessors(map[int64]procfs.CPUStat{0: {}, 1: {}, 2: {}}, &allowed, false)
	current.addProcessors(map[int64]procfs.CPUStat{0: {Idle: 2}, 1: {User: 0.6, SoftIRQ: 0.4, Steal: 1}, 2: {Nice: 1, Idle: 0.5, Iowait: 0.5}}, &allowed, false)
	previous.quota, current.quota = quota{7, 1.5, 0}, quota{7, 1.5, 2 * time.Second}
	require.Equal(t, api.UsageReport{
		CPUSet: current.cpuSet, TotalMillicores: 2000, OwnMillicores: 500, IdleMillicores: 1000, StolenShare: 400, RunningShare: 250,
		QuotaGroup: 7, QuotaMillicores: 1500, UnusedQuotaMillicores: 500,
	}, buildReport(previous, current, probeTotals{}))
}

func TestProbesMeasureShortAndLongPauses(t *testing.T) {
	const pausedShare = 0.6
	for _, period := range []time.Duration{100 * time.Millisecond, 500 * time.Millisecond, 3 * time.Second} {
		random, pause := rand.New(rand.NewPCG(1, 1)), time.Duration(pausedShare*float64(period))
		var probes probeTotals
		for now := time.Duration(0); now < 10*time.Minute; {
			now += time.Duration(random.ExpFloat64() * float64(meanProbeInterval))
			lateness := max(pause-now%period, 0)
			probes.addProbe(lateness)
			now += lateness
		}
		require.InDelta(t, pausedShare, probes.computePausedShare(), 0.07, "period %v", period)
	}
}

func TestLowestQuotaOfAnyAncestorCounts(t *testing.T) {
	root := t.TempDir()
	for path, content := range map[string]string{
		"pod/cpu.max": "150000 100000\n", "pod/cpu.stat": "usage_usec 2000\nuser_usec 1\n", "pod/node/cpu.max": "max 100000\n", "cpu.max": "400000 100000\n",
		"cpu/old/cpu.cfs_quota_us": "25000\n", "cpu/old/cpu.cfs_period_us": "50000\n", "cpuacct/old/cpuacct.usage": "3000\n", "cpu/cpu.cfs_quota_us": "-1\n",
	} {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(root, path)), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(root, path), []byte(content), 0o644))
	}
	for membership, expected := range map[string]quota{
		"0::/pod/node\n":                      {cores: 1.5, usedTime: 2 * time.Millisecond},
		"0::/absent\n":                        {cores: 4},
		"4:memory:/pod\n2:cpu,cpuacct:/old\n": {cores: 0.5, usedTime: 3 * time.Microsecond},
		"1:cpu:/\n":                           {},
		"":                                    {},
	} {
		found := readQuota(root, membership)
		require.Equal(t, expected.cores > 0, found.group != 0)
		found.group = 0
		require.Equal(t, expected, found, membership)
	}
}

func TestCountersOfThisProcessAreReadable(t *testing.T) {
	read := New("", func() int64 { return 0 }).previous
	require.Positive(t, read.coreCount)
	require.Positive(t, read.busySeconds)
}

func BenchmarkReadCounters(b *testing.B) {
	for b.Loop() {
		New("", func() int64 { return 0 })
	}
}
