package transport

import (
	"io"
	"net"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

func init() { simulator.UseRealTime(TestReferencesAreActiveConnectionsWithThirdMachines) }

func TestReferencesAreActiveConnectionsWithThirdMachines(t *testing.T) {
	own, peer := netip.MustParseAddr("127.0.0.1"), netip.MustParseAddr("127.77.0.1")
	// Each accepted end has the remote address own.
	connect := func(host string, isActive bool) {
		listener, err := net.Listen("tcp", host+":0")
		require.NoError(t, err)
		defer listener.Close()
		dialed, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: own.AsSlice()}}).Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		accepted, err := listener.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
		if isActive {
			_, err = io.WriteString(dialed, "x")
			require.NoError(t, err)
		}
	}
	connect(own.String(), true)
	connect(peer.String(), true)
	connect("127.77.0.2", false)
	require.Empty(t, listQueueingDelays([]netip.Addr{own, peer}))
	connect("127.77.0.3", true)
	require.Len(t, listQueueingDelays([]netip.Addr{own, peer}), 1)
}
