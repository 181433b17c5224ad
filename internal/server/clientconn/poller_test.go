package clientconn

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestInputDuringTheLastPacedPollIsAnnounced(t *testing.T) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK, 0)
	require.NoError(t, err)
	defer func() { _, _ = unix.Close(descriptors[0]), unix.Close(descriptors[1]) }()
	poller, err := NewPoller()
	require.NoError(t, err)
	defer poller.Close()
	conn := &Conn{Descriptor: descriptors[0]}
	conn.state.Store(EventOwned)
	delays, announced := []time.Duration{0, time.Millisecond, 0}, make(chan struct{})
	go poller.RunPaced(func() (delay time.Duration) {
		poller.Poll()
		switch isReady := conn.TakeEvent(eventReady); len(delays) {
		case 3:
			assert.NoError(t, poller.Add(conn))
		case 1:
			_, err := unix.Write(descriptors[1], []byte{0})
			assert.NoError(t, err)
		case 0:
			if isReady {
				close(announced)
			}
			return 0
		}
		delay, delays = delays[0], delays[1:]
		return delay
	})
	select {
	case <-announced:
	case <-time.After(10 * time.Second):
		t.Fatal("the input was not announced")
	}
}
