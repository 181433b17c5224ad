package importer

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/fsutil"
	"github.com/slotkv/slotkv/internal/base/slot"
)

// errSnapshotNeeded ends a generation: the source cannot continue its stream, or has deleted all keys.
var errSnapshotNeeded = errors.New("a new snapshot is needed")

// followerState is the durable progress of one source shard. Offsets are those of the replication stream.
type followerState struct {
	// Generation identifies a snapshot and the stream that follows it.
	Generation int64 `json:"generation"`
	// ReplicationID is empty until the snapshot is on the disk.
	ReplicationID    string `json:"replication_id"`
	SnapshotOffset   int64  `json:"snapshot_offset"`
	IsSnapshotLoaded bool   `json:"is_snapshot_loaded"`
	// IsSnapshotOfReplica means that the snapshot lacks what the source does not replicate.
	IsSnapshotOfReplica bool `json:"is_snapshot_of_replica,omitempty"`
	// ReceivedOffset is the durable end of the spool. Nothing beyond it is applied, so a primary that
	// agrees to continue from it has every write that the destination has.
	ReceivedOffset int64 `json:"received_offset"`
	// AppliedOffset is a lower bound for all slots, outside any transaction. Database is the one selected there.
	AppliedOffset int64 `json:"applied_offset"`
	Database      int64 `json:"database"`
	sourcePoll
	// UnverifiedSlots have had a deletion, which may be a MIGRATE, since the primary last listed its open slots.
	UnverifiedSlots slot.Set `json:"unverified_slots,omitzero"`
}

// follower replicates one source shard. Its receiver copies the snapshot and the stream to the disk at the
// source's pace, so that a slow destination never overflows the source's buffer for replicas.
type follower struct {
	source   *source
	router   *bulkRouter
	reporter *reporter
	slots    slot.Set
	plan     *planFile
	// releasedSlots are those of slots that an interrupted --finish has opened.
	releasedSlots slot.Set
	// onForeignSlot, if set, makes the follower skip a write to a slot of another shard.
	onForeignSlot func(slot.ID)
	// pathPrefix starts the names of the state file, the snapshot and the spool.
	pathPrefix string
	// reservedBytes of the directory's file system stay free for the state files.
	reservedBytes int64
	// link belongs to the receiver, and is nil between connections.
	link *link
	// failedSnapshotCount belongs to the receiver. It counts the consecutive links that cost the primary a fork and then failed.
	failedSnapshotCount int
	// followsPrimary is LiveOptions.FollowsPrimary.
	followsPrimary bool
	// isSourcePaused is set for --finish.
	isSourcePaused bool
	// skipsRejectedWrites is set if a write's key may have expired only at the destination. The comparison finds that key, and a release names it.
	skipsRejectedWrites bool
	// isSourceCluster and omitsReadCounts are those of the plan.
	isSourceCluster, omitsReadCounts bool
	// hasReceived wakes the goroutine that applies the spool.
	hasReceived chan struct{}

	mutex   sync.Mutex
	state   followerState
	primary string
	// mayBeReplaced is set from the sight of a second standalone primary until only one answers as such.
	mayBeReplaced bool
	// mayBeIsolated is set while the primary misses a peer whose failure no majority has confirmed to it.
	mayBeIsolated bool
	// replicas are the addresses at which clients may find the primary's replicas.
	replicas []string
	// phase and fraction are for Progress. linkFailure is the reason why there is no link.
	phase       string
	fraction    float64
	linkFailure error
	// linkTarget is that of the latest link, and linkConflict the latest result of findLinkConflict for it.
	linkTarget   *linkTarget
	linkConflict error
	// snapshotLink is the link while it awaits the reply to PSYNC or carries a snapshot.
	snapshotLink *link
	// deletedSincePoll has the slots with a deletion that was applied after the latest call of recordMovedSlots began.
	deletedSincePoll slot.Set
	// writeCount grows with each generation, and with each write that the expiry of a key cannot explain.
	writeCount int64
	// checksDeletions makes writeCount include deletions, at the cost of a read of the destination for each.
	checksDeletions bool
}

func (f *follower) getStatePath() string    { return f.pathPrefix + ".json" }
func (f *follower) getSnapshotPath() string { return f.pathPrefix + ".rdb" }
func (f *follower) getSpoolPath() string    { return f.pathPrefix + ".spool" }

func (f *follower) runLocked(access func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	access()
}

func (f *follower) getState() (state followerState) {
	f.runLocked(func() { state = f.state })
	return state
}

