package node

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/descriptors"
	"github.com/slotkv/slotkv/internal/controller"
	"github.com/slotkv/slotkv/internal/raft/replica"
)

// generationsFileName is a controller's record of the shards' forced recoveries.
const generationsFileName = "generations.json"

// ControllerConfig configures a controller process.
type ControllerConfig struct {
	ProcessConfig
	// ShardCount is the number of shards of a new cluster.
	ShardCount int
}

// RunController runs a controller until ctx ends.
func RunController(ctx context.Context, config ControllerConfig) error {
	p, err := bindProcess(config.ProcessConfig, descriptors.GetQuota().ControllerPeerConnections)
	if err != nil {
		return err
	}
	defer p.close()
	if !slices.Contains(config.Controllers, p.endpoint.GetAddress()) {
		return fmt.Errorf("the advertised address %s is not among the controllers %v", p.endpoint.GetAddress(), config.Controllers)
	}
	if err := p.lockDirectory("node", logDirectory); err != nil {
		return err
	}
	defer p.logLifecycle(ctx, "controller", p.endpoint.GetAddress())()
	if err := replica.ServeGenerationRegistry(p.endpoint, filepath.Join(config.Directory, generationsFileName), config.Logger); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(p.servePeers)
	group.Go(func() error { return p.controllerList.SaveChanges(ctx) })
	monitor := controllerMonitor{endpoint: p.endpoint, controllers: p.controllerList.GetGroup()}
	group.Go(func() error {
		return p.serveMonitoring(ctx, monitor, monitor.newStatusPage(config.ClusterName))
	})
	group.Go(func() error {
		defer p.endpoint.Close()
		if err := p.checkPeerAddress(ctx, group); err != nil {
			return err
		}
		return controller.Run(ctx, controller.Config{
			Directory:   config.Directory,
			Endpoint:    p.endpoint,
			Controllers: config.Controllers,
			AddressList: p.controllerList,
			ShardCount:  config.ShardCount,
			Logger:      config.Logger,
			OnFatal:     p.exitOnFault,

			DescribeProcess: p.describeController,
		})
	})
	return group.Wait()
}
