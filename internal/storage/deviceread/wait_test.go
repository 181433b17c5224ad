package deviceread

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// slowDevice loads every range at loadedAt, except that at stalledOffset, which takes an hour longer.
type slowDevice struct {
	zeroFile
	loadedAt      time.Time
	stalledOffset int64
	blockingCount atomic.Int32
}

func (d *slowDevice) getLoadTime(offset int64) time.Time {
	if offset == d.stalledOffset {
		return d.loadedAt.Add(time.Hour)
	}
	return d.loadedAt
}

func (d *slowDevice) ReadAt(data []byte, offset int64) (int, error) {
	d.blockingCount.Add(1)
	time.Sleep(time.Until(d.getLoadTime(offset)))
	return len(data), nil
}

func (d *slowDevice) tryRead(_ []byte, offset int64) bool {
	return !time.Now().Before(d.getLoadTime(offset))
}

func (*slowDevice) startLoad(int64, int64) {}

// readConcurrently returns the duration of 32 reads.
func readConcurrently(f *file) time.Duration {
	var readers sync.WaitGroup
	start := time.Now()
	for index := range int64(32) {
		readers.Go(func() { _, _ = f.ReadAt(make([]byte, blockBytes), (1+index)<<20) })
	}
	readers.Wait()
	return time.Since(start)
}

func TestConcurrentMissesBlockOneThread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		device := &slowDevice{loadedAt: time.Now().Add(time.Millisecond)}
		require.Equal(t, time.Millisecond, readConcurrently(new(Device).newFile(device, device, testFileBytes)))
		require.EqualValues(t, 1, device.blockingCount.Load())
	})
}

func TestStalledReadDelaysOthersBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		device := &slowDevice{loadedAt: time.Now().Add(time.Millisecond)}
		f := new(Device).newFile(device, device, testFileBytes)
		var stalled sync.WaitGroup
		defer stalled.Wait()
		stalled.Go(func() { _, _ = f.ReadAt(make([]byte, blockBytes), device.stalledOffset) })
		synctest.Wait()
		require.Equal(t, maxSharedWait, readConcurrently(f))
	})
}
