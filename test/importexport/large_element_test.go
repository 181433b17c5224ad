//go:build extended

package importexport

import (
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestCollectionsWithLargeElementsAreCompared(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
	const elementBytes, coreCount, maxBytesPerCore, executableBytes = 30 << 20, 2, 30 << 20, 45 << 20
	source, cluster := startServer(t, t.TempDir()), clustertest.Start(t, clustertest.Options{MemoryBytes: 1 << 30})
	randomBytes := make([]byte, elementBytes)
	_, _ = rand.Read(randomBytes)
	// The file has several sections, and both compressed and plain strings.
	plain, compressed := string(randomBytes), strings.Repeat(string(randomBytes[:1024]), elementBytes>>10)
	source.run(t, "rpush", "replays", "first", plain, compressed, "last")
	source.run(t, "hset", "hash", "plain", plain, compressed[:1<<20], compressed[:2<<20])
	source.run(t, "sadd", "set", plain[:1<<20], compressed[:1<<20], "small")
	source.run(t, "zadd", "zset", 1, plain[:1<<20], 2, compressed[:1<<20])
	source.run(t, "xadd", "stream", "1-1", "small", 1)
	source.run(t, "xadd", "stream", "2-1", "a", plain[:elementBytes/2], "b", 2, "c", plain[elementBytes/2:])
	source.run(t, "xadd", "stream", "3-1", compressed[:1<<20], compressed[:2<<20])
	process := exec.Command(clustertest.GetBinary(t), "import", "files", "--seed", cluster.GetSeed(), source.saveFile(t))
	// The soft limit keeps garbage, whose amount depends on the load of the machine, out of the peak.
	process.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", coreCount), "GOMEMLIMIT=24MiB")
	var output strings.Builder
	process.Stderr = &output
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
	require.NoError(t, process.Wait(), &output)
	t.Log("peak kB:", peakKilobytes)
	require.Positive(t, peakKilobytes)
	require.Less(t, peakKilobytes<<10, executableBytes+coreCount*maxBytesPerCore)
	for _, args := range [][]any{
		{"lrange", "replays", 0, 1}, {"lrange", "replays", 2, -1}, {"hmget", "hash", "plain", compressed[:1<<20]},
		{"smismember", "set", plain[:1<<20], compressed[:1<<20], "small"}, {"zrange", "zset", 0, -1}, {"xrange", "stream", "-", "+"},
	} {
		var actual any
		clustertest.WaitUntil(t, "the read succeeds", func() (err error) {
			actual, err = cluster.NewNodeClient(cluster.FindLeader(0)).WithTimeout(clustertest.WaitTimeout).Do(t.Context(), args...).Result()
			return err
		})
		require.True(t, reflect.DeepEqual(source.run(t, args...), actual), "the reply to %s differs", args[0])
	}
}
