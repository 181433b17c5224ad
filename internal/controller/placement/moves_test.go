package placement

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

const nodesPerMachine = 6

// model runs the moves of PlanMoves, and checks each with rules of its own.
type model struct {
	*Cluster
	t      testing.TB
	random *rand.Rand
	// running holds the moves that transfer data.
	running   map[api.ShardID]api.ReplicaMove
	moveCount int
}

// newModel returns full machines in the zones z0 to z2.
func newModel(t testing.TB, shardCount int, seed uint64) *model {
	m := &model{
		Cluster: &Cluster{Nodes: map[string]*Node{}, OutageLimit: math.MaxInt, IsBalancing: true},
		t:       t, random: rand.New(rand.NewPCG(seed, 0)), running: map[api.ShardID]api.ReplicaMove{},
	}
	for id := range api.ShardID(shardCount) {
		m.Shards = append(m.Shards, &Shard{ShardRecord: api.ShardRecord{ID: id}, IsImprovementDue: true})
	}
	for zone := range api.ReplicaCount {
		nodes := m.addMachines(fmt.Sprint("z", zone), (shardCount+nodesPerMachine-1)/nodesPerMachine)
		for index, shardIndex := range m.random.Perm(shardCount) {
			shard := m.Shards[shardIndex]
			shard.Replicas, nodes[index].IsSpare = append(shard.Replicas, nodes[index].PeerAddress), false
		}
	}
	for _, shard := range m.Shards {
		shard.Voters, shard.Leader = shard.Replicas, shard.Replicas[m.random.IntN(api.ReplicaCount)]
	}
	return m
}

func (m *model) addMachines(zone string, count int) (added []*Node) {
	for range count * nodesPerMachine {
		machine := fmt.Sprint("m", len(m.Nodes)/nodesPerMachine)
		node := &Node{NodeIdentity: api.NodeIdentity{PeerAddress: fmt.Sprint(machine, ":", len(m.Nodes)), Machine: machine, Zone: zone}, IsSpare: true}
		m.Nodes[node.PeerAddress], added = node, append(added, node)
	}
	var identities []api.NodeIdentity
	for _, node := range m.Nodes {
		identities = append(identities, node.NodeIdentity)
	}
	m.Domains = NewDomains(identities)
	return added
}

// changeDomain applies change to the nodes of the machine or zone called name.
func (m *model) changeDomain(name string, change func(*Node)) {
	for _, node := range m.Nodes {
		if node.Machine == name || node.Zone == name {
			change(node)
		}
	}
}

func failNode(node *Node)  { node.IsDown, node.IsFailed, node.IsSpare = true, true, false }
func drainNode(node *Node) { node.IsDraining = true }

func (m *model) countReplicas(isCounted func(*Node) bool) (count int) {
	for _, shard := range m.Shards {
		for _, address := range shard.Replicas {
			count += countTrue(isCounted(m.Nodes[address]))
		}
	}
	return count
}

func (m *model) listLoadedMachines(move api.ReplicaMove) []string {
	return slices.Compact([]string{move.To.Machine, m.Nodes[m.Shards[move.Shard].Leader].Machine})
}

func (m *model) checkMove(move api.ReplicaMove) {
	shard, spare := m.Shards[move.Shard], m.Nodes[move.To.PeerAddress]
	require.True(m.t, spare.IsSpare && !spare.IsDraining && len(shard.Voters) > 0, move)
	for _, address := range shard.Replicas {
		require.True(m.t, address == move.From.PeerAddress || m.Nodes[address].Zone != spare.Zone, "two replicas in a zone after %v", move)
		isSoleChange := len(shard.Retiring) == 0 && !m.Nodes[address].IsDown
		require.True(m.t, isSoleChange || m.Nodes[move.From.PeerAddress].IsDown, "an unhealthy shard loses a running replica in %v", move)
	}
	m.running[move.Shard] = move
	counts, totalCount, limit := map[string]int{}, 0, 2
	if move.Reason == api.ReasonRepair {
		limit = 4
	}
	for _, other := range m.running {
		isTransferring := !m.Nodes[other.To.PeerAddress].IsDown && len(m.Shards[other.Shard].Voters) > 0
		if isTransferring && (move.Reason != api.ReasonRepair || other.Reason == api.ReasonRepair) {
			totalCount++
			for _, machine := range m.listLoadedMachines(other) {
				counts[machine]++
			}
		}
	}
	require.LessOrEqual(m.t, totalCount, max(16, len(m.Shards)/8))
	for _, machine := range m.listLoadedMachines(move) {
		require.LessOrEqual(m.t, counts[machine], limit, move)
	}
}

