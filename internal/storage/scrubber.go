package storage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/storage/integrity"
)

// The scrubber reads 1 MiB/s in four requests, so a pass over 50 GB takes 14 hours.
const (
	scrubReadBytes    = 256 << 10
	scrubReadInterval = 250 * time.Millisecond
	// scrubPassDelay precedes each pass.
	scrubPassDelay = 30 * time.Second
)

// runScrubber finds damage in tables that nothing else reads, while the other replicas can still repair it.
func (s *Store) runScrubber() {
	for clock.Sleep(s.disk.closing, scrubPassDelay) == nil {
		switch err := s.disk.scrubTables(s.disk.closing, scrubReadInterval); {
		case err == nil || s.disk.closing.Err() != nil:
		case errors.Is(err, ErrCorruption):
			s.disk.options.OnDamage(err)
			return
		default:
			s.disk.options.Logger.Warn("cannot check the tables", "error", err)
		}
	}
}

// scrubTables checks the tables in random order, so that frequent restarts neglect none. It pins none, which
// would delay the reclaiming of space.
func (d *disk) scrubTables(ctx context.Context, readInterval time.Duration) error {
	paths, err := d.listTablePaths()
	if err != nil || len(paths) == 0 {
		return err
	}
	rand.Shuffle(len(paths), func(i, j int) { paths[i], paths[j] = paths[j], paths[i] })
	// Direct I/O needs an aligned buffer.
	buffer, err := unix.Mmap(-1, 0, scrubReadBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Munmap(buffer) }() // It fails only for an invalid range.
	for _, path := range paths {
		failure := d.scrubTable(&scrubbedFile{ctx: ctx, readInterval: readInterval, buffer: buffer}, path)
		if failure == nil {
			continue
		}
		if livePaths, err := d.listTablePaths(); err != nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		} else if slices.Contains(livePaths, path) {
			return d.describeError("check table "+path, failure)
		}
	}
	return nil
}

func (d *disk) listTablePaths() (paths []string, _ error) {
	levels, err := d.database.SSTables()
	for _, table := range slices.Concat(levels...) {
		paths = append(paths, d.options.FS.PathJoin(d.options.Directory, fmt.Sprintf("%s.sst", table.BackingSSTNum)))
	}
	slices.Sort(paths)
	return slices.Compact(paths), err
}

func (d *disk) scrubTable(file *scrubbedFile, path string) (err error) {
	if file.File, err = d.options.FS.Open(path); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", ErrCorruption, err)
	} else if err != nil {
		return err
	}
	defer file.Close()
	if file.Fd() != vfs.InvalidFd {
		// The page cache would hide damage on the device, and would lose the blocks that clients read.
		_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT) // Some file systems have no direct I/O.
	}
	options := d.pebbleOptions.MakeReaderOptions()
	return integrity.CheckTable(integrity.WithBlockChecks(file, options), options, true)
}

// scrubbedFile turns reads into aligned ones of len(buffer), readInterval apart.
type scrubbedFile struct {
	vfs.File
	ctx          context.Context
	readInterval time.Duration
	// The first length bytes of buffer are those at offset.
	buffer         []byte
	offset, length int64
}

func (f *scrubbedFile) ReadAt(data []byte, offset int64) (count int, err error) {
	for count < len(data) {
		position := offset + int64(count)
		if position < f.offset || position >= f.offset+f.length {
			if err := f.fillBuffer(position); err != nil {
				return count, err
			}
		}
		count += copy(data[count:], f.buffer[position-f.offset:f.length])
	}
	return count, nil
}

func (f *scrubbedFile) fillBuffer(position int64) error {
	if err := clock.Sleep(f.ctx, f.readInterval); err != nil {
		return err
	}
	f.offset = position - position%int64(len(f.buffer))
	count, err := f.File.ReadAt(f.buffer, f.offset)
	f.length = int64(count)
	if info, statErr := f.Stat(); statErr == nil && f.offset+f.length == info.Size() {
		err = nil // The read that finds the end of the file is not aligned.
	}
	if err == nil && position >= f.offset+f.length {
		return io.ErrUnexpectedEOF
	}
	return err
}
