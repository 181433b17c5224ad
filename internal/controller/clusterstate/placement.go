package clusterstate

import (
	"cmp"
	"slices"

	"github.com/slotkv/slotkv/internal/controller/placement"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// The leader chooses spares before it proposes a command, so the planner can change without a new cluster version.

// NewDomains returns the machines and zones of the current nodes.
func (s *State) NewDomains() *placement.Domains {
	nodes := make([]api.NodeIdentity, 0, len(s.Nodes))
	for _, node := range s.Nodes {
		nodes = append(nodes, node.NodeIdentity)
	}
	domains := placement.NewDomains(nodes)
	for _, drain := range s.Drains {
		if drain.AllowsUnsafePlacement {
			nodes = slices.DeleteFunc(nodes, func(node api.NodeIdentity) bool { return domains.ContainsProcess(drain.FailureDomain, node) })
			domains.CountOnly(nodes)
		}
	}
	return domains
}

// IsAvoided is placement.Node.IsAvoided.
func (s *State) IsAvoided(node *Node) bool {
	return node.IsVacated || s.IsMachineLimited(node.GetMachine())
}

// NewPlanner returns a planner for the current nodes.
func (s *State) NewPlanner() *placement.Planner {
	planner := placement.NewPlanner(s.NewDomains())
	for _, shard := range s.Shards {
		planner.AddShard(s.ListIdentities(shard.ListPeers()))
	}
	for _, node := range s.Nodes {
		if s.IsAvoided(node) {
			planner.AvoidMachine(node.NodeIdentity)
		}
	}
	return planner
}

// ListIdentities returns the identities of registered nodes.
func (s *State) ListIdentities(peerAddresses []string) []api.NodeIdentity {
	identities := make([]api.NodeIdentity, len(peerAddresses))
	for index, address := range peerAddresses {
		identities[index] = s.Nodes[address].NodeIdentity
	}
	return identities
}

func listPeerAddresses(nodes []api.NodeIdentity) (addresses []string) {
	for _, node := range nodes {
		addresses = append(addresses, node.PeerAddress)
	}
	return addresses
}

// AssessShards returns the risk of each shard's placement.
func (s *State) AssessShards() map[api.ShardID]placement.Risk {
	domains, risks := s.NewDomains(), map[api.ShardID]placement.Risk{}
	for id, shard := range s.Shards {
		risks[id] = domains.AssessRisk(domains.LocateAll(s.ListIdentities(shard.Replicas)))
	}
	return risks
}

// listSpares returns at least count usable spares, and those of them that have requestedAddresses.
func (s *State) listSpares(requestedAddresses, unusable []string, count int) (spares, requested []api.NodeIdentity, err error) {
	for _, node := range s.ListNodes() {
		if node.IsSpare() && !node.IsDown && !slices.Contains(unusable, node.PeerAddress) {
			spares = append(spares, node.NodeIdentity)
		}
	}
	for _, address := range requestedAddresses {
		node, err := s.FindNode(address)
		switch {
		case err != nil:
			return nil, nil, err
		case slices.Contains(unusable, node.PeerAddress):
			return nil, nil, Refusef("node %s is not a usable spare", address)
		case !slices.Contains(spares, node.NodeIdentity):
			return nil, nil, Refusef("node %s is not a running spare", address)
		case slices.Contains(requested, node.NodeIdentity):
			return nil, nil, Refusef("node %s is named twice", address)
		}
		requested = append(requested, node.NodeIdentity)
	}
	if len(spares) < count {
		return nil, nil, Refusef("the request needs %d running spares, and the cluster has %d", count, len(spares))
	}
	return spares, requested, nil
}

// listCandidates returns the requested spares, or else all that are usable.
func (s *State) listCandidates(requestedAddresses, unusable []string, count int) ([]api.NodeIdentity, error) {
	spares, requested, err := s.listSpares(requestedAddresses, unusable, count)
	if requested != nil {
		return requested, nil
	}
	return spares, err
}

// takeSpares returns the peer addresses of the count spares that the apply of a command adds to the replicas in kept.
func (s *State) takeSpares(kept, requestedAddresses, unusable []string, count int, isPlaced bool) ([]string, error) {
	spares, chosen, err := s.listSpares(requestedAddresses, unusable, count)
	if err == nil && (!isPlaced || chosen == nil) {
		chosen, err = s.chooseSparesOfVersion4(s.ListIdentities(kept), spares, chosen, count)
	}
	return listPeerAddresses(chosen), err
}

func checkChoice(choice placement.Choice, allowsUnsafe bool) error {
	if choice.IsAcceptable || allowsUnsafe {
		return nil
	}
	return Refusef("the shard would have %s, so one failure could stop it or lose writes; use spares elsewhere, or add --unsafe-placement",
		choice.Risk.Describe("replicas"))
}

// Place returns the command with its spares named.
func (c AddShard) Place(s *State, allowsUnsafe bool) (Command, error) {
	if err := c.validate(s); err != nil {
		return nil, err
	}
	candidates, err := s.listCandidates(c.Nodes, c.UnusableSpares, api.ReplicaCount)
	if err != nil {
		return nil, err
	}
	choice := s.NewPlanner().ChooseShard(candidates)
	if len(c.Nodes) == 0 {
		c.Nodes = listPeerAddresses(choice.Spares)
	}
	return c, checkChoice(choice, allowsUnsafe)
}

// Place returns the command with its spare named.
func (c ReplaceReplica) Place(s *State, allowsUnsafe bool) (Command, error) {
	node, kept, err := c.validate(s)
	if err != nil {
		return nil, err
	}
	c.Spare, err = s.chooseReplacement(kept, node, c.listRequestedSpares(), c.UnusableSpares, allowsUnsafe)
	return c, err
}

// ChooseSpare returns the peer address of a spare that safely replaces node beside the replicas in kept.
func (s *State) ChooseSpare(kept []string, node *Node, unusable []string) (string, error) {
	return s.chooseReplacement(kept, node, nil, unusable, false)
}

func (s *State) chooseReplacement(kept []string, node *Node, requested, unusable []string, allowsUnsafe bool) (string, error) {
	candidates, err := s.listCandidates(requested, unusable, 1)
	if err != nil {
		return "", err
	}
	choice := s.NewPlanner().ChooseReplacement(s.ListIdentities(kept), node.NodeIdentity, candidates)
	return choice.Spares[0].PeerAddress, checkChoice(choice, allowsUnsafe)
}

// PlaceShards returns the replicas of count new shards, each of which is placed like template.
func (s *State) PlaceShards(template AddShard, count int, allowsUnsafe bool) (shards [][]api.NodeIdentity, _ error) {
	if err := cmp.Or(template.validate(s), ValidateShardCount(count)); err != nil {
		return nil, err
	} else if count > 1 && len(template.Nodes) > 0 {
		return nil, Refusef("named nodes form one shard, but the count is %d", count)
	}
	spares, err := s.listCandidates(template.Nodes, template.UnusableSpares, count*api.ReplicaCount)
	if err != nil {
		return nil, err
	}
	planner := s.NewPlanner()
	for len(shards) < count {
		choice := planner.ChooseShard(spares)
		if err := checkChoice(choice, allowsUnsafe); err != nil {
			return nil, Refusef("the spares suffice for %d of %d shards; after those, %v", len(shards), count, err)
		}
		planner.AddShard(choice.Spares)
		shards = append(shards, choice.Spares)
		spares = slices.DeleteFunc(spares, func(spare api.NodeIdentity) bool { return slices.Contains(choice.Spares, spare) })
	}
	return shards, nil
}
