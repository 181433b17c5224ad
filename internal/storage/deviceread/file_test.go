package deviceread

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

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

// simulatedPageCache holds the numbers of the cached pages.
type simulatedPageCache map[int64]bool

func (c simulatedPageCache) tryRead(data []byte, offset int64) bool {
	for page := offset / blockBytes; page*blockBytes < offset+int64(len(data)); page++ {
		if !c[page] {
			return false
		}
	}
	return true
}

func (c simulatedPageCache) tryReadCached(data []byte, offset int64) bool {
	return c.tryRead(data, offset)
}

func (c simulatedPageCache) isCached(offset, length int64) bool {
	return c.tryRead(make([]byte, length), offset)
}

func (c simulatedPageCache) startLoad(offset, length int64) {
	for page := offset / blockBytes; page*blockBytes < offset+length; page++ {
		c[page] = true
	}
}

func TestOnlyAdjacentMissesAreWidened(t *testing.T) {
	f := new(Device).newFile(zeroFile{}, simulatedPageCache{}, testFileBytes)
	const blockCount = 40
	for index := range int64(blockCount) {
		_, _ = f.ReadAt(make([]byte, blockBytes), (1+index)<<20)
	}
	require.Equal(t, Stats{ReadCount: blockCount, ReadBytes: blockCount * blockBytes}, f.device.GetStats())
	for index := range int64(blockCount) {
		_, _ = f.ReadAt(make([]byte, blockBytes), 1<<30+index*17%blockCount*blockBytes)
	}
	require.LessOrEqual(t, f.device.GetStats().ReadCount, uint64(blockCount+4))
}

func TestWrappedFileReturnsContents(t *testing.T) {
	path, expected := filepath.Join(t.TempDir(), "table"), bytes.Repeat([]byte("0123456"), 100_000)
	require.NoError(t, os.WriteFile(path, expected, 0o600))
	// The hole at the end is not in the page cache.
	expected = append(expected, make([]byte, 3*maxRequestBytes+1)...)
	require.NoError(t, os.Truncate(path, int64(len(expected))))
	opened, err := vfs.Default.Open(path, vfs.RandomReadsOption)
	require.NoError(t, err)
	wrapped, err := new(Device).WrapFile(opened, path)
	require.NoError(t, err)
	defer wrapped.Close()
	var expectedErr error
	if _, isScheduled := wrapped.(*file); !isScheduled {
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
	device := new(Device)
	wrapped, err := device.WrapFile(opened, written.Name())
	require.NoError(t, err)
	defer wrapped.Close()
	_, err = wrapped.ReadAt(make([]byte, blockBytes), 0)
	require.NoError(t, err)
	require.Zero(t, device.GetStats())
}
