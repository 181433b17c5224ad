package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/fsutil"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/server/auth"
)

const (
	monitorInterval = 500 * time.Millisecond
	planName        = "import.json"
	// shardDirectoryName holds the files of the followers.
	shardDirectoryName = "shards"
)

// LiveOptions configures ImportLive.
type LiveOptions struct {
	// Sources are nodes of a cluster, or a standalone primary and the replicas that may succeed it.
	Sources     []string
	Credentials auth.ClientCredentials
	Directory   string
	// FollowsPrimary connects to each primary without min-replicas-to-write, instead of one of its replicas.
	FollowsPrimary bool
	// Finishes completes the import. The source's writes must be paused.
	Finishes bool
	// Repairs makes the comparison overwrite or delete the keys that differ.
	Repairs bool
	// Restarts discards the snapshots and streams so far.
	Restarts bool
}

type liveImport struct {
	LiveOptions
	destination
	plan planFile
	// releasedSlots are those that an interrupted run has opened to clients.
	releasedSlots slot.Set
	source        *source
	followers     []*follower
}

// ImportLive replicates a source into an empty cluster. It returns without an error only if live.Finishes is set.
func ImportLive(ctx context.Context, client *admin.Client, live LiveOptions, options Options) (Summary, error) {
	if err := os.MkdirAll(live.Directory, 0o700); err != nil {
		return Summary{}, err
	}
	return runLiveImport(ctx, client, live, options, func(l *liveImport) error {
		l.source = &source{Client: admin.NewClient(live.Sources[0], live.Sources[1:]...)}
		if live.Finishes {
			l.source.requiredAddresses = live.Sources
		}
		l.source.Credentials = live.Credentials
		defer l.source.Close()
		return l.replicate(ctx)
	})
}

// runLiveImport locks the directory and calls complete, which returns nil once it has released every slot.
func runLiveImport(ctx context.Context, client *admin.Client, live LiveOptions, options Options, complete func(*liveImport) error) (Summary, error) {
	lock := flock.New(filepath.Join(live.Directory, "lock"))
	if isLocked, err := lock.TryLock(); err != nil {
		return Summary{}, err
	} else if !isLocked {
		return Summary{}, fmt.Errorf("another import is using %s; stop it first", live.Directory)
	}
	defer lock.Close()
	d, err := openDestination(ctx, client, options)
	if err != nil {
		return Summary{}, err
	}
	l := &liveImport{LiveOptions: live, destination: d, plan: planFile{path: filepath.Join(live.Directory, planName), router: d.router}}
	if options.SkipsUnsupported {
		l.reporter.onSkippedKey = l.plan.addSkippedKey
	}
	if err = l.loadPlan(ctx); err == nil {
		err = complete(l)
		err = cmp.Or(err, l.plan.saveSkippedSlots())
	}
	if err == nil {
		err = l.plan.saveChange(func(p *plan) { p.IsFinished = true })
	}
	if err == nil {
		err = os.RemoveAll(filepath.Join(l.Directory, shardDirectoryName))
	}
	if err != nil && ctx.Err() != nil {
		err = errors.New("the import was interrupted and is not finished; repeating the command resumes it")
	}
	return l.reporter.getSummary(), err
}

func (l *liveImport) loadPlan(ctx context.Context) error {
	status, err := l.client.GetStatus(ctx)
	if err != nil {
		return err
	}
	err = fsutil.ReadStateFile(l.plan.path, formatVersion, &l.plan.plan)
	if l.plan.ImportID == 0 {
		l.plan.ImportID = makeImportID()
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		l.plan.DestinationID = status.ClusterID
	case err != nil:
		return err
	case l.plan.DestinationID != status.ClusterID:
		return fmt.Errorf("%s belongs to an import into cluster %s, not %s", l.Directory, l.plan.DestinationID, status.ClusterID)
	case l.plan.IsFinished:
		return fmt.Errorf("the import in %s has passed its comparison or was released, and has ended; another import needs an empty --dir", l.Directory)
	}
	return nil
}

