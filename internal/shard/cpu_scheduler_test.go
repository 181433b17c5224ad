package shard

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/raft/replica/replicatest"
)

func TestSchedulerSparesAProcessorAndPrefersShortWork(t *testing.T) {
	var scheduler cpuScheduler
	for range max(runtime.GOMAXPROCS(0)-1, 1) {
		scheduler.acquire(true)
	}
	grants := make(chan bool)
	for index, isLongWork := range []bool{true, false} {
		go func() {
			scheduler.acquire(isLongWork)
			grants <- isLongWork
		}()
		replicatest.WaitUntil(t, "the transaction waits", func() bool { return int(scheduler.waiterCount.Load()) == index+1 })
	}
	scheduler.release()
	require.False(t, <-grants)
	scheduler.release()
	require.True(t, <-grants)
}

func TestShortWorkDoesNotStarveLongWork(t *testing.T) {
	var scheduler cpuScheduler
	for range max(runtime.GOMAXPROCS(0)-1, 1) {
		scheduler.acquire(true)
	}
	grants, expected := make(chan bool), []bool{false, false, false, true, false, false, false, true, false}
	for _, isLongWork := range expected {
		go func() {
			scheduler.acquire(isLongWork)
			grants <- isLongWork
		}()
	}
	replicatest.WaitUntil(t, "the transactions wait", func() bool { return int(scheduler.waiterCount.Load()) == len(expected) })
	for _, isLongWork := range expected {
		scheduler.release()
		require.Equal(t, isLongWork, <-grants)
	}
}
