package node

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/driver"
	"github.com/slotkv/slotkv/internal/node/archiver"
	"github.com/slotkv/slotkv/internal/node/comparison"
	"github.com/slotkv/slotkv/internal/node/controllerclient"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/redis/topology"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transfer"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/shard/rebuild"
	"github.com/slotkv/slotkv/internal/shard/warmup"
)

// Subdirectories of a node's data directory.
const (
	logDirectory     = "log"
	storeDirectory   = "store"
	stagingDirectory = "staging"
)

// probeFile is overwritten and synced to measure the queue of the disk. Its contents mean nothing.
const probeFile = "disk-probe"

// shardHost implements controllerclient.Host: it opens and destroys the node's replica.
type shardHost struct {
	*process
	closeStreams     func()
	countClientBytes func() int64
	getQueueDelay    func() time.Duration
	lacksCPUTime     func() bool
	hasWokenClient   func(slot.ID, time.Time) bool
	clientMemory     *membudget.Budget
	memoryBytes      int64
	diskReserveBytes int64
	scriptTimeLimit  time.Duration
	view             *topology.View
	controllers      *transport.Group
	regulator        *transfer.Regulator
	snapshotGate     *rebuild.Gate
	clocks           *clockMonitor
	// current is nil on a spare.
	current atomic.Pointer[hostedShard]
	// leaderChangedAt is nil until the replica has reported a leader or a term.
	leaderChangedAt atomic.Pointer[time.Time]
}

func (h *shardHost) getShard() *shard.Shard {
	if hosted := h.current.Load(); hosted != nil {
		return hosted.Shard
	}
	return nil
}

func (h *shardHost) getPath(subdirectory string) string {
	return filepath.Join(h.config.Directory, subdirectory)
}

func (h *shardHost) OpenShard(group string, assignment api.Assignment) (controllerclient.Shard, controllerclient.Replica, error) {
	logger := h.config.Logger.With("shard", assignment.Shard)
	hosted := &hostedShard{damage: make(chan error, 1)}
	store, err := h.openStore(logger, func(err error) { hosted.damage <- err })
	if err != nil {
		return nil, nil, err
	}
	h.clocks.synchronizeBeforeOpen(assignment.Peers)
	hosted.Shard = shard.New(shard.Config{
		ID:             assignment.Shard,
		Store:          store,
		Endpoint:       h.endpoint,
		Logger:         logger,
		OnLeaderChange: func(address string, term uint64) { h.observeLeader(assignment.Shard, address, term) },
		OnMarker:       hosted.inspection.ApplyMarker,
		IsDiskFull:     func() bool { return hosted.GetReplica().IsDiskFull() },
		Regulator:      h.regulator,
		ClientMemory:   h.clientMemory,
		HasWokenClient: h.hasWokenClient,
		GetQueueDelay:  h.getQueueDelay,

		ScriptTimeLimit: h.scriptTimeLimit,
		PhysicalClock:   h.clocks.physical,
		ConfirmClock:    h.clocks.confirmBeforeLeading,

		LocateOwner:      h.view.LocatePeer,
		OnIsolation:      h.view.ObserveIsolation,
		HasRemotePrimary: func() bool { return h.view.HasRemotePrimary(assignment.Shard) },

		OnCommit: hosted.recordCommit,
	})
	hosted.driver = driver.New(driver.Config{
		Shard:        hosted.Shard,
		Endpoint:     h.endpoint,
		View:         h.view,
		Controllers:  h.controllers,
		Regulator:    h.regulator,
		LacksCPUTime: h.lacksCPUTime,
		InitialSlots: assignment.InitialSlots,
		Directory:    h.getPath(stagingDirectory),
		Logger:       logger,
		OnFatal:      h.restartForRebuild,
	})
	h.loadRecoveryEvidence(hosted.driver)
	hosted.inspection.MemoryBudgetBytes = h.memoryBytes
	hosted.inspection.Bind(h.endpoint, hosted.Shard, hosted.driver.GetSlotRoles, h.regulator)
	hosted.comparer = comparison.NewComparer(hosted.Shard, h.endpoint, logger)
	err = hosted.Open(hosted.driver, replica.Config{
		Directory:      h.getPath(logDirectory),
		FS:             store.NewLogFS(),
		Group:          group,
		Endpoint:       h.endpoint,
		Peers:          assignment.Peers,
		MayBootstrap:   assignment.MayBootstrap,
		StopRegistry:   h,
		SnapshotGate:   h.snapshotGate,
		ListRegistries: h.controllerList.GetAddresses,
		Logger:         logger,
		OnFatal:        h.exitOnFault,

		DiskReserveBytes:   h.diskReserveBytes,
		IsStateMachineFull: store.IsDiskFull,
		PollSlowRead:       store.PollSlowRead,
		MeasureLoad:        (&loadMeter{}).measureLoad,
		MeasureUsage:       h.measureUsage,
		NeedsSnapshot:      h.needsSnapshot(),
		IsUnverified:       !store.IsVerified(),

		GetVersionLimit:      func() clusterversion.Version { return hosted.GetCatalog().GetVersionLimit() },
		RunUnverifiedRestore: hosted.comparer.RunUnverifiedRestore,
	})
	if err != nil {
		hosted.driver.Close()
		return nil, nil, errors.Join(err, store.Close())
	}
	hosted.inspection.Serve()
	hosted.warmer = warmup.Start(hosted.Shard, h.endpoint, logger)
	hosted.archiver = archiver.Start(archiver.Config{Shard: hosted.Shard, Driver: hosted.driver, Endpoint: h.endpoint, Logger: logger})
	h.startRepair(hosted, group, logger)
	h.current.Store(hosted)
	return hosted, hosted.GetReplica(), nil
}