func (l *liveImport) createFollowers(ctx context.Context) error {
	var shards []*admin.Shard
	err := l.source.inspect(ctx)
	if err == nil {
		shards, err = l.source.listVerifiedShards(ctx)
	}
	if err == nil && !l.FollowsPrimary && !l.Finishes && l.plan.ShardSlots == nil {
		err = l.source.requireReplicas(ctx, shards)
	}
	if err != nil && l.plan.IsFenced {
		return fmt.Errorf("%w; if the source is lost, 'slotkv import release' keeps the imported keys, and 'slotkv import abandon' deletes them", err)
	} else if err != nil {
		return err
	}
	if err := l.ensureFenced(ctx); err != nil {
		return err
	} else if l.source.isCluster {
		l.source.AddSeeds(shards)
	}
	shardDirectory := filepath.Join(l.Directory, shardDirectoryName)
	// The comparison of --finish finds each key that has expired too early.
	needsSnapshots := l.plan.MayHaveExpiredKeys && !l.Finishes
	if needsSnapshots {
		l.reporter.reportFinding(Finding{Reason: reasonRestoredExpiry + ", so new snapshots are needed"})
	}
	if l.plan.ShardSlots == nil || l.Restarts || needsSnapshots {
		if err := errors.Join(os.RemoveAll(shardDirectory), os.Mkdir(shardDirectory, 0o700), fsutil.SyncDirectory(l.Directory)); err != nil {
			return err
		}
		if err := l.plan.saveChange(func(p *plan) {
			if l.Restarts || !slices.Equal(p.ShardSlots, listSlotSets(shards)) {
				p.ShardEpochs = nil
			}
			p.ShardSlots, p.MovedSlots, p.DifferingSlots, p.MayHaveExpiredKeys = listSlotSets(shards), slot.Set{}, slot.Set{}, false
			p.SkippedSlots = slot.Set{}
			p.IsSourceCluster, p.OmitsReadCounts = l.source.isCluster, l.source.omitsReadCounts
		}); err != nil {
			return err
		}
	}
	if err := l.loadFollowers(); err != nil {
		return err
	}
	return l.setPrimaries(shards)
}

func (l *liveImport) loadFollowers() error {
	for index, slots := range l.plan.ShardSlots {
		f := &follower{
			source: l.source, router: l.router, reporter: l.reporter, slots: slots, phase: "connecting", isSourcePaused: l.Finishes,
			plan: &l.plan, releasedSlots: slots.Intersect(l.releasedSlots), checksDeletions: !l.releasedSlots.IsEmpty() && l.source != nil,
			omitsReadCounts:     l.plan.OmitsReadCounts,
			isSourceCluster:     l.plan.IsSourceCluster,
			followsPrimary:      l.FollowsPrimary,
			skipsRejectedWrites: l.plan.MayHaveExpiredKeys,
			reservedBytes:       int64(1+len(l.plan.ShardSlots)) * reservedBytesPerShard,
			pathPrefix:          filepath.Join(l.Directory, shardDirectoryName, strconv.Itoa(index)), hasReceived: make(chan struct{}, 1),
		}
		if err := fsutil.ReadStateFile(f.getStatePath(), formatVersion, &f.state); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		l.followers = append(l.followers, f)
	}
	return nil
}

// replicate returns nil once it has released every slot.
func (l *liveImport) replicate(ctx context.Context) error {
	if err := l.createFollowers(ctx); err != nil {
		return err
	}
	scripts := &scriptCollector{source: l.source, router: l.router, reporter: l.reporter, path: filepath.Join(l.Directory, scriptsName)}
	if err := scripts.loadStatuses(); err != nil {
		return err
	}
	if err := l.followUntilCompared(ctx, scripts); errors.Is(err, errResharded) {
		return errors.Join(err, runConcurrently(ctx, l.followers, len(l.followers), func(ctx context.Context, f *follower) error { return f.recordMovedSlots(ctx) }))
	} else if err != nil {
		return err
	}
	return l.openSlots(ctx, func(p *plan) { p.IsCompared = true })
}

// followUntilCompared returns nil once the destination equals the source, its expiry times included.
func (l *liveImport) followUntilCompared(ctx context.Context, scripts *scriptCollector) error {
	errCompared := errors.New("both sides match")
	group, ctx := errgroup.WithContext(ctx)
	for _, f := range l.followers {
		group.Go(func() error { return f.run(ctx) })
		group.Go(func() error { return scripts.collect(ctx, f) })
		group.Go(func() error { return repeatPeriodically(ctx, func() error { return f.recordMovedSlots(ctx) }) })
		group.Go(func() error { return repeatPeriodically(ctx, func() error { return f.pollLag(ctx) }) })
		group.Go(func() error {
			return repeatPeriodically(ctx, func() error { f.refreshLinkConflict(ctx); return nil })
		})
	}
	group.Go(func() error { return repeatPeriodically(ctx, func() error { return l.refreshPrimaries(ctx) }) })
	if l.Finishes {
		group.Go(func() error {
			return cmp.Or(l.prepareRelease(ctx, scripts), errCompared)
		})
	}
	if err := group.Wait(); !errors.Is(err, errCompared) {
		return err
	}
	return nil
}

