package monitoring

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/server"
	"github.com/slotkv/slotkv/internal/server/statistics"
)

type fixedSource struct {
	readyErr error
	collect  func(*MetricSet)
}

func (s fixedSource) CheckReady(context.Context) error                 { return s.readyErr }
func (s fixedSource) CollectMetrics(_ context.Context, set *MetricSet) { s.collect(set) }

func requestPath(source Source, path string) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	NewHandler(Config{Source: source}).ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, path, nil))
	return recorder
}

func TestUnreadyProcessIsStillHealthy(t *testing.T) {
	source := fixedSource{readyErr: errors.New("the replica is catching up")}
	require.Equal(t, http.StatusOK, requestPath(source, "/healthz").Code)
	response := requestPath(source, "/readyz")
	require.Equal(t, http.StatusServiceUnavailable, response.Code)
	require.Equal(t, "the replica is catching up\n", response.Body.String())
	require.Equal(t, http.StatusNotFound, requestPath(source, "/debug/pprof/cmdline").Code)
}

func TestLatencyHistogramIsCumulative(t *testing.T) {
	var stats server.Stats
	stats.LatencyCounts[0], stats.LatencyCounts[1], stats.LatencyCounts[statistics.LatencyBucketCount-1] = 3, 4, 5
	text := requestPath(fixedSource{collect: func(set *MetricSet) { set.AddServer(stats, 1) }}, "/metrics").Body.String()
	require.Contains(t, text, `slotkv_command_duration_seconds_bucket{le="6.4e-05"} 7`)
	require.Contains(t, text, `slotkv_command_duration_seconds_bucket{le="+Inf"} 12`)
}

func TestMigrationMetricsCoverRunningAndRecentOnes(t *testing.T) {
	now := time.Unix(1_700_000_000, 0)
	migrations := []api.Migration{
		{MigrationSpec: api.MigrationSpec{ID: 3, Destination: 1}, State: api.MigrationReplicating, Progress: api.MigrationProgress{LagBytes: 42, ThrottlePerSecond: 500}},
		{State: api.MigrationSucceeded, UpdatedAt: now.Add(-time.Minute), Progress: api.MigrationProgress{PauseMicros: 2500, SlowestRequestMicros: 7000}},
		{State: api.MigrationFailed, UpdatedAt: now.Add(-time.Hour), Progress: api.MigrationProgress{PauseMicros: 99000}},
	}
	text := requestPath(fixedSource{collect: func(set *MetricSet) { set.AddMigrations(migrations, now) }}, "/metrics").Body.String()
	for _, line := range []string{
		`slotkv_migration_phase{destination="1",migration="3",phase="replicating",source="0"} 1`,
		`slotkv_migration_lag_bytes{destination="1",migration="3",source="0"} 42`,
		`slotkv_migration_throttle_per_second{destination="1",migration="3",source="0"} 500`,
		`slotkv_migration_longest_pause_seconds 0.0025`,
		`slotkv_migration_slowest_request_seconds 0.007`,
		`slotkv_migrations{phase="success"} 1`,
		`slotkv_migrations{phase="failed"} 0`,
	} {
		require.Contains(t, text, line+"\n")
	}
}
