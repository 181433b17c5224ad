package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/descriptors"
	"github.com/slotkv/slotkv/internal/base/fsutil"
	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/controller"
	"github.com/slotkv/slotkv/internal/node/controllerclient"
	"github.com/slotkv/slotkv/internal/redis/topology"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transfer"
	"github.com/slotkv/slotkv/internal/rpc/transfer/pacing"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/server"
	"github.com/slotkv/slotkv/internal/shard/rebuild"
)

const (
	// DefaultMemoryBytes is the default memory budget of a node.
	DefaultMemoryBytes = 1 << 30
	minMemoryBytes     = 64 << 20

	transferTimeout = 2 * time.Second
	// minLeadershipDuration lets clients follow one change of leader before a stop causes the next. ioredis drops
	// a WATCH if a refresh of its slot map spans the second change.
	minLeadershipDuration = time.Second
	// drainDuration keeps a node that no longer leads redirecting clients to its successor.
	drainDuration = 300 * time.Millisecond
	// watchDrainTimeout bounds a stopping node's wait for redirected clients, and for the transactions of watching ones.
	watchDrainTimeout = 2 * time.Second
)

// Config configures a node process.
type Config struct {
	ProcessConfig
	// Advertise defaults to Listen.
	Listen, Advertise string
	// Shard is the shard that a new node asks to join, or nil for a spare.
	Shard *api.ShardID
	// IsSpareIfFormed is that of api.RegisterRequest.
	IsSpareIfFormed bool
	MemoryBytes     int64
	// MemoryLimitBytes is the limit of the process's cgroup, or 0 for none.
	MemoryLimitBytes uint64
	// DiskReserveBytes is the free space below which writes are refused, or zero for the default.
	DiskReserveBytes int64
	// ScriptTimeLimit is the run time after which a script is rolled back, or zero for the default.
	ScriptTimeLimit time.Duration
	// SlowThreshold is the latency from which a request enters SLOWLOG. A negative one disables the log.
	SlowThreshold time.Duration
	// LatencyObjective is the latency that the bulk work of this node may add to a command, or zero for the default.
	LatencyObjective time.Duration
}

