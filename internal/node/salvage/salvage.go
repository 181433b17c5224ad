// Package salvage rebuilds a store when no replica has an intact one. A log-only replica copies what it can
// read of the store that it has set aside, and takes the damaged key ranges from those of its peers.
package salvage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/raft/raftlog"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/storage"
)

const (
	logReadBytes = 1 << 20
	pollInterval = 250 * time.Millisecond
	// firstAttemptDelay lets a log-only leader hand over. It doubles with each attempt.
	firstAttemptDelay, maxAttemptDelay = 2 * time.Second, time.Minute
	callTimeout                        = 10 * time.Second
)

// readChunk is storage.ChunkSource.
const readChunk = transport.Method[chunkRequest, storage.Chunk]("salvage.read_chunk")

type chunkRequest struct {
	Group string `json:"group"`
	// Term has a leader that both replicas follow, so their logs have one history.
	Term     uint64         `json:"term"`
	Start    storage.Cursor `json:"start"`
	End      storage.Cursor `json:"end"`
	MinIndex uint64         `json:"min_index"`
	MaxIndex uint64         `json:"max_index"`
	// RequiresVerified excludes a store that was never compared with its peers.
	RequiresVerified bool `json:"requires_verified,omitempty"`
}

// Salvager salvages for one replica, and serves its peers.
type Salvager struct {
	Group    string
	Endpoint *transport.Endpoint
	Replica  *replica.Replica
	// StoreOptions describe the store that was set aside. Logger is set.
	StoreOptions storage.Options
	// RepairStagedTables is that of driver.Driver.
	RepairStagedTables func(ctx context.Context, logEntry []byte) error

	isSalvaging atomic.Bool
	// mutex is held for reading while the store is in use.
	mutex     sync.RWMutex
	isStopped bool
	openMutex sync.Mutex
	store     *storage.DamagedStore
}

// IsSalvaging reports whether a running restore reads the store that was set aside.
func (s *Salvager) IsSalvaging() bool { return s.isSalvaging.Load() }

