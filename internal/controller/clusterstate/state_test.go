package clusterstate

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/topology"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// fixture checks three properties after every command: a refusal changes nothing, a replica that
// restarts from the encoded state reaches the same state, and the updates keep a view exact.
type fixture struct {
	*State
	t    *testing.T
	now  time.Time
	view *topology.View
}

func newFixture(t *testing.T, shardCount int) *fixture {
	f := &fixture{State: New(), t: t, now: time.Unix(1e9, 0), view: topology.NewView(api.NodeIdentity{})}
	f.commit(Initialize{ClusterID: "cluster", ShardCount: shardCount})
	return f
}

// newFormedFixture puts node 3s+r, replica r of shard s, on machine r, and makes replica 0 lead.
func newFormedFixture(t *testing.T, shardCount int) *fixture {
	f := newFixture(t, shardCount)
	for index := range shardCount * api.ReplicaCount {
		f.commit(newRegistration(index, index%api.ReplicaCount, new(api.ShardID(index/api.ReplicaCount))))
	}
	for index := range shardCount {
		f.commit(Observe{Leaderships: []Leadership{{Shard: api.ShardID(index), Leader: getPeerAddress(index * api.ReplicaCount), Term: 1}}})
	}
	return f
}

func getPeerAddress(index int) string { return fmt.Sprintf("127.0.0.1:%d", 2000+index) }

func newRegistration(index, machine int, shard *api.ShardID) Register {
	return Register{Shard: shard, NodeIdentity: api.NodeIdentity{
		PeerAddress: getPeerAddress(index), ClientAddress: fmt.Sprintf("127.0.0.1:%d", 1000+index), Machine: fmt.Sprint("machine-", machine),
	}}
}

func (f *fixture) encode(state *State) string {
	data, err := state.Encode()
	require.NoError(f.t, err)
	return string(data)
}

func (f *fixture) apply(requestID string, command Command) Result {
	f.t.Helper()
	entry, err := EncodeCommand(command, requestID, f.now)
	require.NoError(f.t, err)
	before := f.encode(f.State)
	result, err := f.Apply(entry)
	require.NoError(f.t, err)
	if result.Err != nil {
		require.Equal(f.t, before, f.encode(f.State))
	}

	restarted, err := Decode([]byte(before))
	require.NoError(f.t, err)
	_, err = restarted.Apply(entry)
	require.NoError(f.t, err)
	require.Equal(f.t, f.encode(f.State), f.encode(restarted))

	if result.Update != nil {
		f.view.Merge(*result.Update)
	}
	if f.IsFormed() {
		expected, actual := f.ExportMap(), f.view.Export()
		require.Equal(f.t, expected.Version, actual.Version)
		require.Equal(f.t, expected.Slots, actual.Slots)
		require.ElementsMatch(f.t, expected.Nodes, actual.Nodes)
		require.ElementsMatch(f.t, expected.Shards, actual.Shards)
	}
	return result
}

func (f *fixture) commit(command Command) []uint64 {
	f.t.Helper()
	result := f.apply("", command)
	require.NoError(f.t, result.Err)
	return result.CreatedIDs
}

func (f *fixture) requireRefusal(command Command, expectedMessage string) {
	f.t.Helper()
	err := f.apply("", command).Err
	require.ErrorContains(f.t, err, expectedMessage)
	require.True(f.t, transport.HasCode(err, api.CodeRefused))
}

func newAdmit(first, last slot.ID, destination api.ShardID) Admit {
	return Admit{Moves: []api.Move{{Slots: slot.NewRangeSet(first, last), Destination: destination}}}
}

func (f *fixture) finish(id uint64, state api.MigrationState) {
	f.t.Helper()
	f.commit(FinishMigration{ID: api.Epoch(id), State: state, Message: "reason"})
}

