// Package replicatest runs a Raft group inside a test process, on loopback and real files.
package replicatest

import (
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/rpc/transport/transporttest"
	"github.com/slotkv/slotkv/internal/tools/peerproxy"
)

const (
	waitTimeout  = 30 * time.Second
	pollInterval = 2 * time.Millisecond
)

// Options configures a Group. The zero value runs three replicas of a ListMachine.
type Options struct {
	ReplicaCount int
	// SpareCount adds nodes that are not opened and not among the peers.
	SpareCount int
	// UsesProxies enables Group.Network.
	UsesProxies bool
	// Configure may change the configuration each time that a node is opened.
	Configure func(node *Node, config *replica.Config)
}

// Group is a set of nodes that are closed when the test ends.
type Group struct {
	Nodes   []*Node
	Peers   []string
	Network *peerproxy.Network

	t       testing.TB
	options Options
}

// Node keeps its endpoint and its directory while its replica is closed and opened again.
type Node struct {
	Index     int
	Address   string
	Directory string
	Endpoint  *transport.Endpoint
	// Machine is the state machine unless Options.Configure sets another.
	Machine *ListMachine
	// Replica is nil while the node is closed.
	Replica *replica.Replica

	group *Group
}

// Start opens the replicas of a new group and waits until it has a leader.
func Start(t testing.TB, options Options) *Group {
	t.Helper()
	g := Create(t, options)
	for _, node := range g.Nodes[:len(g.Peers)] {
		node.Open()
	}
	g.WaitForLeader()
	return g
}

// Create returns a group whose nodes are all closed.
func Create(t testing.TB, options Options) *Group {
	t.Helper()
	if options.ReplicaCount == 0 {
		options.ReplicaCount = 3
	}
	g := &Group{t: t, options: options}
	endpoints := g.startEndpoints(options.ReplicaCount + options.SpareCount)
	for i, endpoint := range endpoints {
		g.Nodes = append(g.Nodes, &Node{
			Index: i, Address: endpoint.GetAddress(), Directory: filepath.Join(t.TempDir(), "raft"),
			Endpoint: endpoint, Machine: &ListMachine{}, group: g,
		})
	}
	g.Peers = ListAddresses(g.Nodes[:options.ReplicaCount]...)
	t.Cleanup(func() {
		for _, node := range g.Nodes {
			node.Kill()
			require.NoError(t, replica.RemoveDurabilityMarkers(node.Directory))
		}
	})
	return g
}

func (g *Group) startEndpoints(count int) (endpoints []*transport.Endpoint) {
	if !g.options.UsesProxies {
		for range count {
			endpoints = append(endpoints, transporttest.StartEndpoint(g.t))
		}
		return endpoints
	}
	listeners := g.listenOnFreePorts(count)
	var advertised []string
	// Another process may take a port between its release and the proxy's bind.
	WaitUntil(g.t, "the proxies listen", func() bool {
		targets := map[string]string{}
		advertised = nil
		for i, reserved := range g.listenOnFreePorts(count) {
			advertised = append(advertised, reserved.Addr().String())
			targets[advertised[i]] = listeners[i].Addr().String()
			require.NoError(g.t, reserved.Close())
		}
		var err error
		g.Network, err = peerproxy.Listen(targets)
		return err == nil
	})
	g.t.Cleanup(func() {
		g.Network.Close()
		for _, endpoint := range endpoints {
			_ = endpoint.Close()
		}
	})
	for i, listener := range listeners {
		endpoint := transport.NewEndpoint(transport.Config{Address: advertised[i]})
		go func() { _ = endpoint.Serve(listener) }()
		endpoints = append(endpoints, endpoint)
	}
	return endpoints
}

func (g *Group) listenOnFreePorts(count int) (listeners []net.Listener) {
	for range count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(g.t, err)
		listeners = append(listeners, listener)
	}
	return listeners
}

// MakeConfig returns the configuration with which Open would open the node.
func (n *Node) MakeConfig() replica.Config {
	g := n.group
	config := replica.Config{
		Directory: n.Directory, Group: "test", Endpoint: n.Endpoint, Peers: g.Peers,
		MayBootstrap: slices.Contains(g.Peers, n.Address), StateMachine: n.Machine,
		Logger:  slog.New(slog.NewTextHandler(g.t.Output(), nil)).With("node", n.Index),
		OnFatal: func(err error) { g.t.Errorf("node %d stopped: %v", n.Index, err) },
	}
	if g.options.Configure != nil {
		g.options.Configure(n, &config)
	}
	return config
}

// Open opens the node's replica.
func (n *Node) Open() {
	n.group.t.Helper()
	var err error
	n.Replica, err = replica.Open(n.MakeConfig())
	require.NoError(n.group.t, err)
}

// Close shuts the replica down, which transfers leadership.
func (n *Node) Close() { n.stopReplica((*replica.Replica).Close) }

// Kill stops the replica as a process crash does.
func (n *Node) Kill() { n.stopReplica((*replica.Replica).Abort) }

func (n *Node) stopReplica(stop func(*replica.Replica) error) {
	if n.Replica != nil {
		require.NoError(n.group.t, stop(n.Replica))
		n.Replica = nil
		n.Machine = n.Machine.CloneCheckpoint()
	}
}

// ListAddresses returns the peer addresses of nodes.
func ListAddresses(nodes ...*Node) (addresses []string) {
	for _, node := range nodes {
		addresses = append(addresses, node.Address)
	}
	return addresses
}

// ListOthers returns the open nodes other than excluded.
func (g *Group) ListOthers(excluded ...*Node) []*Node {
	return slices.DeleteFunc(slices.Clone(g.Nodes), func(node *Node) bool {
		return node.Replica == nil || slices.Contains(excluded, node)
	})
}

// Isolate cuts node off from all others until Network.Heal.
func (g *Group) Isolate(node *Node) {
	others := slices.DeleteFunc(ListAddresses(g.Nodes...), func(address string) bool { return address == node.Address })
	g.Network.Partition([]string{node.Address}, others)
}

// WaitForLeader returns the leader with the highest term, ignoring the excluded nodes.
func (g *Group) WaitForLeader(excluded ...*Node) (leader *Node) {
	g.t.Helper()
	WaitUntil(g.t, "a leader is elected", func() bool {
		var highestTerm uint64
		leader = nil
		for _, node := range g.ListOthers(excluded...) {
			status := node.Replica.GetStatus()
			if status.Role == replica.RoleLeader && status.Term > highestTerm {
				leader, highestTerm = node, status.Term
			}
		}
		return leader != nil
	})
	return leader
}

// WaitForVoters waits until the open nodes are exactly the voters of the group, and have caught up.
func (g *Group) WaitForVoters() {
	g.t.Helper()
	WaitUntil(g.t, "every open node is a voter", func() bool {
		status := g.WaitForLeader().Replica.GetStatus()
		nodes := g.ListOthers()
		return len(status.Members) == len(nodes) &&
			!slices.ContainsFunc(status.Members, func(m replica.MemberStatus) bool { return !m.IsVoter || !m.IsActive }) &&
			!slices.ContainsFunc(nodes, func(node *Node) bool {
				own := node.Replica.GetStatus()
				return own.Role != replica.RoleLeader && own.Role != replica.RoleFollower || own.Leader == "" || own.AppliedIndex < status.CommitIndex
			})
	})
}

// WaitUntil polls condition, and fails the test if it stays false.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(pollInterval) {
		require.True(t, time.Now().Before(deadline), "timed out waiting until %s", description)
	}
}
