// Package clustertest runs clusters for end-to-end tests, as real processes or, with SimulateTests, on virtual
// time. Its methods fail the test on an error, so call them from the test's goroutine.
package clustertest

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/operator/localcluster"
	"github.com/slotkv/slotkv/internal/operator/process"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
	"github.com/slotkv/slotkv/internal/tools/peerproxy"
)

const (
	// WaitTimeout bounds every wait. It is far above any expected duration, so it asserts no timing.
	WaitTimeout = 90 * time.Second

	commandTimeout = 10 * time.Minute
	probeTimeout   = 2 * time.Second
	pollInterval   = 10 * time.Millisecond
	logLineCount   = 25
)

// Process is a node or a controller.
type Process = localcluster.Process

// Options configures Start. The zero value is one shard.
type Options struct {
	ShardCount int
	SpareCount int
	// MemoryBytes is each node's memory budget, or 0 for the default.
	MemoryBytes    int64
	NodeArgs       []string
	ControllerArgs []string
	// Environment holds NAME=value pairs for all processes; see also Process.Environment.
	Environment []string
	// Credentials are used by Cluster's own clients, for clusters whose arguments enable TLS or users.
	Credentials auth.ClientCredentials
	// UsesProxies routes peer traffic through Cluster.Network, which can partition it.
	UsesProxies bool
	// MachinesPerZone, unless it is 0, puts the nodes on the machines z0-m0, z1-m0, z2-m0, z0-m1 and so on.
	MachinesPerZone int
	// Hardware, if set, is passed to AddHosts.
	Hardware *simulator.Hardware
}

// Cluster is a running cluster that ends with its test.
type Cluster struct {
	*localcluster.Cluster
	Admin *admin.Client
	// Network is nil without Options.UsesProxies.
	Network *peerproxy.Network

	t testing.TB
	// nodeClients maps a client address to its *redis.Client.
	nodeClients sync.Map
	routerCount int
}

// Start starts a cluster and returns once every slot is served.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	cluster := Create(t, options)
	cluster.StartAll()
	return cluster
}

// Create prepares a cluster without starting a process. When the test ends, it
// fails the test if a process has panicked, and prints the logs of a failed test.
func Create(t testing.TB, options Options) *Cluster {
	t.Helper()
	binary := GetBinary(t)
	temporary, err := localcluster.CreateTemporary("", localcluster.Layout{
		ShardCount: max(1, options.ShardCount), SpareCount: options.SpareCount, UsesProxies: options.UsesProxies,
	})
	require.NoError(t, err)
	seeds := temporary.ListSeeds()
	cluster := &Cluster{Cluster: temporary.Cluster, Admin: admin.NewClient(seeds[0], seeds[1:]...), t: t}
	t.Cleanup(func() {
		cluster.Admin.Close()
		cluster.inspectLogs()
		require.NoError(t, temporary.Destroy())
	})
	cluster.Credentials, cluster.Admin.Credentials = options.Credentials, options.Credentials
	cluster.Binary, cluster.Environment = binary, options.Environment
	cluster.MemoryBytes, cluster.NodeArgs, cluster.ControllerArgs = options.MemoryBytes, options.NodeArgs, options.ControllerArgs
	if options.MachinesPerZone != 0 {
		cluster.assignMachines(options.MachinesPerZone)
	}
	if options.Hardware != nil {
		cluster.AddHosts(*options.Hardware)
	}
	require.NoError(t, cluster.SaveManifest())
	if options.UsesProxies {
		cluster.Network, err = peerproxy.Listen(cluster.MapPeerAddresses())
		require.NoError(t, err)
		t.Cleanup(cluster.Network.Close)
	}
	return cluster
}

func (c *Cluster) inspectLogs() {
	for _, p := range c.Processes {
		if crash := c.FindCrash(p); crash != "" {
			c.t.Errorf("%s crashed:\n%s", p.Name, crash)
		}
	}
	if c.t.Failed() {
		for _, p := range c.Processes {
			c.t.Logf("log of %s (shard %d):\n%s", p.Name, p.Shard, process.ReadLogTail(c.GetLogPath(p), logLineCount))
		}
	}
}

// StartAll starts every stopped process and waits until every slot is served.
func (c *Cluster) StartAll() {
	c.t.Helper()
	require.NoError(c.t, c.Cluster.Start(c.ListStopped()...))
	c.WaitUntilReady()
}

