package controller

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/raft/replica/replicatest"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// startHealthyControllers makes every controller report a run that began at startedAt, which the state does not know yet.
func startHealthyControllers(t *testing.T, startedAt time.Time) *leader {
	l, machines := startControllers(t)
	health := api.MemberHealth{Leader: l.config.Endpoint.GetAddress(), CanVote: true}
	for _, member := range l.replica.GetStatus().Members {
		health.Voters = append(health.Voters, member.Address)
	}
	l.config.Controllers, health.Process.StartedAt = health.Voters, startedAt
	for _, m := range machines {
		api.GetMemberHealth.Handle(m.endpoint, func(context.Context, api.HealthRequest) (api.MemberHealth, error) { return health, nil })
	}
	replicatest.WaitUntil(t, "the cluster version is current", func() bool { return l.replica.GetClusterVersion() >= clusterversion.Release040 })
	return l
}

func tryReservation(t *testing.T, l *leader, controllerIndex int, holderID string) bool {
	request := api.StopRequest{Addresses: []string{l.config.Controllers[controllerIndex]}}
	verdict, err := l.stops.reserveStop(t.Context(), api.ReserveStopRequest{StopRequest: request, Duration: time.Hour, HolderID: holderID})
	require.NoError(t, err)
	return len(verdict.Obstacles) == 0
}

func waitForReservation(t *testing.T, l *leader, controllerIndex int, holderID string) {
	replicatest.WaitUntil(t, "the stop is reserved", func() bool { return tryReservation(t, l, controllerIndex, holderID) })
}

func TestReservationHasOneHolder(t *testing.T) {
	l := startHealthyControllers(t, time.Now())
	waitForReservation(t, l, 0, "first")
	require.False(t, tryReservation(t, l, 0, "second"))
	waitForReservation(t, l, 0, "first")
}

func TestLateObservationOfARestartEndsNoReservation(t *testing.T) {
	startedAt := time.Now().Add(time.Hour) // The clock of the reserved process is ahead.
	l := startHealthyControllers(t, startedAt)
	observeStart := func(startedAt time.Time) {
		observed := clusterstate.Controller{Address: l.config.Controllers[0], ProcessIdentity: api.ProcessIdentity{StartedAt: startedAt}}
		require.NoError(t, l.commitIdempotent(t.Context(), clusterstate.Observe{Controllers: []clusterstate.Controller{observed}}))
	}
	waitForReservation(t, l, 0, "first")
	observeStart(startedAt)
	require.False(t, tryReservation(t, l, 1, "second"))
	observeStart(startedAt.Add(time.Second))
	waitForReservation(t, l, 1, "second")
}

func TestReservationExpiresOnlyByTheElapsedTimeOfALeader(t *testing.T) {
	l := startHealthyControllers(t, time.Now())
	waitForReservation(t, l, 0, "first")
	isReserved, _ := readState(l, func(state *clusterstate.State) (bool, error) {
		return state.IsStopReserved(l.config.Controllers[0], time.Now().Add(24*time.Hour)), nil
	})
	require.True(t, isReserved, "a clock that is ahead ends the reservation")
	successor := newLeader(l.controller, l.leaderTerm)
	require.NoError(t, successor.stops.expireStopReservations(t.Context()))
	require.False(t, tryReservation(t, successor, 1, "second"))
	successor.startedAt = successor.startedAt.Add(-time.Hour)
	require.NoError(t, successor.stops.expireStopReservations(t.Context()))
	waitForReservation(t, successor, 1, "second")
}

func TestMachineIncludesTheUnlabelledProcessesOfItsHost(t *testing.T) {
	state := clusterstate.New()
	for address, label := range map[string]string{"a:1": "db1", "a:2": "", "a:3": "other", "b:1": ""} {
		state.Nodes[address] = &clusterstate.Node{}
		state.Nodes[address].NodeIdentity = api.NodeIdentity{PeerAddress: address, ClientAddress: address, Machine: label}
	}
	require.Equal(t, map[string]string{"a:1": "a:1", "a:2": "a:2", "a:9": "a:9"}, listMachineProcesses(state, []string{"a:9", "b:9", "c:9"}, "db1"))
}

func TestOnlyControllerBelongsToNoneOfTheMachinesOfItsHost(t *testing.T) {
	state := clusterstate.New()
	for address, label := range map[string]string{"a:1": "db1", "a:2": "db2", "b:1": "db3", "b:2": ""} {
		state.Nodes[address] = &clusterstate.Node{}
		state.Nodes[address].NodeIdentity = api.NodeIdentity{PeerAddress: address, ClientAddress: address, Machine: label}
	}
	require.NotContains(t, listMachineProcesses(state, []string{"a:9"}, "db1"), "a:9")
	require.Contains(t, listMachineProcesses(state, []string{"a:9"}, "a"), "a:9")
	require.Contains(t, listMachineProcesses(state, []string{"b:9"}, "db3"), "b:9")
}

func TestMachineIncludesTheControllersWithItsCommittedLabel(t *testing.T) {
	state := clusterstate.New()
	state.Controllers = map[string]clusterstate.Controller{"a:9": {Machine: "db1"}, "b:9": {Machine: "db2"}, "d:9": {Machine: "DB1"}}
	selected, err := selectProcesses(state, []string{"a:9", "b:9", "c:9"}, []string{"d:9"}, api.StopRequest{Machines: []string{"db1"}})
	require.NoError(t, err)
	require.Equal(t, map[string]string{"a:9": "a:9", "d:9": "d:9"}, selected)
}
