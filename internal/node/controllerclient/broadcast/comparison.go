package broadcast

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/backoff"
	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/redis/topology"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	comparisonTimeout = time.Second
	// comparisonsPerPeer bounds the handshakes of the comparisons.
	comparisonsPerPeer = 5
)

// comparisonDelays outlast an election of the controllers and a broadcast. They grow while peers fail or agree.
var comparisonDelays = backoff.Exponential{Min: 4 * time.Second, Max: 8 * time.Second}

// CompareWithPeers fetches from random nodes the elections that this one has missed, as during a restart or a pause.
// It returns when ctx ends.
func (s *Service) CompareWithPeers(ctx context.Context) {
	peer, delays := "", comparisonDelays
	for remainingCount := 0; clock.Sleep(ctx, delays.DrawDelay()) == nil; remainingCount-- {
		if remainingCount <= 0 {
			next, isFound := s.ChooseRandomPeer()
			if !isFound {
				continue
			}
			peer, remainingCount = next, comparisonsPerPeer
		}
		callContext, cancel := context.WithTimeout(ctx, comparisonTimeout)
		elections, err := api.ListElections.Call(callContext, s.endpoint, peer, sumTerms(s.view.ListElections()))
		cancel()
		s.view.ObserveElections(elections)
		if err != nil {
			remainingCount = 0
		} else if len(elections) > 0 {
			delays.Reset()
		}
	}
}

// ChooseRandomPeer returns the peer address of another node.
func (s *Service) ChooseRandomPeer() (address string, isFound bool) {
	self := s.view.GetSelf()
	nodes := slices.DeleteFunc(s.view.ListNodesBetween("", maxNodeID), func(node topology.Node) bool { return node.ID == self.ID })
	if len(nodes) == 0 {
		return "", false
	}
	return nodes[rand.N(len(nodes))].PeerAddress, true
}

func (s *Service) listElections(_ context.Context, callerTermSum uint64) ([]api.Election, error) {
	if elections := s.view.ListElections(); sumTerms(elections) != callerTermSum {
		return elections, nil
	}
	return nil, nil
}

func sumTerms(elections []api.Election) (sum uint64) {
	for _, election := range elections {
		sum += election.Term
	}
	return sum
}
