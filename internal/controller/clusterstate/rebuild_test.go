package clusterstate

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/topology"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	rebuildSeedCount  = 200
	historyStepCount  = 60
	modelShardCount   = 3
	modelSpareCount   = 7
	movableSlotCount  = 12
	rebuildTestReason = "test"
)

// clusterModel is a history of random commands, with what the shards and nodes have learned of it.
type clusterModel struct {
	t      *testing.T
	random *rand.Rand
	now    time.Time
	// state is that of controllers that have lost nothing.
	state *State
	// mapHistory holds every published map.
	mapHistory []api.MapUpdate
	// begun holds the migrations that their shards have recorded.
	begun map[api.Epoch]bool
	// retiredShards is keyed by peer address.
	retiredShards map[string][]api.ShardID
}

func applyCommand(t *testing.T, state *State, command Command, now time.Time) Result {
	entry, err := EncodeCommand(command, "", now)
	require.NoError(t, err)
	result, err := state.Apply(entry)
	require.NoError(t, err)
	return result
}

func cloneState(t *testing.T, state *State) *State {
	encoded, err := state.Encode()
	require.NoError(t, err)
	clone, err := Decode(encoded)
	require.NoError(t, err)
	return clone
}

// run ignores a refusal, which changes nothing.
func (m *clusterModel) run(command Command) (isAccepted bool) {
	m.now = m.now.Add(time.Second)
	result := applyCommand(m.t, m.state, command, m.now)
	if result.Update != nil {
		m.mapHistory = append(m.mapHistory, m.state.ExportMap())
	}
	return result.Err == nil
}

func newClusterModel(t *testing.T, seed uint64) *clusterModel {
	m := &clusterModel{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1e9, 0).UTC(), state: New(),
		begun: map[api.Epoch]bool{}, retiredShards: map[string][]api.ShardID{},
	}
	m.run(Initialize{ClusterID: "cluster", ShardCount: modelShardCount})
	for index := range modelShardCount*api.ReplicaCount + modelSpareCount {
		registration := newRegistration(index, index, nil)
		if id := api.ShardID(index / api.ReplicaCount); id < modelShardCount {
			registration.Shard = &id
		}
		m.run(registration)
	}
	for _, shard := range m.state.ListShards() {
		m.electLeader(shard)
	}
	return m
}

func drawElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

func (m *clusterModel) electLeader(shard *Shard) {
	m.run(Observe{Leaderships: []Leadership{{shard.ID, drawElement(m.random, shard.Replicas), shard.Term + 1}}})
}

func (m *clusterModel) runRandomCommand() {
	shard := drawElement(m.random, m.state.ListShards())
	var migration *Migration
	if len(m.state.ActiveMigrations) > 0 {
		migration = drawElement(m.random, m.state.ActiveMigrations)
	}
	switch kind := m.random.IntN(12); {
	case kind < 3:
		first := slot.ID(m.random.IntN(movableSlotCount))
		m.run(newAdmit(first, first+slot.ID(m.random.IntN(2)), shard.ID))
	case kind < 7 && migration != nil && !m.begun[migration.ID]:
		m.begun[migration.ID] = true
	case kind < 7 && migration != nil:
		m.run(FinishMigration{ID: migration.ID, State: drawElement(m.random, []api.MigrationState{api.MigrationSucceeded, api.MigrationSucceeded, api.MigrationCancelled})})
	case kind == 7 && m.run(AddShard{}):
		shards := m.state.ListShards()
		m.electLeader(shards[len(shards)-1])
	case kind == 8 && m.run(RemoveShard{Shard: shard.ID}):
		for _, address := range shard.ListPeers() {
			m.retiredShards[address] = append(m.retiredShards[address], shard.ID)
		}
	case kind == 9 && len(shard.Retiring) == 0:
		m.run(ReplaceReplica{Node: drawElement(m.random, shard.Replicas)})
	case kind == 9:
		m.electLeader(shard)
		m.run(FinishReplacement{Shard: shard.ID, Voters: shard.Replicas, MapVersion: m.state.Version})
	case kind == 10 && migration != nil:
		m.run(RequestCancel{ID: migration.ID})
	default:
		m.electLeader(shard)
	}
}

