package importer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/rdb"
)

const (
	// formatVersion covers the state files of a live import, and the positions that any input yields.
	formatVersion = 1
	// markerPrefix starts the names of all temporary keys, after their hash tag.
	markerPrefix       = keyspace.ImportMarkerName
	maxConcurrentFiles = 16
)

// ImportFiles checks all files, and then loads them concurrently. Repeating an interrupted call resumes it.
func ImportFiles(ctx context.Context, client *admin.Client, paths []string, replacesKeys bool, options Options) (Summary, error) {
	shards, err := client.DiscoverShards(ctx)
	if err != nil {
		return Summary{}, err
	}
	router, reporter := newBulkRouter(&client.Pool, shards, options.StallTimeout), newReporter(options)
	var files []*snapshotFile
	for _, path := range paths {
		file, err := openSnapshot(path, reporter, func(phase string, fraction float64) {
			reporter.reportProgress(Progress{Source: path, Phase: phase, Fraction: fraction, LagBytes: -1})
		})
		if err != nil {
			return Summary{}, err
		}
		defer file.Close()
		file.requiresChecksum = !options.IsChecksumOptional
		files = append(files, file)
	}
	err = runConcurrently(ctx, files, maxConcurrentFiles, func(ctx context.Context, file *snapshotFile) error { return file.check(ctx, false) })
	if errors.Is(err, rdb.ErrNoChecksum) {
		return Summary{}, fmt.Errorf("%w; save it with 'rdbchecksum yes', or use --without-checksum", err)
	} else if err != nil {
		return Summary{}, err
	} else if err := reporter.checkSkipped(); err != nil {
		return Summary{}, err
	} else if err := loadFilesOnce(ctx, router, files, replacesKeys); err != nil {
		return Summary{}, err
	}
	for _, file := range files {
		reporter.addKeys(file.keyCount)
	}
	return reporter.getSummary(), nil
}

func getFileMarkerName(digest uint64) string {
	return fmt.Sprintf("%s:%d:%016x", markerPrefix, formatVersion, digest)
}

// loadFilesOnce keeps a completion marker in slot 0 while it deletes the markers of the sections. A run that finds it
// loads nothing, because a slot without its marker would apply every unit again.
func loadFilesOnce(ctx context.Context, router *bulkRouter, files []*snapshotFile, replacesKeys bool) error {
	var digestSum uint64
	for _, file := range files {
		digestSum += file.digest
	}
	completion := newApplier(router, getFileMarkerName(digestSum), 0)
	wasLoaded, err := completion.openSlots(ctx, slot.NewRangeSet(0, 0))
	if err == nil && !wasLoaded {
		err = loadFiles(ctx, completion, files, replacesKeys)
	}
	if err != nil {
		return err
	}
	var missingKeyCount atomic.Int64
	err = runConcurrently(ctx, files, maxConcurrentFiles, func(ctx context.Context, file *snapshotFile) error {
		if err := file.closeSections(ctx, router); err != nil || !wasLoaded {
			return err
		}
		return file.reportMissingKeys(ctx, router, &missingKeyCount)
	})
	if err != nil {
		return err
	} else if err := completion.closeSlots(ctx); err != nil {
		return fmt.Errorf("the files were loaded, and repeating the command may load them again; delete the key %s instead: %w", slot.MakeKey(0, completion.markerName), err)
	} else if count := missingKeyCount.Load(); count > 0 {
		return fmt.Errorf("an earlier run loaded the files, but %d of their keys have been deleted since; that import has ended, and another run loads all keys again", count)
	}
	return nil
}

// loadFiles advances the marker of completion once every file is loaded.
func loadFiles(ctx context.Context, completion *applier, files []*snapshotFile, replacesKeys bool) error {
	err := runConcurrently(ctx, files, maxConcurrentFiles, func(ctx context.Context, file *snapshotFile) error {
		return file.load(ctx, completion.router, valueLoader{replacesKeys: replacesKeys}, func(ctx context.Context, s *section) (*applier, error) {
			return file.openSection(ctx, completion.router, s)
		})
	})
	if err == nil {
		_, err = completion.openSlots(ctx, slot.NewRangeSet(0, 0)) // The unused marker may have expired.
	}
	absentKey := []byte(slot.MakeKey(0, completion.markerName+":absent"))
	if err != nil {
		return err
	} else if err := completion.addUnit(ctx, absentKey, makeCommand("DEL", absentKey)); err != nil {
		return err
	}
	return completion.flush(ctx)
}

func (f *snapshotFile) openSection(ctx context.Context, router *bulkRouter, s *section) (*applier, error) {
	applier := newApplier(router, s.getMarkerName(getFileMarkerName(f.digest)), 0)
	_, err := applier.openSlots(ctx, s.slots)
	return applier, err
}

func (f *snapshotFile) closeSections(ctx context.Context, router *bulkRouter) error {
	return runConcurrently(ctx, f.sections, connectionsPerNode, func(ctx context.Context, s *section) error {
		if err := router.loadPermits.Acquire(ctx, 1); err != nil {
			return err
		}
		defer router.loadPermits.Release(1)
		applier, err := f.openSection(ctx, router, s)
		if err != nil {
			return err
		}
		return applier.closeSlots(ctx)
	})
}

// reportMissingKeys reports and counts the file's keys that the destination lacks, unless they have expired by its clock.
func (f *snapshotFile) reportMissingKeys(ctx context.Context, router *bulkRouter, missingKeyCount *atomic.Int64) error {
	var page []rdb.Entry
	checkPage := func() error {
		requests := make([]request, len(page))
		for index, entry := range page {
			requests[index] = newKeyRequest("EXISTS", entry.Key)
		}
		replies, err := router.doAll(ctx, requests)
		if err != nil {
			return err
		}
		nowMillis, err := router.readLatestTime(ctx, router.shardSlots...)
		if err != nil {
			return err
		}
		for index, entry := range page {
			if replies[index].Integer == 0 && (entry.ExpireAtMillis == 0 || entry.ExpireAtMillis > nowMillis) {
				missingKeyCount.Add(1)
				f.reporter.reportFinding(Finding{Key: string(entry.Key), Reason: "deleted after its import"})
			}
		}
		page = page[:0]
		return nil
	}
	loader := valueLoader{reporter: f.reporter}
	err := f.read(ctx, "verifying", f.newReader(), new(atomic.Int64), rdb.FileVisitor{
		VisitKey: func(entry rdb.Entry, value *rdb.Decoder) error {
			// A hash is also absent if all of its fields have expired.
			if isLoaded, err := loader.loadValue(entry, value); err != nil || !isLoaded || value.Kind == rdb.ExpiringHash {
				return err
			}
			entry.Key = bytes.Clone(entry.Key)
			if page = append(page, entry); len(page) < pageKeyCount {
				return nil
			}
			return checkPage()
		},
		VisitScript:      func([]byte) error { return nil },
		VisitUnsupported: func([]byte, string) error { return nil },
	})
	if err != nil {
		return err
	}
	return checkPage()
}

func runConcurrently[Item any](ctx context.Context, items []Item, limit int, process func(context.Context, Item) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for _, item := range items {
		group.Go(func() error { return process(ctx, item) })
	}
	return group.Wait()
}
