package e2e

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/tools/bench"
)

// handover is a scenario that lasts while the test's goroutine injects faults.
type handover struct{ started, finished chan struct{} }

func (handover) Name() string                                  { return "faults" }
func (handover) Prepare(context.Context, *bench.Session) error { return nil }

func (handover) Finish(context.Context, *bench.Session) (fmt.Stringer, error) { return nil, nil }

func (h handover) Run(context.Context, *bench.Session) error {
	close(h.started)
	<-h.finished
	return nil
}

// runPlayersDuring calls injectFaults under closed-loop traffic, and then requires every acknowledged write.
func runPlayersDuring(t *testing.T, cluster *clustertest.Cluster, injectFaults func(waitForWrites func())) *bench.Session {
	t.Helper()
	config := bench.NewConfig()
	config.Workload.RecordCount = 1000
	return runTrafficDuring(t, cluster, config, injectFaults)
}

func runTrafficDuring(t *testing.T, cluster *clustertest.Cluster, config bench.Config, injectFaults func(waitForWrites func())) *bench.Session {
	t.Helper()
	scenario := handover{make(chan struct{}), make(chan struct{})}
	config.ConnectionCount, config.Warmup, config.Duration = 4, 0, 0
	config.ToleratesFaults, config.Scenarios = true, []bench.Scenario{scenario}
	session, err := bench.NewSession(t.Context(), cluster.Admin, config)
	require.NoError(t, err)
	require.NoError(t, session.Load(t.Context()))
	measured := make(chan error, 1)
	go func() { measured <- session.Measure(t.Context()) }()
	select {
	case <-scenario.started:
	case err := <-measured:
		require.FailNow(t, "the traffic did not start", "%v", err)
	}
	func() {
		defer close(scenario.finished)
		injectFaults(func() {
			cluster.WaitUntilReady()
			time.Sleep(300 * time.Millisecond)
		})
	}()
	require.NoError(t, <-measured)
	requireNothingLost(t, session)
	return session
}

func requireNothingLost(t *testing.T, session *bench.Session) {
	t.Helper()
	report, err := session.ReadBack(t.Context())
	require.NoError(t, err)
	require.NoError(t, report.Check(), "%q", report.WrongAnswers)
	require.Equal(t, report.Load.RecordCount, report.ReadBack.RecordCount)
	require.Positive(t, report.FindPhase(bench.PhaseEvent).Writes.Count)
}

func TestKillingLeadersLosesNoAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 3})
	runPlayersDuring(t, cluster, func(waitForWrites func()) {
		waitForWrites()
		for shard := range 3 {
			leader := cluster.FindLeader(shard)
			cluster.Kill(leader)
			waitForWrites()
			cluster.Start(leader)
		}
	})
	cluster.RunCLI("verify")
}

func TestKillingEveryProcessLosesNoAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 3})
	session := runPlayersDuring(t, cluster, func(waitForWrites func()) {
		waitForWrites()
		cluster.Migrate("0-999", 1)
		interrupted := cluster.StartMigration("1000-2999", 2)
		cluster.Restart(cluster.Processes...)
		waitForWrites()
		cluster.WaitForMigration(interrupted)
	})
	cluster.Restart(cluster.Processes...)
	cluster.WaitUntilReady()
	requireNothingLost(t, session)
	require.Equal(t, 1, cluster.FindOwner(0).Shard)
	cluster.RunCLI("verify")
}
