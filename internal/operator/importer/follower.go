package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/fsutil"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/importer/protocol"
	"github.com/slotkv/slotkv/internal/redis/rdb"
)

// errSnapshotNeeded ends a generation: the source cannot continue its stream, or has deleted all keys.
var errSnapshotNeeded = errors.New("a new snapshot is needed")

// slotImportDelay precedes the next snapshot after one that was saved during a slot import.
const slotImportDelay = 10 * time.Second

// The suffixes of a follower's files.
const (
	stateSuffix      = ".json"
	snapshotSuffix   = ".rdb"
	spoolSuffix      = ".spool"
	checkpointSuffix = ".comparison.json"
	librariesSuffix  = ".libraries.json"
)

// follower replicates the slots of one assignment from their source shard. Its receiver copies the snapshot and the stream to the disk at the
// source's pace, so that a slow destination never overflows the source's buffer for replicas.
type follower struct {
	source *source
	// router has the follower's own epoch.
	router       *bulkRouter
	reporter     *reporter
	directory    directory
	assignmentID int
	slots        slot.Set
	// releasedSlots are those of slots that an interrupted --finish has opened.
	releasedSlots slot.Set
	// pathPrefix starts the names of the follower's files.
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
	// isSourceCluster and omitsReadCounts are those of the plan.
	isSourceCluster, omitsReadCounts bool
	// hasReceived wakes the goroutine that applies the spool.
	hasReceived      chan struct{}
	lacksFieldExpiry atomic.Bool
	// The steps of a finisher own these. uncopyableKeys differ after a repair, and are reported as unsupported.
	differingKeys, readCountKeys [][]byte
	uncopyableKeys               map[string]bool

	mutex   sync.Mutex
	state   protocol.FollowerState
	primary string
	// replicas are the addresses at which clients may find the primary's replicas.
	replicas []string
	// shardSlots are all that the primary owns. isMovingSlots is set while it migrates, or has lost, one of slots.
	shardSlots    slot.Set
	isMovingSlots bool
	// isFenced is set once no earlier follower can write to the slots.
	isFenced   bool
	comparison protocol.Comparison
	// retainedOffset is that of the comparison's checkpoint. The spool keeps the writes after it.
	retainedOffset int64
	// lastRoundStartedAt is the start of the last round that took less than maxReadyRoundDuration.
	lastRoundStartedAt        time.Time
	scanFailure, roundFailure error
	// activity and fraction are for Progress. linkFailure is the reason why there is no link.
	activity    string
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

func (l *liveImport) loadFollowers(plan *protocol.Plan) (followers []*follower, _ error) {
	for index := range plan.Assignments {
		f, err := l.loadFollower(plan, &plan.Assignments[index])
		if err != nil {
			return nil, err
		}
		followers = append(followers, f)
	}
	return followers, nil
}

// loadFollower needs the lock of assignment, or that of an exclusive command.
func (l *liveImport) loadFollower(plan *protocol.Plan, assignment *protocol.Assignment) (*follower, error) {
	f := &follower{
		source: l.source, router: l.router.withOwnEpoch(), reporter: l.reporter, directory: l.directory,
		assignmentID: assignment.ID, slots: assignment.Slots, primary: assignment.Primary, pathPrefix: l.directory.getFollowerPrefix(assignment.ID),
		releasedSlots: assignment.Slots.Intersect(l.releasedSlots), checksDeletions: !l.releasedSlots.IsEmpty() && l.source != nil,
		isSourceCluster: plan.IsSourceCluster, omitsReadCounts: plan.OmitsReadCounts, followsPrimary: l.FollowsPrimary, isSourcePaused: l.Finishes,
		reservedBytes: int64(1+len(plan.Assignments)) * reservedBytesPerShard, hasReceived: make(chan struct{}, 1), activity: "connecting",
		comparison: protocol.Comparison{MaxPendingBytes: maxPendingBytes}, retainedOffset: noRetainedOffset,
	}
	if err := fsutil.ReadStateFile(f.pathPrefix+stateSuffix, stateFormatVersion, &f.state); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return f, f.restoreComparison(l.ComparesAll)
}

func (f *follower) getName() string { return "slots " + f.slots.String() }

func (f *follower) runLocked(access func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	access()
}

func (f *follower) getState() (state protocol.FollowerState) {
	f.runLocked(func() { state = f.state })
	return state
}

func (f *follower) getPrimary() (address string) {
	f.runLocked(func() { address = f.primary })
	return address
}

func (f *follower) setActivity(activity string, fraction float64) {
	f.runLocked(func() { f.activity, f.fraction = activity, fraction })
}

// saveState makes a change durable before any other goroutine sees it.
func (f *follower) saveState(change func(*protocol.FollowerState)) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	state := f.state
	change(&state)
	err := fsutil.WriteStateFile(f.pathPrefix+stateSuffix, stateFormatVersion, state)
	if err == nil {
		f.state = state
	}
	return err
}