// RunWhileLogOnly returns nil once the replica has a store, from a leader's snapshot or from a salvage.
func (s *Salvager) RunWhileLogOnly(ctx context.Context) error {
	defer s.closeStore()
	defer readChunk.Handle(s.Endpoint, s.serveChunk)()
	delay, neededSince := firstAttemptDelay, time.Now()
	for s.Replica.GetStatus().IsLogOnly {
		if !s.isLeaderLogOnly(ctx) {
			delay, neededSince = firstAttemptDelay, time.Now()
		} else if time.Since(neededSince) >= delay {
			if err := s.salvageStore(ctx); err != nil {
				s.StoreOptions.Logger.Error("cannot salvage the store that was set aside", "error", err)
				if err := s.repairImportedTables(ctx); err != nil {
					s.StoreOptions.Logger.Warn("cannot repair the imported tables of the store that was set aside", "error", err)
				}
			}
			delay, neededSince = min(2*delay, maxAttemptDelay), time.Now()
		}
		if err := clock.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
	return nil
}

// isLeaderLogOnly means that no replica sends a snapshot.
func (s *Salvager) isLeaderLogOnly(ctx context.Context) bool {
	leader, _ := s.Replica.GetLeader()
	if leader == "" {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	health, err := api.GetMemberHealth.Call(ctx, s.Endpoint, leader, api.HealthRequest{})
	return err == nil && health.DataFault != "" && health.AppliedIndex == 0
}

// useStore opens the store at its first use. Most repairs never need it.
func (s *Salvager) useStore(use func(*storage.DamagedStore) error) (err error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.isStopped {
		return errors.New("the replica is no longer log-only")
	}
	s.openMutex.Lock()
	if s.store == nil {
		s.store, err = storage.OpenDamaged(s.StoreOptions)
	}
	store := s.store
	s.openMutex.Unlock()
	if err != nil {
		return err
	}
	return use(store)
}

func (s *Salvager) closeStore() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isStopped = true; s.store != nil {
		_ = s.store.Close() // It has written nothing.
	}
}

func (s *Salvager) salvageStore(ctx context.Context) error {
	s.isSalvaging.Store(true)
	defer s.isSalvaging.Store(false)
	_, maxIndex, err := s.Replica.GetSalvageBounds()
	if err != nil {
		return err
	}
	return s.useStore(func(store *storage.DamagedStore) error {
		s.StoreOptions.Logger.Warn("no replica has an intact store; salvaging the one that was set aside", "index", store.GetIndex())
		// A store without a checkpoint has index 0, and the genesis entry changes no state.
		index := max(store.GetIndex(), replica.GenesisIndex)
		maxMetadataIndex, err := findOwnershipEnd(s.Replica.ReadEntries, index, maxIndex)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithCancel(ctx)
		reader, writer := io.Pipe()
		var tasks sync.WaitGroup
		defer tasks.Wait()
		defer cancel()
		tasks.Go(func() {
			writer.CloseWithError(store.WriteSalvaged(writer, func(start, end storage.Cursor, minIndex, maxIndex uint64) (storage.Chunk, error) {
				return s.fetchChunk(ctx, chunkRequest{Group: s.Group, Start: start, End: end, MinIndex: minIndex, MaxIndex: maxIndex})
			}, maxIndex, maxMetadataIndex))
		})
		// A salvage occupies the apply goroutine, which a leader's snapshot needs.
		tasks.Go(func() {
			for clock.Sleep(ctx, pollInterval) == nil && s.isLeaderLogOnly(ctx) {
			}
			reader.CloseWithError(errors.New("the leader has changed"))
		})
		return s.Replica.RestoreSalvaged(ctx, index, !store.IsVerified(), reader)
	})
}

// repairImportedTables prepares the next attempt. The replicas have imported the same files, so damage at different
// offsets of a footer or block makes one key range unreadable in all stores.
func (s *Salvager) repairImportedTables(ctx context.Context) (repairErr error) {
	minIndex, maxIndex, err := s.Replica.GetSalvageBounds()
	if err != nil {
		return err
	}
	err = visitEntries(s.Replica.ReadEntries, minIndex, maxIndex, func(entry replica.Entry) bool {
		repairErr = cmp.Or(repairErr, s.RepairStagedTables(ctx, entry.Data))
		return ctx.Err() == nil
	})
	return errors.Join(err, repairErr)
}

// entryReader is replica.Replica.ReadEntries.
type entryReader func(buffer *raftlog.ReadBuffer, first, last uint64, maxBytes int) ([]replica.Entry, error)

// visitEntries passes the entries after index, up to maxIndex, to visit until that returns false.
func visitEntries(readEntries entryReader, index, maxIndex uint64, visit func(replica.Entry) bool) error {
	var buffer raftlog.ReadBuffer
	for {
		entries, err := readEntries(&buffer, index+1, maxIndex, logReadBytes)
		if len(entries) == 0 {
			return err
		}
		for _, entry := range entries {
			if !visit(entry) {
				return nil
			}
			index = entry.Index
		}
	}
}

// findOwnershipEnd returns the last index, up to maxIndex, at which the ownership is the same as at index.
func findOwnershipEnd(readEntries entryReader, index, maxIndex uint64) (uint64, error) {
	err := visitEntries(readEntries, index, maxIndex, func(entry replica.Entry) bool {
		if shard.IsOwnershipEntry(entry.Data) {
			return false
		}
		index = entry.Index
		return true
	})
	return index, err
}

func (s *Salvager) fetchChunk(ctx context.Context, request chunkRequest) (storage.Chunk, error) {
	status := s.Replica.GetStatus()
	request.Term = status.Term
	var addresses []string
	for _, member := range status.Members {
		if member.Address != s.Endpoint.GetAddress() {
			addresses = append(addresses, member.Address)
		}
	}
	return fetchFromPeers(addresses, request, func(address string, request chunkRequest) (storage.Chunk, error) {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		chunk, err := readChunk.Call(ctx, s.Endpoint, address, request)
		if err == nil {
			s.StoreOptions.Logger.Info("took a damaged key range from a peer", "peer", address, "slot", request.Start.Slot, "bytes", len(chunk.Effects))
		}
		return chunk, err
	})
}

// fetchFromPeers uses an unverified store only if no other has the key range, because it may hold overwritten values.
func fetchFromPeers(addresses []string, request chunkRequest, call func(string, chunkRequest) (storage.Chunk, error)) (storage.Chunk, error) {
	failure := errors.New("no peer has that key range")
	for _, request.RequiresVerified = range []bool{true, false} {
		var unverifiedAddresses []string
		for _, address := range addresses {
			switch chunk, err := call(address, request); {
			case err == nil:
				return chunk, nil
			case transport.HasCode(err, api.CodeRefused):
				unverifiedAddresses = append(unverifiedAddresses, address)
			default:
				failure = fmt.Errorf("%w; %s: %w", failure, address, err)
			}
		}
		addresses = unverifiedAddresses
	}
	return storage.Chunk{}, failure
}

func (s *Salvager) serveChunk(_ context.Context, request chunkRequest) (chunk storage.Chunk, err error) {
	if leader, term := s.Replica.GetLeader(); request.Group != s.Group || leader == "" || term != request.Term {
		return chunk, fmt.Errorf("the replica follows no leader of group %s in term %d", request.Group, request.Term)
	}
	// The bounds exist only while the log is the one that the store had.
	if _, _, err := s.Replica.GetSalvageBounds(); err != nil {
		return chunk, err
	}
	err = s.useStore(func(store *storage.DamagedStore) (err error) {
		if index := store.GetIndex(); index < request.MinIndex || index > request.MaxIndex {
			return fmt.Errorf("its store has index %d, expected %d to %d", index, request.MinIndex, request.MaxIndex)
		}
		if isVerified := store.IsVerified(); request.RequiresVerified && !isVerified {
			return transport.Errorf(api.CodeRefused, "its store is unverified")
		}
		chunk, err = store.ReadChunk(request.Start, request.End)
		return err
	})
	return chunk, err
}
