// Package snapshotservice is the node's side of verification, backup and restore. It pins the state of a shard
// at one log index, on one replica or on all, and serves it in pages while the shard keeps applying.
package snapshotservice

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transfer"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/shard"
)

// Service serves the inspection methods of one replica. The zero value is ready for Bind.
type Service struct {
	endpoint     *transport.Endpoint
	shard        *shard.Shard
	getSlotRoles func() api.SlotRoles
	assignRate   transfer.RateSource

	unhandlers       []func(*transport.Endpoint)
	restoreStepCount atomic.Uint64

	lifetime context.Context
	stop     context.CancelFunc
	// storeMutex is held for reading while the store is used without a pinned snapshot.
	storeMutex sync.RWMutex
	reclaims   singleflight.Group
	// reclaimedIndex is the highest index before which the space of deleted data has been freed.
	reclaimedIndex atomic.Uint64

	mutex sync.Mutex
	// pinned is ordered by index.
	pinned []*pinnedSnapshot
	// markerIndex is the index of the last applied marker.
	markerIndex uint64
}

// Bind sets the service's dependencies before the shard opens. The shard must call ApplyMarker.
func (s *Service) Bind(endpoint *transport.Endpoint, hosted *shard.Shard, getSlotRoles func() api.SlotRoles, assignRate transfer.RateSource) {
	s.endpoint, s.shard, s.getSlotRoles, s.assignRate = endpoint, hosted, getSlotRoles, assignRate
	s.lifetime, s.stop = context.WithCancel(context.Background())
}

// Serve registers the methods, after the shard has opened.
func (s *Service) Serve() {
	handleUntilClosed(s, api.GetSlotRoles, s.serveSlotRoles)
	handleUntilClosed(s, api.OpenSnapshot, s.serveOpen)
	handleUntilClosed(s, api.DescribeSnapshot, s.serveDescribe)
	handleUntilClosed(s, api.ChecksumSnapshot, s.serveChecksum)
	handleUntilClosed(s, api.CloseSnapshot, s.serveClose)
	handleUntilClosed(s, api.ReadSnapshot, s.serveRead)
	handleUntilClosed(s, api.ReadSnapshotScripts, s.serveScripts)
	handleUntilClosed(s, api.MeasureRestoreSpace, s.serveRestoreSpace)
	handleUntilClosed(s, api.ReclaimRestoreSpace, s.serveReclaimSpace)
	handleUntilClosed(s, api.RestoreSlots, s.serveRestore)
	handleUntilClosed(s, api.RunRestoreStep, s.serveRestoreStep)
	handleUntilClosed(s, api.RestoreScripts, s.serveRestoreScripts)
}

func handleUntilClosed[Request, Response any](s *Service, method transport.Method[Request, Response], handler func(context.Context, Request) (Response, error)) {
	method.Handle(s.endpoint, handler)
	s.unhandlers = append(s.unhandlers, method.Unhandle)
}

// Close waits for running reads and drops all pinned state. The caller closes the shard before it,
// and the store after it.
func (s *Service) Close() {
	for _, unhandle := range s.unhandlers {
		unhandle(s.endpoint)
	}
	s.stop()
	s.storeMutex.Lock()
	defer s.storeMutex.Unlock()
	s.mutex.Lock()
	pinned := s.pinned
	s.pinned = nil
	s.mutex.Unlock()
	for _, p := range pinned {
		p.close()
	}
}

func (s *Service) checkShard(id api.ShardID) error {
	if id != s.shard.ID() {
		return transport.Errorf(transport.CodeUnavailable, "%s is a replica of shard %d, not %d", s.endpoint.GetAddress(), s.shard.ID(), id)
	}
	return nil
}

func (s *Service) getLeader(id api.ShardID) (*shard.Leader, error) {
	if err := s.checkShard(id); err != nil {
		return nil, err
	}
	if leader := s.shard.GetLeader(); leader != nil {
		return leader, nil
	}
	address, _ := s.shard.GetReplica().GetLeader()
	return nil, transport.NewNotLeaderError(address)
}

func (s *Service) serveSlotRoles(ctx context.Context, id api.ShardID) (api.SlotRoles, error) {
	leader, err := s.getLeader(id)
	if err != nil {
		return api.SlotRoles{}, err
	}
	roles := s.getSlotRoles()
	return roles, leader.ConfirmAndWait(ctx)
}