func (m *clusterModel) listRecordedMigrations(id api.ShardID) []api.Migration {
	migrations := slices.Clone(m.state.FinishedMigrations)
	for _, active := range m.state.ActiveMigrations {
		migrations = append(migrations, api.Migration{MigrationSpec: active.MigrationSpec, State: api.MigrationReplicating})
	}
	return slices.DeleteFunc(migrations, func(migration api.Migration) bool {
		return !m.begun[migration.ID] || migration.Source != id && migration.Destination != id
	})
}

// reportOwnership follows the contract of api.OwnershipReport, with the highest epochs that it allows.
func (m *clusterModel) reportOwnership(shard *Shard) *api.OwnershipReport {
	report := &api.OwnershipReport{Term: shard.Term, Members: shard.ListPeers(), Migrations: m.listRecordedMigrations(shard.ID)}
	var owned topology.SlotTable
	for id, owner := range m.state.Slots {
		if owner.Shard == shard.ID {
			owned[id] = owner
		}
	}
	for _, migration := range report.Migrations {
		report.HighestEpoch = max(report.HighestEpoch, migration.ID)
		epoch := migration.ID
		if migration.IsActive() {
			epoch--
		}
		for id := range migration.Slots.All() {
			if owned[id].Epoch != 0 {
				owned[id].Epoch = max(owned[id].Epoch, epoch)
			}
		}
	}
	report.Slots = owned.ListRanges(nil)
	return report
}

// collectReports leaves out the nodes of silentShards. Each other node has one of the last mapLag maps.
func (m *clusterModel) collectReports(silentShards map[api.ShardID]bool, mapLag int) (command Rebuild) {
	command.Reason = rebuildTestReason
	for _, node := range m.state.ListNodes() {
		report := api.NodeReport{NodeIdentity: node.NodeIdentity, RetiredShards: m.retiredShards[node.PeerAddress]}
		report.Map = &m.mapHistory[max(len(m.mapHistory)-mapLag, 0):][m.random.IntN(min(mapLag, len(m.mapHistory)))]
		if node.Shard != nil {
			shard := m.state.Shards[*node.Shard]
			if silentShards[shard.ID] {
				continue
			}
			if report.Replica = new(api.NewAssignment(shard.ShardRecord)); shard.Leader == node.PeerAddress {
				report.Leadership = m.reportOwnership(shard)
			}
		}
		command.AddReport(report)
	}
	return command
}

func (m *clusterModel) requireSameOwners(rebuilt *State) {
	for id := range slot.Count {
		if expected, actual := m.state.Slots[id].Shard, rebuilt.Slots[id].Shard; expected != actual {
			m.t.Fatalf("slot %d belongs to shard %d, expected %d", id, actual, expected)
		}
	}
}

func (m *clusterModel) requireAgreement(rebuilt *State) {
	t := m.t
	require.Greater(t, rebuilt.Version, m.state.Version)
	require.ElementsMatch(t, slices.Collect(maps.Keys(m.state.Shards)), slices.Collect(maps.Keys(rebuilt.Shards)))
	require.Subset(t, rebuilt.RemovedShards, m.state.RemovedShards, "a shard ID would be assigned twice")
	for id, shard := range m.state.Shards {
		require.Subset(t, rebuilt.Shards[id].ListPeers(), shard.Replicas, "shard %d", id)
		for _, address := range shard.Replicas {
			require.Equal(t, &id, rebuilt.Nodes[address].Shard, "node %s", address)
		}
	}
	for id := range m.begun {
		require.GreaterOrEqual(t, rebuilt.Epoch, id, "a migration ID would be assigned twice")
	}
	m.requireSameOwners(rebuilt)
}

// requireMigrationsContinue ends each migration that its source runs.
func (m *clusterModel) requireMigrationsContinue(rebuilt *State) {
	for _, migration := range slices.Clone(m.state.ActiveMigrations) {
		if finish := (FinishMigration{ID: migration.ID, State: api.MigrationSucceeded}); m.begun[migration.ID] {
			m.run(finish)
			applyCommand(m.t, rebuilt, finish, m.now)
		}
	}
	m.requireSameOwners(rebuilt)
}