// WaitUntilReady waits until every running node knows a serving leader for every slot. No node may be paused.
func (c *Cluster) WaitUntilReady() {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), WaitTimeout)
	defer cancel()
	require.NoError(c.t, c.Cluster.WaitUntilReady(ctx, c.ListRunning()))
}

// Start starts stopped processes and waits until they accept connections.
func (c *Cluster) Start(processes ...*Process) {
	c.t.Helper()
	require.NoError(c.t, c.Cluster.Start(processes...))
	ctx, cancel := context.WithTimeout(context.Background(), WaitTimeout)
	defer cancel()
	for _, p := range processes {
		require.NoError(c.t, c.WaitUntilListening(ctx, p))
	}
}

// Kill sends SIGKILL and waits until the processes have exited.
func (c *Cluster) Kill(processes ...*Process) {
	c.t.Helper()
	require.NoError(c.t, c.Cluster.Kill(processes...))
}

// Stop sends SIGTERM and waits until the processes have exited.
func (c *Cluster) Stop(processes ...*Process) {
	c.t.Helper()
	require.NoError(c.t, c.Cluster.Stop(processes...))
}

// Restart kills processes and starts them again.
func (c *Cluster) Restart(processes ...*Process) {
	c.t.Helper()
	c.Kill(processes...)
	c.Start(processes...)
}

// GetSeed returns the client address of the first running node.
func (c *Cluster) GetSeed() string {
	c.t.Helper()
	nodes := c.ListNodes()
	index := slices.IndexFunc(nodes, c.IsRunning)
	require.GreaterOrEqual(c.t, index, 0, "no node is running")
	return nodes[index].ClientAddress
}

// NewClient returns a go-redis cluster client with default options.
func (c *Cluster) NewClient() *redis.ClusterClient {
	client := redis.NewClusterClient(&redis.ClusterOptions{
		Addrs: c.ListSeeds(), Username: c.Credentials.User, Password: c.Credentials.Password, TLSConfig: c.Credentials.TLS,
	})
	c.t.Cleanup(func() { _ = client.Close() })
	return client
}

// NewNodeClient returns a client of one node that neither follows redirects nor resends.
func (c *Cluster) NewNodeClient(node *Process) *redis.Client {
	client := redis.NewClient(&redis.Options{
		Addr: node.ClientAddress, MaxRetries: -1, ReadTimeout: WaitTimeout, ContextTimeoutEnabled: true,
		Username: c.Credentials.User, Password: c.Credentials.Password, TLSConfig: c.Credentials.TLS,
	})
	c.t.Cleanup(func() { _ = client.Close() })
	return client
}

// RunCLI runs `slotkv args... --seed SEED`, requires exit code 0 and returns stdout.
func (c *Cluster) RunCLI(args ...string) string {
	c.t.Helper()
	return RequireSuccess(c.t, append(args, "--seed", c.GetSeed())...)
}

// WaitUntil polls check until it returns nil, and fails the test with its last error after WaitTimeout.
func WaitUntil(t testing.TB, description string, check func() error) {
	t.Helper()
	require.NoError(t, clock.Retry(context.Background(), WaitTimeout, pollInterval, check), "timed out waiting until %s", description)
}

// Isolate partitions processes from all others until Network.Heal. Clients still reach them.
func (c *Cluster) Isolate(processes ...*Process) {
	c.t.Helper()
	require.NotNil(c.t, c.Network, "Isolate needs Options.UsesProxies")
	c.Network.Partition(c.SplitPeerAddresses(processes...))
}

// AddController adds a stopped controller on the ports after the last one. It leaves ControllerAddresses, and has no proxy.
func (c *Cluster) AddController() *Process {
	controllers := c.ListControllers()
	added := *controllers[len(controllers)-1]
	for _, address := range []*string{&added.HTTPAddress, &added.PeerAddress} {
		previous := netip.MustParseAddrPort(*address)
		*address = netip.AddrPortFrom(netip.MustParseAddr(added.ListenHost), previous.Port()+1).String()
		added.Name = fmt.Sprint(added.Kind, "-", previous.Port()+1)
	}
	c.Processes = append(c.Processes, &added)
	return &added
}