func TestClusterFormsWhenAllShardsHaveRegistered(t *testing.T) {
	f := newFixture(t, 3)
	f.commit(Initialize{ClusterID: "other", ShardCount: 1})
	for index := range 8 {
		f.commit(newRegistration(index, 0, new(api.ShardID(index/3))))
	}
	f.commit(newRegistration(0, 0, new(api.ShardID(2))))
	require.False(t, f.IsFormed())
	f.requireRefusal(newAdmit(0, 0, 1), "not formed")
	f.requireRefusal(newRegistration(20, 0, new(api.ShardID(0))), "already has 3 replicas")

	f.commit(newRegistration(8, 0, new(api.ShardID(2))))
	require.Equal(t, "cluster", f.ClusterID)
	slotsByShard := f.Slots.GroupByShard()
	for id, expected := range []string{"0-5460", "5461-10921", "10922-16383"} {
		require.Equal(t, expected, slotsByShard[api.ShardID(id)].String())
		assignment := api.NewAssignment(f.Shards[api.ShardID(id)].ShardRecord)
		require.Equal(t, expected, assignment.InitialSlots.String())
		require.True(t, assignment.MayBootstrap)
	}

	for index := range 3 {
		f.commit(newRegistration(30+index, 0, new(api.ShardID(7))))
	}
	require.Len(t, f.Shards[7].Replicas, 3)
	require.Nil(t, f.Shards[7].InitialSlots)
}

func TestFirstLeadersAreOnDifferentMachines(t *testing.T) {
	f := newFormedFixture(t, 3)
	var machines []string
	for _, shard := range f.ListShards() {
		machines = append(machines, f.Nodes[shard.Replicas[0]].Machine)
	}
	require.ElementsMatch(t, []string{"machine-0", "machine-1", "machine-2"}, machines)
}

func TestRestartOfANodeDoesNotChangeTheMap(t *testing.T) {
	f := newFormedFixture(t, 1)
	require.Nil(t, f.apply("", newRegistration(0, 0, nil)).Update)
	require.NotNil(t, f.apply("", newRegistration(0, 7, nil)).Update)
}

func TestRegistrationRefusesUnusableAddresses(t *testing.T) {
	f := newFormedFixture(t, 1)
	for _, address := range []string{"", "host", ":1", "0.0.0.0:1", "host:0", "host:70000", "two words:1"} {
		registration := newRegistration(9, 0, nil)
		registration.ClientAddress = address
		f.requireRefusal(registration, "not a reachable HOST:PORT")
	}
	registration := newRegistration(9, 0, nil)
	registration.ClientAddress = f.Nodes[getPeerAddress(0)].ClientAddress
	f.requireRefusal(registration, "belongs to the node")
}

func TestKnownNodesExchangeTheirClientAddresses(t *testing.T) {
	f := newFormedFixture(t, 1)
	first, second, unknown := newRegistration(0, 0, nil), newRegistration(1, 1, nil), newRegistration(9, 0, nil)
	first.ClientAddress, second.ClientAddress, unknown.ClientAddress = second.ClientAddress, first.ClientAddress, second.ClientAddress
	first.MayExchangeAddress, unknown.MayExchangeAddress = true, true
	f.requireRefusal(first, "belongs to the node")
	f.commit(Observe{DownNodes: []string{second.PeerAddress}})
	f.requireRefusal(unknown, "belongs to the node")
	belowVersion6 := first
	belowVersion6.MayExchangeAddress = false
	f.requireRefusal(belowVersion6, "belongs to the node")
	for _, registration := range []Register{first, second} {
		f.commit(registration)
		require.Equal(t, first.ClientAddress, f.Nodes[first.PeerAddress].ClientAddress)
		require.Equal(t, second.ClientAddress, f.Nodes[second.PeerAddress].ClientAddress)
	}
}

func TestLeaderOfHighestTermWins(t *testing.T) {
	f := newFormedFixture(t, 2)
	f.commit(Observe{Leaderships: []Leadership{{0, getPeerAddress(1), 5}, {0, getPeerAddress(2), 4}, {0, getPeerAddress(3), 9}}})
	require.Equal(t, getPeerAddress(1), f.Shards[0].Leader)
	require.False(t, api.NewAssignment(f.Shards[0].ShardRecord).MayBootstrap)
}

