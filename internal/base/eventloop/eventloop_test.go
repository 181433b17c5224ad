package eventloop

import (
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func newTestWaiter(t *testing.T) (_ *Waiter, source int) {
	source, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	require.NoError(t, err)
	t.Cleanup(func() { _ = unix.Close(source) })
	waiter, err := NewWaiter(source)
	require.NoError(t, err)
	return waiter, source
}

func TestWaiterLosesNoEvent(t *testing.T) {
	waiter, source := newTestWaiter(t)
	defer waiter.Close()
	for index := range 3000 {
		go func() { _, _ = unix.Write(source, []byte{1, 0, 0, 0, 0, 0, 0, 0}) }()
		switch index % 3 {
		case 1:
			require.True(t, waiter.Yield())
		case 2:
			require.True(t, waiter.Sleep(time.Microsecond))
		}
		require.True(t, waiter.WaitForEvent())
		_, err := unix.Read(source, make([]byte, 8))
		require.NoError(t, err, "wait %d returned without an event", index)
	}
}

func TestSleepIgnoresEvents(t *testing.T) {
	waiter, source := newTestWaiter(t)
	defer waiter.Close()
	_, err := unix.Write(source, []byte{1, 0, 0, 0, 0, 0, 0, 0})
	require.NoError(t, err)
	for range 3 {
		start := time.Now()
		require.True(t, waiter.Sleep(5*time.Millisecond))
		require.GreaterOrEqual(t, time.Since(start), 5*time.Millisecond)
	}
}

func TestCloseEndsAWait(t *testing.T) {
	waiter, _ := newTestWaiter(t)
	time.AfterFunc(time.Millisecond, waiter.Close)
	require.False(t, waiter.WaitForEvent())
	require.False(t, waiter.Yield())
}

func TestRoundIntervalIsZeroWithIdleCores(t *testing.T) {
	require.Zero(t, computeInterval(0))
	require.Zero(t, computeInterval(lowUtilization))
	require.InDelta(t, MaxRoundInterval/2, computeInterval((lowUtilization+highUtilization)/2), 1)
	require.Equal(t, MaxRoundInterval, computeInterval(1))
}

func TestProcessorTimeIsRead(t *testing.T) {
	current := readProcessorTime()
	require.Positive(t, current.idle)
	require.Greater(t, current.total, current.idle)
}

func TestNiceTimeIsIdleUnlessTheProcessIsNiced(t *testing.T) {
	cores := map[int64]procfs.CPUStat{0: {User: 10, Nice: 70, System: 10, Idle: 10}, 1: {User: 50, Idle: 50}}
	var allowed unix.CPUSet
	allowed.Set(0)
	require.Equal(t, processorTime{idle: 80, total: 100}, sumProcessorTime(cores, &allowed, false))
	require.Equal(t, processorTime{idle: 10, total: 100}, sumProcessorTime(cores, &allowed, true))
}
