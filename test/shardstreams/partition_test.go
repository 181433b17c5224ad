package shardstreams

import (
	"bufio"
	"errors"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/slotkv/slotkv/internal/shardclient/wire"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

func init() { simulator.UseRealTime(TestNodeClosesAStreamWhosePacketsAreLost) }

// A stream that outlived a partition would stay silent until the node's next retransmission.
func TestNodeClosesAStreamWhosePacketsAreLost(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	connection, err := (&net.Dialer{KeepAlive: -1}).Dial("tcp", cluster.GetSeed())
	require.NoError(t, err)
	defer connection.Close()
	_, err = connection.Write(wire.AppendUpgrade(nil, wire.RouterID{1}))
	require.NoError(t, err)
	reply, _ := bufio.NewReader(connection).ReadString('\n')
	require.Equal(t, "+OK\r\n", reply)

	socket, err := connection.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, socket.Control(func(descriptor uintptr) {
		dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		require.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
	}))
	_, err = connection.Write((&wire.Request{CallID: 1, Mode: wire.ModePing}).AppendFrame(nil))
	require.NoError(t, err)
	clustertest.WaitUntil(t, "the node closes the stream", func() error {
		clients, err := cluster.ConnectNode(cluster.GetSeed()).ClientList(t.Context()).Result()
		if strings.Contains(clients, " addr="+connection.LocalAddr().String()+" ") {
			return errors.New("it is still listed")
		}
		return err
	})
}
