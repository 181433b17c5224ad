package command_test

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
	"github.com/slotkv/slotkv/internal/storage"
)

// evictTables reports whether the file system is known to support RWF_NOWAIT.
func evictTables(t *testing.T, directory string) bool {
	paths, err := filepath.Glob(filepath.Join(directory, "*.sst"))
	require.NoError(t, err)
	for _, path := range paths {
		file, err := os.Open(path)
		require.NoError(t, err)
		require.NoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		require.NoError(t, file.Close())
	}
	var status unix.Statfs_t
	require.NoError(t, unix.Statfs(directory, &status))
	return status.Type == unix.EXT4_SUPER_MAGIC || status.Type == unix.XFS_SUPER_MAGIC
}

func TestPrefetchedCommandReadsNoTable(t *testing.T) {
	t.Parallel()
	e := commandtest.NewDiskExecutor(t)
	for number := range 300 {
		name := strconv.Itoa(number)
		e.Do("hset", "{p}hash", name, strings.Repeat(name, 50))
		e.Do("sadd", "{p}set", strings.Repeat(name, 20))
		e.Do("zadd", "{p}zset", name, name)
	}
	e.Do("mset", "{p}a", "1", "{p}b", "2")
	sha := e.Do("script", "load", "local items = KEYS[2] redis.call('GET', KEYS[1]) return redis.pcall('HGET', items, ARGV[2])")
	for _, line := range []string{
		"hget {p}hash 7", "hget {p}hash absent", "sismember {p}set absent", "zscore {p}zset 7", "mget {p}a {p}b {p}absent", "hget {p}a 7",
		"evalsha " + sha + " 2 {p}a {p}hash unused 7", "evalsha " + sha + " 2 {p}a {p}hash", "evalsha " + sha + " 9 {p}a",
	} {
		for _, waitsForDevice := range []bool{true, false} {
			words := strings.Fields(line)
			expected, args := e.Do(words...), commandtest.ToArguments(words...)
			e.ReopenStore(t)
			e.Do("get", "{p}other")        // It loads the table's index and filter.
			e.Do("zscore", "{p}zset", "8") // The state of the rank tree is not prefetched.
			if !evictTables(t, e.Directory) && !waitsForDevice {
				continue
			}
			row, err := command.Lookup(args)
			require.NoError(t, err)
			prefetcher := &storage.Prefetcher{Store: e.Store, WaitsForDevice: waitsForDevice}
			require.Eventually(t, func() bool { return row.Prefetch(prefetcher, args) }, time.Minute, time.Millisecond, line)
			missCount := e.Store.GetStats().CacheMisses
			require.Equal(t, expected, e.Do(words...), line)
			require.Equal(t, missCount, e.Store.GetStats().CacheMisses, line)
		}
	}
}

func TestPrefetchAcceptsTheShortestArgumentsOfEveryCommand(t *testing.T) {
	prefetcher := &storage.Prefetcher{Store: commandtest.NewExecutor(t).Store}
	for _, row := range command.ListCommands() {
		require.True(t, row.Prefetch(prefetcher, make([][]byte, max(row.Arity, -row.Arity))), row.Name)
	}
}