func TestRebuildAgreesWithTheShardsAfterRandomHistories(t *testing.T) {
	for seed := range uint64(rebuildSeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			m := newClusterModel(t, seed)
			rebuilt := New()
			applyCommand(t, rebuilt, Initialize{ClusterID: "other", ShardCount: 1}, m.now)
			applyCommand(t, rebuilt, AdoptCluster{ClusterID: m.state.ClusterID}, m.now)
			// The controllers lose everything if no copy is taken.
			copiedStep := m.random.IntN(historyStepCount * 5 / 4)
			for step := range historyStepCount {
				if m.runRandomCommand(); step == copiedStep {
					rebuilt = cloneState(t, m.state)
				}
			}
			if seed%3 == 0 {
				// Only a map describes a silent shard. It must be recent for the result to be exact.
				silentShard := drawElement(m.random, m.state.ListShards()).ID
				require.NoError(t, applyCommand(t, rebuilt, m.collectReports(map[api.ShardID]bool{silentShard: true}, 1), m.now).Err)
				require.Equal(t, []api.ShardID{silentShard}, rebuilt.LastRebuild.UnreportedShards)
				m.requireAgreement(rebuilt)
			}
			require.NoError(t, applyCommand(t, rebuilt, m.collectReports(nil, []int{1, 5, 100}[m.random.IntN(3)]), m.now).Err)
			require.Empty(t, rebuilt.LastRebuild.UnreportedShards)
			m.requireAgreement(rebuilt)
			m.requireMigrationsContinue(rebuilt)
		})
	}
}

func TestRemovedShardIDIsNotReusedWhileItsReplicasAreSilent(t *testing.T) {
	m := newClusterModel(t, 1)
	removedID := api.ShardID(modelShardCount)
	require.True(t, m.run(AddShard{}))
	formerReplicas := m.state.Shards[removedID].Replicas
	require.True(t, m.run(RemoveShard{Shard: removedID}))

	command := Rebuild{Reason: rebuildTestReason}
	for _, report := range m.collectReports(nil, 1).Nodes {
		if view := topology.NewView(report.NodeIdentity); !slices.Contains(formerReplicas, report.PeerAddress) {
			view.Merge(m.state.ExportMap())
			report.Map = new(view.Export())
			command.AddReport(report)
		}
	}
	rebuilt := New()
	applyCommand(t, rebuilt, AdoptCluster{ClusterID: m.state.ClusterID}, m.now)
	require.NoError(t, applyCommand(t, rebuilt, command, m.now).Err)
	require.ErrorContains(t, applyCommand(t, rebuilt, newRegistration(99, 99, &removedID), m.now).Err, "shard IDs are not reused")
	require.Equal(t, []uint64{uint64(removedID) + 1}, applyCommand(t, rebuilt, AddShard{}, m.now).CreatedIDs)
}

func TestRebuildOfACurrentStateLosesOnlyTheActivePlan(t *testing.T) {
	for seed := range uint64(rebuildSeedCount / 10) {
		m := newClusterModel(t, seed)
		for range historyStepCount {
			m.runRandomCommand()
		}
		settings := m.state.Settings
		settings.MovesPerShard++
		require.True(t, m.run(UpdateSettings(settings)))
		move := api.PlannedMove{Slots: slot.NewSet(slot.Count - 1), Source: modelShardCount - 1, State: api.PlanPending}
		hasPlan := m.run(StartPlan{Plan: api.Plan{Moves: []api.PlannedMove{move}}})

		rebuilt := cloneState(t, m.state)
		require.NoError(t, applyCommand(t, rebuilt, m.collectReports(nil, 5), m.now).Err)
		m.requireAgreement(rebuilt)
		expected := cloneState(t, m.state)
		require.Equal(t, []any{expected.Settings, expected.Shards, expected.Nodes, expected.ActiveMigrations, expected.FinishedMigrations, expected.Epoch},
			[]any{rebuilt.Settings, rebuilt.Shards, rebuilt.Nodes, rebuilt.ActiveMigrations, rebuilt.FinishedMigrations, rebuilt.Epoch}, "seed %d", seed)
		require.True(t, hasPlan)
		require.Equal(t, api.PlanCancelled, rebuilt.Plans[0].State)
	}
}

func TestDelayedHeartbeatOfARemovedShardIsNoEvidence(t *testing.T) {
	f := newFormedFixture(t, 2)
	heartbeat := api.Heartbeat{MapVersion: f.Version, Replica: &api.ReplicaReport{Shard: 1, Leadership: &api.LeaderReport{OwnsSlots: true}}}
	f.finish(f.commit(newAdmit(slot.Count/2, slot.Count-1, 0))[0], api.MigrationSucceeded)
	f.commit(RemoveShard{Shard: 1})
	require.Empty(t, f.FindStaleness(heartbeat))
	heartbeat.MapVersion = f.Version
	require.Contains(t, f.FindStaleness(heartbeat), "shard 1")
}
