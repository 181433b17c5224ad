package admin

import (
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// startSeed returns the address of a node that gives reply to each request of one connection.
func startSeed(t *testing.T, reply string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go answerConnection(listener, reply)
	return listener.Addr().String()
}

func answerConnection(listener net.Listener, reply string) {
	conn, err := listener.Accept()
	if err != nil {
		return
	}
	defer conn.Close()
	for requests := resp.NewReplyReader(conn); err == nil; {
		if _, err = requests.ReadRaw(); err == nil {
			_, err = conn.Write([]byte(reply))
		}
	}
}

func TestClientLeavesASeedThatReachesNoController(t *testing.T) {
	client := NewClient(startSeed(t, "-ERR "+transport.NoLeaderText+": context deadline exceeded\r\n"), startSeed(t, "$2\r\n{}\r\n"))
	defer client.Close()
	_, err := client.GetStatus(t.Context())
	require.NoError(t, err)

	client = NewClient(startSeed(t, "-ERR "+transport.NoLeaderText+": context deadline exceeded\r\n"))
	defer client.Close()
	_, err = client.GetStatus(t.Context())
	require.True(t, IsControllerUnreachable(err), err)
}

func TestClientLeavesASeedThatIsStarting(t *testing.T) {
	_, refusal := transport.NewEndpoint(transport.Config{}).CallLocal(t.Context(), api.RecoverControllers.Name(), nil)
	client := NewClient(startSeed(t, "-ERR "+refusal.Error()+"\r\n"), startSeed(t, "$2\r\n{}\r\n"))
	defer client.Close()
	_, err := CallSeed(t.Context(), client, api.RecoverControllers, api.Empty{})
	require.NoError(t, err)
}

func TestClientSendsNoRequestToAPausedSeed(t *testing.T) {
	pausedSeed, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer pausedSeed.Close()
	client := NewClient(pausedSeed.Addr().String(), startSeed(t, "$2\r\n{}\r\n"))
	defer client.Close()
	_, err = client.GetStatus(t.Context())
	require.NoError(t, err)
	connection, err := pausedSeed.Accept()
	require.NoError(t, err)
	defer connection.Close()
	received, err := io.ReadAll(connection)
	require.NoError(t, err)
	require.NotContains(t, string(received), "SLOTKV")
}

func TestClientReturnsToASlowSeedIfTheOthersAreDown(t *testing.T) {
	slowSeed, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer slowSeed.Close()
	go func() {
		if probe, err := slowSeed.Accept(); err == nil {
			defer probe.Close()
			answerConnection(slowSeed, "$2\r\n{}\r\n")
		}
	}()
	stoppedSeed, err := net.Listen("tcp", "127.0.0.2:0")
	require.NoError(t, err)
	require.NoError(t, stoppedSeed.Close())
	client := NewClient(slowSeed.Addr().String(), stoppedSeed.Addr().String())
	defer client.Close()
	_, err = client.GetStatus(t.Context())
	require.NoError(t, err)
}

func TestClientRepeatsARequestWhoseSeedHasClosedTheConnection(t *testing.T) {
	dyingSeed, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer dyingSeed.Close()
	go func() {
		if connection, err := dyingSeed.Accept(); err == nil {
			defer connection.Close()
			requests := resp.NewReplyReader(connection)
			_, _ = requests.ReadRaw()
			_, _ = connection.Write([]byte("+PONG\r\n"))
			_, _ = requests.ReadRaw()
		}
	}()
	client := NewClient(dyingSeed.Addr().String(), startSeed(t, "$2\r\n{}\r\n"))
	defer client.Close()
	_, err = client.GetStatus(t.Context())
	require.NoError(t, err)
}
