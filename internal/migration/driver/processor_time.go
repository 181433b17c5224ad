package driver

import (
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// tickDuration is the unit of /proc/stat.
const tickDuration = 10 * time.Millisecond

// defaultPriority is what the system call getpriority returns for a nice value of 0. Higher nice values lower it.
const defaultPriority = 20

// readProcessorTime returns the cumulative idle and total time of the processors on which this process may run.
// Both are 0 if the kernel does not tell.
func readProcessorTime() (idleTime, totalTime time.Duration) {
	var allowed unix.CPUSet
	content, err := os.ReadFile("/proc/stat")
	if err != nil || unix.SchedGetaffinity(os.Getpid(), &allowed) != nil {
		return 0, 0
	}
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, os.Getpid())
	return parseProcessorTime(string(content), &allowed, err != nil || priority < defaultPriority)
}

// parseProcessorTime counts nice time as idle, because it yields to this process, unless isNiced makes it this process's own.
func parseProcessorTime(content string, allowed *unix.CPUSet, isNiced bool) (idleTime, totalTime time.Duration) {
	for line := range strings.Lines(content) {
		var processor int
		var user, nice, system, idle, diskWait, interrupt, softInterrupt, stolen int64
		if strings.HasPrefix(line, "cpu ") {
			continue
		} else if _, err := fmt.Sscanf(line, "cpu%d %d %d %d %d %d %d %d %d", &processor, &user, &nice, &system, &idle, &diskWait, &interrupt, &softInterrupt, &stolen); err != nil {
			break
		}
		if allowed.IsSet(processor) {
			if !isNiced {
				idle, nice = idle+nice, 0
			}
			idleTime += time.Duration(idle+diskWait) * tickDuration
			totalTime += time.Duration(idle+diskWait+user+nice+system+interrupt+softInterrupt+stolen) * tickDuration
		}
	}
	return idleTime, totalTime
}
