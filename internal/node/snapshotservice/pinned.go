package snapshotservice

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/storage"
)

const (
	// maxUnreadSnapshots bounds the snapshots of abandoned markers. A further one replaces the oldest.
	// A snapshot that has had a reader stays until it is closed or idle. Each concurrent command has an
	// unread snapshot on the followers until its first request arrives.
	maxUnreadSnapshots = 1024
	idleTimeout        = time.Minute
	markerPollInterval = 5 * time.Millisecond
	markerSeparator    = ","
	spaceCheckInterval = time.Second
	// unmarkedIndexFlag separates the IDs of snapshots without a marker from all log indexes.
	unmarkedIndexFlag = 1 << 63
)

var errSnapshotSpaceNeeded = errors.New("the snapshot was released, because the overwritten data that it kept had almost filled the disk")

// pinnedSnapshot is the state of the replica at a marker entry.
type pinnedSnapshot struct {
	roles        api.SlotRoles
	index        uint64
	isCopy       bool
	timestamp    hlc.Timestamp
	pinnedAt     time.Time
	idleTimer    *time.Timer
	hasHadReader atomic.Bool
	// pinning ends before close waits for the readers.
	pinning     context.Context
	stopReaders context.CancelCauseFunc

	// mutex is held for reading while snapshot is in use.
	mutex sync.RWMutex
	// snapshot is nil once closed.
	snapshot *storage.Snapshot
}

func (p *pinnedSnapshot) close() {
	p.stopReaders(nil)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.snapshot != nil {
		p.idleTimer.Stop()
		p.snapshot.Close()
		p.snapshot = nil
	}
}

