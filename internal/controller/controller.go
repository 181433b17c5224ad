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

	"github.com/slotkv/slotkv/internal/controller/addresslist"
	"github.com/slotkv/slotkv/internal/controller/clusterstate"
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
	// Controllers are the configured peer addresses, this one included. They form a new group.
	Controllers []string
	// AddressList starts as Controllers, and follows the group.
	AddressList *addresslist.List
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
		GetVersionLimit:  c.getVersionLimit,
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
	config.Endpoint.HandleStream(api.SessionStream, func(connection net.Conn, _ string) { c.sessions.serveSession(ctx, connection) })

	var group errgroup.Group
	group.Go(func() error { return machine.runCheckpoints(ctx) })
	group.Go(func() error { return c.runLeaderTerms(ctx) })
	group.Go(func() error { return c.followGroup(ctx) })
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

func (c *controller) getLeader() (*leader, error) {
	if l := c.leader.Load(); l != nil && l.leaderTerm.Context().Err() == nil {
		return l, nil
	}
	return nil, transport.NewNotLeaderError(c.machine.getLeaderAddress())
}

func (c *controller) yieldToRaft() { c.machine.feed.nodeTraffic.YieldProcessor() }
