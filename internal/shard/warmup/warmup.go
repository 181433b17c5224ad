// Package warmup fills the caches of the replicas that may serve a slot next: a shard's followers and a
// migration's destination. They fetch the leader's summary of its recent reads and load what it names.
//
// Warmth is only a cache. Every failure here costs latency alone, and every wait has a limit.
package warmup

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/hotkeys"
)

const (
	// followerInterval is the mean pause between two rounds of a follower.
	followerInterval = 10 * time.Second
	// followerPageDelay spreads a follower's fetch, which shares the leader's link with the log.
	followerPageDelay = 20 * time.Millisecond
	pageTimeout       = time.Second
	// transferTimeout bounds how long a transfer of leadership waits. The rounds have done most of the work.
	transferTimeout = 1500 * time.Millisecond
)

type pageRequest struct {
	Shard  api.ShardID `json:"shard"`
	Slots  slot.Set    `json:"slots"`
	Cursor uint        `json:"cursor"`
}

type summaryPage struct {
	Data       []byte `json:"data"`
	NextCursor uint   `json:"next_cursor"`
}

// GetAttachment implements transport.AttachmentHolder.
func (p *summaryPage) GetAttachment() *[]byte { return &p.Data }

const (
	// readSummaryPage is served by a shard's leader.
	readSummaryPage = transport.Method[pageRequest, summaryPage]("warmup.summary")
	// prepareToLead returns once a follower of the shard has loaded its leader's summary.
	prepareToLead = transport.Method[api.ShardID, api.Empty]("warmup.prepare")
)

// Service serves the summary while its replica leads, and loads it while it follows.
type Service struct {
	shard    *shard.Shard
	endpoint *transport.Endpoint
	logger   *slog.Logger
	handlers transport.Registrations
	lifetime context.Context
	cancel   context.CancelFunc
	// storeMutex is shared by all users of the store, and taken by Close.
	storeMutex sync.RWMutex
}

// Start returns the running Service of an open shard.
func Start(local *shard.Shard, endpoint *transport.Endpoint, logger *slog.Logger) *Service {
	s := &Service{shard: local, endpoint: endpoint, logger: logger}
	s.lifetime, s.cancel = context.WithCancel(context.Background())
	s.handlers = transport.Registrations{readSummaryPage.Handle(endpoint, s.serveSummaryPage), prepareToLead.Handle(endpoint, s.servePrepareToLead)}
	go func() {
		for clock.Sleep(s.lifetime, followerInterval/2+rand.N(followerInterval)) == nil {
			s.loadFromLeader(s.lifetime, storage.WarmInBackground, followerPageDelay)
		}
	}()
	return s
}

// Close returns once the Service no longer reads the store.
func (s *Service) Close() {
	s.handlers.Remove()
	s.cancel()
	s.storeMutex.Lock()
	defer s.storeMutex.Unlock()
}

func (s *Service) checkShard(id api.ShardID) error {
	if id != s.shard.ID() {
		return transport.Errorf(transport.CodeUnavailable, "%s is a replica of shard %d, not %d", s.endpoint.GetAddress(), s.shard.ID(), id)
	}
	return nil
}

func (s *Service) serveSummaryPage(_ context.Context, request pageRequest) (page summaryPage, err error) {
	if err := s.checkShard(request.Shard); err != nil {
		return page, err
	}
	if !s.shard.IsLeader() {
		address, _ := s.shard.GetReplica().GetLeader()
		return page, transport.NewNotLeaderError(address)
	}
	page.Data, page.NextCursor = s.shard.Store().ReadSummaryPage(&request.Slots, request.Cursor)
	return page, nil
}

func (s *Service) servePrepareToLead(ctx context.Context, id api.ShardID) (api.Empty, error) {
	if err := s.checkShard(id); err != nil {
		return api.Empty{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	defer context.AfterFunc(s.lifetime, cancel)()
	s.loadFromLeader(ctx, storage.WarmForHandoff, 0)
	return api.Empty{}, nil
}

// loadFromLeader runs one round on a follower. A round that has its summary continues if the replica
// becomes the leader.
func (s *Service) loadFromLeader(ctx context.Context, pace storage.WarmPace, pageDelay time.Duration) {
	s.storeMutex.RLock()
	defer s.storeMutex.RUnlock()
	leader, _ := s.shard.GetReplica().GetLeader()
	request := pageRequest{Shard: s.shard.ID(), Slots: s.shard.GetOwnedSlots()}
	if s.lifetime.Err() != nil || leader == "" || leader == s.endpoint.GetAddress() || request.Slots.IsEmpty() {
		return
	}
	summary, err := fetchSummary(ctx, request, pageDelay, func(ctx context.Context, request pageRequest) (summaryPage, error) {
		return readSummaryPage.Call(ctx, s.endpoint, leader, request)
	})
	result := s.shard.Store().Warm(ctx, summary, pace)
	s.logger.Debug("loaded the leader's recent reads", "records", result.RecordCount, "bytes", result.ByteCount, "error", err)
}

// PrepareFollowers precedes a transfer of leadership to the follower at peerAddress, or to any if that
// is empty. It returns once they are warm, or after transferTimeout.
func (s *Service) PrepareFollowers(ctx context.Context, peerAddress string) {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, member := range s.shard.GetReplica().GetStatus().Members {
		if member.IsVoter && member.IsActive && member.Address != s.endpoint.GetAddress() && (peerAddress == "" || peerAddress == member.Address) {
			calls.Go(func() {
				if _, err := prepareToLead.Call(ctx, s.endpoint, member.Address, s.shard.ID()); err != nil {
					s.logger.Info("a follower may take over with a cold cache", "follower", member.Address, "error", err)
				}
			})
		}
	}
	calls.Wait()
}

// fetchSummary returns the pages that arrived, also with an error. Each is a random part of the whole.
func fetchSummary(
	ctx context.Context, request pageRequest, pageDelay time.Duration, fetchPage func(context.Context, pageRequest) (summaryPage, error),
) (*hotkeys.Summary, error) {
	summary := &hotkeys.Summary{}
	for {
		attempt, cancel := context.WithTimeout(ctx, pageTimeout)
		page, err := fetchPage(attempt, request)
		cancel()
		if err == nil {
			err = summary.AddPage(page.Data)
		}
		if err != nil || page.NextCursor <= request.Cursor {
			return summary, err
		}
		request.Cursor = page.NextCursor
		if err := clock.Sleep(ctx, pageDelay); err != nil {
			return summary, err
		}
	}
}