func (f *follower) getPrimary() (address string) {
	f.runLocked(func() { address = f.primary })
	return address
}

func (f *follower) setPhase(phase string, fraction float64) {
	f.runLocked(func() { f.phase, f.fraction = phase, fraction })
}

// saveState makes a change durable before any other goroutine sees it.
func (f *follower) saveState(change func(*followerState)) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	state := f.state
	change(&state)
	err := fsutil.WriteStateFile(f.getStatePath(), formatVersion, state)
	if err == nil {
		f.state = state
	}
	return err
}

// run replicates until ctx ends or an error needs the operator.
func (f *follower) run(ctx context.Context) error {
	defer f.closeLink()
	for {
		if f.getState().ReplicationID == "" {
			if err := f.retryLink(ctx, func() error { return f.receiveSnapshot(ctx) }); err != nil {
				return err
			}
		}
		err := f.runGeneration(ctx)
		if !errors.Is(err, errSnapshotNeeded) {
			return err
		} else if !f.releasedSlots.IsEmpty() {
			return fmt.Errorf("slots %s: %w, but %w", f.slots, err, errPartlyReleased)
		}
		f.reporter.reportFinding(Finding{Reason: fmt.Sprintf("slots %s: %v", f.slots, err)})
		if err := f.saveState(func(state *followerState) { *state = followerState{Generation: state.Generation} }); err != nil {
			return err
		}
		if f.runLocked(func() { f.writeCount++ }); f.link != nil && !f.link.hasSnapshot {
			f.closeLink()
		}
	}
}

func (f *follower) runGeneration(linkContext context.Context) error {
	spool, err := os.OpenFile(f.getSpoolPath(), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer spool.Close()
	group, ctx := errgroup.WithContext(linkContext)
	group.Go(func() error {
		return f.retryLink(ctx, func() error { return f.receiveStream(ctx, linkContext, spool) })
	})
	group.Go(func() error {
		applier := newApplier(f.router, markerPrefix, f.getState().Generation)
		if err := f.ensureSnapshotLoaded(ctx, applier); err != nil {
			return err
		}
		f.setPhase("following", 0)
		return f.applySpool(ctx, applier, spool)
	})
	return group.Wait()
}

func (f *follower) ensureSnapshotLoaded(ctx context.Context, applier *applier) error {
	if !f.getState().IsSnapshotLoaded {
		if err := f.loadSnapshot(ctx, applier); err != nil {
			return err
		}
	}
	if err := os.Remove(f.getSnapshotPath()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// loadSnapshot replaces keys, because a run that has already deleted a section's marker loads that slot again.
func (f *follower) loadSnapshot(ctx context.Context, streamApplier *applier) error {
	file, err := openSnapshot(f.getSnapshotPath(), f.reporter, f.setPhase)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := file.check(ctx, true); err != nil {
		return err
	} else if foreign := file.listSlots().Subtract(f.slots); !foreign.IsEmpty() {
		return fmt.Errorf("the shard of slots %s has keys of slots %s: %w", f.slots, foreign, errResharded)
	} else if err := f.reporter.checkSkipped(); err != nil {
		return err
	} else if err := f.plan.advanceEpoch(); err != nil { // This also saves the skipped slots.
		return err
	} else if err := streamApplier.beginSlots(ctx, f.slots, "FENCED"); err != nil {
		return err
	}
	loader := valueLoader{replacesKeys: true, defersExpiry: true, discardsReadCounts: f.omitsReadCounts && f.getState().IsSnapshotOfReplica}
	err = file.load(ctx, f.router, loader, func(ctx context.Context, s *section) (*applier, error) {
		sectionApplier := newApplier(f.router, s.getMarkerName(markerPrefix), streamApplier.generation)
		return sectionApplier, sectionApplier.beginSlots(ctx, s.slots, "SHARED")
	})
	if err != nil {
		return err
	} else if err := f.plan.advanceEpoch(); err != nil {
		return err
	}
	err = runConcurrently(ctx, file.sections, connectionsPerNode, func(ctx context.Context, s *section) error {
		return deleteMarkers(ctx, f.router, s.getMarkerName(markerPrefix), s.slots)
	})
	if err != nil {
		return err
	}
	return f.saveState(func(state *followerState) { state.IsSnapshotLoaded, state.Database = true, file.streamDatabase })
}

// makeGeneration differs from previous, and from the generations of earlier runs whose state was discarded.
func makeGeneration(previous int64) int64 { return max(previous+1, time.Now().UnixMicro()) }
