package server

import (
	"context"
	"log/slog"
	"math"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/redis/topology"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport/transporttest"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/storage/storagetest"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

// The test shard owns slots 0-8191, which hold the tags {b} (3300) and {c}
// (7365). The rest, with {a} (15495), belongs to a shard that exists only in the map.
const (
	slotOfB        slot.ID = 3300
	slotOfC        slot.ID = 7365
	foreignAddress         = "127.0.0.1:1"
	testTimeout            = time.Minute
)

var localSlots = slot.Range{Last: slot.Count/2 - 1}

type testNode struct {
	server      *Server
	shard       *shard.Shard
	view        *topology.View
	address     string
	peerAddress string
	stop        func()
	// onShardLookup, if set, runs whenever the server asks for its shard, as it does before each command.
	onShardLookup atomic.Pointer[func()]
}

func (n *testNode) getShard() *shard.Shard {
	if callback := n.onShardLookup.Load(); callback != nil {
		(*callback)()
	}
	return n.shard
}

// testShard is real replicas in this process, each with a Server.
type testShard struct {
	t     testing.TB
	nodes []*testNode
	// applyMutex stops the replicas at the next marker while it is locked.
	applyMutex sync.RWMutex
}

// fixedOwnership grants localSlots without a log entry.
type fixedOwnership struct{ shard *shard.Shard }

func (o fixedOwnership) LoadOwnership() error {
	o.shard.SetSlots(slot.NewRangeSet(localSlots.First, localSlots.Last), slot.Set{})
	return nil
}
func (fixedOwnership) ApplyOwnershipEntry(uint64, hlc.Timestamp, []byte) any { return nil }
func (fixedOwnership) ObserveEffects(uint64, effects.Effects)                {}
func (fixedOwnership) StartLeading(*shard.Leader)                            {}
func (fixedOwnership) GetRetainedIndex() uint64                              { return math.MaxUint64 }
func (fixedOwnership) AwaitImport(slot.ID, time.Time)                        {}
func (fixedOwnership) ResolveOwnership(slot.Set) slot.Set                    { return slot.Set{} }
func (fixedOwnership) FindExportedSlots(time.Time) slot.Set                  { return slot.Set{} }

// startTestShard keeps the leadership in place while the race detector stalls a log write for seconds.
func startTestShard(t testing.TB, config Config) *testShard {
	t.Helper()
	return startReplicas(t, config, api.ReplicaCount, 10)
}

// startShardWithDefaultTimeouts is for tests of a lost quorum.
func startShardWithDefaultTimeouts(t testing.TB) *testShard {
	t.Helper()
	return startReplicas(t, Config{}, api.ReplicaCount, 1)
}

func startReplicas(t testing.TB, config Config, replicaCount, tickFactor int) *testShard {
	t.Helper()
	localID, foreignID := api.ShardID(0), api.ShardID(1)
	update := api.MapUpdate{
		Version: 1,
		Nodes:   []api.NodeRecord{{NodeIdentity: api.NodeIdentity{PeerAddress: foreignAddress, ClientAddress: foreignAddress}, Shard: &foreignID}},
		Shards:  []api.ShardRecord{{ID: localID}, {ID: foreignID, Replicas: []string{foreignAddress}}},
		Slots: []api.Ownership{
			{Range: localSlots, Shard: localID, Epoch: 1},
			{Range: slot.Range{First: localSlots.Last + 1, Last: slot.Count - 1}, Shard: foreignID, Epoch: 1},
		},
	}
	s, logger := &testShard{t: t}, slog.New(slog.NewTextHandler(t.Output(), nil))
	var starts []func()
	for range replicaCount {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		endpoint := transporttest.StartEndpoint(t)
		identity := api.NodeIdentity{PeerAddress: endpoint.GetAddress(), ClientAddress: listener.Addr().String()}
		node := &testNode{view: topology.NewView(identity), address: identity.ClientAddress, peerAddress: identity.PeerAddress}
		node.shard = shard.New(shard.Config{
			Store: storagetest.NewStore(t), Endpoint: endpoint, Logger: logger,
			OnMarker: func(uint64, []byte) {
				s.applyMutex.RLock()
				defer s.applyMutex.RUnlock()
			},
			OnLeaderChange: func(leader string, term uint64) { node.view.ObserveLeader(localID, leader, term) },
		})
		config.View, config.Shard, config.Logger = node.view, node.getShard, logger
		if config.Endpoint != nil { // It only asks for forwarding.
			config.Endpoint = endpoint
		}
		node.server, err = New(config)
		require.NoError(t, err)
		s.nodes = append(s.nodes, node)
		update.Nodes = append(update.Nodes, api.NodeRecord{NodeIdentity: identity, Shard: &localID})
		update.Shards[0].Replicas = append(update.Shards[0].Replicas, identity.PeerAddress)
		starts = append(starts, func() {
			node.view.Merge(update)
			require.NoError(t, node.shard.Open(fixedOwnership{node.shard}, replica.Config{
				Directory: t.TempDir(), FS: vfs.NewMem(), Group: "test", Endpoint: endpoint,
				Peers: update.Shards[0].Replicas, MayBootstrap: true, Logger: logger, TickFactor: tickFactor,
			}))
			go func() { _ = node.server.Serve(listener) }()
			node.stop = sync.OnceFunc(func() {
				node.server.Close()
				require.NoError(t, node.shard.Close())
				require.Zero(t, node.server.GetStats().ClientMemoryBytes, "client memory leaked")
			})
			t.Cleanup(node.stop)
		})
	}
	for _, start := range starts {
		start()
	}
	// A replica ignores a leadership transfer until it has applied the entry of the cluster version.
	versionIndex := s.findLeader().shard.Store().GetAppliedIndex()
	for _, node := range s.nodes {
		waitUntil(t, "the replica has applied the cluster version", func() bool {
			return node.shard.GetReplica().GetClusterVersion() == clusterversion.Latest && node.shard.Store().GetAppliedIndex() >= versionIndex
		})
	}
	return s
}

func waitUntil(t testing.TB, description string, isSatisfied func() bool) {
	t.Helper()
	require.Eventually(t, isSatisfied, testTimeout, time.Millisecond, description)
}

func (s *testShard) findLeader() (leader *testNode) {
	s.t.Helper()
	waitUntil(s.t, "a leader", func() bool {
		for _, leader = range s.nodes {
			if leader.shard.IsLeader() {
				return true
			}
		}
		return false
	})
	return leader
}

func (s *testShard) findFollowers() (followers []*testNode) {
	leader := s.findLeader()
	for _, node := range s.nodes {
		if node != leader {
			followers = append(followers, node)
		}
	}
	return followers
}

// failOver transfers the leadership and returns the new leader.
func (s *testShard) failOver() *testNode {
	s.t.Helper()
	return s.transferLeadership(s.findFollowers()[0])
}

// transferLeadership returns successor, which must be a follower, once it leads.
func (s *testShard) transferLeadership(successor *testNode) *testNode {
	s.t.Helper()
	leader := s.findLeader()
	require.NoError(s.t, leader.shard.GetReplica().TransferLeadership(context.Background(), successor.peerAddress))
	waitUntil(s.t, "the successor leads", func() bool { return successor.shard.IsLeader() && !leader.shard.IsLeader() })
	return successor
}

// holdWrites starts a cutover of one slot.
func (s *testShard) holdWrites(id slot.ID) *shard.Leader {
	s.t.Helper()
	leader := s.findLeader().shard.GetLeader()
	require.NoError(s.t, leader.HoldWrites(context.Background(), slot.NewSet(id)))
	return leader
}

// handOff gives a slot to the foreign shard.
func (s *testShard) handOff(id slot.ID) {
	s.t.Helper()
	moved := slot.NewSet(id)
	s.holdWrites(id).HoldReads(moved)
	for _, node := range s.nodes {
		node.view.ObserveOwnership(moved, 1, 2)
		node.shard.SetSlots(node.shard.GetOwnedSlots().Subtract(moved), slot.Set{})
	}
}

// connect returns a client of the leader.
func (s *testShard) connect() *testClient { return dialTestClient(s.t, s.findLeader().address) }

// testClient writes commands as space-separated words, and renders a reply as
// its encoding with a space for each CRLF.
type testClient struct {
	t      testing.TB
	conn   net.Conn
	reader *resp.ReplyReader
}

func dialTestClient(t testing.TB, address string) *testClient {
	t.Helper()
	conn, err := net.Dial("tcp", address)
	require.NoError(t, err)
	return newTestClient(t, conn)
}

func newTestClient(t testing.TB, conn net.Conn) *testClient {
	t.Cleanup(func() { _ = conn.Close() })
	lifetime := testTimeout
	if !simulator.IsActive() {
		lifetime *= 5 // It covers the whole test, whose large requests take over a minute under the race detector on a loaded machine.
	}
	require.NoError(t, conn.SetDeadline(time.Now().Add(lifetime)))
	return &testClient{t: t, conn: conn, reader: resp.NewReplyReader(conn)}
}

func (c *testClient) sendRaw(data string) {
	c.t.Helper()
	_, err := c.conn.Write([]byte(data))
	require.NoError(c.t, err)
}

// send writes all commands in one call.
func (c *testClient) send(commands ...string) {
	c.t.Helper()
	var output resp.Writer
	for _, text := range commands {
		output.WriteCommand(strings.Split(text, " ")...)
	}
	c.sendRaw(string(output.Bytes()))
}

func (c *testClient) receive() string {
	c.t.Helper()
	encoded, err := c.reader.ReadRaw()
	require.NoError(c.t, err)
	return strings.TrimSuffix(strings.ReplaceAll(string(encoded), "\r\n", " "), " ")
}

func (c *testClient) call(command string) string {
	c.t.Helper()
	c.send(command)
	return c.receive()
}

func (c *testClient) requireReplies(expected ...string) {
	c.t.Helper()
	for index, reply := range expected {
		require.Equal(c.t, reply, c.receive(), "reply %d", index)
	}
}

// requireExchange pipelines the commands at even indexes and expects the replies at odd ones.
func (c *testClient) requireExchange(pairs ...string) {
	c.t.Helper()
	var commands []string
	for index := 0; index < len(pairs); index += 2 {
		commands = append(commands, pairs[index])
	}
	c.send(commands...)
	for index, text := range commands {
		require.Equal(c.t, pairs[2*index+1], c.receive(), "command %d: %.100s", index, text)
	}
}

func (c *testClient) requireClosed() {
	c.t.Helper()
	reply, err := c.reader.ReadRaw()
	require.Error(c.t, err, "reply %.100q", reply)
	require.NotContains(c.t, err.Error(), "timeout")
}

func (c *testClient) switchToRESP3() *testClient {
	c.t.Helper()
	require.Contains(c.t, c.call("HELLO 3"), "proto :3")
	return c
}

// modifyIdleClients calls modify for each connection of node, as the owner of its socket.
func modifyIdleClients(t *testing.T, node *testNode, modify func(*client)) {
	for _, c := range node.server.listClients() {
		waitUntil(t, "the connection is idle", func() bool { return c.socket.Signal(0) })
		modify(c)
		c.socket.Handler.HandleWake()
	}
}
