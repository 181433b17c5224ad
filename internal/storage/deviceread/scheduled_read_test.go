package deviceread

import (
	"io"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const testAlignment = 512

// patternFile holds the low byte of the sum of each offset's digits in base 256. It fails with err, and if no testScheduler runs the read.
type patternFile struct {
	vfs.File
	scheduler *testScheduler
	err       error
}

func fillWithPattern(data []byte, offset int64) {
	for index := range data {
		position := offset + int64(index)
		data[index] = byte(position + position>>8 + position>>16)
	}
}

func (f *patternFile) ReadAt(data []byte, offset int64) (int, error) {
	if !f.scheduler.isBlocking {
		return 0, syscall.EDEADLK
	}
	fillWithPattern(data, offset)
	return len(data), f.err
}

// testScheduler injects a fault into each direct read, unless that is nil. io.EOF shortens the read.
type testScheduler struct {
	fault                      error
	isBlocking                 bool
	directCount, blockingCount int
}

func (*testScheduler) Suspend() {}

func (s *testScheduler) RunBlocking(work func()) {
	s.blockingCount++
	s.isBlocking = true
	work()
	s.isBlocking = false
}

func (s *testScheduler) ReadDirectly(_ uintptr, buffer []byte, offset int64) (int, error) {
	s.directCount++
	switch {
	case offset%testAlignment != 0 || len(buffer)%testAlignment != 0:
		panic("the direct read is not aligned")
	case s.fault == nil:
		fillWithPattern(buffer, offset)
		return len(buffer), nil
	case s.fault == io.EOF: //nolint:errorlint // The test sets it.
		return len(buffer) - testAlignment, nil
	default:
		return 0, s.fault
	}
}

func TestMissIsReadDirectlyOrElseOffTheLoop(t *testing.T) {
	const readCount = 400
	for _, fault := range []error{nil, syscall.EAGAIN, syscall.EIO, io.EOF} {
		for _, fileErr := range []error{nil, syscall.EIO} {
			scheduler := &testScheduler{fault: fault}
			f := new(Device).newFile(&patternFile{scheduler: scheduler, err: fileErr}, simulatedPageCache{}, testFileBytes)
			f.direct.Store(&directDescriptor{alignment: testAlignment})
			for index := range int64(readCount) {
				offset, length := index<<20+rand.Int64N(blockBytes), 1+rand.IntN(3*blockBytes)
				actual, expected, blockingCount := make([]byte, length), make([]byte, length), scheduler.blockingCount
				fillWithPattern(expected, offset)
				if err := ReadAt(scheduler, f, actual, offset); scheduler.blockingCount > blockingCount {
					require.Equal(t, fileErr, err)
				} else {
					require.NoError(t, err)
					require.NoError(t, fault)
				}
				require.Equal(t, expected, actual)
			}
			require.Greater(t, scheduler.directCount, readCount/2)
			require.Less(t, scheduler.directCount, readCount, "no read has filled the page cache")
			for range 2 {
				require.False(t, f.device.PollSlowRead(), "a read is still counted as open")
			}
		}
	}
}
