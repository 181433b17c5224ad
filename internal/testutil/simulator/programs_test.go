package simulator

import (
	"errors"
	"io"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/tools/chaos/faulthook"
)

func TestMain(m *testing.M) { RunTests(m) }

func requireWorld(t *testing.T) *World {
	if !IsActive() {
		t.Skip("it needs the patched runtime")
	}
	return GetWorld()
}

func TestCollectionSwitchesNoGoroutine(t *testing.T) {
	requireWorld(t)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	var buffer []byte
	var workers sync.WaitGroup
	for worker := range byte(4) {
		workers.Go(func() {
			buffer = []byte{worker}
			for range 200 {
				next := make([]byte, 1<<20)
				assert.Equal(t, worker, buffer[0])
				next[0], buffer = worker, next
			}
		})
	}
	workers.Wait()
	runtime.ReadMemStats(&after)
	require.Greater(t, after.NumGC, before.NumGC)
}

func TestProgramGetsSignals(t *testing.T) {
	tickCount := 0
	program := requireWorld(t).StartProgram(nil, func() int {
		signals := make(chan os.Signal, 1)
		for signal.Notify(signals, syscall.SIGTERM); len(signals) == 0; time.Sleep(time.Second) {
			tickCount++
		}
		return 3
	})
	time.Sleep(2500 * time.Millisecond)
	require.NoError(t, syscall.Kill(program.PID, syscall.SIGSTOP))
	require.NoError(t, syscall.Kill(program.PID, syscall.SIGTERM))
	time.Sleep(time.Minute)
	require.True(t, program.IsRunning())
	require.NoError(t, syscall.Kill(program.PID, syscall.SIGCONT))
	<-program.Exited
	require.Equal(t, []int{3, 3}, []int{tickCount, program.ExitCode})
	require.ErrorIs(t, syscall.Kill(program.PID, 0), syscall.ESRCH)
}

func TestKillReleasesLocksAndDeliversSentData(t *testing.T) {
	const address = "127.0.0.1:7000"
	lockPath := filepath.Join(t.TempDir(), "lock")
	program := requireWorld(t).StartProgram([]string{"GREETING=hello"}, func() int {
		assert.NoError(t, flock.New(lockPath).Lock())
		listener, err := net.Listen("tcp", address)
		assert.NoError(t, err)
		accepted, err := listener.Accept()
		assert.NoError(t, err)
		_, err = io.WriteString(accepted, os.Getenv("GREETING"))
		assert.NoError(t, err)
		select {}
	})
	time.Sleep(time.Second)
	conn, err := net.Dial("tcp", address)
	require.NoError(t, err)
	_, err = net.Listen("tcp", address)
	require.ErrorIs(t, err, syscall.EADDRINUSE)
	time.Sleep(programNetworkLatency / 4)
	program.SendSignal(syscall.SIGKILL)

	received, err := io.ReadAll(conn)
	require.NoError(t, err)
	require.Equal(t, "hello", string(received))
	require.Empty(t, os.Getenv("GREETING"))
	isLocked, err := flock.New(lockPath).TryLock()
	require.True(t, isLocked, err)
	_, err = net.Dial("tcp", address)
	require.ErrorIs(t, err, syscall.ECONNREFUSED)
}

func TestExecRestartsTheProgram(t *testing.T) {
	startCount := 0
	program := requireWorld(t).StartProgram(nil, func() int {
		if startCount++; startCount == 1 {
			t.Errorf("Exec has returned %v", syscall.Exec("", nil, nil))
		}
		os.Exit(startCount)
		return 0
	})
	<-program.Exited
	require.Equal(t, 2, program.ExitCode)
}

func TestCloseWithUnreadDataResetsTheConnection(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	_, err = io.WriteString(conn, "ab")
	require.NoError(t, err)
	_, err = accepted.Read(make([]byte, 1))
	require.NoError(t, errors.Join(err, accepted.Close()))
	_, err = io.ReadAll(conn)
	require.ErrorIs(t, err, syscall.ECONNRESET)
}

func TestClockJumpsInOneProgram(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, faulthook.ShiftClock(directory, 7*time.Millisecond))
	measureOffset := func() int {
		time.Sleep(time.Second)
		return int(clock.ToWallTime(time.UnixMilli(0)).UnixMilli())
	}
	program := requireWorld(t).StartProgram([]string{faulthook.DirectoryVariable + "=" + directory}, measureOffset)
	require.Zero(t, measureOffset())
	<-program.Exited
	require.Equal(t, 7, program.ExitCode)
}
