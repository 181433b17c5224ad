package controller

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/base/fsutil"
	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	checkpointFileName = "checkpoint"
	checkpointFormat   = 1
	// checkpointEntryCount bounds the entries that a restart replays.
	checkpointEntryCount = 2000
)

// checkpoint is the state after the log entry at Index.
type checkpoint struct {
	Index uint64          `json:"index"`
	State json.RawMessage `json:"state"`
}

// machine adapts clusterstate.State to replica.StateMachine. It keeps the state in memory and
// checkpoints it to one file.
type machine struct {
	config Config
	feed   *feed
	// leaderTerms holds the newest leader term that no leader runs yet.
	leaderTerms       chan *replica.LeaderTerm
	checkpointRequest chan struct{}
	leaderAddress     atomic.Value // string
	// leaderLostAt is nil unless leaderAddress has become empty.
	leaderLostAt atomic.Pointer[time.Time]
	// leaderlessTime is the time.Duration without a leader that preceded the current one.
	leaderlessTime atomic.Int64

	mutex        sync.RWMutex
	state        *clusterstate.State
	appliedIndex uint64
	// applied is closed and replaced when Apply advances appliedIndex.
	applied chan struct{}

	// fileMutex keeps a checkpoint of the old state from overwriting a restored one.
	fileMutex    sync.Mutex
	durableIndex atomic.Uint64
}

func openMachine(config Config) (*machine, error) {
	m := &machine{
		config:            config,
		state:             clusterstate.New(),
		applied:           make(chan struct{}),
		leaderTerms:       make(chan *replica.LeaderTerm, 1),
		checkpointRequest: make(chan struct{}, 1),
	}
	m.leaderAddress.Store("")
	m.feed = newFeed(func() (update api.MapUpdate) {
		m.read(func(state *clusterstate.State) { update = state.ExportMap() })
		return update
	})
	var stored checkpoint
	err := fsutil.ReadStateFile(m.getCheckpointPath(), checkpointFormat, &stored)
	if errors.Is(err, fs.ErrNotExist) {
		return m, nil
	}
	if errors.Is(err, fsutil.ErrCorruptStateFile) {
		// The replica replays its log or, if that has been truncated, fetches a peer's snapshot.
		config.Logger.Error("rebuilding the cluster state", "error", err)
		return m, os.Rename(m.getCheckpointPath(), m.getCheckpointPath()+".damaged")
	}
	if err != nil {
		return nil, err
	}
	state, err := clusterstate.Decode(stored.State)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", m.getCheckpointPath(), err)
	}
	m.durableIndex.Store(stored.Index)
	m.installState(stored.Index, state)
	return m, nil
}

func (m *machine) getCheckpointPath() string {
	return filepath.Join(m.config.Directory, checkpointFileName)
}

func (m *machine) installState(index uint64, state *clusterstate.State) {
	m.mutex.Lock()
	m.state, m.appliedIndex = state, index
	m.mutex.Unlock()
	m.config.Endpoint.SetClusterID(state.ClusterID)
	m.feed.publish(api.MapUpdate{Version: state.Version, IsComplete: true})
}

// read runs visit under the read lock. Pointers into the state must not outlive the call.
func (m *machine) read(visit func(*clusterstate.State)) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	visit(m.state)
}

