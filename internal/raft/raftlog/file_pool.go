package raftlog

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/slotkv/slotkv/internal/base/fsutil"
)

const (
	segmentSuffix  = ".segment"
	recycledSuffix = ".recycled"
	writeCategory  = vfs.DiskWriteCategory("raft-log")
	// fillStepBytes bounds the zeros that a commit's fdatasync may have to wait behind.
	fillStepBytes    = 256 << 10
	maxFillStepDelay = 10 * time.Millisecond
	// maxRemovalDelay bounds the time that one truncation spends on deleting files gradually.
	maxRemovalDelay = time.Second
)

func formatSegmentName(sequence uint64) string {
	return fmt.Sprintf("%016x%s", sequence, segmentSuffix)
}

// filePool creates, recycles and deletes segment files. Overwriting allocated blocks keeps the
// file system's journal out of fdatasync.
type filePool struct {
	options Options

	mutex         sync.Mutex
	recycledNames []string
}

type preparedFile struct {
	file     vfs.File
	capacity int64
	err      error
}

// openFilePool returns the sequence numbers of the segment files, in ascending order.
func openFilePool(options Options) (pool *filePool, sequences []uint64, err error) {
	if err := createDirectory(options.FS, options.Directory); err != nil {
		return nil, nil, err
	}
	names, err := options.FS.List(options.Directory)
	if err != nil {
		return nil, nil, err
	}
	pool = &filePool{options: options}
	for _, name := range names {
		if strings.HasSuffix(name, recycledSuffix) {
			pool.recycledNames = append(pool.recycledNames, name)
		} else if sequence, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 16, 64); err == nil && name == formatSegmentName(sequence) {
			sequences = append(sequences, sequence)
		}
	}
	slices.Sort(sequences)
	return pool, sequences, nil
}

// createDirectory creates directory and its missing parents durably.
func createDirectory(fileSystem vfs.FS, directory string) error {
	if _, err := fileSystem.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := fileSystem.PathDir(directory)
	if parent != directory {
		if err := createDirectory(fileSystem, parent); err != nil {
			return err
		}
	}
	if err := fileSystem.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return syncDirectory(fileSystem, parent)
}

func syncDirectory(fileSystem vfs.FS, directory string) error {
	handle, err := fileSystem.OpenDir(directory)
	if err != nil {
		return err
	}
	return errors.Join(handle.Sync(), handle.Close())
}

func (p *filePool) getPath(name string) string {
	return p.options.FS.PathJoin(p.options.Directory, name)
}

func (p *filePool) takeRecycledName() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.recycledNames) == 0 {
		return ""
	}
	name := p.recycledNames[len(p.recycledNames)-1]
	p.recycledNames = p.recycledNames[:len(p.recycledNames)-1]
	return name
}

// prepareFile returns a durably named file without a valid header for sequence. waitForStep follows
// each fillStepBytes that it writes.
func (p *filePool) prepareFile(sequence uint64, size int64, waitForStep func()) preparedFile {
	path := p.getPath(formatSegmentName(sequence))
	var file vfs.File
	var err error
	recycledName := p.takeRecycledName()
	if recycledName != "" {
		size = p.options.MaxSegmentBytes
		file, err = p.options.FS.ReuseForWrite(p.getPath(recycledName), path, writeCategory)
	} else {
		file, err = p.options.FS.Create(path, writeCategory)
	}
	if err != nil {
		return preparedFile{err: err}
	}
	enableDirectIO(file)
	if recycledName == "" {
		err = fillWithZeros(file, size, waitForStep)
	}
	if err == nil {
		err = syncDirectory(p.options.FS, p.options.Directory)
	}
	if err != nil {
		return preparedFile{err: errors.Join(err, file.Close(), p.options.FS.Remove(path))}
	}
	return preparedFile{file: file, capacity: size}
}

// fillWithZeros starts file with the header of the unused sequence number 0, which tells it from a segment that the disk has zeroed.
func fillWithZeros(file vfs.File, size int64, waitForStep func()) error {
	zeros := allocateAligned(fillStepBytes)[:fillStepBytes]
	headerLength := copy(zeros, encodeHeader(nil, segmentHeader{}))
	for offset := int64(0); offset < size; offset += fillStepBytes {
		if _, err := file.WriteAt(zeros[:roundUpToBlock(min(fillStepBytes, size-offset))], offset); err != nil {
			return err
		}
		clear(zeros[:headerLength])
		waitForStep()
	}
	return file.Sync()
}

// recycleFiles keeps full-size files for reuse, up to MaxRecycledBytes, and deletes the others.
func (p *filePool) recycleFiles(names []string) error {
	pacing, cancel := context.WithTimeout(context.Background(), maxRemovalDelay)
	defer cancel()
	for _, name := range names {
		if err := p.recycleFile(pacing, p.getPath(name)); err != nil {
			return err
		}
	}
	return nil
}

func (p *filePool) recycleFile(pacing context.Context, path string) error {
	info, err := p.options.FS.Stat(path)
	if err != nil {
		return err
	}
	p.mutex.Lock()
	hasRoom := int64(len(p.recycledNames)+1)*p.options.MaxSegmentBytes <= p.options.MaxRecycledBytes
	p.mutex.Unlock()
	name := fmt.Sprintf("%016x%s", rand.Uint64(), recycledSuffix)
	if !hasRoom || info.Size() < p.options.MaxSegmentBytes/2 || p.options.FS.Rename(path, p.getPath(name)) != nil {
		return fsutil.RemoveGradually(pacing, p.options.FS, path)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.recycledNames = append(p.recycledNames, name)
	return nil
}

// releaseRecycledFiles deletes all recycled files at once or, if isGradual, those that maxRemovalDelay allows.
func (p *filePool) releaseRecycledFiles(isGradual bool) (err error) {
	for start := time.Now(); err == nil && (!isGradual || time.Since(start) < maxRemovalDelay); {
		switch name := p.takeRecycledName(); {
		case name == "":
			return nil
		case isGradual:
			err = fsutil.RemoveGradually(context.Background(), p.options.FS, p.getPath(name))
		default:
			err = p.options.FS.Remove(p.getPath(name))
		}
	}
	return err
}
