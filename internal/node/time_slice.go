package node

import (
	"errors"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// timeSlice is the shortest that Linux accepts. With the default of about 3 ms, a thread that a commit
// wakes can wait that long behind a compaction or a migration; see journal/cutover-stall.md.
const timeSlice = 100 * time.Microsecond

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
