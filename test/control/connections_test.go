package control

import (
	"context"
	"crypto/tls"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

const sleepMethod = transport.Method[time.Duration, api.Empty]("test.sleep")

// peerServer is an endpoint with TLS that counts its connections.
type peerServer struct {
	net.Listener
	endpoint    *transport.Endpoint
	address     string
	directory   string
	credentials auth.ServerCredentials
	acceptCount atomic.Int64
}

func (s *peerServer) Accept() (net.Conn, error) {
	defer s.acceptCount.Add(1)
	return s.Listener.Accept()
}

func startPeerServer(t *testing.T) *peerServer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	s := &peerServer{Listener: listener, address: listener.Addr().String(), directory: t.TempDir()}
	s.credentials = s.issueCredentials(t)
	s.endpoint = transport.NewEndpoint(transport.Config{Address: s.address, TLS: s.credentials.PeerTLS, MaxConnections: 1000})
	t.Cleanup(func() { s.endpoint.Close() })
	sleepMethod.Handle(s.endpoint, func(_ context.Context, duration time.Duration) (api.Empty, error) {
		time.Sleep(duration)
		return api.Empty{}, nil
	})
	s.endpoint.HandleStream("empty", func(net.Conn, string) {})
	go func() { _ = s.endpoint.Serve(s) }()
	return s
}

func (s *peerServer) issueCredentials(t *testing.T) auth.ServerCredentials {
	require.NoError(t, auth.IssueCertificates(s.directory, []string{"127.0.0.1"}, time.Hour))
	credentials, err := auth.ServerOptions{TLSDirectory: auth.GetHostDirectory(s.directory, "127.0.0.1")}.Load()
	require.NoError(t, err)
	return credentials
}

func (s *peerServer) newClient(t *testing.T, hasPriority bool) *transport.Endpoint {
	client := transport.NewEndpoint(transport.Config{TLS: s.issueCredentials(t).PeerTLS, HasPriority: hasPriority})
	t.Cleanup(func() { client.Close() })
	return client
}

func TestCallsThatTimeOutCauseFewConnections(t *testing.T) {
	requireVirtualTime(t)
	// A late answer keeps its connection. Without any answer, the dials share a budget.
	for delay, maxConnectionCount := range map[time.Duration]int64{150 * time.Millisecond: 2, time.Minute: 24} {
		server := startPeerServer(t)
		client := server.newClient(t, false)
		for range 100 {
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			_, err := sleepMethod.Call(ctx, client, server.address, delay)
			cancel()
			require.ErrorIs(t, err, context.DeadlineExceeded)
		}
		require.LessOrEqual(t, server.acceptCount.Load(), maxConnectionCount, "delay %v", delay)
	}
}

func TestHandlerEndsAtTheTimeoutOfItsCaller(t *testing.T) {
	requireVirtualTime(t)
	server, handlerEnded := startPeerServer(t), make(chan time.Time, 1)
	sleepMethod.Handle(server.endpoint, func(ctx context.Context, _ time.Duration) (api.Empty, error) {
		<-ctx.Done()
		handlerEnded <- time.Now()
		return api.Empty{}, ctx.Err()
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := sleepMethod.Call(ctx, server.newClient(t, false), server.address, 0)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.WithinDuration(t, time.Now(), <-handlerEnded, 50*time.Millisecond)
}

func TestHandshakeOfAControllerPassesThoseOfNodes(t *testing.T) {
	requireVirtualTime(t)
	const nodeCount = 200
	server := startPeerServer(t)
	node, controller := server.newClient(t, false), server.newClient(t, true)
	var dials sync.WaitGroup
	var connectedCount atomic.Int64
	for range nodeCount {
		dials.Go(func() {
			if connection, err := node.DialStream(t.Context(), server.address, "empty"); err == nil {
				connectedCount.Add(1)
				connection.Close()
			}
		})
	}
	time.Sleep(10 * time.Millisecond)
	require.True(t, controller.Ping(t.Context(), server.address))
	require.Less(t, connectedCount.Load(), int64(nodeCount/4))
	require.True(t, server.endpoint.HasHandshakeBacklog())
	dials.Wait()
	require.EqualValues(t, nodeCount, connectedCount.Load())
}

func TestTLSSessionResumesUntilItsAuthorityIsRemoved(t *testing.T) {
	server := startPeerServer(t)
	// Only the server may refuse here, so the client accepts any certificate.
	config, err := server.issueCredentials(t).PeerTLS.GetConfigForClient(nil)
	require.NoError(t, err)
	config.InsecureSkipVerify = true
	client := transport.NewEndpoint(transport.Config{TLS: config})
	defer client.Close()
	for _, isResumed := range []bool{false, true} {
		connection, err := client.DialStream(t.Context(), server.address, "empty")
		require.NoError(t, err)
		require.Equal(t, isResumed, connection.(*tls.Conn).ConnectionState().DidResume)
		connection.Close()
	}
	require.NoError(t, os.RemoveAll(server.directory))
	server.issueCredentials(t)
	require.NoError(t, server.credentials.Reload())
	_, err = client.DialStream(t.Context(), server.address, "empty")
	require.Error(t, err)
}

func TestStalledControllersReceiveNoConnectionFromNodes(t *testing.T) {
	requireVirtualTime(t)
	c := startZonedCluster(t, 3, 0)
	countConnections := func() (count int) {
		for _, node := range c.ListNodes() {
			for _, controller := range c.ListControllers() {
				count += c.Network.CountDials(node.PeerAddress, controller.PeerAddress)
			}
		}
		return count
	}
	time.Sleep(3 * time.Second)
	previousCount := countConnections()
	require.Positive(t, previousCount)
	for _, stalled := range [][]*clustertest.Process{c.lost[:1], c.ListControllers()} {
		c.Pause(stalled...)
		time.Sleep(10 * time.Second)
		c.Resume(stalled...)
		time.Sleep(10 * time.Second)
	}
	require.Equal(t, previousCount, countConnections())
	require.Empty(t, c.listEvents(api.EventProcess, "heartbeats have ceased"))
	require.Len(t, c.listEvents(api.EventElection, "leads shard"), 3, "expected only the first leaders")
}

func TestControllersWithEmptyDirectoriesRefuseTheSessionsOfTheFormerCluster(t *testing.T) {
	requireVirtualTime(t)
	cluster := clustertest.Start(t, clustertest.Options{})
	controllers := cluster.ListControllers()
	cluster.Kill(controllers...)
	for _, controller := range controllers {
		require.NoError(t, os.RemoveAll(cluster.GetDataDirectory(controller)))
		cluster.Start(controller)
		time.Sleep(5 * time.Second) // The nodes connect before the new cluster has an ID.
	}
	endpoint := transport.NewEndpoint(transport.Config{ClusterName: cluster.ClusterName})
	defer endpoint.Close()
	status, err := api.GetClusterStatus.CallLeader(t.Context(), endpoint.NewGroup(cluster.ControllerAddresses), api.Empty{})
	require.NoError(t, err)
	require.Equal(t, []string{"shard 0 has 0 of 3 nodes registered"}, status.Warnings)
}