func TestAdmissionSplitsBySourceAndIsIdempotent(t *testing.T) {
	f := newFormedFixture(t, 4)
	ids := f.apply("request", newAdmit(4000, 9000, 1)).CreatedIDs
	require.Equal(t, []uint64{2, 3}, ids)
	require.Equal(t, "4000-4095", f.FindActiveMigration(2).Slots.String())
	require.Equal(t, "8192-9000", f.FindActiveMigration(3).Slots.String())
	require.EqualValues(t, 2, f.FindActiveMigration(3).Source)
	require.Equal(t, Result{CreatedIDs: ids}, f.apply("request", newAdmit(4000, 9000, 1)))
	require.Len(t, f.ActiveMigrations, 2)
}

func TestAdmissionRefusesInvalidRequests(t *testing.T) {
	f := newFormedFixture(t, 2)
	f.commit(newAdmit(10, 19, 1))
	f.requireRefusal(newAdmit(0, 10, 1), "slots 10 are already migrating")
	f.requireRefusal(newAdmit(0, 9, 5), "shard 5 does not exist")
	f.requireRefusal(newAdmit(0, 9, 0), "already owns")
	f.requireRefusal(Admit{}, "no moves")
	f.requireRefusal(Admit{Moves: []api.Move{{Destination: 1}}}, "no slots")
	f.requireRefusal(Admit{Moves: append(newAdmit(0, 5, 1).Moves, newAdmit(5, 9, 1).Moves...)}, "more than one move")
	f.requireRefusal(Admit{Moves: newAdmit(0, 5, 1).Moves, Source: new(api.ShardID(1))}, "belongs to shard 0")
	f.requireRefusal(Admit{Moves: newAdmit(0, 5, 1).Moves, OnDivergence: "ignore"}, "neither throttle nor refuse")
}

func TestOnlyTheSourcesOutcomeMovesSlots(t *testing.T) {
	f := newFormedFixture(t, 2)
	moved := f.commit(newAdmit(0, 9, 1))[0]
	f.commit(RequestCancel{ID: api.Epoch(moved)})
	f.requireRefusal(FinishMigration{ID: api.Epoch(moved), State: api.MigrationHandedOff}, "not terminal")
	require.Equal(t, topology.Owner{Shard: 0, Epoch: 1}, f.Slots[0])
	f.finish(moved, api.MigrationSucceeded)
	require.Equal(t, topology.Owner{Shard: 1, Epoch: 2}, f.Slots[0])

	f.finish(f.commit(newAdmit(0, 9, 0))[0], api.MigrationCancelled)
	require.Equal(t, topology.Owner{Shard: 1, Epoch: 2}, f.Slots[0])
	f.finish(f.commit(newAdmit(0, 9, 0))[0], api.MigrationSucceeded)
	f.finish(moved, api.MigrationSucceeded)
	require.Equal(t, topology.Owner{Shard: 0, Epoch: 4}, f.Slots[0])
	require.Len(t, f.FinishedMigrations, 3)
}

func TestHistoriesAreBounded(t *testing.T) {
	f := newFormedFixture(t, 2)
	for index := range maxFinishedMigrationCount + 10 {
		for step, command := range []Command{newAdmit(0, 0, api.ShardID(1-index%2)), FinishMigration{ID: f.Epoch + 1, State: api.MigrationSucceeded}} {
			entry, err := EncodeCommand(command, fmt.Sprint(index, "/", step), f.now)
			require.NoError(t, err)
			result, err := f.Apply(entry)
			require.NoError(t, err)
			require.NoError(t, result.Err)
		}
	}
	require.Len(t, f.FinishedMigrations, maxFinishedMigrationCount)
	require.Equal(t, f.Epoch, f.FinishedMigrations[maxFinishedMigrationCount-1].ID)
	require.Len(t, f.Receipts, maxReceiptCount)
}

func TestOtherFormatsAreRefused(t *testing.T) {
	_, err := New().Apply([]byte(`{"format":2,"name":"admit","body":{}}`))
	require.ErrorContains(t, err, "format 2")
	_, err = Decode([]byte(`{"format":2}`))
	require.ErrorContains(t, err, "format 2")
}
