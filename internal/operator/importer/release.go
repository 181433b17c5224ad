package importer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const reasonRestoredExpiry = "an unfinished --finish or release has let keys expire at the destination"

// Release finishes a live import without its source, and so without a comparison. Unless directory is
// empty, it first applies the snapshots and writes that were received there.
func Release(ctx context.Context, client *admin.Client, directory string, options Options) (Summary, error) {
	if directory != "" {
		if _, err := os.Stat(filepath.Join(directory, planName)); err != nil {
			return Summary{}, fmt.Errorf("%s is not the directory of a live import: %w", directory, err)
		}
		return runLiveImport(ctx, client, LiveOptions{Directory: directory, Finishes: true}, options, func(l *liveImport) error {
			return l.releaseReceivedData(ctx)
		})
	}
	d, err := openDestination(ctx, client, options)
	if err != nil {
		return Summary{}, err
	}
	_, err = d.endImports(ctx, func(importID keyspace.ImportID, slots slot.Set) error {
		d.reporter.reportFinding(Finding{Reason: "without --dir, it is unknown whether the snapshots were loaded completely"})
		if err := d.runStep(ctx, api.ImportStepFence, importID, slots, false); err != nil {
			return err
		} else if err := d.prepareSlots(ctx, slots, true); err != nil {
			return err
		}
		return d.releaseSlots(ctx, importID, slots)
	})
	return d.reporter.getSummary(), err
}

func (l *liveImport) releaseReceivedData(ctx context.Context) error {
	if l.plan.ShardSlots == nil {
		return fmt.Errorf("the import in %s has received nothing; 'slotkv import abandon' removes its fences", l.Directory)
	} else if err := l.ensureFenced(ctx); err != nil {
		return err
	} else if err := l.loadFollowers(); err != nil {
		return err
	}
	err := runConcurrently(ctx, l.followers, len(l.followers), func(ctx context.Context, f *follower) error {
		var foreignSlots slot.Set
		f.onForeignSlot = func(id slot.ID) { foreignSlots.Add(id) }
		err := f.applyReceivedData(ctx)
		f.reportMissingWrites()
		if unverified := f.getState().UnverifiedSlots; !unverified.IsEmpty() {
			l.reporter.reportFinding(Finding{Reason: fmt.Sprintf(
				"slots %s had deletions after the last check for slot migrations, so keys that the source has moved may be missing", unverified)})
		}
		return errors.Join(err, l.plan.addMovedSlots(foreignSlots))
	})
	if err != nil {
		return err
	} else if moved := l.plan.MovedSlots; !moved.IsEmpty() {
		l.reporter.reportFinding(Finding{Reason: fmt.Sprintf("slots %s were moved between the source's shards, so their keys are missing or out of date", moved)})
	}
	if differing := l.plan.DifferingSlots; !differing.IsEmpty() {
		l.reporter.reportFinding(Finding{Reason: fmt.Sprintf("slots %s had keys that differed from the source at the last --finish", differing)})
	}
	if skipped := l.plan.SkippedSlots; !skipped.IsEmpty() {
		l.reporter.reportFinding(Finding{Reason: fmt.Sprintf("slots %s may lack keys or writes that --skip-unsupported has skipped", skipped)})
	}
	if l.plan.MayHaveExpiredKeys {
		l.reporter.reportFinding(Finding{Reason: reasonRestoredExpiry + ", so a key with an expiry time that the source has written since may be missing or wrong"})
	}
	if err := l.prepareFencedSlots(ctx, true); err != nil {
		return err
	}
	return l.openSlots(ctx, func(p *plan) { p.IsComparisonWaived = true })
}

// applyReceivedData is runGeneration without a link.
func (f *follower) applyReceivedData(ctx context.Context) error {
	if f.getState().ReplicationID == "" {
		f.reporter.reportFinding(Finding{Reason: fmt.Sprintf("slots %s have no complete snapshot, so their keys are missing or out of date", f.slots)})
		return nil
	}
	spool, err := os.Open(f.getSpoolPath())
	if err != nil {
		return err
	}
	defer spool.Close()
	close(f.hasReceived)
	applier := newApplier(f.router, markerPrefix, f.getState().Generation)
	if err = f.ensureSnapshotLoaded(ctx, applier); err != nil {
		return err
	} else if err = f.applySpool(ctx, applier, spool); !errors.Is(err, errSnapshotNeeded) && !errors.Is(err, errResharded) {
		return err
	}
	f.reporter.reportFinding(Finding{Reason: fmt.Sprintf("slots %s lack the writes from a flush or a slot migration of the source on", f.slots)})
	return applier.flush(ctx)
}

