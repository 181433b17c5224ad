package placement

import (
	"slices"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

// Planner chooses the spares for the request of an operator. Its choices depend only on the nodes and their order.
type Planner struct {
	*Domains
	// replicaCounts and isAvoided are by machine.
	replicaCounts map[string]int
	isAvoided     map[string]bool
	sharing       Sharing
}

// NewPlanner returns a planner for a cluster without replicas.
func NewPlanner(domains *Domains) *Planner {
	return &Planner{Domains: domains, replicaCounts: map[string]int{}, isAvoided: map[string]bool{}}
}

// AddShard counts replicas in later choices.
func (p *Planner) AddShard(replicas []api.NodeIdentity) {
	locations := p.LocateAll(replicas)
	p.sharing.AddShard(locations)
	for _, location := range locations {
		p.replicaCounts[location.Machine]++
	}
}

// AvoidMachine is Node.IsAvoided.
func (p *Planner) AvoidMachine(node api.NodeIdentity) { p.isAvoided[p.Locate(node).Machine] = true }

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

// ChooseController is ChooseReplacement for controllers.
func (p *Planner) ChooseController(kept []api.NodeIdentity, replaced api.NodeIdentity, standbys []api.NodeIdentity) Choice {
	planner := *p
	planner.Domains = p.IncludeControllers(append(slices.Clone(kept), replaced))
	return planner.ChooseReplacement(p.LabelControllers(kept...), p.LabelControllers(replaced)[0], p.LabelControllers(standbys...))
}

// findBestSpare returns the index of the spare to add to a group that has locations.
func (p *Planner) findBestSpare(locations []Location, spares []api.NodeIdentity, acceptedRisk Risk, formerMachine string) int {
	candidates := p.LocateAll(spares)
	machineSpareCounts, zoneSpareCounts := map[string]int{}, map[string]int{}
	for _, candidate := range candidates {
		machineSpareCounts[candidate.Machine]++
		zoneSpareCounts[candidate.Zone]++
	}
	rankCandidate := func(candidate Location) spareRank {
		risk := p.AssessRisk(append(locations, candidate))
		return spareRank{
			isUnacceptable: risk.Exceeds(acceptedRisk), risk: risk, location: candidate, isFormer: candidate.Machine == formerMachine,
			isAvoided: p.isAvoided[candidate.Machine], zoneSpareCount: zoneSpareCounts[candidate.Zone],
			spareCount: machineSpareCounts[candidate.Machine], replicaCount: p.replicaCounts[candidate.Machine],
			sharing: p.sharing.RankMachine(locations, candidate),
		}
	}
	bestIndex, bestRank := 0, rankCandidate(candidates[0])
	for index, candidate := range candidates {
		if rank := rankCandidate(candidate); rank.isBetterThan(bestRank) {
			bestIndex, bestRank = index, rank
		}
	}
	return bestIndex
}
