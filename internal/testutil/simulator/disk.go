package simulator

import (
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/slotkv/slotkv/internal/tools/chaos/faulthook"
)

const (
	diskBytes = 64 << 30
	// The latency of a sync includes the time to write less than minTimedWriteBytes.
	minTimedWriteBytes = 64 << 10
)

// Disk is the state of a machine's disk. Its files are real, and its faults apply to all access through vfs.Default.
type Disk struct {
	// SyncLatency is the mean time of a sync, and ReadLatency that of a read from a table.
	SyncLatency, ReadLatency time.Duration
	// StalledUntil delays all syncs and table reads.
	StalledUntil time.Time
	// FreeBytes is what the disk reports. At 0, writes fail.
	FreeBytes uint64
	// HasReadErrors fails the reads from tables.
	HasReadErrors bool
	// CanLosePower records how to undo each unsynced write. It must not change after the first.
	CanLosePower bool

	// BytesPerSecond, unless it is 0, lengthens a sync by the time to write the unsynced bytes.
	BytesPerSecond    int
	preallocates      bool
	files             vfs.FS
	poweredOffProcess *Process
}

// FreeSpace ends a shortage of space.
func (d *Disk) FreeSpace() { d.FreeBytes = diskBytes }

func (d *Disk) waitForDevice(latency time.Duration) {
	time.Sleep(max(time.Until(d.StalledUntil), 0) + rand.N(2*latency+1))
}

// CutPower ends the machine's process without closing its connections, and loses or tears the unsynced writes.
// The machine is silent until the next Start.
func (m *Machine) CutPower() error {
	if m.poweredOffProcess = m.Process; !m.Process.HasEnded() {
		m.Process.halt()
	}
	_, err := faulthook.LoseUnsyncedWrites(m.getUndoDirectory(), rand.New(rand.NewPCG(rand.Uint64(), 0)))
	return err
}

func (m *Machine) isPoweredOff() bool { return m.poweredOffProcess == m.Process }

func (m *Machine) getUndoDirectory() string { return m.Name + ".faults" }

// fileSystem gives each caller the disk of its machine.
type fileSystem struct {
	vfs.FS
	world *World
}

func (f fileSystem) openFile(name string, open func(vfs.FS) (vfs.File, error)) (vfs.File, error) {
	machine := f.world.GetProcess().Machine
	inner := machine.files
	if machine.CanLosePower {
		inner = faulthook.NewUndoFS(inner, machine.getUndoDirectory())
	}
	opened, err := open(inner)
	if err != nil {
		return nil, err
	}
	return &file{File: opened, disk: &machine.Disk, isTable: strings.HasSuffix(name, ".sst")}, nil
}

func (f fileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(name, func(inner vfs.FS) (vfs.File, error) { return inner.Create(name, category) })
}

func (f fileSystem) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	return f.openFile(name, func(inner vfs.FS) (vfs.File, error) { return inner.Open(name) })
}

func (f fileSystem) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	return f.openFile(name, func(inner vfs.FS) (vfs.File, error) { return inner.OpenReadWrite(name, category) })
}

func (f fileSystem) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(newName, func(inner vfs.FS) (vfs.File, error) { return inner.ReuseForWrite(oldName, newName, category) })
}

// Lock locks nothing, because Pebble's table of locks would outlive a process.
func (f fileSystem) Lock(name string) (io.Closer, error) {
	return f.FS.Create(name, vfs.WriteCategoryUnspecified)
}

func (f fileSystem) Stat(name string) (vfs.FileInfo, error) {
	return f.world.GetProcess().Machine.files.Stat(name)
}

func (f fileSystem) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if program := f.world.getProgram(); program != nil {
		return program.machine.files.GetDiskUsage(path)
	}
	freeBytes := f.world.GetProcess().Machine.FreeBytes
	return vfs.DiskUsage{TotalBytes: diskBytes, UsedBytes: diskBytes - freeBytes, AvailBytes: freeBytes}, nil
}

type file struct {
	vfs.File
	disk          *Disk
	isTable       bool
	unsyncedBytes int
}

// Fd keeps callers from bypassing the faults.
func (f *file) Fd() uintptr { return vfs.InvalidFd }

func (f *file) Preallocate(offset, length int64) error {
	if !f.disk.preallocates {
		return nil
	}
	return f.File.Preallocate(offset, length)
}

func (f *file) ReadAt(data []byte, offset int64) (int, error) {
	if f.isTable {
		// One read in twenty is slow, so that much can happen between its start and its end.
		latency := f.disk.ReadLatency
		if WithProbability(0.05) {
			latency *= 20
		}
		if f.disk.waitForDevice(latency); f.disk.HasReadErrors {
			return 0, syscall.EIO
		}
	}
	return f.File.ReadAt(data, offset)
}

func (f *file) Write(data []byte) (int, error) {
	if f.disk.FreeBytes == 0 {
		return 0, syscall.ENOSPC
	}
	f.recordWrite(len(data))
	return f.File.Write(data)
}

// WriteAt needs space only to extend the file.
func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	if f.disk.FreeBytes == 0 {
		if info, err := f.Stat(); err != nil || offset+int64(len(data)) > info.Size() {
			return 0, syscall.ENOSPC
		}
	}
	f.recordWrite(len(data))
	return f.File.WriteAt(data, offset)
}

func (f *file) recordWrite(byteCount int) {
	f.unsyncedBytes += byteCount
	world.spend(func(c Costs) time.Duration { return scaleByKiB(c.DiskKiB, byteCount) })
}

func (f *file) Sync() error {
	world.spend(func(c Costs) time.Duration { return c.Sync })
	if unsyncedBytes := f.unsyncedBytes; f.disk.BytesPerSecond != 0 && unsyncedBytes >= minTimedWriteBytes {
		time.Sleep(time.Duration(unsyncedBytes) * time.Second / time.Duration(f.disk.BytesPerSecond))
	}
	f.unsyncedBytes = 0
	f.disk.waitForDevice(f.disk.SyncLatency)
	return f.File.Sync()
}

func (f *file) SyncData() error { return f.Sync() }

// EraseDisk deletes the files of a machine whose process has ended.
func (m *Machine) EraseDisk() error {
	return errors.Join(os.RemoveAll(m.Name), faulthook.ForgetUnsyncedWrites(m.getUndoDirectory()))
}
