package importer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/operator/importer/protocol"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// Release finishes a live import without its source, and so without a comparison. Unless directoryPath is
// empty, it first applies the snapshots and writes that were received there.
func Release(ctx context.Context, client *admin.Client, directoryPath string, options Options) (Summary, error) {
	if directoryPath != "" {
		if plan, err := directory(directoryPath).readPlan(); err != nil {
			return Summary{}, err
		} else if plan.Phase == "" {
			return Summary{}, fmt.Errorf("%s is not the directory of a live import: it has no %s", directoryPath, planName)
		} else if plan.LastAssignmentID == 0 {
			return Summary{}, fmt.Errorf("the import in %s has received nothing; 'slotkv import abandon' removes its fences", directoryPath)
		}
		return runLiveImport(ctx, client, LiveOptions{Directory: directoryPath, Finishes: true}, options, func(l *liveImport) error {
			return l.runExclusively(ctx, protocol.Command{Releases: true}, l.releaseReceivedData)
		})
	}
	d, err := openDestination(ctx, client, options)
	if err != nil {
		return Summary{}, err
	}
	_, err = d.endImports(ctx, func(importID keyspace.ImportID, slots slot.Set) error {
		d.reporter.reportFinding(Finding{Reason: "without --dir, it is unknown whether the snapshots were loaded completely, and function libraries may be missing"})
		if err := d.runStep(ctx, api.ImportStepFence, importID, slots); err != nil {
			return err
		} else if err := d.deleteTemporaryKeys(ctx, slots); err != nil {
			return err
		}
		return d.releaseSlots(ctx, importID, slots)
	})
	return d.reporter.getSummary(), err
}

func (l *liveImport) releaseReceivedData(ctx context.Context) error {
	plan, err := l.directory.readPlan()
	if err != nil {
		return err
	}
	followers, err := l.loadFollowers(&plan)
	if err == nil {
		err = runConcurrently(ctx, followers, len(followers), func(ctx context.Context, f *follower) error { return f.applyReceivedData(ctx) })
	}
	if err != nil {
		return err
	}
	movedSlots := plan.MovedSlots.Union(plan.ListUnassignedSlots())
	for _, f := range followers {
		state := f.getState()
		if state.SourceOffset > state.ReceivedOffset {
			l.reporter.reportFinding(Finding{Reason: fmt.Sprintf(
				"slots %s lack at least the last %d bytes of the source's replication stream", f.slots, state.SourceOffset-state.ReceivedOffset)})
		}
		if !state.UnverifiedSlots.IsEmpty() {
			l.reporter.reportFinding(Finding{Reason: fmt.Sprintf(
				"slots %s had deletions after the last check for slot migrations, so keys that the source has moved may be missing", state.UnverifiedSlots)})
		}
		movedSlots = movedSlots.Union(state.LostSlots.Intersect(f.slots))
		for _, other := range followers {
			if other.primary != f.primary {
				movedSlots = movedSlots.Union(state.ForeignSlots.Intersect(other.slots))
			}
		}
	}
	if !movedSlots.IsEmpty() {
		l.reporter.reportFinding(Finding{Reason: fmt.Sprintf("slots %s were moved between the source's shards, so their keys are missing or out of date", movedSlots)})
	}
	if err := l.installLibraries(ctx, followers); err != nil {
		return err
	} else if err := l.directory.advanceEpoch(ctx, l.router); err != nil {
		return err
	} else if err := l.deleteTemporaryKeys(ctx, slot.NewFullSet().Subtract(l.releasedSlots)); err != nil {
		return err
	}
	return l.openSlots(ctx, followers, protocol.EventComparisonWaived)
}

// applyReceivedData is runGeneration without a link.
func (f *follower) applyReceivedData(ctx context.Context) error {
	if f.getState().Phase == protocol.Receiving {
		f.reporter.reportFinding(Finding{Reason: fmt.Sprintf("slots %s have no complete snapshot, so their keys are missing or out of date", f.slots)})
		return nil
	}
	spool, err := os.Open(f.pathPrefix + spoolSuffix)
	if err != nil {
		return err
	}
	defer spool.Close()
	close(f.hasReceived)
	if err = f.applyGeneration(ctx, spool); errors.Is(err, errSnapshotNeeded) {
		f.reporter.reportFinding(Finding{Reason: fmt.Sprintf("slots %s lack the writes from a flush or a slot migration of the source on", f.slots)})
		return nil
	}
	return err
}

func (d *destination) releaseSlots(ctx context.Context, importID keyspace.ImportID, slots slot.Set) error {
	if err := d.runStep(ctx, api.ImportStepRelease, importID, slots); err != nil {
		return fmt.Errorf("%w; slots refuse commands until repeating the command succeeds", err)
	}
	return nil
}

// deleteTemporaryKeys is for an import that may have stopped in the middle of a snapshot or a value. It can be repeated.
func (d *destination) deleteTemporaryKeys(ctx context.Context, slots slot.Set) error {
	const partCount = 16
	var parts []slot.Set
	for first := 0; first < slot.Count; first += slot.Count / partCount {
		parts = append(parts, slots.Intersect(slot.NewRangeSet(slot.ID(first), slot.ID(first+slot.Count/partCount-1))))
	}
	var doneCount atomic.Int64
	return runConcurrently(ctx, parts, partCount, func(ctx context.Context, slots slot.Set) error {
		defer func() {
			d.reporter.reportProgress(Progress{Source: "destination", Phase: "deleting temporary keys", Fraction: float64(doneCount.Add(1)) / partCount, LagBytes: -1})
		}()
		return visitDestinationKeys(ctx, d.router, slots, func(keys [][]byte) error {
			var deletions []request
			for _, key := range keys {
				if keyspace.IsTemporaryImportKey(slot.HashKey(key), key) {
					deletions = append(deletions, newKeyRequest("DEL", key))
				}
			}
			_, err := d.router.doAll(ctx, deletions)
			return err
		})
	})
}