// ApplyMarker is shard.Config.OnMarker. The payload is the peer addresses of the replicas that pin their
// state, joined by markerSeparator, or empty for all replicas.
func (s *Service) ApplyMarker(index uint64, payload []byte) {
	var p *pinnedSnapshot
	initialLogEnd := s.initialLogEnd.Load()
	isAddressed := len(payload) == 0 || slices.Contains(strings.Split(string(payload), markerSeparator), s.endpoint.GetAddress())
	if initialLogEnd != nil && s.shard.GetReplica().IsAppendedAfter(index, *initialLogEnd) && isAddressed {
		p = &pinnedSnapshot{index: index, isCopy: s.shard.Store().IsUnverifiedCopy(), roles: s.getSlotRoles(), snapshot: s.shard.Store().TakeSnapshot(slot.NewFullSet())}
		p.timestamp = s.shard.GetClosedPosition().Timestamp
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.markerIndex = index
	if p != nil {
		s.addPinned(p)
	}
}

// addPinned requires s.mutex.
func (s *Service) addPinned(p *pinnedSnapshot) {
	p.pinnedAt = time.Now()
	p.pinning, p.stopReaders = context.WithCancelCause(context.Background())
	p.mutex.Lock()
	p.idleTimer = time.AfterFunc(idleTimeout, func() { s.unpin(p) })
	p.mutex.Unlock()
	s.pinned = append(s.pinned, p)
	unread := slices.DeleteFunc(slices.Clone(s.pinned), func(other *pinnedSnapshot) bool { return other.hasHadReader.Load() })
	if len(unread) > maxUnreadSnapshots {
		// Closing waits for readers, which the apply goroutine must not.
		go s.unpin(unread[len(unread)-1-maxUnreadSnapshots])
	}
}

func (s *Service) unpin(p *pinnedSnapshot) {
	p.close()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pinned = slices.DeleteFunc(s.pinned, func(other *pinnedSnapshot) bool { return other == p })
}

// releaseSnapshotsForSpace closes old snapshots before their garbage makes the disk full, until the service closes. A backup
// continues with a new snapshot. A closed one stays listed for idleTimeout, so that its readers get the cause.
func (s *Service) releaseSnapshotsForSpace() {
	for clock.Sleep(s.lifetime, clock.AlignPeriod(spaceCheckInterval)) == nil {
		maxAge, isLimited := s.shard.Store().GetMaxSnapshotAge()
		if !isLimited {
			continue
		}
		s.mutex.Lock()
		pinned := slices.Clone(s.pinned)
		s.mutex.Unlock()
		for _, p := range pinned {
			if p.pinning.Err() == nil && time.Since(p.pinnedAt) > maxAge {
				p.stopReaders(errSnapshotSpaceNeeded)
				p.close()
				time.AfterFunc(idleTimeout, func() { s.unpin(p) })
			}
		}
	}
}

// findPinned returns the snapshot at index, or nil and whether its marker may still be applied.
func (s *Service) findPinned(index uint64) (p *pinnedSnapshot, isAhead bool) {
	appliedIndex := s.shard.Store().GetAppliedIndex()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, p := range s.pinned {
		if p.index == index {
			return p, false
		}
	}
	return nil, index < unmarkedIndexFlag && appliedIndex <= index && s.markerIndex < index
}

// waitForMarker returns the snapshot of id, or nil, once the replica has applied its marker.
func (s *Service) waitForMarker(ctx context.Context, id api.SnapshotID) (*pinnedSnapshot, error) {
	if err := s.checkShard(id.Shard); err != nil {
		return nil, err
	}
	p, isAhead := s.findPinned(id.Index)
	for ; isAhead; p, isAhead = s.findPinned(id.Index) {
		if err := clock.Sleep(ctx, markerPollInterval); err != nil {
			return nil, fmt.Errorf("wait for log index %d: %w", id.Index, err)
		}
	}
	return p, nil
}

// readPinned is inspectPinned for a reader that passes records on. It refuses the state of an unverified store.
func (s *Service) readPinned(ctx context.Context, id api.SnapshotID, read func(*pinnedSnapshot)) error {
	var refusal error
	err := s.inspectPinned(ctx, id, func(p *pinnedSnapshot) {
		if refusal = p.snapshot.CheckSource(); refusal == nil {
			read(p)
		}
	})
	return cmp.Or(err, refusal)
}

// inspectPinned waits until the replica has applied the marker of id, and calls read with its state.
func (s *Service) inspectPinned(ctx context.Context, id api.SnapshotID, read func(*pinnedSnapshot)) error {
	p, err := s.waitForMarker(ctx, id)
	if err != nil {
		return err
	}
	if p != nil {
		p.hasHadReader.Store(true)
		p.mutex.RLock()
		defer p.mutex.RUnlock()
		if p.snapshot != nil {
			p.idleTimer.Reset(idleTimeout)
			if err := p.snapshot.WaitUntilReadable(ctx); err != nil {
				return err
			}
			read(p)
		}
		if cause := context.Cause(p.pinning); errors.Is(cause, errSnapshotSpaceNeeded) {
			return fmt.Errorf("%s at log index %d: %w", s.endpoint.GetAddress(), id.Index, cause)
		} else if p.snapshot != nil {
			return nil
		}
	}
	return fmt.Errorf("%s holds no snapshot at log index %d", s.endpoint.GetAddress(), id.Index)
}

// pinAppliedState waits until the store reflects the entries that are committed at the call. It fails if the replica lacks data.
func (s *Service) pinAppliedState(ctx context.Context, shardID api.ShardID) (api.SnapshotInfo, error) {
	status := s.shard.GetReplica().GetStatus()
	for !status.IsLogOnly && s.shard.Store().GetAppliedIndex() < status.CommitIndex {
		if err := clock.Sleep(ctx, markerPollInterval); err != nil {
			return api.SnapshotInfo{}, fmt.Errorf("wait for log index %d: %w", status.CommitIndex, err)
		}
	}
	status = s.shard.GetReplica().GetStatus()
	status.IsUnverified = false // The snapshot may serve to verify it.
	if fault := status.DescribeDataFault(); fault != "" {
		return api.SnapshotInfo{}, fmt.Errorf("%s %s", s.endpoint.GetAddress(), fault)
	}
	info := api.SnapshotInfo{SnapshotID: api.SnapshotID{Shard: shardID, Index: rand.Uint64() | unmarkedIndexFlag}}
	err := s.useStore(shardID, func(store *storage.Store) {
		p := &pinnedSnapshot{index: info.Index, isCopy: store.IsUnverifiedCopy(), snapshot: store.TakeSnapshot(slot.NewFullSet())}
		info.AppliedIndex, info.IsVerified, info.IsUnverifiedCopy = p.snapshot.GetIndex(), p.snapshot.CheckSource() == nil, p.isCopy
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.addPinned(p)
	})
	return info, err
}

func (s *Service) serveOpen(ctx context.Context, request api.OpenSnapshotRequest) (api.SnapshotInfo, error) {
	if request.SkipsMarker {
		return s.pinAppliedState(ctx, request.Shard)
	}
	leader, err := s.getLeader(request.Shard)
	if err != nil {
		return api.SnapshotInfo{}, err
	}
	var payload []byte
	if !request.IsOnAllReplicas {
		payload = []byte(cmp.Or(request.Replica, s.endpoint.GetAddress()))
	}
	index, err := leader.ProposeMarker(ctx, payload)
	if err != nil {
		return api.SnapshotInfo{}, err
	}
	id := api.SnapshotID{Shard: request.Shard, Index: index}
	if request.Replica != "" {
		return api.SnapshotInfo{SnapshotID: id}, nil
	}
	return s.serveDescribe(ctx, id)
}

func (s *Service) serveDescribe(ctx context.Context, id api.SnapshotID) (info api.SnapshotInfo, err error) {
	err = s.inspectPinned(ctx, id, func(p *pinnedSnapshot) {
		info = api.SnapshotInfo{SnapshotID: id, Roles: p.roles, EstimatedBytes: s.shard.Store().EstimateBytes(p.roles.Owned)}
		info.Timestamp = p.timestamp
		info.Catalog = s.shard.GetCatalog().SelectBackedUpSections()
		info.ClusterVersion = s.shard.GetReplica().GetClusterVersion()
		info.IsVerified, info.IsUnverifiedCopy = p.snapshot.CheckSource() == nil, p.isCopy
	})
	return info, err
}

func (s *Service) serveClose(ctx context.Context, id api.SnapshotID) (api.Empty, error) {
	p, err := s.waitForMarker(ctx, id)
	if p != nil {
		s.unpin(p)
	}
	return api.Empty{}, err
}
