package router

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/node/monitoring"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/shardclient"
)

const (
	readinessPollInterval = 100 * time.Millisecond
	readinessLogInterval  = 10 * time.Second
	// heapBallastBytes are never touched, and so not resident. With its small heap a router would collect dozens of times a second.
	heapBallastBytes = 32 << 20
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
}

// Run is `slotkv router`. It returns nil after ctx has ended.
func Run(ctx context.Context, config ProcessConfig) error {
	// The handler is never removed, because the default action would abort a shutdown.
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	credentials, err := config.Credentials.Load()
	if err != nil {
		return err
	}
	config.TLS = credentials.ClientTLS
	config.Shards.TLS, config.Shards.Principal, err = loadNodeCredentials(config.NodeCredentials)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", config.Listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	defer runtime.KeepAlive(make([]byte, heapBallastBytes))
	r, err := New(config.Config)
	if err != nil {
		return err
	}
	r.config.Logger.Info("the router has started", "listen", listener.Addr().String(), "router_id", r.shards.GetRouterID().String())
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.Serve(listener) })
	if config.HTTPListen != "" {
		group.Go(func() error { return r.serveMonitoring(ctx, config.HTTPListen, credentials) })
	}
	go r.waitUntilReady(ctx)
	r.reloadCredentials(ctx, hangups, credentials, config.NodeCredentials)
	r.Close()
	return group.Wait()
}

func loadNodeCredentials(options auth.ClientOptions) (*tls.Config, *shardclient.Principal, error) {
	loaded, err := options.Load()
	if err != nil || loaded.Password == "" {
		return loaded.TLS, nil, err
	}
	return loaded.TLS, &shardclient.Principal{Username: cmp.Or(loaded.User, auth.DefaultUserName), Password: loaded.Password}, nil
}

// reloadCredentials serves hangups until ctx ends.
func (r *Router) reloadCredentials(ctx context.Context, hangups <-chan os.Signal, own auth.ServerCredentials, forNodes auth.ClientOptions) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-hangups:
		}
		nodeTLS, principal, err := loadNodeCredentials(forNodes)
		if err == nil {
			err = own.Reload()
		}
		if err != nil {
			r.config.Logger.Warn("the reload of the credentials failed, and the previous ones are in use", "error", err)
		} else {
			r.shards.SetCredentials(nodeTLS, principal)
			r.config.Logger.Info("reloaded the credentials")
		}
	}
}

func (r *Router) serveMonitoring(ctx context.Context, address string, credentials auth.ServerCredentials) error {
	listener, err := credentials.ListenForClients(address)
	if err != nil {
		return err
	}
	if credentials.ClientTLS != nil {
		listener = tls.NewListener(listener, credentials.ClientTLS)
	}
	return monitoring.Serve(ctx, listener, monitoring.NewHandler(monitoring.Config{Source: r, Users: credentials.Users}), r.config.Logger)
}

// waitUntilReady logs why the router cannot serve yet.
func (r *Router) waitUntilReady(ctx context.Context) {
	nextWarning := time.Now().Add(time.Second)
	for err := r.CheckReady(ctx); err != nil; err = r.CheckReady(ctx) {
		if clock.Sleep(ctx, readinessPollInterval) != nil {
			return
		}
		if time.Now().After(nextWarning) {
			r.config.Logger.Warn("the router has not reached the cluster", "seeds", r.config.Shards.Seeds, "error", err)
			nextWarning = time.Now().Add(readinessLogInterval)
		}
	}
	r.config.Logger.Info("the router has reached the cluster")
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
