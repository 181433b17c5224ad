// Package controller runs one replica of the Raft group that holds the membership, the slot map and
// the migrations. It is off the request path: shards serve, elect leaders and finish migrations
// without it.
package controller

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/controller/health"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	// GroupName names the Raft group of the controllers.
	GroupName          = "controller"
	checkpointLogBytes = 16 << 20
	// identityCheckTimeout bounds the delay of a restart by a silent peer.
	identityCheckTimeout = 500 * time.Millisecond
)

// LogDirectory is the subdirectory of Config.Directory that holds the Raft log.
const LogDirectory = "raft"

// Config configures a controller replica.
type Config struct {
	// Directory is locked by the caller.
	Directory string
	// Endpoint is served and closed by the caller.
	Endpoint *transport.Endpoint
	// Controllers are the peer addresses of all replicas, this one included.
	Controllers []string
	// ShardCount is the number of shards that form a new cluster. An existing cluster ignores it.
	ShardCount int
	Logger     *slog.Logger
	// OnFatal ends the process after an error that leaves the replica unusable.
	OnFatal         func(error)
	DescribeProcess func() api.ProcessReport
}

type controller struct {
	config   Config
	machine  *machine
	replica  *replica.Replica
	sessions *sessionServer
	// leader is nil unless this replica leads.
	leader atomic.Pointer[leader]
}

// Run serves the controller's methods on config.Endpoint until ctx ends.
func Run(ctx context.Context, config Config) error {
	if !slices.Contains(config.Controllers, config.Endpoint.GetAddress()) {
		return fmt.Errorf("advertised address %s is not among the controllers %v", config.Endpoint.GetAddress(), config.Controllers)
	}
	if err := clusterstate.ValidateShardCount(config.ShardCount); err != nil {
		return err
	}
	if err := os.MkdirAll(config.Directory, 0o755); err != nil {
		return err
	}
	machine, err := openMachine(config)
	if err != nil {
		return err
	}
	c := &controller{config: config, machine: machine}
	api.GetClusterID.Handle(config.Endpoint, c.getClusterID)
	if err := c.checkIdentity(ctx); err != nil {
		return err
	}
	c.replica, err = replica.Open(replica.Config{
		Directory:        filepath.Join(config.Directory, LogDirectory),
		Group:            GroupName,
		Endpoint:         config.Endpoint,
		Peers:            config.Controllers,
		MayBootstrap:     true,
		StateMachine:     machine,
		CheckpointBytes:  checkpointLogBytes,
		AnnouncesCommits: true,
		Logger:           config.Logger,
		OnFatal:          config.OnFatal,
	})
	if err != nil {
		return err
	}
	defer c.replica.Close()
	c.registerMethods()
	c.sessions = &sessionServer{
		feed: machine.feed, isOwnCluster: c.isOwnCluster, answerHeartbeat: c.answerHeartbeat, announced: make(chan struct{}),
	}
	// A node takes a controller that serves only WatchStream for one of release 0.4.0, so the order matters.
	config.Endpoint.HandleStream(api.SessionStream, func(connection net.Conn, _ string) { c.sessions.serveSession(ctx, connection) })
	config.Endpoint.HandleStream(api.WatchStream, func(connection net.Conn, _ string) { machine.feed.serveWatcher(ctx, connection) })

	var group errgroup.Group
	group.Go(func() error { return machine.runCheckpoints(ctx) })
	group.Go(func() error { return c.runLeaderTerms(ctx) })
	return group.Wait()
}

func (c *controller) getClusterID(context.Context, api.Empty) (id string, err error) {
	c.machine.read(func(state *clusterstate.State) { id = state.ClusterID })
	return id, nil
}

func (c *controller) getLocalState(context.Context, api.Empty) (local api.LocalState, err error) {
	c.machine.read(func(state *clusterstate.State) {
		local.NodeAddresses, local.Events = slices.Sorted(maps.Keys(state.Nodes)), slices.Clone(state.Events)
	})
	if lostAt := c.machine.leaderLostAt.Load(); lostAt != nil {
		local.LeaderLostAt = *lostAt
	}
	return local, nil
}

// checkIdentity refuses a directory whose cluster a majority of the controllers does not know.
func (c *controller) checkIdentity(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, identityCheckTimeout)
	defer cancel()
	if err := api.CheckClusterID(ctx, c.config.Endpoint, c.config.Controllers); err != nil {
		return fmt.Errorf("data directory %s does not match the other controllers: %w", c.config.Directory, err)
	}
	return nil
}

