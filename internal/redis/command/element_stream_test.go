package command_test

import (
	"hash/crc32"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

func measureReachableBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // The second one empties the pools.
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestStalledStreamsOfLargeElementsStayWithinTheBudget(t *testing.T) {
	const elementBytes, streamCount, budgetBytes = 3 << 20, 16, 16 << 20
	for commandLine, makeWrite := range map[string]func(index, element string) []string{
		"lrange key 0 -1": func(_, element string) []string { return []string{"rpush", "key", element} },
		"hgetall key":     func(index, element string) []string { return []string{"hset", "key", index, element} },
		"xrange key - +":  func(index, element string) []string { return []string{"xadd", "key", index, "field", element} },
		"zrange key 0 -1": func(index, element string) []string { return []string{"zadd", "key", index, element} },
	} {
		t.Run(commandLine, func(t *testing.T) {
			executor, words := commandtest.NewDiskExecutor(t), strings.Fields(commandLine)
			executor.Context.AllowsLongKeys = true
			for number := 1; number <= 3; number++ {
				index := strconv.Itoa(number)
				executor.Do(makeWrite(index, strings.Repeat(index, elementBytes))...)
			}
			require.NoError(t, executor.Store.Flush(t.Context()))
			expectedChecksum, budget := crc32.ChecksumIEEE(executor.DoRaw(words...)), &membudget.Budget{LimitBytes: 1 << 30}
			executor.SetMemoryBudget(budget)
			replies, initialBytes := make([]resp.Writer, streamCount), measureReachableBytes()
			for index := range replies {
				executor.Context.Reply = &replies[index]
				require.NoError(t, executor.Execute(commandtest.ToArguments(words...)))
				initialBytes += int64(replies[index].Cap()) // The server charges the first part.
			}
			budget.LimitBytes = budgetBytes

			// Every client stalls inside the last element, so none can have waited for another.
			var stalled, finished sync.WaitGroup
			resumed := make(chan struct{})
			stalled.Add(streamCount)
			for index := range replies {
				finished.Go(func() {
					checksum, byteCount, markStalled := uint32(0), 0, sync.OnceFunc(stalled.Done)
					defer markStalled()
					assert.NoError(t, replies[index].Drain(func(piece []byte) error {
						checksum = crc32.Update(checksum, crc32.IEEETable, piece)
						if byteCount += len(piece); byteCount > elementBytes*5/2 {
							markStalled()
							<-resumed
						}
						return nil
					}))
					assert.Greater(t, byteCount, 3*elementBytes)
					assert.Equal(t, expectedChecksum, checksum)
				})
			}
			stalled.Wait()
			growthBytes := measureReachableBytes() - initialBytes
			close(resumed)
			finished.Wait()
			require.Less(t, growthBytes, int64(budgetBytes))
			require.Zero(t, budget.GetUsedBytes())
		})
	}
}
