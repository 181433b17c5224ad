// Package snapshotservice is the node's side of verification, backup and restore. It pins the state of a shard
// at one log index, on one replica or on all, and checksums it or writes it to a backup while the shard keeps applying.
package snapshotservice

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"github.com/slotkv/slotkv/internal/raft/raftlog"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transfer"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/shard"
)

// Service serves the inspection methods of one replica. With MemoryBudgetBytes, it is ready for Bind.
type Service struct {
	// MemoryBudgetBytes is the budget of the whole node.
	MemoryBudgetBytes int64

	endpoint     *transport.Endpoint
	shard        *shard.Shard
	getSlotRoles func() api.SlotRoles
	regulator    *transfer.Regulator

	handlers         transport.Registrations
	restoreStepCount atomic.Uint64
	leases           restoreLeases

	lifetime context.Context
	stop     context.CancelFunc
	// storeMutex is held for reading while the store is used without a pinned snapshot.
	storeMutex  sync.RWMutex
	runningJobs sync.WaitGroup
	reclaims    singleflight.Group
	// reclaimedIndex is the highest index before which the space of deleted data has been freed.
	reclaimedIndex atomic.Uint64
	// initialLogEnd ends the log that the process has started with, and is nil before Serve. The markers of that log pin nothing:
	// during their replay, the store may already hold the ingested tables of later entries.
	initialLogEnd atomic.Pointer[raftlog.Position]

	mutex sync.Mutex
	// pinned is ordered by index.
	pinned []*pinnedSnapshot
	// markerIndex is the index of the last applied marker.
	markerIndex uint64
	jobs        map[string]*job
}

// Bind sets the service's dependencies before the shard opens. The shard must call ApplyMarker.
func (s *Service) Bind(endpoint *transport.Endpoint, hosted *shard.Shard, getSlotRoles func() api.SlotRoles, regulator *transfer.Regulator) {
	s.endpoint, s.shard, s.getSlotRoles, s.regulator = endpoint, hosted, getSlotRoles, regulator
	s.jobs = map[string]*job{}
	s.lifetime, s.stop = context.WithCancel(context.Background())
}

// Serve registers the methods, after the shard has opened.
func (s *Service) Serve() {
	s.initialLogEnd.Store(new(s.shard.GetReplica().GetLogEnd()))
	s.runningJobs.Go(s.releaseSnapshotsForSpace)
	s.handlers = transport.Registrations{
		api.GetSlotRoles.Handle(s.endpoint, s.serveSlotRoles),
		api.OpenSnapshot.Handle(s.endpoint, s.serveOpen),
		api.PinCut.Handle(s.endpoint, s.servePinCut),
		holdForCut.Handle(s.endpoint, s.serveHoldForCut),
		finishCut.Handle(s.endpoint, s.serveFinishCut),
		cancelCut.Handle(s.endpoint, s.serveCancelCut),
		api.DescribeSnapshot.Handle(s.endpoint, s.serveDescribe),
		api.ChecksumSnapshot.Handle(s.endpoint, s.serveChecksum),
		api.CloseSnapshot.Handle(s.endpoint, s.serveClose),
		api.MeasureRestoreDisk.Handle(s.endpoint, s.serveRestoreDisk),
		api.ReclaimRestoreSpace.Handle(s.endpoint, s.serveReclaimSpace),
		api.RunRestoreStep.Handle(s.endpoint, s.serveRestoreStep),
		api.RestoreTag.Handle(s.endpoint, s.serveRestoreTag),
		api.DigestTag.Handle(s.endpoint, s.serveDigestTag),
		api.ProbeBackup.Handle(s.endpoint, serveProbe),
		api.StartBackupJob.Handle(s.endpoint, s.serveStartJob),
		api.PollBackupJob.Handle(s.endpoint, s.servePollJob),
		api.CancelBackupJob.Handle(s.endpoint, s.serveCancelJob),
	}
}

// Close waits for running reads and jobs, and drops all pinned state. The caller closes the shard before it,
// and the store after it.
func (s *Service) Close() {
	s.handlers.Remove()
	s.mutex.Lock()
	s.stop() // No job starts after this.
	s.mutex.Unlock()
	s.runningJobs.Wait()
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
