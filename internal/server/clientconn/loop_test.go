package clientconn

import (
	"bytes"
	"crypto/rand"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// handlerFunc is a Handler that releases its connection once handle has had every event.
type handlerFunc struct {
	conn   *Conn
	handle func()
}

func (h handlerFunc) HandleWake() { h.HandleReady() }

func (h handlerFunc) HandleReady() {
	for isReleased := false; !isReleased; isReleased = h.conn.TryRelease() {
		h.conn.TakeEvent(EventWoken)
		h.conn.CollectReadiness()
		h.handle()
	}
}

func startTestLoop(t *testing.T) *Loop {
	loop, err := StartLoop()
	require.NoError(t, err)
	t.Cleanup(loop.Close)
	return loop
}

func TestLoopCarriesOutgoingTLSBeyondTheSocketBuffers(t *testing.T) {
	const connectionCount, byteCount = 8, 4 << 20
	server, loop := startEchoServer(t, defaultMemoryBytes), startTestLoop(t)
	var finished sync.WaitGroup
	for range connectionCount {
		dialed := NewDialedConn(server.dialTCP(), server.clientTLS)
		requireEcho(t, dialed, "handshake")
		c, sent, received, buffer := new(Conn), make([]byte, byteCount), []byte(nil), make([]byte, InputBufferBytes)
		rand.Read(sent)
		require.NoError(t, c.OpenOutgoing(dialed))
		unsent, finish := sent, sync.OnceFunc(finished.Done)
		c.Handler = handlerFunc{c, func() {
			for err := c.TrySendUnsent(); assert.NoError(t, err) && len(unsent) > 0 && !c.HasUnsent(); unsent = unsent[byteCount/8:] {
				_, err = c.Stream.Write(unsent[:byteCount/8])
			}
			for c.Stream.HasUnreadInput() && len(received) < byteCount {
				count, err := c.Stream.Read(buffer)
				if received = append(received, buffer[:count]...); err != nil && !errors.Is(err, ErrWouldBlock) {
					assert.NoError(t, err)
					received = sent
				}
			}
			if len(received) >= byteCount {
				assert.True(t, bytes.Equal(sent, received), "the echo differs")
				finish()
			}
		}}
		finished.Add(1)
		require.NoError(t, loop.Add(c))
		loop.Requeue(c)
	}
	finished.Wait()
}

func TestLoopLosesNoWakeupFromOtherGoroutines(t *testing.T) {
	loop := startTestLoop(t)
	var wakers sync.WaitGroup
	for index := range 16 {
		c, handled := new(Conn), make(chan struct{}, 1)
		var isDue atomic.Bool
		c.Handler = handlerFunc{c, func() {
			if isDue.Swap(false) {
				handled <- struct{}{}
			}
		}}
		wakers.Go(func() {
			for range 2000 {
				isDue.Store(true)
				[]func(*Conn){loop.WakeSoon, loop.WakeAfterInput}[index%2](c)
				select {
				case <-handled:
				case <-time.After(testTimeout):
					t.Error("a wakeup was lost")
					return
				}
			}
		})
	}
	wakers.Wait()
}

func TestArrivalIncludesTheWaitInTheKernel(t *testing.T) {
	const delay = 300 * time.Millisecond
	loop := startTestLoop(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	c := new(Conn)
	require.NoError(t, c.OpenOutgoing(NewDialedConn(accepted, nil)))
	defer c.Close()
	time.Sleep(delay)
	before := time.Now()
	_, err = client.Write([]byte("PING"))
	require.NoError(t, err)
	after := time.Now()
	time.Sleep(delay)
	require.WithinRange(t, loop.EstimateArrival(c, time.Now()), before.Add(-delay/2), after.Add(delay/2))
}

func TestHandshakesGetTheTimeThatRequestsLeave(t *testing.T) {
	const step = 200 * time.Microsecond
	for utilization, expectedGap := range map[float64]time.Duration{0: 0, 0.25: step, 0.5: 9 * step, 1: 9 * step} {
		start := time.Unix(1, 0)
		share := handshakeShare{sampledAt: start, getBusyDuration: func() time.Duration { return time.Duration(utilization * float64(time.Second)) }}
		require.InDelta(t, expectedGap, share.computeGap(step, start.Add(time.Second)), 10, "utilization %v", utilization)
		require.LessOrEqual(t, share.computeGap(time.Second, start.Add(time.Second)), maxHandshakeGap)
	}
}
