package node

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/raft/replica/replicatest"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport/transporttest"
)

func TestReadinessUsesTheCommitIndexOfTheLeader(t *testing.T) {
	leader, follower := transporttest.StartEndpoint(t), transporttest.StartEndpoint(t)
	api.GetMemberHealth.Handle(leader, func(context.Context, api.HealthRequest) (api.MemberHealth, error) {
		return api.MemberHealth{CommitIndex: 15_000}, nil
	})
	isLaggingAt := func(index uint64) bool {
		return isLagging(t.Context(), follower, func() replica.Status {
			return replica.Status{Role: replica.RoleFollower, Leader: leader.GetAddress(), CommitIndex: index, AppliedIndex: index}
		})
	}
	replicatest.WaitUntil(t, "the stalled follower lags", func() bool { return isLaggingAt(4999) })
	require.False(t, isLaggingAt(5000))
}

func TestControllerThatTheOthersRefuseIsNotReady(t *testing.T) {
	leader, own := transporttest.StartEndpoint(t), transporttest.StartEndpoint(t)
	api.ListMigrations.Handle(leader, func(context.Context, api.ListMigrationsRequest) ([]api.Migration, error) { return nil, nil })
	monitor := controllerMonitor{endpoint: own, controllers: own.NewGroup([]string{leader.GetAddress()})}
	leader.SetClusterID("first")
	replicatest.WaitUntil(t, "the controller is ready", func() bool { return monitor.CheckReady(t.Context()) == nil })
	own.SetClusterID("second")
	require.Error(t, monitor.CheckReady(t.Context()))
}
