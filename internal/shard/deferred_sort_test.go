package shard

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/command"
)

func TestFirstOrderedReadSortsWithoutTheLockOfItsTag(t *testing.T) {
	for name, line := range map[string]string{
		"command":        "HSCAN {t}hash 0",
		"script":         "EVAL return(redis.call('HSCAN',KEYS[1],0)) 1 {t}hash",
		"protected call": "EVAL return(redis.pcall('HSCAN',KEYS[1],0)) 1 {t}hash",
		"after a write":  "EVAL return{redis.call('INCR','{t}n'),redis.pcall('HSCAN',KEYS[1],0),redis.pcall('DECR','{t}n')} 1 {t}hash",
	} {
		t.Run(name, func(t *testing.T) { requireSortCount(t, line, 0, 1) })
	}
}

func TestRequestSortsUnderItsLocksOnlyAfterFarMoreWorkThanTheSort(t *testing.T) {
	const line = "EVAL return(redis.call('HSCAN',KEYS[1],0)) 1 {t}hash"
	requireSortCount(t, line, 5*longWorkReports, 1)
	requireSortCount(t, line, 100*longWorkReports, 0)
}

// requireSortCount counts the deferred sorts of readLine, each run of which follows reportCount reports of progress.
func requireSortCount(t *testing.T, readLine string, reportCount, expectedCount int) {
	s := startSingleReplica(t)
	for batch := range 80 {
		var line strings.Builder
		for index := range 1000 {
			fmt.Fprintf(&line, " %d:%d 1", batch, index)
		}
		requireReply(t, s, "HSET {t}hash"+line.String(), ":1000\r\n")
	}
	require.Eventually(t, func() bool { return s.store.GetAppliedIndex() >= s.GetReplica().GetStatus().CommitIndex }, time.Minute, time.Millisecond)
	c, request, _ := prepareCommand(t, s, time.Now(), readLine)
	run, sortCount := request.Run, 0
	request.HasProgress = new(atomic.Bool)
	request.Run = func(c *command.Context) error {
		x := c.Host.(*execution)
		x.slices.reportCount += reportCount
		defer func() {
			if sortRecords := x.deferredSort; sortRecords != nil {
				x.deferredSort = func() {
					sortCount++
					requireReply(t, s, "INCR {t}wallet", ":1\r\n")
					request.HasProgress.Store(false)
					require.Eventually(t, request.HasProgress.Load, time.Minute, time.Millisecond, "the sort reports progress")
					sortRecords()
				}
			}
		}()
		return run(c)
	}
	result := s.Execute(c, request)
	require.Equal(t, Executed, result.Status)
	require.NoError(t, result.Err)
	require.Equal(t, expectedCount, sortCount)
	requireReply(t, s, readLine, string(c.Reply.Bytes()))
}
