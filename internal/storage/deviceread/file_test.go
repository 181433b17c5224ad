package deviceread

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const (
	testFileBytes = 1 << 40
	blockBytes    = 4 << 10
)

// zeroFile has no contents.
type zeroFile struct{ vfs.File }

func (zeroFile) ReadAt(data []byte, _ int64) (int, error) { return len(data), nil }

// simulatedDevice starts one read in each serviceTime.
type simulatedDevice struct {
	serviceTime time.Duration

	mutex       sync.Mutex
	busyUntil   time.Time
	cachedPages map[int64]bool
}

func (d *simulatedDevice) contains(offset, length int64) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for page := offset / blockBytes; page*blockBytes < offset+length; page++ {
		if !d.cachedPages[page] {
			return false
		}
	}
	return true
}

func (d *simulatedDevice) tryRead(data []byte, offset int64) bool {
	return d.contains(offset, int64(len(data)))
}

func (d *simulatedDevice) waitForRead([]byte, int64) bool { return true }

func (d *simulatedDevice) startLoad(offset, length int64) {
	time.Sleep(d.enqueueRequest())
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for page := offset / blockBytes; page*blockBytes < offset+length; page++ {
		d.cachedPages[page] = true
	}
}

func (d *simulatedDevice) enqueueRequest() (latency time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.busyUntil = time.Now().Add(max(time.Until(d.busyUntil), 0) + d.serviceTime)
	return time.Until(d.busyUntil)
}

func newSimulatedFile(serviceTime time.Duration) (*file, *simulatedDevice) {
	device := &simulatedDevice{serviceTime: serviceTime, cachedPages: map[int64]bool{}}
	return NewLimiter().newFile(zeroFile{}, device, testFileBytes), device
}

// startReaders issues scattered point reads and read-ahead from 200 goroutines.
func startReaders(f *file, readsPerReader int64) (readers *sync.WaitGroup) {
	readers = &sync.WaitGroup{}
	for reader := range int64(200) {
		readers.Go(func() {
			for index := range readsPerReader {
				if offset := (1 + reader*readsPerReader + index) << 20; reader%4 == 0 {
					_ = f.Prefetch(offset, maxRequestBytes)
				} else {
					_, _ = f.ReadAt(make([]byte, blockBytes), offset)
				}
			}
		})
	}
	return readers
}

func TestSaturatedDeviceHasBoundedQueueAndDelaysNoCachedRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, device := newSimulatedFile(time.Second / 3000)
		device.cachedPages[0] = true
		defer startReaders(f, 10).Wait()
		for time.Sleep(200 * time.Millisecond); f.limiter.GetStats().ReadCount < 1800; time.Sleep(10 * time.Millisecond) {
			require.LessOrEqual(t, device.enqueueRequest(), (maxDepth+2)*device.serviceTime, "latency of a write")
			start := time.Now()
			_, _ = f.ReadAt(make([]byte, blockBytes), 0)
			require.Zero(t, time.Since(start))
		}
	})
}

func TestOnlyAdjacentMissesAreWidened(t *testing.T) {
	f, _ := newSimulatedFile(0)
	const blockCount = 40
	for index := range int64(blockCount) {
		_, _ = f.ReadAt(make([]byte, blockBytes), (1+index)<<20)
	}
	require.Equal(t, Stats{ReadCount: blockCount, ReadBytes: blockCount * blockBytes}, f.limiter.GetStats())
	for index := range int64(blockCount) {
		_, _ = f.ReadAt(make([]byte, blockBytes), 1<<30+index*17%blockCount*blockBytes)
	}
	require.LessOrEqual(t, f.limiter.GetStats().ReadCount, uint64(blockCount+4))
}

func TestWrappedFileReturnsContents(t *testing.T) {
	path, expected := filepath.Join(t.TempDir(), "table"), bytes.Repeat([]byte("0123456"), 100_000)
	require.NoError(t, os.WriteFile(path, expected, 0o600))
	// The hole at the end is not in the page cache.
	expected = append(expected, make([]byte, 3*maxRequestBytes+1)...)
	require.NoError(t, os.Truncate(path, int64(len(expected))))
	opened, err := vfs.Default.Open(path, vfs.RandomReadsOption)
	require.NoError(t, err)
	wrapped, err := NewLimiter().WrapFile(opened)
	require.NoError(t, err)
	defer wrapped.Close()
	var expectedErr error
	if wrapped == opened {
		// On tmpfs the file stays Pebble's, which reports success as errno 0.
		expectedErr = syscall.Errno(0)
	}
	require.Equal(t, expectedErr, wrapped.Prefetch(int64(len(expected))-10, maxRequestBytes))
	actual := make([]byte, len(expected))
	_, err = wrapped.ReadAt(actual, 0)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
}

func TestFileInMemoryNeedsNoDeviceRead(t *testing.T) {
	written, err := os.CreateTemp("/dev/shm", "table")
	require.NoError(t, err)
	defer os.Remove(written.Name())
	_, err = written.Write(make([]byte, blockBytes))
	require.NoError(t, errors.Join(err, written.Close()))
	opened, err := vfs.Default.Open(written.Name())
	require.NoError(t, err)
	limiter := NewLimiter()
	wrapped, err := limiter.WrapFile(opened)
	require.NoError(t, err)
	defer wrapped.Close()
	_, err = wrapped.ReadAt(make([]byte, blockBytes), 0)
	require.NoError(t, err)
	require.Zero(t, limiter.GetStats())
}
