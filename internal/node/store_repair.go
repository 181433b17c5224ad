package node

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/google/renameio/v2"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/controller/health"
	"github.com/slotkv/slotkv/internal/migration/staging"
	"github.com/slotkv/slotkv/internal/node/comparison"
	"github.com/slotkv/slotkv/internal/node/salvage"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/storage"
)

const (
	// rebuildMarker, a file in the data directory, makes the next start set the store aside. It holds the reason.
	rebuildMarker = "REBUILD"
	// repairMarker is the name of that file from then until the replica has a store again.
	repairMarker = "REPAIRING"
	// damagedStoreDirectory keeps the last store that was set aside, for a salvage, until the operator deletes it.
	damagedStoreDirectory = storeDirectory + ".damaged"

	sparePollInterval = 2 * time.Second
	// storeCheckCallTimeout limits each call of checkLeaderStore.
	storeCheckCallTimeout = 30 * time.Second
)

// openStore sets a damaged store aside and opens an empty one. The log stays, so the replica keeps its vote.
func (h *shardHost) openStore(logger *slog.Logger, onDamage func(error)) (*storage.Store, error) {
	options := storage.Options{
		Directory:           h.getPath(storeDirectory),
		MemoryBudgetBytes:   computeStoreBytes(h.memoryBytes),
		ComputeReserveBytes: replica.Config{DiskReserveBytes: h.diskReserveBytes}.ComputeDiskReserve,
		OnRestoreRefused:    h.removeDamagedReplica,
		WaitForDisk:         h.regulator.WaitForDisk,
		Logger:              logger,
		OnFatal:             h.exitOnFault,
		OnDamage:            onDamage,
	}
	reason, err := os.ReadFile(h.getPath(rebuildMarker))
	if errors.Is(err, fs.ErrNotExist) {
		store, openErr := storage.Open(options)
		if !errors.Is(openErr, storage.ErrCorruption) {
			return store, openErr
		}
		reason, err = []byte(openErr.Error()), h.markForRebuild(openErr)
	}
	if err != nil {
		return nil, err
	}
	logger.Error("setting the store aside; the replica will be rebuilt from its peers",
		"reason", string(reason), "moved_to", h.getPath(damagedStoreDirectory))
	if err := h.setStoreAside(); err != nil {
		return nil, err
	}
	return storage.Open(options)
}

func (h *shardHost) hasFile(name string) bool {
	_, err := os.Stat(h.getPath(name))
	return err == nil
}

// setStoreAside can be repeated after a crash at any point.
func (h *shardHost) setStoreAside() (err error) {
	store, damaged := h.getPath(storeDirectory), h.getPath(damagedStoreDirectory)
	switch {
	case !h.hasFile(storeDirectory):
	case h.hasFile(repairMarker) && h.hasFile(damagedStoreDirectory):
		err = os.RemoveAll(store) // The data is in the earlier one.
	default:
		if err = os.RemoveAll(damaged); err == nil {
			err = os.Rename(store, damaged)
		}
	}
	if err != nil {
		return err
	}
	return os.Rename(h.getPath(rebuildMarker), h.getPath(repairMarker))
}

// needsSnapshot reports whether a replay of the whole log could need a staged table that is lost, or is a
// link to the damaged file. The staged tables stay, because a peer may have to fetch them.
func (h *shardHost) needsSnapshot() bool {
	reason, err := os.ReadFile(h.getPath(repairMarker))
	imports, _ := os.ReadDir(h.getPath(stagingDirectory)) // The first import creates it.
	return err == nil && (len(imports) > 0 || strings.Contains(string(reason), staging.ErrTableLost.Error()))
}

// removeDamagedReplica makes room for a leader's snapshot, which supersedes the copy that was set aside.
func (h *shardHost) removeDamagedReplica() {
	hosted := h.current.Load()
	if hosted == nil || hosted.salvager.IsSalvaging() {
		return
	}
	if h.hasFile(repairMarker) && h.hasFile(damagedStoreDirectory) {
		// If the leader has damage too, a salvage needs this copy.
		if err := h.checkLeaderStore(hosted); err != nil {
			h.config.Logger.Warn("keeping the store that was set aside although the snapshot needs its space, because the leader has not read all its data",
				"path", h.getPath(damagedStoreDirectory), "error", err)
			return
		}
	}
	if h.hasFile(damagedStoreDirectory) {
		h.config.Logger.Warn("deleting the store that was set aside, because the snapshot needs its space", "path", h.getPath(damagedStoreDirectory))
	}
	err := errors.Join(os.RemoveAll(h.getPath(damagedStoreDirectory)), replica.RemoveDamagedLog(h.getPath(logDirectory)))
	if h.hasFile(repairMarker) {
		// Staged tables are hard links that keep the space of the old store.
		err = errors.Join(err, os.RemoveAll(h.getPath(stagingDirectory)))
	}
	if err != nil {
		h.config.Logger.Warn("cannot delete the replica that was set aside", "error", err)
	}
}