// Run runs a node until ctx ends, and then hands over its leadership.
func Run(ctx context.Context, config Config) error {
	if config.MemoryBytes < minMemoryBytes {
		return fmt.Errorf("the memory budget of %d bytes is below the minimum of %d", config.MemoryBytes, minMemoryBytes)
	}
	if config.ScriptTimeLimit < 0 {
		return fmt.Errorf("the script time limit is %v, expected a positive duration", config.ScriptTimeLimit)
	}
	if config.LatencyObjective < 0 {
		return fmt.Errorf("the latency objective is %v, expected a positive duration", config.LatencyObjective)
	}
	p, err := bindProcess(config.ProcessConfig, descriptors.GetQuota().NodePeerConnections)
	if err != nil {
		return err
	}
	defer p.close()
	clientListener, err := p.credentials.ListenForClients(config.Listen)
	if err != nil {
		return err
	}
	defer clientListener.Close()
	config.Advertise = cmp.Or(config.Advertise, config.Listen)
	if err := checkAdvertised("the advertised client address", config.Advertise); err != nil {
		return err
	}
	if err := p.lockDirectory("controller", controller.LogDirectory); err != nil {
		return err
	}
	if err := fsutil.CheckHardLinks(vfs.Default, config.Directory); err != nil {
		return err
	}
	defer p.logLifecycle(ctx, "node", config.Advertise)()
	limitHeap(config.MemoryBytes)
	p.startupWarnings = listMemoryWarnings(uint64(config.MemoryBytes), config.MemoryLimitBytes)
	for _, warning := range p.startupWarnings {
		config.Logger.Warn(warning)
	}

	host := &shardHost{
		process:          p,
		memoryBytes:      config.MemoryBytes,
		diskReserveBytes: config.DiskReserveBytes,
		scriptTimeLimit:  config.ScriptTimeLimit,
		controllers:      p.controllerList.GetGroup(),
		view: topology.NewView(api.NodeIdentity{
			PeerAddress: p.endpoint.GetAddress(), ClientAddress: config.Advertise, Machine: config.Machine, Zone: config.Zone,
		}),
	}
	host.clocks = &clockMonitor{endpoint: p.endpoint, view: host.view, physical: hlc.NewPhysicalClock(), getShard: host.getShard, logger: config.Logger}
	api.ForceRecovery.Handle(p.endpoint, host.forceRecovery)
	actions := newActionLog(config.Advertise, host.controllers, config.Logger)
	clients, err := server.New(server.Config{
		View:  host.view,
		Shard: host.getShard,
		Clock: &hlc.Clock{Source: host.clocks.physical},
		Admin: adminRouter{p.endpoint, host.controllers},
		Users: p.credentials.Users,
		TLS:   p.credentials.ClientTLS,

		SlowThreshold:     cmp.Or(config.SlowThreshold, time.Nanosecond),
		Endpoint:          p.endpoint,
		OnOperatorAction:  actions.recordAction,
		MemoryBudgetBytes: config.MemoryBytes,
		ClientMemoryBytes: config.MemoryBytes * clientPercent / 100,
		Logger:            config.Logger,
	})
	if err != nil {
		return err
	}
	host.clientMemory, host.closeStreams, host.countClientBytes = clients.GetClientMemory(), clients.CloseStreams, clients.CountTransferredBytes
	host.hasWokenClient, host.getQueueDelay, host.lacksCPUTime = clients.HasWokenClient, clients.GetQueueDelay, clients.LacksCPUTime

	// The agent outlives ctx, so that it reports the transfer of leadership.
	running, stop := context.WithCancel(context.Background())
	defer stop()
	group, running := errgroup.WithContext(running)
	host.regulator = transfer.StartRegulator(running, p.endpoint, host.getPath(probeFile), cmp.Or(config.LatencyObjective, pacing.DefaultObjective))
	host.snapshotGate = rebuild.NewGate(p.endpoint, host.view.ListNeighbors)
	group.Go(p.servePeers)
	group.Go(func() error { return p.controllerList.SaveChanges(running) })
	go maintainTimerSlack(running, config.Logger)
	go releaseIdleMemory(running)
	go host.clocks.runComparisons(running)
	go shrinkCacheForConnections(running, clients, host.getShard)
	go reportStalledStore(running, clients, host.getShard)
	go closeSlowStreams(running, clients, host.getShard, config.Logger)
	go actions.reportActions(running)
	group.Go(func() error { return clients.Serve(clientListener) })
	monitor := &nodeMonitor{host: host, clients: clients}
	group.Go(func() error { return p.serveMonitoring(running, monitor, nil) })
	group.Go(func() error {
		defer p.endpoint.Close()
		if err := p.checkPeerAddress(running, group); err != nil {
			clients.Close()
			return err
		}
		// The agent reads the store, so it too may be waiting for a missing table.
		context.AfterFunc(running, host.stopFetching)
		err := controllerclient.Run(running, controllerclient.Config{
			Directory:       config.Directory,
			Endpoint:        p.endpoint,
			Controllers:     p.controllerList,
			ClusterName:     config.ClusterName,
			Shard:           config.Shard,
			IsSpareIfFormed: config.IsSpareIfFormed,
			View:            host.view,
			Host:            host,
			Logger:          config.Logger,

			DiskReserveBytes: config.DiskReserveBytes,
			DescribeProcess:  host.describeNode,
			CountClientBytes: host.countClientBytes,
		})
		host.stopFetching()
		clients.Close()
		if ctx.Err() != nil {
			host.recordCleanStop()
		}
		return errors.Join(err, host.closeShard())
	})
	select {
	case <-ctx.Done():
		if hosted := host.getShard(); hosted != nil {
			hosted.GetReplica().SetStopping()
		}
		wasLeader, hasYielded := host.yieldLeadership()
		drainClients(running, clients)
		if !wasLeader || hasYielded {
			// The replica may have won an election during the drain.
			if _, hasYielded = host.yieldLeadership(); hasYielded {
				drainClients(running, clients)
			}
		}
		stop()
	case <-running.Done():
	}
	return group.Wait()
}

func drainClients(ctx context.Context, clients *server.Server) {
	ctx, cancel := context.WithTimeout(ctx, watchDrainTimeout)
	defer cancel()
	clients.DrainRedirectedClients(ctx)
	clients.DrainWatches(ctx)
}

// adminRouter implements server.Admin.
type adminRouter struct {
	endpoint    *transport.Endpoint
	controllers *transport.Group
}

// CallController stands in for the controllers in the two methods that must work without them.
func (r adminRouter) CallController(ctx context.Context, method string, request []byte) ([]byte, error) {
	if method == api.GetDirectStatus.Name() || method == api.TrustDisks.Name() {
		return r.CallNode(ctx, method, request)
	}
	return r.controllers.CallRaw(ctx, method, request)
}

func (r adminRouter) CallNode(ctx context.Context, method string, request []byte) ([]byte, error) {
	return r.endpoint.CallLocal(ctx, method, request)
}
