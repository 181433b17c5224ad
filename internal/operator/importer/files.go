package importer

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
)

const (
	// formatVersion covers the state files of a live import, and the positions that any input yields.
	formatVersion = 1
	// markerPrefix starts the names of all temporary keys, after their hash tag.
	markerPrefix       = "slotkv-import"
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
		files = append(files, file)
	}
	for _, step := range []func(context.Context, *snapshotFile) error{
		func(ctx context.Context, file *snapshotFile) error { return file.check(ctx, false) },
		func(ctx context.Context, file *snapshotFile) error {
			return loadFileOnce(ctx, router, file, replacesKeys)
		},
		func(ctx context.Context, file *snapshotFile) error {
			reporter.addKeys(file.keyCount)
			return file.deleteMarkers(ctx, router, getFileMarkerName(file))
		},
	} {
		if err := runConcurrently(ctx, files, maxConcurrentFiles, step); err != nil {
			return Summary{}, err
		} else if err := reporter.checkSkipped(); err != nil {
			return Summary{}, err
		}
	}
	deletion := []string{"DEL"}
	for _, file := range files {
		deletion = append(deletion, getLoadedKey(file))
	}
	_, err = router.doAll(ctx, []request{newRequest(0, deletion...)})
	return reporter.getSummary(), err
}

func getFileMarkerName(file *snapshotFile) string {
	return fmt.Sprintf("%s:%d:%016x", markerPrefix, formatVersion, file.digest)
}

// getLoadedKey names the key that shows a file to be loaded while its markers are being deleted. One command deletes those of all files.
func getLoadedKey(file *snapshotFile) string { return slot.MakeKey(0, getFileMarkerName(file)) }

func loadFileOnce(ctx context.Context, router *bulkRouter, file *snapshotFile, replacesKeys bool) error {
	if replies, err := router.doAll(ctx, []request{newRequest(0, "EXISTS", getLoadedKey(file))}); err != nil || replies[0].Integer != 0 {
		return err
	} else if err := file.load(ctx, router, getFileMarkerName(file), 1, valueLoader{replacesKeys: replacesKeys}); err != nil {
		return err
	}
	_, err := router.doAll(ctx, []request{newRequest(0, "SET", getLoadedKey(file), "loaded")})
	return err
}

func runConcurrently[Item any](ctx context.Context, items []Item, limit int, process func(context.Context, Item) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for _, item := range items {
		group.Go(func() error { return process(ctx, item) })
	}
	return group.Wait()
}
