package node

import (
	"context"
	"log/slog"
	"os"
	"runtime"
	"runtime/metrics"
	"strconv"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
)

// The Go runtime's monitor thread polls every 20 µs while a process alternates between idle and
// busy, as a replica does at every commit, and a worker that steals a goroutine first sleeps for
// 3 µs, which Linux's default slack turns into 55. These slacks save a sixth of a loaded node's
// CPU; see journal/go-scheduler.md.
const (
	monitorTimerSlack = 500 * time.Microsecond
	workerTimerSlack  = time.Microsecond
	// The monitor also polls through the first 10 ms of every sync. A process that is not busy has idle
	// processors, so it loses nothing if the blocked one is taken back later; see journal/many-nodes.md.
	quietMonitorTimerSlack = 5 * time.Millisecond
	// With one processor, a late monitor would leave it blocked in each sync.
	minProcessorsForSlack = 2
	threadCheckInterval   = 2 * time.Second
)

// maintainTimerSlack sets the timer slack of all threads until ctx ends. It repeats when the load changes, and when
// threads are added, because one that the monitor starts inherits the monitor's slack.
func maintainTimerSlack(ctx context.Context, logger *slog.Logger) {
	if runtime.GOMAXPROCS(0) < minProcessorsForSlack {
		return
	}
	threadCount := []metrics.Sample{{Name: "/sched/threads/total:threads"}}
	var tunedCount uint64
	var tunedSlack time.Duration
	for previous := sampleUsage(); ; {
		current, monitorSlack := sampleUsage(), quietMonitorTimerSlack
		if current.usesCPUSince(previous) {
			monitorSlack = monitorTimerSlack
		}
		previous = current
		if metrics.Read(threadCount); threadCount[0].Value.Uint64() != tunedCount || monitorSlack != tunedSlack {
			tunedCount, tunedSlack = threadCount[0].Value.Uint64(), monitorSlack
			if err := setTimerSlack(monitorSlack); err != nil {
				logger.Info("timer slack is unchanged; setting it needs Linux and CAP_SYS_NICE", "error", err)
				return
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(clock.AlignPeriod(threadCheckInterval)):
		}
	}
}

func setTimerSlack(monitorSlack time.Duration) error {
	tasks, err := os.Open("/proc/self/task")
	if err != nil {
		return err
	}
	defer tasks.Close()
	// The kernel lists threads in the order of their creation, and the runtime starts the monitor
	// before any other.
	const monitorIndex = 1
	threadIDs, err := tasks.Readdirnames(0)
	for index, threadID := range threadIDs {
		slack := workerTimerSlack
		if index == monitorIndex {
			slack = monitorSlack
		}
		err := os.WriteFile("/proc/"+threadID+"/timerslack_ns", strconv.AppendInt(nil, slack.Nanoseconds(), 10), 0)
		if os.IsPermission(err) {
			return err
		}
	}
	return err
}