func (c *controller) runLeaderTerms(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case leaderTerm := <-c.machine.leaderTerms:
			l := newLeader(c, leaderTerm)
			if err := l.initializeCluster(ctx); err != nil {
				c.config.Logger.Warn("cannot initialize the cluster", "error", err)
				continue
			}
			c.leader.Store(l)
			l.run(ctx)
			c.sessions.announceLeadership(0, nil)
			c.leader.Store(nil)
		}
	}
}

func (c *controller) registerMethods() {
	member := health.Member{Endpoint: c.config.Endpoint, GetStatus: c.replica.GetStatus, DescribeProcess: c.config.DescribeProcess}
	api.GetMemberHealth.Handle(c.config.Endpoint, member.DescribeHealth)
	api.TrustOwnDisk.Handle(c.config.Endpoint, func(_ context.Context, request api.TrustRequest) (bool, error) {
		return c.replica.TrustDisk(request.AcceptsTornLogs), nil
	})
	api.GetLeaderlessTime.Handle(c.config.Endpoint, c.machine.getLeaderlessTime)
	api.GetLocalState.Handle(c.config.Endpoint, c.getLocalState)
	handleOnLeader(c, api.CheckStop, (*leader).checkStop)
	handleOnLeader(c, api.ReserveStop, (*leader).reserveStop)
	handleOnLeader(c, api.ReportBackup, (*leader).recordBackup)
	handleOnLeader(c, api.ListEvents, (*leader).listEvents)
	handleOnLeader(c, api.ReportAction, (*leader).recordAction)
	handleOnLeader(c, api.RegisterNode, (*leader).registerNode)
	handleOnLeader(c, api.SendHeartbeat, (*leader).receiveHeartbeat)
	handleOnLeader(c, api.GetClusterStatus, (*leader).getStatus)
	handleOnLeader(c, api.AdmitMigrations, (*leader).admitWithinSpace)
	handleOnLeader(c, api.ListMigrations, (*leader).listMigrations)
	handleOnLeader(c, api.CancelMigration, (*leader).cancelMigration)
	handleOnLeader(c, api.ReportMigration, (*leader).receiveMigrationReport)
	handleOnLeader(c, api.ReportSlowestRequests, (*leader).receiveSlowestRequests)
	handleOnLeader(c, api.GetClusterLoad, (*leader).getLoad)
	handleOnLeader(c, api.StartPlan, (*leader).startPlan)
	handleOnLeader(c, api.GetPlan, (*leader).getPlan)
	handleOnLeader(c, api.PausePlan, newPlanStateSetter(api.PlanPaused))
	handleOnLeader(c, api.ResumePlan, newPlanStateSetter(api.PlanRunning))
	handleOnLeader(c, api.CancelPlan, newPlanStateSetter(api.PlanCancelled))
	handleOnLeader(c, api.GetSettings, (*leader).getSettings)
	handleOnLeader(c, api.UpdateSettings, (*leader).updateSettings)
	handleOnLeader(c, api.SyncCatalog, (*leader).syncCatalog)
	handleOnLeader(c, api.ChangeCatalog, (*leader).changeCatalog)
	handleOnLeader(c, api.AddShard, (*leader).addShard)
	handleOnLeader(c, api.RemoveShard, (*leader).removeShard)
	handleOnLeader(c, api.UndrainShard, (*leader).undrainShard)
	handleOnLeader(c, api.ReplaceReplica, (*leader).replaceReplica)
	handleOnLeader(c, api.IsImportAbandoned, (*leader).isImportAbandoned)
	handleOnLeader(c, api.RequestRebuild, (*leader).serveRebuildRequest)
	handleOnLeader(c, api.AdoptCluster, (*leader).adoptCluster)
	handleOnLeader(c, api.ForgetNode, (*leader).forgetNode)
	handleOnLeader(c, api.TransferLeadership, (*leader).transferLeadership)
}

func handleOnLeader[Request, Response any](
	c *controller, method transport.Method[Request, Response], handler func(*leader, context.Context, Request) (Response, error),
) {
	method.Handle(c.config.Endpoint, func(ctx context.Context, request Request) (response Response, err error) {
		l, err := c.getLeader()
		if err != nil {
			return response, err
		}
		return handler(l, ctx, request)
	})
}

func (c *controller) getLeader() (*leader, error) {
	if l := c.leader.Load(); l != nil && l.leaderTerm.Context().Err() == nil {
		return l, nil
	}
	return nil, transport.NewNotLeaderError(c.machine.getLeaderAddress())
}

func (c *controller) yieldToRaft() { c.machine.feed.nodeTraffic.YieldProcessor() }
