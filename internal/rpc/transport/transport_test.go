package transport_test

import (
	"context"
	"errors"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/rpc/transport/transporttest"
)

const doubleMethod = transport.Method[int, int]("test.double")

func doubleNumber(_ context.Context, number int) (int, error) {
	if number < 0 {
		return 0, errors.New("number is negative")
	}
	return 2 * number, nil
}

func TestCallLeaderFollowsHintPastClosedReplica(t *testing.T) {
	client, closed, follower, leader := transporttest.StartEndpoint(t), transporttest.StartEndpoint(t), transporttest.StartEndpoint(t), transporttest.StartEndpoint(t)
	require.NoError(t, closed.Close())
	doubleMethod.Handle(leader, doubleNumber)
	doubleMethod.Handle(follower, func(context.Context, int) (int, error) { return 0, transport.NewNotLeaderError(leader.GetAddress()) })
	group := client.NewGroup([]string{closed.GetAddress(), follower.GetAddress()})

	doubled, err := doubleMethod.CallLeader(t.Context(), group, 21)
	require.NoError(t, err)
	require.Equal(t, 42, doubled)
	_, err = doubleMethod.CallLeader(t.Context(), group, -1)
	require.EqualError(t, err, "number is negative")
}

func TestPeerOfAnotherClusterIsRefused(t *testing.T) {
	client, server := transporttest.StartEndpoint(t), transporttest.StartEndpoint(t)
	doubleMethod.Handle(server, doubleNumber)
	server.HandleStream("test", func(net.Conn, string) {})
	client.SetClusterID("first")
	server.SetClusterID("second")

	_, err := doubleMethod.Call(t.Context(), client, server.GetAddress(), 1)
	require.True(t, transport.HasCode(err, transport.CodeWrongCluster), err)
	_, err = client.DialStream(t.Context(), server.GetAddress(), "test")
	require.True(t, transport.HasCode(err, transport.CodeWrongCluster), err)
}

func TestStreamDeliversBytesSentWithTheHandshake(t *testing.T) {
	client, server := transporttest.StartEndpoint(t), transporttest.StartEndpoint(t)
	server.HandleStream("raft/shard-0", func(connection net.Conn, sender string) { _, _ = io.WriteString(connection, sender) })

	connection, err := client.DialStream(t.Context(), server.GetAddress(), "raft/shard-0")
	require.NoError(t, err)
	defer connection.Close()
	received, err := io.ReadAll(connection)
	require.NoError(t, err)
	require.Equal(t, client.GetAddress(), string(received))
}

func TestCallLeaderIgnoresAMinorityOfAnotherCluster(t *testing.T) {
	caller, leader := transporttest.StartEndpoint(t), transporttest.StartEndpoint(t)
	first, second := transporttest.StartEndpoint(t), transporttest.StartEndpoint(t)
	caller.SetClusterID("own")
	first.SetClusterID("other")
	second.SetClusterID("other")
	method := transport.Method[int, int]("test.double")
	method.Handle(leader, doubleNumber)

	result, err := method.CallLeader(t.Context(), caller.NewGroup([]string{first.GetAddress(), leader.GetAddress()}), 2)
	require.NoError(t, err)
	require.Equal(t, 4, result)
	_, err = method.CallLeader(t.Context(), caller.NewGroup([]string{first.GetAddress(), second.GetAddress(), leader.GetAddress()}), 2)
	require.True(t, transport.HasCode(err, transport.CodeWrongCluster), err)
}
