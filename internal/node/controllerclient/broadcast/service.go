// Package broadcast tells all nodes of the elections that no controller publishes. New leaders report to one node,
// which sends their reports down a tree in batches. So a node receives a few messages, however many shards have elected.
package broadcast

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/redis/topology"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	// publicationTimeout is how long a new leader leaves its election to the controllers.
	publicationTimeout = 400 * time.Millisecond
	// A leader reports up to maxReportCount times, until a broadcast returns its election. echoTimeout doubles each time.
	maxReportCount = 4
	echoTimeout    = time.Second
	// batchDelay precedes each broadcast of a root.
	batchDelay = 250 * time.Millisecond
	// A call goes to one more candidate after hedgeDelay, which grows by hedgeDelay each time.
	hedgeDelay  = 150 * time.Millisecond
	callTimeout = 3 * time.Second
	// maxDelegationCount bounds the delegations that a node recognizes when a second sender repeats them.
	maxDelegationCount = 32
)

// Service is safe for concurrent use.
type Service struct {
	endpoint *transport.Endpoint
	view     *topology.View
	// publishedTerm is the last term of this node's leadership that the controllers or a broadcast have published.
	publishedTerm atomic.Uint64
	batchDue      chan struct{}

	mutex       sync.Mutex
	batch       map[api.ShardID]api.Election
	delegations []api.Delegation
}

// NewService returns a service that works during Run.
func NewService(endpoint *transport.Endpoint, view *topology.View) *Service {
	return &Service{endpoint: endpoint, view: view, batchDue: make(chan struct{}, 1), batch: map[api.ShardID]api.Election{}}
}

// Run serves the other nodes until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	api.ReportElection.Handle(s.endpoint, func(_ context.Context, election api.Election) (api.Empty, error) {
		s.addToBatch(election)
		return api.Empty{}, nil
	})
	api.BroadcastElections.Handle(s.endpoint, func(_ context.Context, message api.ElectionBroadcast) (api.Empty, error) {
		s.receiveBroadcast(ctx, message)
		return api.Empty{}, nil
	})
	api.ListElections.Handle(s.endpoint, s.listElections)
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-s.batchDue:
		}
		if clock.Sleep(ctx, batchDelay) == nil {
			allNodes := api.Delegation{BroadcastID: rand.Uint64(), LastNodeID: maxNodeID}
			s.receiveBroadcast(ctx, api.ElectionBroadcast{Delegation: allNodes, Elections: s.takeBatch()})
		}
	}
}

// RecordPublication notes that the controllers know this node as the leader of term.
func (s *Service) RecordPublication(term uint64) { s.publishedTerm.Store(term) }

// AnnounceElection returns once an election that this node has won is published, by the controllers if they answer in time.
func (s *Service) AnnounceElection(ctx context.Context, election api.Election) {
	for count, delay := 0, publicationTimeout; count < maxReportCount; count, delay = count+1, echoTimeout<<count {
		version := s.view.GetVersion()
		if clock.Sleep(ctx, delay) != nil || s.publishedTerm.Load() == election.Term {
			return
		}
		if shard, _ := s.view.GetShard(election.Shard); shard.Term != election.Term {
			return
		}
		if s.view.GetVersion() > version && count < maxReportCount-1 {
			continue // The controllers publish, but slowly, and a broadcast would add load.
		}
		if !callAny(ctx, s.endpoint, listRoots(s.view), api.ReportElection, election) {
			s.addToBatch(election)
		}
	}
}

func (s *Service) addToBatch(election api.Election) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if election.Term > s.batch[election.Shard].Term {
		s.batch[election.Shard] = election
		concurrent.Signal(s.batchDue)
	}
}

func (s *Service) takeBatch() (elections []api.Election) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, election := range s.batch {
		elections = append(elections, election)
	}
	clear(s.batch)
	return elections
}

func (s *Service) receiveBroadcast(ctx context.Context, message api.ElectionBroadcast) {
	s.view.ObserveElections(message.Elections)
	self := s.view.GetSelf()
	for _, election := range message.Elections {
		if election.Leader == self.PeerAddress {
			s.RecordPublication(election.Term)
		}
	}
	if len(message.Elections) == 0 || message.FirstNodeID == message.LastNodeID || !s.acceptDelegation(message.Delegation) {
		return
	}
	for _, part := range divideNodes(s.view.ListNodesBetween(message.FirstNodeID, message.LastNodeID), self) {
		message.FirstNodeID, message.LastNodeID = part.firstID, part.lastID
		go callAny(ctx, s.endpoint, part.candidates, api.BroadcastElections, message)
	}
}

func (s *Service) acceptDelegation(delegation api.Delegation) (isNew bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if slices.Contains(s.delegations, delegation) {
		return false
	}
	s.delegations = append(s.delegations[max(len(s.delegations)+1-maxDelegationCount, 0):], delegation)
	return true
}

// callAny calls one of addresses after another, without giving up a slow one, until one has succeeded.
func callAny[Request any](
	ctx context.Context, endpoint *transport.Endpoint, addresses []string, method transport.Method[Request, api.Empty], request Request,
) (isAnswered bool) {
	results, expired := make(chan error, len(addresses)), time.After(callTimeout)
	for pendingCount := 0; pendingCount+len(addresses) > 0; {
		var hedge <-chan time.Time
		if len(addresses) > 0 {
			go func(address string) {
				ctx, cancel := context.WithTimeout(ctx, callTimeout)
				defer cancel()
				_, err := method.Call(ctx, endpoint, address, request)
				results <- err
			}(addresses[0])
			addresses, pendingCount = addresses[1:], pendingCount+1
			hedge = time.After(time.Duration(pendingCount) * hedgeDelay)
		}
		select {
		case err := <-results:
			if err == nil {
				return true
			}
			pendingCount--
		case <-hedge:
		case <-expired:
			return false
		}
	}
	return false
}
