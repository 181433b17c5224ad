package node

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/controller/health"
	"github.com/slotkv/slotkv/internal/node/monitoring"
	"github.com/slotkv/slotkv/internal/node/monitoring/statuspage"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/server"
)

const readinessTimeout = time.Second

// serveMonitoring serves the HTTP endpoints, if the process has any, until ctx ends.
func (p *process) serveMonitoring(ctx context.Context, source monitoring.Source, statusPage http.Handler) error {
	listener := p.httpListener
	if listener == nil {
		return nil
	}
	if p.credentials.ClientTLS != nil {
		listener = tls.NewListener(listener, p.credentials.ClientTLS)
	}
	handler := monitoring.NewHandler(monitoring.Config{Source: source, Users: p.credentials.Users, StatusPage: statusPage})
	return monitoring.Serve(ctx, listener, handler, p.config.Logger)
}

// nodeMonitor is the monitoring.Source of a node.
type nodeMonitor struct {
	host    *shardHost
	clients *server.Server
}

// CheckReady passes on a spare, and on a voter that has caught up with a leader.
// Its errors are public, so they name no address.
func (m *nodeMonitor) CheckReady(ctx context.Context) error {
	hosted := m.host.getShard()
	self, _, mapVersion := m.host.view.GetAssignment()
	switch {
	case m.host.shutdown.Err() != nil:
		return errors.New("the node is stopping")
	case hosted == nil && (mapVersion == 0 || self.Shard != nil):
		return errors.New("the node has not registered or has not opened its replica")
	case hosted == nil:
		return nil
	}
	status := hosted.GetReplica().GetStatus()
	isVoter := slices.ContainsFunc(status.Members, func(member replica.MemberStatus) bool {
		return member.IsVoter && member.Address == m.host.endpoint.GetAddress()
	})
	switch {
	case status.Leader == "":
		return errors.New("the replica knows no leader")
	case !isVoter || status.IsIncomplete || status.IsUnverified || status.IsLogOnly || isLagging(ctx, m.host.endpoint, hosted.GetReplica().GetStatus):
		return errors.New("the replica is catching up")
	}
	return nil
}

// isLagging asks the leader, because a follower's own commit index stops with its disk.
func isLagging(ctx context.Context, endpoint *transport.Endpoint, getStatus func() replica.Status) bool {
	status := getStatus()
	commitIndex := status.CommitIndex
	if status.Role != replica.RoleLeader {
		if leader, err := health.AskMember(ctx, endpoint, status.Leader, api.HealthRequest{}); err == nil {
			commitIndex = max(commitIndex, leader.CommitIndex)
		}
	}
	return getStatus().AppliedIndex+api.MaxReadyLagEntries < commitIndex
}

func (m *nodeMonitor) CollectMetrics(_ context.Context, set *monitoring.MetricSet) {
	set.AddServer(m.clients.GetStats(), m.host.memoryBytes)
	set.AddCommands(m.clients.ListCommandStats())
	set.AddValue("clock_offset_seconds", "How far this node's clock is at least ahead of its peers', or behind if negative.", m.host.clocks.getOffset().Seconds())
	if hosted := m.host.current.Load(); hosted != nil {
		set.AddShard(hosted.Shard)
		if status, isArchiving := hosted.archiver.GetStatus(); isArchiving {
			set.AddArchive(status)
		}
	}
}

// controllerMonitor is the monitoring.Source of a controller.
type controllerMonitor struct {
	endpoint    *transport.Endpoint
	controllers *transport.Group
}

// CheckReady passes while the controllers have a leader that this one reaches.
func (m controllerMonitor) CheckReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	// Epoch 0 names no migration, so the leader answers without work.
	_, err := api.ListMigrations.CallLeader(ctx, m.controllers, api.ListMigrationsRequest{IDs: []api.Epoch{0}})
	if err != nil && ctx.Err() != nil {
		return errors.New("no controller leader answers")
	}
	return err
}

func (m controllerMonitor) CollectMetrics(ctx context.Context, set *monitoring.MetricSet) {
	status, err := callLocal(ctx, m.endpoint, api.GetClusterStatus, api.Empty{})
	if set.AddControllerRole(err == nil); err != nil {
		return
	}
	set.AddCluster(status)
	if migrations, err := callLocal(ctx, m.endpoint, api.ListMigrations, api.ListMigrationsRequest{}); err == nil {
		set.AddMigrations(migrations, time.Now())
	}
}

func callLocal[Request, Response any](
	ctx context.Context, endpoint *transport.Endpoint, method transport.Method[Request, Response], request Request,
) (Response, error) {
	return method.CallWith(request, func(encoded []byte) ([]byte, error) { return endpoint.CallLocal(ctx, method.Name(), encoded) })
}

func (m controllerMonitor) newStatusPage(clusterName string) http.Handler {
	fetcher := statuspage.Fetcher{Endpoint: m.endpoint, Controllers: m.controllers, ReadLocalState: func(ctx context.Context) (api.LocalState, error) {
		return callLocal(ctx, m.endpoint, api.GetLocalState, api.Empty{})
	}}
	return statuspage.NewHandler(clusterName, fetcher.FetchSnapshot)
}

// describeController adds the URL of the status page, with the advertised host in place of a wildcard.
func (p *process) describeController() api.ProcessReport {
	report := p.describeProcess()
	report.Machine, report.Zone, report.Controllers = p.config.Machine, p.config.Zone, p.config.Controllers
	if p.httpListener != nil {
		host, _, _ := net.SplitHostPort(p.config.HTTPListen) // The listener has accepted the address.
		if host == "" || net.ParseIP(host).IsUnspecified() {
			host = p.config.Credentials.AdvertisedHost
		}
		_, port, _ := net.SplitHostPort(p.httpListener.Addr().String())
		report.StatusPageURL = api.FormatStatusPageURL(net.JoinHostPort(host, port), p.credentials.ClientTLS != nil)
	}
	return report
}
