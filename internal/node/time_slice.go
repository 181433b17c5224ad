package node

import (
	"errors"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// timeSlice bounds how long a thread that a commit wakes waits behind a compaction or a migration.
// The default is about 3 ms, and a shorter one costs throughput; see journal/cutover-stall.md.
const timeSlice = 400 * time.Microsecond

// shortenTimeSlice sets the slice of the existing threads, from which later ones inherit it. It needs
// no privilege, and kernels before 6.12 ignore it.
func shortenTimeSlice() error {
	tasks, err := os.ReadDir("/proc/self/task")
	for _, task := range tasks {
		threadID, _ := strconv.Atoi(task.Name())
		attributes, threadErr := unix.SchedGetAttr(threadID, 0)
		if threadErr == nil {
			attributes.Runtime = uint64(timeSlice)
			threadErr = unix.SchedSetAttr(threadID, attributes, 0)
		}
		err = errors.Join(err, threadErr)
	}
	return err
}
