package importer

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/rdb"
)

// These limits determine the positions of units, so changing one requires a new formatVersion.
const (
	// minSectionBytes keeps the markers few beside the keys: a section of a standalone file has one in every slot.
	minSectionBytes = 64 << 20
	maxSectionCount = 64
)

// snapshotFile is an RDB file, which is read once to check it and once to load it. It stays open
// in between, because a server replaces its file by renaming a new one.
type snapshotFile struct {
	*os.File
	info os.FileInfo
	// size excludes the end mark of a transfer.
	size     int64
	reporter *reporter
	// onProgress receives the fraction of the file that has been read. Its calls may be concurrent.
	onProgress func(phase string, fraction float64)
	// requiresChecksum is false for the snapshot of a live import, which ends with a comparison.
	requiresChecksum bool

	// check sets these.
	digest   uint64
	sections []*section
	keyCount int64
	// streamDatabase is selected at the start of the stream after the snapshot. A replica sends no SELECT there.
	streamDatabase int64
}

// section is a range of whole keys. Each has markers of its own, so the sections load concurrently. That uses
// several cores, and feeds all shards from a file that is in slot order.
type section struct {
	start, end int64
	slots      slot.Set
}

func (s *section) getMarkerName(fileMarkerName string) string {
	return fmt.Sprintf("%s:%d", fileMarkerName, s.start)
}

func openSnapshot(path string, reporter *reporter, onProgress func(phase string, fraction float64)) (*snapshotFile, error) {
	// Opening a FIFO would block.
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return nil, fmt.Errorf("%s is not a regular file", path)
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		_ = file.Close()
		return nil, err
	}
	return &snapshotFile{File: file, info: info, size: rdb.MeasureFile(file, info.Size()), reporter: reporter, onProgress: onProgress}, nil
}

func (f *snapshotFile) newReader() *io.SectionReader { return io.NewSectionReader(f, 0, f.size) }

// check reads the whole file, reports what cannot be imported, and divides the file into sections.
func (f *snapshotFile) check(ctx context.Context, defersExpiry bool) error {
	loader, sectionBytes := valueLoader{reporter: f.reporter, defersExpiry: defersExpiry}, max(minSectionBytes, f.size/maxSectionCount)
	last := &section{end: f.size}
	f.sections = []*section{last}
	var digest xxh3.Hasher
	err := f.read(ctx, "checking", io.TeeReader(f.newReader(), &digest), new(atomic.Int64), rdb.FileVisitor{
		RequiresChecksum: f.requiresChecksum,
		VisitKey: func(entry rdb.Entry, value *rdb.Decoder) error {
			last.slots.Add(slot.HashKey(entry.Key))
			isLoaded, err := loader.loadValue(entry, value)
			if isLoaded {
				f.keyCount++
			}
			if offset := value.GetFileOffset(); offset-last.start >= sectionBytes {
				last.end, last = offset, &section{start: offset, end: last.end}
				f.sections = append(f.sections, last)
			}
			return err
		},
		VisitScript:         func([]byte) error { return nil },
		VisitStreamDatabase: func(database int64) { f.streamDatabase = database },
		VisitUnsupported: func(name []byte, reason string) error {
			f.reporter.reportSkipped(name, reason)
			return nil
		},
	})
	f.digest = digest.Sum64()
	return err
}

func (f *snapshotFile) listSlots() (slots slot.Set) {
	for _, s := range f.sections {
		slots = slots.Union(s.slots)
	}
	return slots
}

// load takes the sections in random order, so that those in progress belong to different shards.
// startSection returns an applier whose markers exist.
func (f *snapshotFile) load(ctx context.Context, router *bulkRouter, loader valueLoader, startSection func(context.Context, *section) (*applier, error)) error {
	var readBytes atomic.Int64
	err := runConcurrently(ctx, rand.Perm(len(f.sections)), maxSectionCount, func(ctx context.Context, index int) error {
		if err := router.loadPermits.Acquire(ctx, 1); err != nil {
			return err
		}
		defer router.loadPermits.Release(1)
		applier, err := startSection(ctx, f.sections[index])
		if err != nil {
			return err
		}
		return f.loadSection(ctx, f.sections[index], applier, loader, &readBytes)
	})
	if info, statErr := f.Stat(); statErr == nil && (info.Size() != f.info.Size() || !info.ModTime().Equal(f.info.ModTime())) {
		return fmt.Errorf("%s was modified after its check, so the imported keys may be wrong", f.Name())
	}
	return err
}

func (f *snapshotFile) loadSection(ctx context.Context, s *section, applier *applier, loader valueLoader, readBytes *atomic.Int64) error {
	loader.reporter, loader.markerName, applier.file = f.reporter, applier.markerName, f.newReader()
	loader.addUnit = func(key []byte, commands ...[][]byte) error { return applier.addUnit(ctx, key, commands...) }
	err := f.read(ctx, "loading", rdb.OpenSection(f.newReader(), s.start, s.end), readBytes, rdb.FileVisitor{
		SectionStart: s.start,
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

// read adds the bytes of source to readBytes, which counts toward the progress of phase.
func (f *snapshotFile) read(ctx context.Context, phase string, source io.Reader, readBytes *atomic.Int64, visitor rdb.FileVisitor) error {
	visitor.UsesReferences = true
	err := rdb.ReadFile(io.TeeReader(source, writerFunc(func(data []byte) error {
		if len(data) >= minLargeUnitBytes {
			debug.FreeOSMemory() // The collector's pace would keep the buffers of several large elements.
		}
		f.onProgress(phase, min(float64(readBytes.Add(int64(len(data))))/float64(f.size), 1))
		return ctx.Err()
	})), visitor)
	if err != nil {
		return fmt.Errorf("%s: %w", f.Name(), err)
	}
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
