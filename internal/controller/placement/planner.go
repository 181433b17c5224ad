package placement

import (
	"slices"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

// Planner chooses spares. Its choices depend only on the nodes and their order.
type Planner struct {
	*Domains
	// replicaCounts is by machine.
	replicaCounts map[string]int
}

// NewPlanner takes all nodes of a cluster.
func NewPlanner(nodes []api.NodeRecord) *Planner {
	identities := make([]api.NodeIdentity, len(nodes))
	for index, node := range nodes {
		identities[index] = node.NodeIdentity
	}
	p := &Planner{NewDomains(identities), map[string]int{}}
	for _, node := range nodes {
		if node.Shard != nil {
			p.replicaCounts[p.Locate(node.NodeIdentity).Machine]++
		}
	}
	return p
}

// Choice is the best use of the spares for one group.
type Choice struct {
	Spares []api.NodeIdentity
	Risk   Risk
	// IsAcceptable means that the group follows the rule, or is no further from it than before.
	IsAcceptable bool
}

// ChooseShard chooses the replicas of a new shard from at least api.ReplicaCount spares.
func (p *Planner) ChooseShard(spares []api.NodeIdentity) Choice {
	var choice Choice
	var locations []Location
	spares = slices.Clone(spares)
	for range api.ReplicaCount {
		index := p.findBestSpare(locations, spares, Risk{}, "")
		choice.Spares, locations = append(choice.Spares, spares[index]), append(locations, p.Locate(spares[index]))
		spares = slices.Delete(spares, index, index+1)
	}
	choice.Risk = p.AssessRisk(locations)
	choice.IsAcceptable = choice.Risk.IsSafe()
	return choice
}

// ChooseReplacement chooses one of spares, which must not be empty, to take the position of replaced beside kept.
func (p *Planner) ChooseReplacement(kept []api.NodeIdentity, replaced api.NodeIdentity, spares []api.NodeIdentity) Choice {
	locations, former := p.LocateAll(kept), p.Locate(replaced)
	currentRisk := p.AssessRisk(append(locations, former))
	spare := spares[p.findBestSpare(locations, spares, currentRisk, former.Machine)]
	risk := p.AssessRisk(append(locations, p.Locate(spare)))
	return Choice{[]api.NodeIdentity{spare}, risk, !risk.Exceeds(currentRisk)}
}

// FindImprovement returns the one of replicas whose replacement by one of spares lowers their risk most, and that spare.
// Of equal replicas it returns the last.
func (p *Planner) FindImprovement(replicas, spares []api.NodeIdentity) (replaced, spare api.NodeIdentity, isFound bool) {
	lowestRisk := p.AssessRisk(p.LocateAll(replicas))
	if lowestRisk.IsSafe() || len(spares) == 0 {
		return replaced, spare, false
	}
	for index, replica := range slices.Backward(replicas) {
		choice := p.ChooseReplacement(slices.Concat(replicas[:index], replicas[index+1:]), replica, spares)
		if choice.IsAcceptable && choice.Risk.Compare(lowestRisk) < 0 {
			replaced, spare, isFound, lowestRisk = replica, choice.Spares[0], true, choice.Risk
		}
	}
	return replaced, spare, isFound
}

// findBestSpare returns the index of the spare to add to a group that has locations.
func (p *Planner) findBestSpare(locations []Location, spares []api.NodeIdentity, acceptedRisk Risk, formerMachine string) int {
	candidates := p.LocateAll(spares)
	machineSpareCounts, zoneSpareCounts := map[string]int{}, map[string]int{}
	for _, candidate := range candidates {
		machineSpareCounts[candidate.Machine]++
		zoneSpareCounts[candidate.Zone]++
	}
	rankCandidate := func(candidate Location) []int {
		risk := p.AssessRisk(append(locations, candidate))
		return []int{
			countTrue(risk.Exceeds(acceptedRisk)),
			risk.Machine.MemberCount,
			risk.Zone.MemberCount,
			countTrue(candidate.Machine == "", candidate.Zone == ""),
			// The machine that a replica leaves may be failing, or about to be retired.
			countTrue(candidate.Machine == formerMachine),
			// Taking from the largest domains leaves spares in as many as possible.
			-zoneSpareCounts[candidate.Zone],
			-machineSpareCounts[candidate.Machine],
			p.replicaCounts[candidate.Machine],
		}
	}
	bestIndex, bestRank := 0, rankCandidate(candidates[0])
	for index, candidate := range candidates {
		if rank := rankCandidate(candidate); slices.Compare(rank, bestRank) < 0 {
			bestIndex, bestRank = index, rank
		}
	}
	return bestIndex
}

func countTrue(conditions ...bool) (count int) {
	for _, isTrue := range conditions {
		if isTrue {
			count++
		}
	}
	return count
}