// runRound elects leaders, completes a third of the running moves, and starts new ones.
func (m *model) runRound() (isActive bool) {
	for _, shard := range m.Shards {
		running := slices.DeleteFunc(slices.Clone(shard.Voters), func(address string) bool { return m.Nodes[address].IsDown })
		move, isMoving := m.running[shard.ID]
		switch {
		case len(running) < 2:
			shard.Voters = nil
		case m.Nodes[shard.Leader].IsDown:
			shard.Leader, isActive = running[0], true
		case isMoving && !m.Nodes[move.To.PeerAddress].IsDown:
			isActive = true
			if m.random.IntN(3) == 0 {
				m.completeMove(shard)
				delete(m.running, shard.ID)
			}
		}
	}
	for _, move := range PlanMoves(m.Cluster) {
		m.checkMove(move)
		m.startMove(m.Shards[move.Shard], move)
		m.moveCount, isActive = m.moveCount+1, true
	}
	return isActive
}

func (m *model) runUntilIdle() {
	for roundCount := 0; m.runRound(); roundCount++ {
		require.Less(m.t, roundCount, 500, "the moves do not end")
	}
}

// requireEvenZones allows the usable machines of a zone to differ by one replica.
func (m *model) requireEvenZones() {
	counts := map[string]map[string]int{}
	for _, node := range m.Nodes {
		if counts[node.Zone] == nil {
			counts[node.Zone] = map[string]int{}
		}
		if !node.IsDown && !node.IsDraining {
			counts[node.Zone][node.Machine] += countTrue(!node.IsSpare)
		}
	}
	for zone, machines := range counts {
		if sorted := slices.Sorted(maps.Values(machines)); len(sorted) > 0 {
			require.LessOrEqual(m.t, sorted[len(sorted)-1]-sorted[0], 1, zone)
		}
	}
}

func TestSimulatedClusterKeepsTheInvariantsAndConverges(t *testing.T) {
	for seed, shardCount := range append([]int{1000}, slices.Repeat([]int{60}, 30)...) {
		m := newModel(t, shardCount, uint64(seed))
		for range 60 {
			machine, zone := fmt.Sprint("m", m.random.IntN(len(m.Nodes)/nodesPerMachine)), fmt.Sprint("z", m.random.IntN(4))
			switch m.random.IntN(8) {
			case 0:
				m.changeDomain(machine, failNode)
			case 1:
				m.changeDomain(machine, drainNode)
			case 2:
				m.changeDomain(zone, func(node *Node) { node.IsDraining = zone == "z2" })
			case 3, 4:
				m.addMachines(zone, 1+m.random.IntN(shardCount/30))
			}
			m.runRound()
		}
		for _, zone := range []string{"z0", "z1", "z3"} {
			m.addMachines(zone, shardCount/nodesPerMachine+1)
		}
		m.runUntilIdle()
		m.Shards = slices.DeleteFunc(m.Shards, func(shard *Shard) bool { return len(shard.Voters) == 0 })
		require.Zero(t, m.countReplicas(func(node *Node) bool { return node.IsDown || node.IsDraining }), "seed %d", seed)
		if len(m.Shards) == shardCount {
			m.requireEvenZones()
		}
	}
}

