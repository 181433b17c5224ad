package router

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"os/signal"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/node/monitoring"
	"github.com/slotkv/slotkv/internal/router/restart"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/shardclient"
)

const (
	readinessPollInterval = 100 * time.Millisecond
	readinessLogInterval  = 10 * time.Second
)

// ProcessConfig configures Run.
type ProcessConfig struct {
	Config
	Listen string
	// HTTPListen, if set, serves the monitoring endpoints.
	HTTPListen string
	// Credentials hold the certificate of both ports, and the users of HTTPListen.
	Credentials auth.ServerOptions
	// NodeCredentials replace those of Config.Shards.
	NodeCredentials auth.ClientOptions
	// RecordSuccessor, if set, receives the pid of the process that replaces this one. Its error cancels that.
	RecordSuccessor func(pid int) error
}

// process is the state of Run.
type process struct {
	config       ProcessConfig
	credentials  auth.ServerCredentials
	reloadStatus auth.ReloadStatus
	router       *Router
	lineage      restart.Lineage
	// httpListener is nil without ProcessConfig.HTTPListen.
	listener, httpListener net.Listener
	signals                chan os.Signal
}

// Run is `slotkv router`. It returns nil after ctx has ended, or after a handover when no connection or no successor is left.
func Run(ctx context.Context, config ProcessConfig) (err error) {
	if os.Getpid() == 1 {
		return restart.RunInitProcess(ctx)
	}
	p := &process{config: config, signals: make(chan os.Signal, 2)}
	// The handlers are never removed, because the default action would abort a shutdown.
	signal.Notify(p.signals, syscall.SIGHUP, syscall.SIGUSR2)
	p.credentials, err = config.Credentials.Load()
	if err != nil {
		return err
	}
	config.TLS = p.credentials.ClientTLS
	config.Shards.TLS, config.Shards.Principal, err = loadNodeCredentials(config.NodeCredentials)
	if err != nil {
		return err
	}
	p.lineage, err = restart.OpenLineage()
	if err != nil {
		return err
	}
	config.Shards.ClusterID = restart.GetInheritance()
	p.router, err = New(config.Config)
	if err != nil {
		return err
	}
	go p.router.limitHeap(p.router.callLifetime)
	defer p.router.Close()
	err = p.openListeners(ctx)
	if err != nil {
		return err
	}
	p.router.config.Logger.Info("the router has started",
		"listen", p.listener.Addr().String(), "router_id", p.router.getRunID())
	p.router.running.Go(func() { p.router.sendReports(p.listener.Addr().String(), p.listCredentialWarnings) })
	successor, err := p.serveListeners(ctx)
	if successor != nil {
		p.serveAsReplaced(ctx, successor)
	}
	return err
}

func (p *process) openListeners(ctx context.Context) error {
	predecessor, hasPredecessor, err := restart.OpenPredecessor()
	if err != nil {
		return err
	}
	if hasPredecessor {
		err = p.inheritListeners(ctx, predecessor)
		if err == nil {
			p.router.isAdopting.Store(p.credentials.ClientTLS == nil)
			go p.adoptConnections(ctx, predecessor)
		}
		return err
	}
	go func() { _ = p.router.waitUntilReady(ctx) }() // watchSeeds returns its error.
	p.listener, err = net.Listen("tcp", p.config.Listen)
	if err == nil && p.config.HTTPListen != "" {
		p.httpListener, err = p.credentials.ListenForClients(p.config.HTTPListen)
	}
	return err
}

// serveListeners returns a successor, or nil after ctx has ended, a listener has failed or the seeds have disagreed. It closes the listeners.
func (p *process) serveListeners(ctx context.Context) (*restart.Channel, error) {
	ctx, cancel := context.WithCancel(ctx)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return p.router.acceptConnections(ctx, p.listener) })
	group.Go(func() error { return p.router.watchSeeds(ctx) })
	if p.httpListener != nil {
		group.Go(func() error { return p.serveMonitoring(ctx) })
	}
	successor := p.serveSignals(ctx, nil, p.startSuccessor)
	cancel()
	return successor, group.Wait()
}

func loadNodeCredentials(options auth.ClientOptions) (*tls.Config, *shardclient.Principal, error) {
	loaded, err := options.Load()
	if err != nil || loaded.Password == "" {
		return loaded.TLS, nil, err
	}
	return loaded.TLS, &shardclient.Principal{Username: cmp.Or(loaded.User, auth.DefaultUserName), Password: loaded.Password}, nil
}