func repeatPeriodically(ctx context.Context, run func() error) (err error) {
	for err == nil {
		if err = run(); err == nil {
			err = clock.Sleep(ctx, monitorInterval)
		}
	}
	return err
}

// refreshPrimaries keeps the known primaries while the source has no complete map, or only an outdated one.
func (l *liveImport) refreshPrimaries(ctx context.Context) error {
	shards, err := l.source.listShards(ctx)
	if errors.Is(err, errPrimaryReplaced) {
		l.followers[0].runLocked(func() { l.followers[0].mayBeReplaced = true }) // A standalone source has one follower.
	}
	if err != nil {
		return nil
	} else if err = l.setPrimaries(shards); !l.Finishes && errors.Is(err, errPrimaryReplaced) {
		return nil
	}
	return err
}

// setPrimaries refuses a primary whose successor any run has seen. For --finish it refuses every change, because a successor is not paused.
func (l *liveImport) setPrimaries(shards []*admin.Shard) error {
	if !slices.Equal(l.plan.ShardSlots, listSlotSets(shards)) {
		return errResharded
	}
	epochs, err := l.plan.recordEpochs(shards)
	if err != nil {
		return err
	}
	for index, f := range l.followers {
		if shard, previous := shards[index], f.getPrimary(); shard.ConfigEpoch < epochs[index] {
			err = fmt.Errorf("%w: %s has slots %s with config epoch %d, expected at least %d; add its successor to --source, or discard that node's writes with --restart",
				errPrimaryReplaced, shard.Primary, f.slots, shard.ConfigEpoch, epochs[index])
		} else if l.Finishes && previous != "" && previous != shard.Primary {
			err = fmt.Errorf("%w: slots %s have moved from %s to %s; pause the writes there, and repeat the command with it in --source", errPrimaryReplaced, f.slots, previous, shard.Primary)
		} else {
			f.runLocked(func() { f.primary, f.replicas, f.mayBeReplaced = shard.Primary, shard.Replicas, false })
		}
	}
	return err
}

// readSourceOffset returns the end of the primary's stream. It fails unless the follower has that history.
func (f *follower) readSourceOffset(ctx context.Context) (offset, generation int64, err error) {
	info, err := f.source.readInfo(ctx, f.getPrimary(), "replication")
	if err != nil {
		return 0, 0, err
	}
	return f.parseSourceOffset(info)
}

func (f *follower) parseSourceOffset(info map[string]string) (offset, generation int64, err error) {
	state := f.getState()
	if info["role"] != "master" || info["master_replid"] != state.ReplicationID {
		return 0, 0, fmt.Errorf("source %s is not the primary that is being followed", f.getPrimary())
	}
	offset, err = strconv.ParseInt(info["master_repl_offset"], 10, 64)
	return offset, state.Generation, err
}

// pollLag reports the lag, and first saves for Release what the primary has that the importer lacks.
func (f *follower) pollLag(ctx context.Context) (err error) {
	polled, now := f.getState(), time.Now()
	info, _ := f.source.readInfo(ctx, f.getPrimary(), "replication") // Without info, the lag is unknown.
	var mayBeReplaced bool
	f.runLocked(func() { mayBeReplaced = f.mayBeReplaced || f.mayBeIsolated })
	if poll := evaluatePoll(info, polled, mayBeReplaced, now); poll != polled.sourcePoll {
		err = f.saveState(func(state *followerState) {
			if state.Generation == polled.Generation && state.ReplicationID != "" {
				state.sourcePoll = poll
			}
		})
	}
	f.reportProgress(ctx, info)
	return err
}

func (f *follower) reportProgress(ctx context.Context, info map[string]string) {
	sourceOffset, _, err := f.parseSourceOffset(info)
	progress := Progress{Source: "slots " + f.slots.String(), LagBytes: -1}
	f.runLocked(func() {
		if progress.Phase, progress.Fraction = f.phase, f.fraction; f.linkFailure != nil {
			progress.Phase += fmt.Sprintf(" (disconnected from %s: %v)", f.primary, f.linkFailure)
		}
		if err == nil {
			progress.LagBytes = max(sourceOffset-f.state.AppliedOffset, 0)
		}
		if streamBytes := f.state.AppliedOffset - f.state.SnapshotOffset; f.phase == "following" {
			progress.Fraction = min(float64(streamBytes+1)/float64(streamBytes+max(progress.LagBytes, 0)+1), 0.99)
		}
	})
	if ctx.Err() == nil {
		f.reporter.reportProgress(progress)
	}
}