func TestDrainOfAZoneMovesEachReplicaOnce(t *testing.T) {
	m := newModel(t, 1000, 1)
	m.changeDomain("z2", drainNode)
	m.IsBalancing = false
	m.addMachines("z0", 10)
	require.Empty(t, PlanMoves(m.Cluster), "the spares are in the zone of another replica")
	m.addMachines("z3", 167)
	m.runUntilIdle()
	require.Equal(t, 1000, m.moveCount)
	require.Equal(t, 1000, m.countReplicas(func(node *Node) bool { return node.Zone == "z3" }))
}

func TestNewMachinesGetTheirShareWithoutSurplusMoves(t *testing.T) {
	for _, addedCount := range []int{17, 167} {
		m := newModel(t, 1002, 1)
		var added []*Node
		for zone := range api.ReplicaCount {
			added = append(added, m.addMachines(fmt.Sprint("z", zone), addedCount)...)
		}
		m.runUntilIdle()
		m.requireEvenZones()
		minCount := m.countReplicas(func(node *Node) bool { return slices.Contains(added, node) })
		t.Logf("%d moves, of which %d are necessary", m.moveCount, minCount)
		require.LessOrEqual(t, m.moveCount, minCount+minCount/20)
	}
}

func TestOutageStartsNoMoveUnlessItsZoneIsDrained(t *testing.T) {
	m := newModel(t, 60, 1)
	m.addMachines("z3", 10)
	m.changeDomain("z2", failNode)
	m.OutageLimit = 0
	require.Empty(t, PlanMoves(m.Cluster))
	m.changeDomain("z2", drainNode)
	m.runUntilIdle()
	require.Equal(t, 60, m.moveCount)
}

func TestReplacementsOfAnOperatorBlockNoRepair(t *testing.T) {
	m := newModel(t, 60, 1)
	spares := m.addMachines("z0", 10)
	for index, shard := range m.Shards[1:] {
		m.startMove(shard, newMove(shard, m.Nodes[shard.Replicas[0]], spares[index], api.ReasonOperator))
	}
	m.Shards[0].Leader = m.Shards[0].Replicas[1]
	failNode(m.Nodes[m.Shards[0].Replicas[0]])
	require.Len(t, PlanMoves(m.Cluster), 1)
}

func TestBalancingSkipsUnsuitableSparesAndShards(t *testing.T) {
	for name, change := range map[string]func(*Node, *Shard){
		"":              func(*Node, *Shard) {},
		"new":           func(spare *Node, _ *Shard) { spare.IsNew = true },
		"avoided":       func(spare *Node, _ *Shard) { spare.IsAvoided = true },
		"small disk":    func(spare *Node, _ *Shard) { spare.FreeBytes = new(int64(1)) },
		"migration":     func(_ *Node, shard *Shard) { shard.IsMigrating = true },
		"absent member": func(_ *Node, shard *Shard) { shard.AbsentMembers = shard.Replicas },
	} {
		m := newModel(t, nodesPerMachine, 1)
		for index, spare := range m.addMachines("z0", 1) {
			change(spare, m.Shards[index])
		}
		require.Equal(t, name == "", len(PlanMoves(m.Cluster)) > 0, name)
	}
}

func BenchmarkThousandShards(b *testing.B) {
	b.Run("idle round", func(b *testing.B) {
		m := newModel(b, 1000, 1)
		m.addMachines("z0", 100)
		ForecastMoves(m.Cluster)
		for b.Loop() {
			PlanMoves(m.Cluster)
		}
	})
	b.Run("forecast of a zone's drain", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			m := newModel(b, 1000, 1)
			m.addMachines("z3", 167)
			m.changeDomain("z2", drainNode)
			b.StartTimer()
			ForecastMoves(m.Cluster)
		}
	})
}