// serveSignals returns the first result of startSuccessor, or nil after ctx has ended. reloadTicks may be nil.
func (p *process) serveSignals(ctx context.Context, reloadTicks <-chan time.Time,
	startSuccessor func(context.Context) (*restart.Channel, error),
) *restart.Channel {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-p.reloadStatus.StartRetryTimer():
			_ = p.reloadCredentials() // The reports have its error.
			continue
		case <-reloadTicks:
			_ = p.readCredentials() // The reports have its error.
			continue
		case received := <-p.signals:
			if received == syscall.SIGHUP {
				if err := p.reloadCredentials(); err != nil {
					p.router.config.Logger.Warn("the reload of the credentials failed, and the previous ones are in use", "error", err)
				}
				continue
			}
		}
		successor, err := startSuccessor(ctx)
		if err == nil {
			return successor
		}
		// An init process has sent the signal to the newest process too.
		if !errors.Is(err, errReplaced) || !restart.HasInitProcess() {
			p.router.config.Logger.Error("the restart has failed, and this process goes on serving", "error", err)
		}
	}
}

func (p *process) reloadCredentials() error {
	err := p.readCredentials()
	if err == nil {
		p.router.config.Logger.Info("reloaded the credentials")
	}
	return err
}

func (p *process) readCredentials() error {
	nodeTLS, principal, err := loadNodeCredentials(p.config.NodeCredentials)
	if err == nil {
		err = p.credentials.Reload()
	}
	if p.reloadStatus.RecordResult(err); err != nil {
		return err
	}
	p.router.shards.SetCredentials(nodeTLS, principal)
	return nil
}

func (p *process) listCredentialWarnings() []string {
	return p.reloadStatus.ListWarnings(p.credentials)
}

func (p *process) serveMonitoring(ctx context.Context) error {
	listener, handler := p.httpListener, monitoring.NewHandler(monitoring.Config{Source: p.router, Users: p.credentials.Users})
	if p.credentials.ClientTLS != nil {
		listener = tls.NewListener(listener, p.credentials.ClientTLS)
	}
	return monitoring.Serve(ctx, listener, handler, p.router.config.Logger)
}

// watchSeeds fails if the seeds name several clusters. Without credentials of its own, a router finds that at its first client.
func (r *Router) watchSeeds(ctx context.Context) error {
	for !r.shards.HasMap() && r.shards.CheckSeeds() == nil && ctx.Err() == nil {
		_ = clock.Sleep(ctx, readinessPollInterval) // The end of ctx is no failure.
	}
	return r.shards.CheckSeeds()
}

// waitUntilReady logs why the router cannot serve yet.
func (r *Router) waitUntilReady(ctx context.Context) error {
	nextWarning := time.Now().Add(time.Second)
	for err := r.CheckReady(ctx); err != nil; err = r.CheckReady(ctx) {
		if failure := cmp.Or(r.shards.CheckSeeds(), clock.Sleep(ctx, readinessPollInterval)); failure != nil {
			return failure
		}
		if time.Now().After(nextWarning) {
			r.config.Logger.Warn("the router has not reached the cluster", "seeds", r.config.Shards.Seeds, "error", err)
			nextWarning = time.Now().Add(readinessLogInterval)
		}
	}
	r.config.Logger.Info("the router has reached the cluster")
	return ctx.Err()
}

// CheckReady implements monitoring.Source. A router stays ready in a fault of the cluster, because a balancer that
// closed its connections would make clients resend their writes.
func (r *Router) CheckReady(ctx context.Context) error {
	if r.anonymousRole.Load() == nil {
		err := r.fetchAnonymousRole(ctx)
		if err != nil {
			return err
		}
	}
	role := r.anonymousRole.Load()
	needsClientCredentials := role != nil && *role == auth.RoleNone && r.config.Shards.Principal == nil
	if !needsClientCredentials && !r.shards.HasMap() {
		return errors.New("the router has no slot map yet")
	}
	return nil
}

// CollectMetrics implements monitoring.Source.
func (r *Router) CollectMetrics(_ context.Context, set *monitoring.MetricSet) {
	for _, metric := range metrics {
		set.AddValue("router_"+metric.name, metric.help, float64(metric.getValue(r)))
	}
}
