package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

// parseNodes takes words of the form HOST/MACHINE/ZONE.
func parseNodes(text string) (nodes []api.NodeIdentity) {
	for index, word := range strings.Fields(text) {
		fields := strings.Split(word, "/")
		nodes = append(nodes, api.NodeIdentity{PeerAddress: fmt.Sprint(fields[0], ":", index), Machine: fields[1], Zone: fields[2]})
	}
	return nodes
}

func newTestPlanner(nodes ...[]api.NodeIdentity) *Planner {
	return NewPlanner(NewDomains(slices.Concat(nodes...)))
}

func TestReplacementFollowsTheRule(t *testing.T) {
	for name, test := range map[string]struct{ replicas, spares, expectedHost string }{
		"one host":                               {"h// h// h//", "h//", "h"},
		"unlabeled nodes share their host":       {"a// b// c//", "a// b//", ""},
		"an unlabeled node has its host's label": {"a/db1/ b/db2/ c/db3/", "a//", ""},
		"a node has its machine's zone":          {"a//x b//y c//z", "c//", "c"},
		"an unknown zone may be any":             {"a//x b//y c//z", "d//", ""},
		"labels ignore letter case":              {"a//eu-1a b//eu-1b c//eu-1c", "d//EU-1A e//eu-1c", "e"},
		"only another replica's zone has spares": {"a//x b//y c//z", "d//x e//y", ""},
		"two zones stay two":                     {"a//x b//x c//y", "d//x", ""},
		"either of two zones may have two":       {"a//x b//y c//x", "d//y", "d"},
		"an unsafe shard may stay as it is":      {"a//x b//x c//y", "d//x e//z", "e"},
		"the former machine comes last":          {"a//x b//y c//z", "c//z c//z d//z", "d"},
	} {
		replicas, spares := parseNodes(test.replicas), parseNodes(test.spares)
		choice := newTestPlanner(replicas, spares).ChooseReplacement(replicas[:2], replicas[2], spares)
		require.Equal(t, test.expectedHost != "", choice.IsAcceptable, name)
		if choice.IsAcceptable {
			require.Equal(t, test.expectedHost, choice.Spares[0].GetHost(), name)
		}
	}
}

func TestNewShardIsAcceptedExactlyIfThreeZonesHaveSpares(t *testing.T) {
	random, existing := rand.New(rand.NewPCG(1, 2)), parseNodes("a//0 b//1 c//2")
	countZones := func(nodes []api.NodeIdentity) int { return len(NewDomains(nodes).zones) }
	for range 2000 {
		text := ""
		for range 3 + random.IntN(6) {
			zone := random.IntN(4)
			text += fmt.Sprintf("m%d%d//%d ", zone, random.IntN(2), zone)
		}
		spares := parseNodes(text)
		choice := newTestPlanner(existing, spares).ChooseShard(spares)
		require.Equal(t, countZones(spares) >= 3, choice.IsAcceptable, text)
		require.Equal(t, countZones(choice.Spares) == 3, choice.IsAcceptable, text)
	}
}

func TestSuccessiveShardsLeaveNoSparesOnTooFewMachines(t *testing.T) {
	spares := parseNodes("a// b// c// d// d// d// e// e// e//")
	for planner := newTestPlanner(spares); len(spares) > 0; {
		choice := planner.ChooseShard(spares)
		require.True(t, choice.IsAcceptable, spares)
		spares = slices.DeleteFunc(spares, func(spare api.NodeIdentity) bool { return slices.Contains(choice.Spares, spare) })
	}
}

func TestImprovementSeparatesReplicasAndThenEnds(t *testing.T) {
	replicas, spares := parseNodes("a//x b//x c//y"), parseNodes("d//y e//z")
	planner := newTestPlanner(replicas, spares)
	require.Equal(t, "2 of 3 replicas in zone x", planner.AssessRisk(planner.LocateAll(replicas)).Describe("replicas"))
	shard := &Shard{ShardRecord: api.ShardRecord{Leader: replicas[0].PeerAddress}, IsImprovementDue: true}
	cluster := &Cluster{Domains: planner.Domains, Nodes: map[string]*Node{}, Shards: []*Shard{shard}}
	for _, node := range replicas {
		cluster.Nodes[node.PeerAddress], shard.Replicas = &Node{NodeIdentity: node}, append(shard.Replicas, node.PeerAddress)
	}
	shard.Voters, cluster.Nodes[spares[0].PeerAddress] = shard.Replicas, &Node{NodeIdentity: spares[0], IsSpare: true}
	require.Empty(t, ForecastMoves(cluster))
	cluster.Nodes[spares[1].PeerAddress] = &Node{NodeIdentity: spares[1], IsSpare: true}
	require.Equal(t, []api.ReplicaMove{{From: replicas[1], To: spares[1], Reason: api.ReasonPlacement}}, ForecastMoves(cluster))
}

func TestGroupOfFiveMayHaveTwoMembersInAZone(t *testing.T) {
	nodes := parseNodes("a//x b//x c//y d//y e//z f//x")
	domains := NewDomains(nodes)
	require.True(t, domains.AssessRisk(domains.LocateAll(nodes[:5])).IsSafe())
	require.False(t, domains.AssessRisk(domains.LocateAll(slices.Delete(nodes, 2, 3))).IsSafe())
}

func TestPlacementAvoidsMachinesThenZonesThenBusyMachines(t *testing.T) {
	replicas, spares := parseNodes("a//x b//y f//z"), parseNodes("a//x c//x d//z e//z")
	planner := newTestPlanner(replicas, spares)
	planner.replicaCounts["d"] = 5
	for index, expected := range spares {
		require.Equal(t, expected, planner.ChooseReplacement(replicas[:2], replicas[2], spares[:index+1]).Spares[0])
	}
}
