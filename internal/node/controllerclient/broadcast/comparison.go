package broadcast

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	comparisonInterval = time.Second
	comparisonTimeout  = 500 * time.Millisecond
	// comparisonsPerPeer bounds the handshakes of the comparisons.
	comparisonsPerPeer = 5
)

// CompareWithPeers fetches from random nodes the elections that this one has missed, as during a restart or a pause.
// It returns when ctx ends.
func (s *Service) CompareWithPeers(ctx context.Context) {
	var peer string
	for remainingCount := 0; clock.Sleep(ctx, comparisonInterval) == nil; remainingCount-- {
		if remainingCount <= 0 {
			nodes := s.view.ListNodesBetween("", maxNodeID)
			if len(nodes) == 0 {
				continue
			}
			peer, remainingCount = nodes[rand.N(len(nodes))].PeerAddress, comparisonsPerPeer
		}
		callContext, cancel := context.WithTimeout(ctx, comparisonTimeout)
		elections, err := api.ListElections.Call(callContext, s.endpoint, peer, sumTerms(s.view.ListElections()))
		cancel()
		s.view.ObserveElections(elections)
		if err != nil {
			remainingCount = 0
		}
	}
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
