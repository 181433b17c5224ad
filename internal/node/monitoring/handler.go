// Package monitoring serves a process's monitoring endpoints over HTTP: metrics,
// health, readiness, profiles and, on a controller, the status page.
package monitoring

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/slotkv/slotkv/internal/base/descriptors"
	"github.com/slotkv/slotkv/internal/server/auth"
)

const (
	// sampleTimeout is below Prometheus's default scrape timeout of 10 s.
	sampleTimeout  = 5 * time.Second
	requestTimeout = 5 * time.Second
	idleTimeout    = 2 * time.Minute
	// responseTimeout admits the default CPU profile of 30 s; pprof extends it for longer ones.
	responseTimeout = time.Minute
	maxHeaderBytes  = 16 << 10
)

// Source is the process that is observed.
type Source interface {
	// CheckReady returns why the process should not receive traffic, or nil.
	CheckReady(ctx context.Context) error
	// CollectMetrics adds the process's current metrics to set.
	CollectMetrics(ctx context.Context, set *MetricSet)
}

// Config configures NewHandler.
type Config struct {
	Source Source
	// Users is nil if the process has no authentication.
	Users *auth.Users
	// StatusPage, if set, is served at the root.
	StatusPage http.Handler
}

// NewHandler returns the handler of all endpoints. Only health and readiness are
// public, because probes of load balancers carry no credentials.
func NewHandler(config Config) http.Handler {
	profiles := http.NewServeMux()
	// The command line is not served.
	profiles.HandleFunc("/debug/pprof/", pprof.Index)
	profiles.HandleFunc("/debug/pprof/profile", pprof.Profile)
	profiles.HandleFunc("/debug/pprof/trace", pprof.Trace)

	routes := http.NewServeMux()
	routes.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { writeProbeResult(w, nil) })
	routes.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) {
		writeProbeResult(w, config.Source.CheckReady(r.Context()))
	})
	routes.Handle("GET /metrics", config.Users.RequireRole(auth.RoleReadOnly, newMetricsHandler(config.Source)))
	routes.Handle("GET /debug/pprof/", config.Users.RequireRole(auth.RoleOperator, profiles))
	if config.StatusPage != nil {
		routes.Handle("GET /{$}", config.Users.RequireRole(auth.RoleReadOnly, config.StatusPage))
	}
	return routes
}

func writeProbeResult(w http.ResponseWriter, err error) {
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ok")
}

func newMetricsHandler(source Source) http.Handler {
	processRegistry := prometheus.NewRegistry()
	processRegistry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), sampleTimeout)
		defer cancel()
		var set MetricSet
		source.CollectMetrics(ctx, &set)
		registry := prometheus.NewRegistry()
		registry.MustRegister(&set)
		promhttp.HandlerFor(prometheus.Gatherers{processRegistry, registry}, promhttp.HandlerOpts{}).ServeHTTP(w, r)
	})
}

// Serve serves handler on listener until ctx ends.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler, logger *slog.Logger) error {
	limiter := descriptors.ConnectionLimiter{MaxCount: descriptors.GetQuota().HTTPConnections}
	server := &http.Server{
		Handler: handler, MaxHeaderBytes: maxHeaderBytes, ConnState: limiter.TrackState,
		ReadTimeout: requestTimeout, WriteTimeout: responseTimeout, IdleTimeout: idleTimeout,
		// Its messages, such as failed TLS handshakes, are caused by clients.
		ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
