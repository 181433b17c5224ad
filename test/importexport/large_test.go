//go:build extended

package importexport

import (
	"encoding/base64"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

var memberCountFlag = flag.Int("members", 200_000, "members of 250 bytes in the sorted set of TestLargeClusterImport")

const (
	largeKey     = "leaderboard"
	largeTimeout = 5 * time.Minute
)

func loadLargeSet(t *testing.T, client redis.UniversalClient) {
	random, noise := rand.NewChaCha8([32]byte{}), make([]byte, 189)
	for first := 0; first < *memberCountFlag; first += 1000 {
		members := make([]redis.Z, min(1000, *memberCountFlag-first))
		for index := range members {
			_, _ = random.Read(noise)
			members[index] = redis.Z{Member: base64.StdEncoding.EncodeToString(noise)[:250], Score: float64(random.Uint64() >> 24)}
		}
		require.NoError(t, client.ZAdd(t.Context(), largeKey, members...).Err())
	}
}

// waitForMembers returns once the large set or its staging key has memberCount members at the destination.
func (l *liveImport) waitForMembers(memberCount int) {
	id := slot.HashKey([]byte(largeKey))
	require.NoError(l.t, clock.Retry(l.t.Context(), largeTimeout, 200*time.Millisecond, func() error {
		// The page has the set and its staging key, if they exist, among other keys and their expiry times.
		page, _ := l.runImportSlot("keys", slot.MakeKey(id, ""), 0).Slice()
		for _, element := range page {
			if key, isKey := element.(string); isKey {
				if count, _ := l.readFenced("zcard", key).Int(); count >= memberCount {
					return nil
				}
			}
		}
		return fmt.Errorf("no key has %d members", memberCount)
	}))
}

func TestLargeClusterImport(t *testing.T) {
	t.Parallel()
	primaries, source := startSourceCluster(t, 3)
	loadEveryType(t, source)
	loadLargeSet(t, source)
	const shardCount = 4
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: shardCount})
	stopTraffic := startTraffic(t, source, "zincrby "+largeKey+" 1.5 player#", "zpopmin "+largeKey)
	startedAt := time.Now()
	logStep := func(step string) {
		t.Logf("%s after %s", step, time.Since(startedAt).Round(time.Second))
		startedAt = time.Now()
	}
	live := startImport(t, cluster, primaries[0].address)
	live.waitForMembers(*memberCountFlag / 4)
	live.kill()
	live.start()
	live.waitForMembers(*memberCountFlag / 2)
	cluster.Restart(cluster.FindLeader(int(slot.HashKey([]byte(largeKey))) * shardCount / slot.Count))
	// The highest score is safe from the traffic's ZPOPMIN.
	require.NoError(t, source.ZAdd(t.Context(), largeKey, redis.Z{Member: "probe", Score: 1e18}).Err())
	require.NoError(t, clock.Retry(t.Context(), largeTimeout, time.Second, func() error {
		return live.readFenced("zscore", largeKey, "probe").Err()
	}))
	live.waitForWrites(source)
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", live.process.Process.Pid))
	require.NoError(t, err)
	logStep(fmt.Sprintf("caught up with %s", regexp.MustCompile(`VmHWM:.*`).Find(status)))
	require.NotContains(t, live.readLog(), "new snapshot")

	stopTraffic()
	live.requireFinish()
	logStep("finished")
	directory := t.TempDir()
	cluster.RunCLI("export", "live", "--output", filepath.Join(directory, "dump.rdb"), "--format", getExportFormat())
	logStep("exported")
	expected := map[string]string{}
	for _, primary := range primaries {
		maps.Copy(expected, readContents(t, primary.Client))
	}
	requireSameContents(t, expected, cluster.NewClient())
	requireSameContents(t, expected, startServer(t, directory).Client)
	logStep(fmt.Sprintf("compared %d keys", len(expected)))
}
