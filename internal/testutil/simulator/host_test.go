package simulator

import (
	"io"
	"net"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func startOnHost(host *Host, main func()) *Program {
	program := world.StartProgram(nil, func() int { main(); return 0 })
	host.AddProgram(program)
	return program
}

// startComputing counts the milliseconds that a new process computes on goroutineCount goroutines.
func startComputing(host *Host, goroutineCount int) (millis *int, program *Program) {
	millis = new(int)
	return millis, startOnHost(host, func() {
		var workers sync.WaitGroup
		for range goroutineCount {
			workers.Go(func() {
				for ; ; *millis++ {
					world.Compute(time.Millisecond)
				}
			})
		}
		workers.Wait()
	})
}

func TestProcessesShareTheCoresEqually(t *testing.T) {
	host := requireWorld(t).NewHost(Hardware{Cores: 1})
	single, program := startComputing(host, 1)
	parallel, _ := startComputing(host, 16)
	time.Sleep(time.Second)
	require.InDeltaSlice(t, []int{500, 500}, []int{*single, *parallel}, 20)

	host.Cores, *single, *parallel = 4, 0, 0
	time.Sleep(time.Second)
	require.InDeltaSlice(t, []int{1000, 3000}, []int{*single, *parallel}, 100, "a goroutine uses at most one core")

	program.SendSignal(syscall.SIGKILL)
	host.Cores, *parallel = 1, 0
	time.Sleep(time.Second)
	require.InDelta(t, 1000, *parallel, 20)
}

func TestKernelStatisticsShowEachKindOfSlowness(t *testing.T) {
	w := requireWorld(t)
	const seconds = 20
	for name, c := range map[string]struct {
		hardware               Hardware
		busy, stolen, pressure float64
	}{
		"hypervisor": {Hardware{Cores: 1, StolenShare: 0.6}, 0.4, 0.6, 0},
		"neighbor":   {Hardware{Cores: 1, NeighborShare: 0.6}, 1, 0, 0.6},
		"quota":      {Hardware{Cores: 1, QuotaCores: 0.4}, 0.4, 0, 0.6},
	} {
		host := w.NewHost(c.hardware)
		millis, program := startComputing(host, 2)
		<-startOnHost(host, func() {
			time.Sleep(seconds * time.Second)
			kernel, err := procfs.NewDefaultFS()
			assert.NoError(t, err)
			stat, err := kernel.Stat()
			assert.NoError(t, err)
			pressure, err := kernel.PSIStatsForResource("cpu")
			assert.NoError(t, err)
			assert.InDeltaSlice(t, []float64{0.4, c.busy, c.stolen, c.pressure}, []float64{
				float64(*millis) / 1e3 / seconds, stat.CPU[0].User / seconds, stat.CPU[0].Steal / seconds, float64(pressure.Some.Total) / 1e6 / seconds,
			}, 0.04, name)
		}).Exited
		program.SendSignal(syscall.SIGKILL)
	}
}

func TestProcessSeesItsCoresAndCPUTime(t *testing.T) {
	<-startOnHost(requireWorld(t).NewHost(Hardware{Cores: 11}), func() {
		world.Compute(time.Second)
		var usage syscall.Rusage
		var cores unix.CPUSet
		assert.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		assert.NoError(t, unix.SchedGetaffinity(0, &cores))
		assert.Equal(t, []int{1e9, 11, 11}, []int{int(usage.Utime.Nano()), cores.Count(), runtime.NumCPU()})
	}).Exited
}

func TestBurstsDelayTimers(t *testing.T) {
	host := requireWorld(t).NewHost(Hardware{Cores: 8})
	measureLateness := func() (maxLateness time.Duration) {
		<-startOnHost(host, func() {
			for range 200 {
				startedAt := time.Now()
				time.Sleep(10 * time.Millisecond)
				maxLateness = max(maxLateness, time.Since(startedAt)-10*time.Millisecond)
			}
		}).Exited
		return maxLateness
	}
	require.Less(t, measureLateness(), time.Millisecond)
	host.StolenShare, host.BurstDuration = 0.5, 50*time.Millisecond
	require.InDelta(t, 75, measureLateness().Milliseconds(), 25)
}

func TestConnectionsShareTheLinkAndItsQueue(t *testing.T) {
	const address, linkBytes = "127.0.0.1:7000", 1 << 20
	host := requireWorld(t).NewHost(Hardware{LinkBytesPerSecond: linkBytes, LinkDelay: 5 * time.Millisecond, LinkQueue: 200 * time.Millisecond})
	// The process answers "e" with an echo, and "s" with a stream.
	startOnHost(host, func() {
		listener, err := net.Listen("tcp", address)
		for request := make([]byte, 1); err == nil; {
			var accepted net.Conn
			accepted, err = listener.Accept()
			if _, _ = accepted.Read(request); request[0] == 'e' {
				go io.Copy(accepted, accepted) //nolint:errcheck // The test ends it.
			} else {
				go accepted.Write(make([]byte, 16*linkBytes)) //nolint:errcheck // The test ends it.
			}
		}
	})
	time.Sleep(time.Millisecond)
	connect := func(request string) net.Conn {
		conn, err := net.Dial("tcp", address)
		require.NoError(t, err)
		_, err = io.WriteString(conn, request)
		require.NoError(t, err)
		time.Sleep(20 * time.Millisecond)
		return conn
	}
	echo := connect("e")
	measureRoundTrip := func() (millis int64) {
		startedAt := time.Now()
		_, err := echo.Write([]byte{0})
		require.NoError(t, err)
		_, err = echo.Read([]byte{0})
		require.NoError(t, err)
		return time.Since(startedAt).Milliseconds()
	}
	require.EqualValues(t, 10, measureRoundTrip())

	var byteCounts [2]int
	for index := range byteCounts {
		stream := connect("s")
		go func() {
			for buffer, count, err := make([]byte, 64<<10), 0, error(nil); err == nil; byteCounts[index] += count {
				count, err = stream.Read(buffer)
			}
		}()
	}
	time.Sleep(time.Second)
	sentBefore, _ := host.ReadLinkCounters()
	byteCounts = [2]int{}
	time.Sleep(2 * time.Second)
	sentAfter, _ := host.ReadLinkCounters()
	require.InEpsilonSlice(t, []int{linkBytes, linkBytes}, byteCounts[:], 0.08)
	require.InEpsilon(t, 2*linkBytes, sentAfter.ByteCount-sentBefore.ByteCount, 0.02)
	require.InDelta(t, 230, measureRoundTrip(), 20)

	host.LinkBytesPerSecond = 0
	time.Sleep(time.Second)
	require.EqualValues(t, 10, measureRoundTrip())
	host.IsDisconnected = true
	time.AfterFunc(time.Second, func() { host.IsDisconnected = false })
	require.InDelta(t, 1020, measureRoundTrip(), 20)
	<-startOnHost(host, func() {
		kernel, err := procfs.NewDefaultFS()
		assert.NoError(t, err)
		devices, err := kernel.NetDev()
		assert.NoError(t, err)
		assert.InEpsilon(t, 32*linkBytes, devices.Total().TxBytes, 0.06)
	}).Exited
}