func TestDrainMovesAFaultyReplicaButNoneBesideIt(t *testing.T) {
	for name, injectFault := range map[string]func(*Shard){
		"absent":  func(shard *Shard) { shard.AbsentMembers = shard.Replicas[:1] },
		"no vote": func(shard *Shard) { shard.Voters = shard.Replicas[1:] },
	} {
		for index, expectedCount := range []int{1, 0} {
			m := newModel(t, 1, 0)
			m.IsBalancing = false
			m.addMachines(fmt.Sprint("z", index), 1)
			injectFault(m.Shards[0])
			m.changeDomain(m.Nodes[m.Shards[0].Replicas[index]].Machine, drainNode)
			require.Len(t, PlanMoves(m.Cluster), expectedCount, "%s, replica %d", name, index)
		}
	}
}

func TestTransfersFitOnTheirDiskTogether(t *testing.T) {
	const gibibyte = 1 << 30
	for name, test := range map[string]struct {
		hasOwnDisks   bool
		reserveBytes  int64
		expectedCount int
	}{
		"shared disk": {false, 0, 2}, "shared disk with a reserve": {false, 6 * gibibyte, 1}, "own disks": {true, 0, 3},
	} {
		m := newModel(t, 3, 0)
		m.IsBalancing = false
		m.changeDomain("z0", failNode)
		for index, spare := range m.addMachines("z0", 1) {
			if spare.FreeBytes, spare.ReserveBytes = new(int64(25*gibibyte)), test.reserveBytes; test.hasOwnDisks {
				spare.DiskID = uint64(index)
			}
		}
		for _, shard := range m.Shards {
			shard.StoredBytes = 10 * gibibyte
		}
		moves := PlanMoves(m.Cluster)
		require.Len(t, moves, test.expectedCount, name)
		m.startMove(m.Shards[moves[0].Shard], moves[0])
		require.Len(t, PlanMoves(m.Cluster), test.expectedCount-1, "%s, beside a running transfer", name)
		require.Len(t, ForecastMoves(m.Cluster), test.expectedCount-1, "%s, in a forecast", name)
	}
}

func TestFinishedTransferCountsBeforeASpareReportsIt(t *testing.T) {
	const gibibyte = 1 << 30
	for name, change := range map[string]func(*Node){
		"":                        func(*Node) {},
		"not reported":            func(replica *Node) { replica.IsCopying = true },
		"reported by the replica": func(replica *Node) { replica.FreeBytes = new(int64(5 * gibibyte)) },
	} {
		m := newModel(t, 2, 0)
		m.IsBalancing = false
		m.changeDomain("z0", failNode)
		spares := m.addMachines("z0", 1)
		for _, spare := range spares {
			spare.FreeBytes = new(int64(15 * gibibyte))
		}
		m.Shards[0].StoredBytes, m.Shards[1].StoredBytes = 10*gibibyte, 10*gibibyte
		m.Shards[0].Replicas[0], m.Shards[0].Voters[0], spares[0].IsSpare = spares[0].PeerAddress, spares[0].PeerAddress, false
		change(spares[0])
		require.Equal(t, name == "", len(PlanMoves(m.Cluster)) > 0, name)
	}
}

func TestOverloadedMachineLosesOneReplicaAtATimeAndGetsNoneBack(t *testing.T) {
	m := newModel(t, 60, 1)
	m.addMachines("z0", 1)
	m.runUntilIdle()
	isSlow := func(node *Node) bool { return node.Machine == "m0" }
	replicaCount := m.countReplicas(isSlow)
	for m.countReplicas(isSlow) > replicaCount-2 || len(m.running) > 0 {
		isOverloaded := m.countReplicas(isSlow) > replicaCount-2
		m.changeDomain("m0", func(node *Node) { node.IsAvoided, node.IsOverloaded = true, isOverloaded })
		require.True(t, m.runRound(), "no move relieves the machine")
		running := slices.DeleteFunc(slices.Collect(maps.Values(m.running)), func(move api.ReplicaMove) bool { return move.Reason != api.ReasonOverload })
		require.LessOrEqual(t, len(running), 1)
		require.Less(t, m.moveCount, 100)
	}
	m.runUntilIdle()
	require.Equal(t, replicaCount-2, m.countReplicas(isSlow))
}
