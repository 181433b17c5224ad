package importer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/operator/importer/protocol"
	"github.com/slotkv/slotkv/internal/server/auth"
)

const monitorInterval = 500 * time.Millisecond

// errHandover ends the session of an importer that shares the directory.
var errHandover = errors.New("an exclusive command needs the directory")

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
	// Repairs makes Finishes overwrite or delete the keys that differ.
	Repairs bool
	// ComparesAll makes Finishes discard the comparisons so far.
	ComparesAll bool
	// Restarts discards the snapshots and streams so far.
	Restarts bool
}

// liveImport is one process of a live import.
type liveImport struct {
	LiveOptions
	destination
	directory directory
	// source is nil for Release.
	source  *source
	scripts *scriptCollector
	// releasedSlots are those that an interrupted run has opened to clients.
	releasedSlots slot.Set
}

// ImportLive replicates a source into an empty cluster, together with all other calls that have the same
// directory. It returns without an error once one of them has finished the import.
func ImportLive(ctx context.Context, client *admin.Client, live LiveOptions, options Options) (Summary, error) {
	return runLiveImport(ctx, client, live, options, func(l *liveImport) error {
		l.source = &source{Client: admin.NewClient(live.Sources[0], live.Sources[1:]...), requiresAllSeeds: live.Finishes}
		l.source.Credentials = live.Credentials
		defer l.source.Close()
		l.scripts = &scriptCollector{source: l.source, router: l.router, reporter: l.reporter, directory: l.directory}
		if err := l.inspectSource(ctx); err != nil {
			return err
		} else if l.Finishes {
			return l.runExclusively(ctx, protocol.Command{Finishes: true, Restarts: l.Restarts}, l.finish)
		} else if l.Restarts {
			if err := l.runExclusively(ctx, protocol.Command{Restarts: true}, func(context.Context) error { return nil }); err != nil {
				return err
			}
		}
		for {
			if err := l.runSharedSession(ctx); errors.Is(err, protocol.ErrEnded) {
				return nil
			} else if !errors.Is(err, errHandover) {
				return err
			}
		}
	})
}

// runLiveImport checks that the directory belongs to an unfinished import into the cluster of client, or creates it, and calls run.
func runLiveImport(ctx context.Context, client *admin.Client, live LiveOptions, options Options, run func(*liveImport) error) (Summary, error) {
	d, err := openDestination(ctx, client, options)
	if err != nil {
		return Summary{}, err
	}
	l := &liveImport{LiveOptions: live, destination: d, directory: directory(live.Directory)}
	if err = l.preparePlan(ctx); err == nil {
		err = run(l)
	}
	if err != nil && ctx.Err() != nil {
		err = errors.New("the import was interrupted and is not finished; repeating the command resumes it")
	}
	return l.reporter.getSummary(), err
}

func (l *liveImport) preparePlan(ctx context.Context) error {
	clusterID, err := l.readClusterID(ctx)
	if err != nil {
		return err
	} else if err := l.directory.create(); err != nil {
		return err
	}
	_, err = l.directory.updatePlan(ctx, func(p *protocol.Plan) error {
		switch {
		case p.Phase == "" || p.Phase == protocol.PhaseFencing && uint32(p.ImportID) == 0:
			*p = protocol.Plan{Phase: protocol.PhaseFencing, DestinationID: clusterID, ImportID: makeImportID()}
		case p.DestinationID != clusterID:
			return fmt.Errorf("%s belongs to an import into cluster %s, not %s", l.directory, p.DestinationID, clusterID)
		case p.Phase == protocol.PhaseFinished:
			return fmt.Errorf("%s: %w", l.directory, protocol.ErrEnded)
		}
		return nil
	})
	return err
}

// inspectSource fails if a new import cannot start from the source. One that has started waits for the end of a slot migration.
func (l *liveImport) inspectSource(ctx context.Context) error {
	plan, err := l.directory.readPlan()
	if err != nil {
		return err
	}
	var shards []*admin.Shard
	if err = l.source.inspect(ctx); err == nil && plan.LastAssignmentID == 0 {
		shards, err = l.source.listVerifiedShards(ctx)
	} else if err == nil {
		shards, err = l.source.listShards(ctx)
	}
	if err == nil && !l.FollowsPrimary && !l.Finishes {
		err = l.source.requireReplicas(ctx, shards)
	}
	if err != nil && plan.Phase != protocol.PhaseFencing {
		return fmt.Errorf("%w; if the source is lost, 'slotkv import release' keeps the imported keys, and 'slotkv import abandon' deletes them", err)
	} else if err == nil && l.source.isCluster {
		l.source.AddSeeds(shards)
	}
	return err
}

