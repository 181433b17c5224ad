package transport_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/rpc/transport/transporttest"
	"github.com/slotkv/slotkv/internal/tools/peerproxy"
)

func startFollower(t *testing.T, leaderAddress string) *transport.Endpoint {
	follower := transporttest.StartEndpoint(t)
	doubleMethod.Handle(follower, func(context.Context, int) (int, error) { return 0, transport.NewNotLeaderError(leaderAddress) })
	return follower
}

// startProxiedEndpoint returns a network with one proxy, and an endpoint that advertises that proxy.
func startProxiedEndpoint(t *testing.T) (*peerproxy.Network, *transport.Endpoint) {
	proxyListener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	endpoint := transport.NewEndpoint(transport.Config{Address: proxyListener.Addr().String()})
	go func() { _ = endpoint.Serve(listener) }()
	t.Cleanup(func() { endpoint.Close() })
	network := peerproxy.New()
	t.Cleanup(network.Close)
	network.Serve(proxyListener, listener.Addr().String())
	return network, endpoint
}

func TestCallLeaderIsRelayedAroundFailedLink(t *testing.T) {
	for _, direction := range []string{"requests", "responses"} {
		t.Run(direction, func(t *testing.T) {
			network, leader := startProxiedEndpoint(t)
			client, leaderAddress := transporttest.StartEndpoint(t), leader.GetAddress()
			doubleMethod.Handle(leader, doubleNumber)
			senders, receivers := []string{client.GetAddress()}, []string{leaderAddress}
			if direction == "responses" {
				senders, receivers = receivers, senders
			}
			network.Block(senders, receivers)
			group := client.NewGroup([]string{leaderAddress, startFollower(t, leaderAddress).GetAddress()})

			doubled, err := doubleMethod.CallLeader(t.Context(), group, 21)
			require.NoError(t, err)
			require.Equal(t, 42, doubled)
			_, err = doubleMethod.CallLeader(t.Context(), group, -1)
			require.EqualError(t, err, "number is negative")
		})
	}
}

// distantListener delays each write of its connections by more than the timeout of a ping.
type distantListener struct{ net.Listener }

type distantConnection struct{ net.Conn }

func (l distantListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return distantConnection{connection}, err
}

func (c distantConnection) Write(data []byte) (int, error) {
	time.Sleep(150 * time.Millisecond)
	return c.Conn.Write(data)
}

func TestCallLeaderReachesReplicasThatMissEveryPing(t *testing.T) {
	var addresses []string
	for index := range 3 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		addresses = append([]string{listener.Addr().String()}, addresses...)
		endpoint, leaderAddress := transport.NewEndpoint(transport.Config{Address: addresses[0]}), addresses[index]
		doubleMethod.Handle(endpoint, func(ctx context.Context, number int) (int, error) {
			if index > 0 {
				return 0, transport.NewNotLeaderError(leaderAddress)
			}
			return doubleNumber(ctx, number)
		})
		go func() { _ = endpoint.Serve(distantListener{listener}) }()
		t.Cleanup(func() { endpoint.Close() })
	}
	doubled, err := doubleMethod.CallLeader(t.Context(), transporttest.StartEndpoint(t).NewGroup(addresses), 21)
	require.NoError(t, err)
	require.Equal(t, 42, doubled)
}

func TestDirectCallIsNotRelayed(t *testing.T) {
	client, leader := transporttest.StartEndpoint(t), transporttest.StartEndpoint(t)
	doubleMethod.Handle(leader, doubleNumber)

	_, err := doubleMethod.Call(t.Context(), client, startFollower(t, leader.GetAddress()).GetAddress(), 1)
	require.True(t, transport.HasCode(err, transport.CodeNotLeader), err)
}

func TestRelayForwardsOnlyOnce(t *testing.T) {
	client, first, second := transporttest.StartEndpoint(t), transporttest.StartEndpoint(t), transporttest.StartEndpoint(t)
	var callCount atomic.Int32
	for follower, leader := range map[*transport.Endpoint]*transport.Endpoint{first: second, second: first} {
		doubleMethod.Handle(follower, func(context.Context, int) (int, error) {
			callCount.Add(1)
			return 0, transport.NewNotLeaderError(leader.GetAddress())
		})
	}

	_, err := doubleMethod.CallRoute(t.Context(), client, transport.Route{Address: first.GetAddress(), IsRelayed: true}, 1)
	require.True(t, transport.HasCode(err, transport.CodeNotLeader), err)
	require.EqualValues(t, 2, callCount.Load())
}
