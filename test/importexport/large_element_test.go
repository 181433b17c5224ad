//go:build extended

package importexport

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestCollectionsWithLargeElementsAreCompared(t *testing.T) {
	source, cluster := startServer(t, t.TempDir()), clustertest.Start(t, clustertest.Options{MemoryBytes: 1 << 30})
	for index := range 1000 {
		element := fmt.Sprint(index, strings.Repeat("x", 75_000))
		source.run(t, "hset", "hash", index, element)
		source.run(t, "sadd", "set", element)
		source.run(t, "rpush", "list", element)
		source.run(t, "zadd", "zset", index, element)
		source.run(t, "xadd", "stream", "*", "field", element)
	}
	require.Contains(t, cluster.RunCLI("import", "live", "--source", source.address, "--dir", t.TempDir(), "--finish"), "5 keys")
}

func TestFileImportHoldsFewCopiesOfALargeElement(t *testing.T) {
	const elementBytes, elementCount = 20 << 20, 5
	source, cluster := startServer(t, t.TempDir(), "--rdbcompression", "no"), clustertest.Start(t, clustertest.Options{MemoryBytes: 1 << 30})
	for range elementCount {
		source.run(t, "rpush", "replays", strings.Repeat("x", elementBytes))
	}
	process := exec.Command(clustertest.GetBinary(t), "import", "files", "--seed", cluster.GetSeed(), source.saveFile(t))
	require.NoError(t, process.Start())
	// The rusage of a child includes its parent's peak. The status of a process that has exited has no VmHWM.
	peakKilobytes, peakPattern := 0, regexp.MustCompile(`VmHWM:\s+(\d+)`)
	for ; ; time.Sleep(10 * time.Millisecond) {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", process.Process.Pid))
		require.NoError(t, err)
		match := peakPattern.FindSubmatch(status)
		if match == nil {
			break
		}
		peakKilobytes, _ = strconv.Atoi(string(match[1]))
	}
	require.NoError(t, process.Wait())
	t.Log("peak kB:", peakKilobytes)
	require.Greater(t, peakKilobytes<<10, elementBytes)
	require.Less(t, peakKilobytes<<10, 8*elementBytes)
	require.EqualValues(t, elementCount, cluster.NewClient().LLen(t.Context(), "replays").Val())
}