// runSharedSession follows a share of the assignments. It first waits for the end of any exclusive command.
func (l *liveImport) runSharedSession(ctx context.Context) error {
	for isRequested := true; isRequested; {
		var err error
		if isRequested, err = l.directory.isLocked(lockHandover); err == nil && isRequested {
			l.reporter.reportProgress(Progress{Source: "importer", Phase: "waiting for another command", LagBytes: -1})
			err = clock.Sleep(ctx, retryInterval)
		}
		if err != nil {
			return err
		}
	}
	session := l.directory.newLock(lockSession)
	defer session.Close()
	if _, err := session.TryRLockContext(ctx, retryInterval); err != nil {
		return err
	}
	registration, err := l.directory.registerImporter()
	if err != nil {
		return err
	}
	defer registration.Close()
	if err := l.startSession(ctx, protocol.Command{}); err != nil {
		return err
	}
	return l.followShare(ctx)
}

// runExclusively calls run once all other importers have stopped their followers. They continue when it returns.
func (l *liveImport) runExclusively(ctx context.Context, command protocol.Command, run func(context.Context) error) error {
	lockContext, cancel := context.WithTimeout(ctx, l.reporter.StallTimeout)
	defer cancel()
	for _, name := range []string{lockHandover, lockSession} {
		lock := l.directory.newLock(name)
		defer lock.Close()
		if _, err := lock.TryLockContext(lockContext, lockPollInterval); err != nil {
			return fmt.Errorf("another import has not released %s within %s; stop it first: %w", l.directory, l.reporter.StallTimeout, err)
		}
	}
	if err := l.startSession(ctx, command); err != nil {
		return err
	}
	return run(ctx)
}

// startSession returns once every slot is fenced by this import, or is in l.releasedSlots.
func (l *liveImport) startSession(ctx context.Context, command protocol.Command) error {
	return l.directory.runLocked(ctx, lockStart, func() error {
		fences, needsFences, err := l.admitCommand(ctx, command)
		if err == nil && command.Restarts {
			err = l.discardAssignments(ctx)
		}
		if err == nil && needsFences {
			err = l.fenceSlots(ctx, command, fences)
		}
		if err == nil && l.source != nil {
			err = l.scripts.loadStatuses()
		}
		return err
	})
}

func (l *liveImport) discardAssignments(ctx context.Context) error {
	_, err := l.directory.updatePlan(ctx, func(p *protocol.Plan) error { p.Assignments = nil; return nil })
	if err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(l.directory.getPath(shardDirectoryName)), l.directory.create())
}

// assignSlots gives the slots without a follower to the shards that own them.
func (l *liveImport) assignSlots(ctx context.Context, shards []protocol.SourceShard) (protocol.Plan, error) {
	return l.directory.updatePlan(ctx, func(p *protocol.Plan) error {
		p.IsSourceCluster, p.OmitsReadCounts = l.source.isCluster, l.source.omitsReadCounts
		p.AssignSlots(shards)
		return nil
	})
}

// shrinkAssignment removes the slots that the source has moved from the assignment of f, which has stopped.
func (l *liveImport) shrinkAssignment(ctx context.Context, f *follower, shards []protocol.SourceShard) error {
	state, movedSlots := f.getState(), f.slots
	plan, err := l.directory.updatePlan(ctx, func(p *protocol.Plan) error { p.ShrinkAssignment(f.assignmentID, &state, shards); return nil })
	if err != nil {
		return err
	} else if assignment := plan.FindAssignment(f.assignmentID); assignment != nil {
		movedSlots = movedSlots.Subtract(assignment.Slots)
	} else if err := l.directory.removeFollowerFiles(f.assignmentID); err != nil {
		return err
	}
	if !movedSlots.IsEmpty() {
		l.reporter.reportFinding(Finding{Reason: fmt.Sprintf("the source has moved slots %s, which are copied again", movedSlots)})
	}
	return nil
}

// openSlots first saves the checkpoints and the phase that a later run needs if only some slots are released.
func (l *liveImport) openSlots(ctx context.Context, followers []*follower, event protocol.Event) error {
	err := runConcurrently(ctx, followers, concurrentNodeCheckCount, func(_ context.Context, f *follower) error {
		return f.saveState(func(*protocol.FollowerState) {})
	})
	if err != nil {
		return err
	} else if plan, err := l.directory.applyEvent(ctx, event); err != nil {
		return err
	} else if err := l.releaseSlots(ctx, plan.ImportID, slot.NewFullSet().Subtract(l.releasedSlots)); err != nil {
		return err
	} else if _, err := l.directory.applyEvent(ctx, protocol.EventReleased); err != nil {
		return err
	}
	return os.RemoveAll(l.directory.getPath(shardDirectoryName))
}

func repeatPeriodically(ctx context.Context, run func() error) (err error) {
	for err == nil {
		if err = run(); err == nil {
			err = clock.Sleep(ctx, monitorInterval)
		}
	}
	return err
}
