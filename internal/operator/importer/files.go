package importer

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/redis/rdb"
)

const (
	// formatVersion covers the state files of a live import, and the positions that any input yields.
	formatVersion = 1
	// markerPrefix starts the names of all temporary keys, after their hash tag.
	markerPrefix       = "slotkv-import"
	maxConcurrentFiles = 16
)

// snapshotFile is an RDB file, which is read once to check it and once to load it.
type snapshotFile struct {
	path     string
	reporter *reporter
	// onProgress receives the fraction of the file that has been read.
	onProgress func(phase string, fraction float64)

	// check sets these.
	digest   uint64
	slots    slot.Set
	keyCount int64
}

// ImportFiles checks all files, and then loads them concurrently. Repeating an interrupted call resumes it.
func ImportFiles(ctx context.Context, client *admin.Client, paths []string, replacesKeys bool, options Options) (Summary, error) {
	shards, err := client.DiscoverShards(ctx)
	if err != nil {
		return Summary{}, err
	}
	router, reporter := newBulkRouter(&client.Pool, shards, options.StallTimeout), newReporter(options)
	var files []*snapshotFile
	for _, path := range paths {
		files = append(files, &snapshotFile{path: path, reporter: reporter, onProgress: func(phase string, fraction float64) {
			reporter.reportProgress(Progress{Source: path, Phase: phase, Fraction: fraction, LagBytes: -1})
		}})
	}
	getMarkerName := func(file *snapshotFile) string {
		return fmt.Sprintf("%s:%d:%016x", markerPrefix, formatVersion, file.digest)
	}
	for _, step := range []func(context.Context, *snapshotFile) error{
		func(ctx context.Context, file *snapshotFile) error { return file.check(ctx, false) },
		func(ctx context.Context, file *snapshotFile) error {
			applier := newApplier(router, getMarkerName(file), 1)
			if err := applier.beginSlots(ctx, file.slots, "SHARED"); err != nil {
				return err
			}
			return file.load(ctx, applier, valueLoader{replacesKeys: replacesKeys})
		},
		func(ctx context.Context, file *snapshotFile) error {
			reporter.addKeys(file.keyCount)
			return deleteMarkers(ctx, router, getMarkerName(file), file.slots)
		},
	} {
		if err := runConcurrently(ctx, files, maxConcurrentFiles, step); err != nil {
			return Summary{}, err
		} else if err := reporter.checkSkipped(); err != nil {
			return Summary{}, err
		}
	}
	return reporter.getSummary(), nil
}

func runConcurrently[Item any](ctx context.Context, items []Item, limit int, process func(context.Context, Item) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for _, item := range items {
		group.Go(func() error { return process(ctx, item) })
	}
	return group.Wait()
}

// check reads the whole file, and reports what cannot be imported.
func (f *snapshotFile) check(ctx context.Context, defersExpiry bool) error {
	loader := valueLoader{reporter: f.reporter, defersExpiry: defersExpiry}
	return f.read(ctx, "checking", rdb.FileVisitor{
		VisitKey: func(entry rdb.Entry, value *rdb.Decoder) error {
			f.slots.Add(slot.HashKey(entry.Key))
			isLoaded, err := loader.loadValue(entry, value)
			if isLoaded {
				f.keyCount++
			}
			return err
		},
		VisitScript: func([]byte) error { return nil },
		VisitUnsupported: func(name []byte, reason string) error {
			f.reporter.reportSkipped(name, reason)
			return nil
		},
	})
}

func (f *snapshotFile) load(ctx context.Context, applier *applier, loader valueLoader) error {
	loader.reporter, loader.markerName = f.reporter, applier.markerName
	loader.addUnit = func(key []byte, commands ...[][]byte) error { return applier.addUnit(ctx, key, commands...) }
	err := f.read(ctx, "loading", rdb.FileVisitor{
		VisitKey: func(entry rdb.Entry, value *rdb.Decoder) error {
			_, err := loader.loadValue(entry, value)
			return err
		},
		VisitScript:      func(body []byte) error { return applier.router.loadScript(ctx, body) },
		VisitUnsupported: func([]byte, string) error { return nil },
	})
	if err != nil {
		return err
	}
	return applier.flush(ctx)
}

func (f *snapshotFile) read(ctx context.Context, phase string, visitor rdb.FileVisitor) error {
	file, err := os.Open(f.path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	} else if !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file", f.path)
	}
	var digest xxh3.Hasher
	var readBytes int64
	err = rdb.ReadFile(io.TeeReader(file, writerFunc(func(data []byte) error {
		_, _ = digest.Write(data) // a Hasher never fails
		readBytes += int64(len(data))
		f.onProgress(phase, float64(readBytes)/float64(max(info.Size(), readBytes)))
		return ctx.Err()
	})), visitor)
	if err != nil {
		return fmt.Errorf("%s: %w", f.path, err)
	}
	f.digest = digest.Sum64()
	return ctx.Err()
}

// writerFunc is an io.Writer that accepts all data or fails.
type writerFunc func(data []byte) error

func (write writerFunc) Write(data []byte) (int, error) {
	if err := write(data); err != nil {
		return 0, err
	}
	return len(data), nil
}