// prepareFencedSlots is prepareSlots for the slots that are not released, and records it in the plan first.
func (l *liveImport) prepareFencedSlots(ctx context.Context, deletesTemporaryKeys bool) error {
	if err := l.plan.saveChange(func(p *plan) { p.MayHaveExpiredKeys = true }); err != nil {
		return err
	}
	return l.prepareSlots(ctx, slot.NewFullSet().Subtract(l.releasedSlots), deletesTemporaryKeys)
}

// prepareSlots restores the expiry times. It can be repeated.
// deletesTemporaryKeys is for an import that may have stopped in the middle of a snapshot or a value.
func (d *destination) prepareSlots(ctx context.Context, slots slot.Set, deletesTemporaryKeys bool) error {
	const partCount = 16
	var parts []slot.Set
	for first := 0; first < slot.Count; first += slot.Count / partCount {
		parts = append(parts, slots.Intersect(slot.NewRangeSet(slot.ID(first), slot.ID(first+slot.Count/partCount-1))))
	}
	var doneCount atomic.Int64
	d.reporter.reportProgress(Progress{Source: "destination", Phase: "restoring expiry times", LagBytes: -1})
	return runConcurrently(ctx, parts, partCount, func(ctx context.Context, slots slot.Set) (err error) {
		if deletesTemporaryKeys {
			err = visitDestinationKeys(ctx, d.router, slots, func(keys []destinationKey) error { return d.deleteTemporaryKeys(ctx, keys) })
		}
		if err == nil {
			err = visitDestinationKeys(ctx, d.router, slots, func(keys []destinationKey) error { return d.restoreExpiryTimes(ctx, keys) })
		}
		d.reporter.reportProgress(Progress{Source: "destination", Phase: "restoring expiry times", Fraction: float64(doneCount.Add(1)) / partCount, LagBytes: -1})
		return err
	})
}

func (d *destination) releaseSlots(ctx context.Context, importID keyspace.ImportID, slots slot.Set) error {
	if err := d.runStep(ctx, api.ImportStepRelease, importID, slots, false); err != nil {
		return fmt.Errorf("%w; slots refuse commands until repeating the command succeeds", err)
	}
	return nil
}

func (d *destination) deleteTemporaryKeys(ctx context.Context, keys []destinationKey) error {
	var deletions []request
	for _, key := range keys {
		if keyspace.IsTemporaryImportKey(slot.HashKey(key.name), key.name) {
			deletions = append(deletions, newKeyRequest("DEL", key.name))
		}
	}
	_, err := d.router.doAll(ctx, deletions)
	return err
}

func (d *destination) restoreExpiryTimes(ctx context.Context, keys []destinationKey) error {
	var updates []request
	var hashes [][]byte
	for _, key := range keys {
		if isDeferred(key.expireAtMillis) {
			updates = append(updates, newKeyRequest("PEXPIREAT", key.name, formatInt(restoreExpiry(key.expireAtMillis))))
		}
		if key.mayHaveExpiringFields {
			hashes = append(hashes, key.name)
		}
	}
	if _, err := d.router.doAll(ctx, updates); err != nil {
		return err
	}
	return runConcurrently(ctx, hashes, slotsPerRound, func(ctx context.Context, key []byte) error {
		return scanNames(ctx, d.router, "HSCAN", key, func(names []string) error {
			replies, err := d.router.doAll(ctx, []request{newFieldExpiryRequest(key, names)})
			if err != nil {
				return err
			}
			var updates []request
			for index, expiry := range replies[0].Elements {
				if isDeferred(expiry.Integer) {
					updates = append(updates, newKeyRequest("HPEXPIREAT", key, formatInt(restoreExpiry(expiry.Integer)), "FIELDS", "1", names[index]))
				}
			}
			_, err = d.router.doAll(ctx, updates)
			return err
		})
	})
}