func (m *machine) waitUntilApplied(ctx context.Context, index uint64) error {
	for {
		m.mutex.RLock()
		isApplied, applied := m.appliedIndex >= index, m.applied
		m.mutex.RUnlock()
		if isApplied {
			return nil
		}
		select {
		case <-applied:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (m *machine) getLeaderAddress() string { return m.leaderAddress.Load().(string) }

// GetAppliedIndex implements replica.StateMachine.
func (m *machine) GetAppliedIndex() uint64 {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.appliedIndex
}

// Apply implements replica.StateMachine. Its result is a clusterstate.Result.
func (m *machine) Apply(index uint64, data []byte) any {
	var result clusterstate.Result
	var err error
	m.mutex.Lock()
	previousID := m.state.ClusterID
	if len(data) > 0 {
		result, err = m.state.Apply(data)
	}
	if err != nil {
		// The lock stays held, so that no checkpoint or reply is based on a state that lacks the entry.
		m.config.OnFatal(fmt.Errorf("apply controller log entry %d: %w", index, err))
		select {}
	}
	m.appliedIndex = index
	close(m.applied)
	m.applied = make(chan struct{})
	clusterID := m.state.ClusterID
	m.mutex.Unlock()

	if clusterID != previousID {
		m.config.Endpoint.SetClusterID(clusterID)
	}
	if result.Update != nil {
		m.feed.publish(*result.Update)
	}
	// An early checkpoint lets a restart check the cluster ID before it opens the log.
	if clusterID != previousID || index%checkpointEntryCount == 0 {
		m.RequestCheckpoint()
	}
	return result
}

// GetTruncationIndex implements replica.StateMachine.
func (m *machine) GetTruncationIndex() uint64 { return m.durableIndex.Load() }

// RequestCheckpoint implements replica.StateMachine.
func (m *machine) RequestCheckpoint() { concurrent.Signal(m.checkpointRequest) }

func (m *machine) runCheckpoints(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-m.checkpointRequest:
		}
		m.fileMutex.Lock()
		current, err := m.encodeState()
		if err == nil {
			err = m.writeCheckpoint(current)
		}
		m.fileMutex.Unlock()
		if err != nil {
			// The log still holds every entry, so a full disk only delays its truncation.
			m.config.Logger.Error("cannot checkpoint the cluster state", "error", err)
		}
	}
}

func (m *machine) encodeState() (checkpoint, error) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	data, err := m.state.Encode()
	return checkpoint{Index: m.appliedIndex, State: data}, err
}

func (m *machine) writeCheckpoint(current checkpoint) error {
	if err := fsutil.WriteStateFile(m.getCheckpointPath(), checkpointFormat, current); err != nil {
		return err
	}
	m.durableIndex.Store(current.Index)
	return nil
}

// TakeSnapshot implements replica.StateMachine.
func (m *machine) TakeSnapshot() (replica.Snapshot, error) {
	current, err := m.encodeState()
	return snapshot{index: current.Index, Reader: bytes.NewReader(current.State)}, err
}

// Restore implements replica.StateMachine.
func (m *machine) Restore(index uint64, reader io.Reader) error {
	data, err := io.ReadAll(reader)
	if err != nil {
		return err
	}
	state, err := clusterstate.Decode(data)
	if err != nil {
		return err
	}
	m.fileMutex.Lock()
	defer m.fileMutex.Unlock()
	if err := m.writeCheckpoint(checkpoint{Index: index, State: data}); err != nil {
		return err
	}
	m.installState(index, state)
	return nil
}

// StartLeaderTerm implements replica.StateMachine.
func (m *machine) StartLeaderTerm(leaderTerm *replica.LeaderTerm) {
	select {
	case <-m.leaderTerms: // That leader term has ended, or this one would not start.
	default:
	}
	m.leaderTerms <- leaderTerm
}

// ObserveLeader implements replica.StateMachine.
func (m *machine) ObserveLeader(peerAddress string, _ uint64) {
	if previous := m.leaderAddress.Swap(peerAddress); peerAddress != "" {
		if lostAt := m.leaderLostAt.Swap(nil); lostAt != nil {
			m.leaderlessTime.Store(int64(max(time.Since(*lostAt), time.Nanosecond)))
		} else if previous != "" && previous != peerAddress {
			m.leaderlessTime.Store(int64(time.Nanosecond))
		}
	} else if previous != "" {
		m.leaderLostAt.Store(new(time.Now()))
	}
}

func (m *machine) getLeaderlessTime(context.Context, api.Empty) (time.Duration, error) {
	if lostAt := m.leaderLostAt.Load(); lostAt != nil {
		return time.Since(*lostAt), nil
	}
	return time.Duration(m.leaderlessTime.Load()), nil
}

type snapshot struct {
	*bytes.Reader
	index uint64
}

func (s snapshot) GetIndex() uint64 { return s.index }

func (s snapshot) Close() {}