func (h *shardHost) observeLeader(id api.ShardID, address string, term uint64) {
	h.leaderChangedAt.Store(new(time.Now()))
	h.view.ObserveLeader(id, address, term)
}

func (h *shardHost) DestroyShard() error {
	if err := h.closeShard(); err != nil {
		return err
	}
	err := replica.Destroy(h.getPath(logDirectory), h.endpoint)
	for _, name := range []string{storeDirectory, damagedStoreDirectory, stagingDirectory, rebuildMarker, repairMarker, recoveryEvidenceFile} {
		err = errors.Join(err, os.RemoveAll(h.getPath(name)))
	}
	return err
}

// stopFetching keeps commands that wait for a missing table from delaying a shutdown.
func (h *shardHost) stopFetching() {
	if hosted := h.current.Load(); hosted != nil {
		hosted.driver.GetStagingArea().StopFetching()
	}
}

func (h *shardHost) closeShard() error {
	hosted := h.current.Swap(nil)
	if hosted == nil {
		return nil
	}
	hosted.stopRepair()
	hosted.driver.Interrupt()
	err := hosted.Close()
	h.closeStreams()
	hosted.archiver.Close()
	hosted.inspection.Close()
	hosted.warmer.Close()
	hosted.driver.Close()
	return errors.Join(err, hosted.Store().Close())
}

// yieldLeadership moves the shard's leadership elsewhere before a shutdown, including one that the replica is just gaining.
func (h *shardHost) yieldLeadership() (wasLeader, hasYielded bool) {
	s := h.getShard()
	if s == nil {
		return false, false
	}
	ctx, cancel := context.WithTimeout(context.Background(), minLeadershipDuration+transferTimeout)
	defer cancel()
	if !s.GetReplica().WaitForElectionResult(ctx) {
		return false, false
	}
	if changedAt := h.leaderChangedAt.Load(); changedAt != nil {
		time.Sleep(minLeadershipDuration - time.Since(*changedAt))
	}
	// ErrNotLeader follows a concurrent transfer.
	if err := s.GetReplica().TransferLeadership(ctx, ""); err != nil && !errors.Is(err, replica.ErrNotLeader) {
		h.config.Logger.Warn("stopping without a transfer of leadership", "error", err)
		return true, false
	}
	time.Sleep(drainDuration)
	return true, true
}
