package peerproxy

import (
	"fmt"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const dialer = "dialer:1"

// connectThroughProxy returns both ends of a connection from dialer to the advertised address.
func connectThroughProxy(t *testing.T) (network *Network, advertised string, dialed, accepted net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	advertised = fmt.Sprint("127.0.0.2:", listener.Addr().(*net.TCPAddr).Port)
	network, err = Listen(map[string]string{advertised: listener.Addr().String()})
	require.NoError(t, err)
	t.Cleanup(network.Close)

	dialed, err = net.Dial("tcp", advertised)
	require.NoError(t, err)
	t.Cleanup(func() { _ = dialed.Close() })
	request := fmt.Sprintf("GET / HTTP/1.1\r\nHost: peer\r\n%s: %s\r\n\r\n", transport.SenderHeader, dialer)
	sendText(t, dialed, request)
	accepted, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _ = accepted.Close() })
	requireText(t, accepted, request)
	return network, advertised, dialed, accepted
}

func sendText(t *testing.T, connection net.Conn, text string) {
	_, err := io.WriteString(connection, text)
	require.NoError(t, err)
}

func requireText(t *testing.T, connection net.Conn, expected string) {
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(time.Minute)))
	actual := make([]byte, len(expected))
	_, err := io.ReadFull(connection, actual)
	require.NoError(t, err)
	require.Equal(t, expected, string(actual))
}

func requireSilence(t *testing.T, connection net.Conn) {
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(50*time.Millisecond)))
	_, err := connection.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestBlockDelaysOneDirectionUntilEveryBlockEnds(t *testing.T) {
	network, advertised, dialed, accepted := connectThroughProxy(t)
	unblock := network.Block([]string{advertised}, []string{dialer})
	network.Block([]string{advertised}, []string{dialer})
	sendText(t, accepted, "delayed")
	sendText(t, dialed, "delivered")
	requireText(t, accepted, "delivered")
	unblock()
	requireSilence(t, dialed)
	network.Heal()
	requireText(t, dialed, "delayed")
}

func TestPartitionHidesACloseAndDisconnectDiscardsDelayedBytes(t *testing.T) {
	network, advertised, dialed, accepted := connectThroughProxy(t)
	network.Partition([]string{dialer}, []string{advertised})
	sendText(t, dialed, "lost")
	require.NoError(t, dialed.Close())
	requireSilence(t, accepted)
	network.Disconnect(dialer)
	network.Heal()
	require.NoError(t, accepted.SetReadDeadline(time.Now().Add(time.Minute)))
	received, _ := io.ReadAll(accepted)
	require.Empty(t, received)
}