// run replicates until ctx ends or an error needs the operator.
func (f *follower) run(ctx context.Context) error {
	defer f.closeLink()
	for {
		if f.getState().Phase == protocol.Receiving {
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
		if err := f.saveState(func(state *protocol.FollowerState) { state.DiscardSnapshot(); f.comparison.Reset() }); err != nil {
			return err
		}
		if f.runLocked(func() { f.writeCount++ }); f.link != nil && !f.link.hasSnapshot {
			f.closeLink()
		}
	}
}

func (f *follower) runGeneration(linkContext context.Context) error {
	spool, err := os.OpenFile(f.pathPrefix+spoolSuffix, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer spool.Close()
	group, ctx := errgroup.WithContext(linkContext)
	group.Go(func() error {
		return f.retryLink(ctx, func() error { return f.receiveStream(ctx, linkContext, spool) })
	})
	group.Go(func() error {
		return f.applyGeneration(ctx, spool)
	})
	return group.Wait()
}

// applyGeneration loads the snapshot unless that is done, and then calls applySpool.
func (f *follower) applyGeneration(ctx context.Context, spool *os.File) error {
	state, err := f.getState(), f.fencePredecessors(ctx)
	applier := f.newApplier(markerPrefix, state.Generation)
	if err == nil && state.Phase == protocol.Loading {
		err = f.loadSnapshot(ctx, applier)
	}
	if err == nil {
		err = os.RemoveAll(f.pathPrefix + snapshotSuffix)
	}
	if err != nil {
		return err
	}
	return f.applySpool(ctx, applier, spool)
}

// newApplier omits the released slots too: countWrites fails unless their unit is an expiration, which they do by themselves.
func (f *follower) newApplier(markerName string, generation int64) *applier {
	applier := newApplier(f.router, markerName, generation)
	applier.omittedSlots = slot.NewFullSet().Subtract(f.listComparedSlots())
	return applier
}

// fencePredecessors writes a new epoch to the slots, after which no delayed request of an earlier follower can change them.
func (f *follower) fencePredecessors(ctx context.Context) error {
	err := f.directory.advanceEpoch(ctx, f.router)
	if err == nil {
		err = deleteMarkers(ctx, f.router, markerPrefix+":absent", f.listComparedSlots())
	}
	f.runLocked(func() { f.isFenced = err == nil })
	return err
}

// loadSnapshot replaces keys, because a run that has already deleted a section's marker loads that slot again.
func (f *follower) loadSnapshot(ctx context.Context, streamApplier *applier) error {
	file, err := openSnapshot(f.pathPrefix+snapshotSuffix, f.reporter, f.setActivity)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := file.check(ctx); errors.Is(err, rdb.ErrSlotImport) {
		f.setActivity("waiting for the end of a slot migration", 0)
		return cmp.Or(clock.Sleep(ctx, slotImportDelay), fmt.Errorf("%w, so %w", rdb.ErrSlotImport, errSnapshotNeeded))
	} else if err != nil {
		return err
	} else if err := f.saveLibraries(file.libraries); err != nil {
		return err
	} else if err := f.reporter.checkSkipped(); err != nil {
		return err
	} else if err := streamApplier.beginSlots(ctx, f.slots, "FENCED"); err != nil {
		return err
	}
	foreignSlots := file.listSlots().Subtract(f.slots)
	file.selectSlots(f.slots)
	err = file.load(ctx, f.router, valueLoader{replacesKeys: true}, func(ctx context.Context, s *section) (*applier, error) {
		sectionApplier := f.newApplier(s.getMarkerName(markerPrefix), streamApplier.generation)
		return sectionApplier, sectionApplier.beginSlots(ctx, s.slots, "SHARED")
	})
	if err != nil {
		return err
	} else if err := f.directory.advanceEpoch(ctx, f.router); err != nil {
		return err
	}
	err = runConcurrently(ctx, file.sections, connectionsPerNode, func(ctx context.Context, s *section) error {
		return deleteMarkers(ctx, f.router, s.getMarkerName(markerPrefix), s.slots)
	})
	if err != nil {
		return err
	}
	return f.saveState(func(state *protocol.FollowerState) { state.RecordLoad(file.streamDatabase, foreignSlots) })
}
