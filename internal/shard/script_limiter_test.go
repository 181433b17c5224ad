package shard

import (
	"fmt"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
)

// longScript increments its key after enough work to need the cpuScheduler. Its comments replace spaces.
const longScript = "EVAL for--[[]]index=1,(100000)do--[[]]end;return(redis.call('INCR',KEYS[1])) 1 "

func countScriptRuns(l *scriptLimiter) (runCount, waiterCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, runs := range l.bySHA {
		runCount, waiterCount = runCount+runs.runCount, waiterCount+len(runs.waiters)
	}
	return runCount, waiterCount
}

func waitForScriptRuns(t *testing.T, l *scriptLimiter, expectedRunCount, expectedWaiterCount int) {
	t.Helper()
	require.Eventually(t, func() bool {
		runCount, waiterCount := countScriptRuns(l)
		return runCount == expectedRunCount && waiterCount == expectedWaiterCount
	}, time.Minute, time.Millisecond)
}

// startLongScript returns a function that waits for the status.
func startLongScript(t *testing.T, s *Shard, key string, maxWait time.Duration, isOverloaded bool) (waitForStatus func() Status) {
	c, request, execute := prepareCommand(t, s, time.Now(), longScript+key)
	request.MaxWait, request.IsOverloaded = maxWait, func() bool { return isOverloaded }
	results := make(chan Result, 1)
	go func() { results <- execute(c, request) }()
	return func() Status {
		t.Helper()
		require.Eventually(t, func() bool { return len(results) > 0 }, time.Minute, time.Millisecond)
		return (<-results).Status
	}
}

// fillScriptLimit starts the limit of runs of longScript, which get no processor until resume.
func fillScriptLimit(t *testing.T) (s *Shard, runCount int, resume func()) {
	processorCount := runtime.GOMAXPROCS(2)
	t.Cleanup(func() { runtime.GOMAXPROCS(processorCount) })
	s = startConfiguredReplica(t, Config{ScriptTimeLimit: time.Hour}, func(machine OwnershipMachine) OwnershipMachine { return machine })
	for range countSharedProcessors() {
		s.cpuScheduler.acquire(false)
	}
	var runs []func() Status
	for index := range scriptRunsPerProcessor * countSharedProcessors() {
		runs = append(runs, startLongScript(t, s, fmt.Sprint("running", index), time.Hour, false))
	}
	resume = sync.OnceFunc(func() {
		for range countSharedProcessors() {
			s.cpuScheduler.release()
		}
		for _, waitForStatus := range runs {
			require.Equal(t, Executed, waitForStatus())
		}
	})
	t.Cleanup(func() {
		resume()
		require.Zero(t, s.scriptLimiter.scriptCount.Load())
	})
	waitForScriptRuns(t, &s.scriptLimiter, len(runs), 0)
	return s, len(runs), resume
}

func TestExcessRunOfAScriptIsRefusedOnlyUnderOverload(t *testing.T) {
	s, runCount, resume := fillScriptLimit(t)
	require.Equal(t, Overloaded, startLongScript(t, s, "refused", time.Millisecond, true)())
	waitForStatus := startLongScript(t, s, "late", time.Millisecond, false)
	waitForScriptRuns(t, &s.scriptLimiter, runCount+1, 0)
	resume()
	require.Equal(t, Executed, waitForStatus())
	requireReply(t, s, "INCR refused", ":1\r\n")
	requireReply(t, s, "INCR late", ":2\r\n")
}

func TestExcessRunOfAScriptDelaysNoOtherRequest(t *testing.T) {
	s, runCount, resume := fillScriptLimit(t)
	waitForStatus := startLongScript(t, s, "held", time.Hour, true)
	waitForScriptRuns(t, &s.scriptLimiter, runCount, 1)
	requireReply(t, s, "EVAL return(redis.call('INCR',KEYS[1])) 1 held", ":1\r\n")

	unlockTag := pauseRequest(s, true, "incr", "held")
	resume()
	waitForScriptRuns(t, &s.scriptLimiter, 0, 0)
	unlockTag()
	require.Equal(t, Executed, waitForStatus())
	requireReply(t, s, "INCR held", ":4\r\n")
}

func TestScriptWaiterOfAnIdleSlotPassesThoseOfABusySlot(t *testing.T) {
	var limiter scriptLimiter
	runs := limiter.addRun("sha")
	for !runs.isFull() {
		limiter.addRun("sha")
	}
	runCount, granted := runs.runCount, make(chan int, 4)
	for index, id := range []slot.ID{1, 1, 1, 2} {
		go func() {
			limiter.waitForRun("sha", id, time.Now().Add(time.Minute))
			granted <- index
		}()
		waitForScriptRuns(t, &limiter, runCount, index+1)
	}
	for _, expectedIndex := range []int{0, 3, 1, 2} {
		limiter.removeRun(runs)
		require.Equal(t, expectedIndex, <-granted)
	}
}