// checkLeaderStore makes the leader read all its records, as a verification does. The leader may
// be unable to commit without this replica.
func (h *shardHost) checkLeaderStore(hosted *hostedShard) error {
	address, _ := hosted.GetReplica().GetLeader()
	if address == "" {
		return errors.New("the shard has no leader")
	}
	ctx, cancel := context.WithTimeout(h.shutdown, storeCheckCallTimeout)
	defer cancel()
	info, err := api.OpenSnapshot.Call(ctx, h.endpoint, address, api.OpenSnapshotRequest{Shard: hosted.ID(), SkipsMarker: true})
	if err != nil {
		return err
	}
	_, err = comparison.ReadChecksum(h.shutdown, h.endpoint, address, info.SnapshotID)
	ctx, cancel = context.WithTimeout(h.shutdown, storeCheckCallTimeout)
	defer cancel()
	_, _ = api.CloseSnapshot.Call(ctx, h.endpoint, address, info.SnapshotID) // An unused snapshot expires.
	return err
}

// exitOnFault records the faults that need a rebuild, which opening the store again would not find.
func (h *shardHost) exitOnFault(err error) {
	if errors.Is(err, storage.ErrCorruption) || errors.Is(err, storage.ErrOldStateTooLarge) {
		h.restartForRebuild(err)
	}
	h.process.exitOnFault(err)
}

func (h *shardHost) markForRebuild(reason error) error {
	return renameio.WriteFile(h.getPath(rebuildMarker), []byte(reason.Error()), 0o600)
}

// restartForRebuild does not return. It needs no supervisor, because the group may depend on this vote.
func (h *shardHost) restartForRebuild(reason error) {
	err := h.markForRebuild(reason)
	if err == nil && h.shutdown.Err() == nil {
		h.logFatalError("restarting after a storage fault", reason)
		err = restartProcess()
	}
	h.process.exitOnFault(errors.Join(reason, err))
}

func (h *shardHost) startRepair(hosted *hostedShard, group string, logger *slog.Logger) {
	hosted.salvager = &salvage.Salvager{Group: group, Endpoint: h.endpoint, Replica: hosted.GetReplica(), StoreOptions: storage.Options{
		Directory: h.getPath(damagedStoreDirectory), MemoryBudgetBytes: computeStoreBytes(h.memoryBytes), Logger: logger,
	}, RepairStagedTables: hosted.driver.GetStagingArea().RepairStagedTables}
	ctx, cancel := context.WithCancel(context.Background())
	var repair sync.WaitGroup
	repair.Go(func() { h.repairStore(ctx, hosted) })
	repair.Go(func() {
		if err := hosted.comparer.Run(ctx); errors.Is(err, comparison.ErrDiverged) {
			h.restartForRebuild(err)
		}
	})
	hosted.stopRepair = func() {
		cancel()
		repair.Wait()
	}
}

// repairStore runs for as long as hosted is open.
func (h *shardHost) repairStore(ctx context.Context, hosted *hostedShard) {
	if h.hasFile(repairMarker) && hosted.salvager.RunWhileLogOnly(ctx) == nil {
		if err := os.Remove(h.getPath(repairMarker)); err != nil {
			h.config.Logger.Warn("cannot record the end of the repair", "error", err)
		}
	}
	select {
	case <-ctx.Done():
	case damage := <-hosted.damage:
		// No read has needed the damaged block, so the replica serves until the group can spare it.
		h.config.Logger.Error("a table is damaged; the replica will be rebuilt when the other replicas can serve without it",
			"error", errors.Join(damage, h.markForRebuild(damage)))
		hosted.GetReplica().SetDamaged()
		for clock.Sleep(ctx, rand.N(sparePollInterval)) == nil {
			if h.canGroupSpareStore(ctx, hosted.GetReplica().GetStatus()) {
				h.yieldLeadership()
				h.restartForRebuild(damage)
			}
		}
	}
}

// canGroupSpareStore reports whether the other voters are a quorum, and one of them has all its data. If all
// of them have a damaged table too, no wait helps: the snapshots then fail on that damage, which leads to a salvage.
func (h *shardHost) canGroupSpareStore(ctx context.Context, status replica.Status) bool {
	var intactCount, damagedCount int
	var peers, running []string
	for _, member := range status.Members {
		if member.IsVoter && member.Address != h.endpoint.GetAddress() {
			peers = append(peers, member.Address)
		}
	}
	for address, peer := range health.AskMembers(ctx, h.endpoint, peers, api.HealthRequest{MinAppliedIndex: status.CommitIndex}) {
		if peer.CanVote && !peer.Process.IsStopping && peer.Leader != "" {
			if running = append(running, address); peer.DataFault == "" && peer.AppliedIndex >= status.CommitIndex {
				intactCount++
			} else if peer.DataFault == (replica.Status{IsDamaged: true}).DescribeDataFault() {
				damagedCount++
			}
		}
	}
	return status.HasQuorum(running) && (intactCount > 0 || damagedCount == len(peers)) && ctx.Err() == nil
}
