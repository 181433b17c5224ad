package node

import (
	"context"
	"log/slog"
	"os"
	"runtime"
	"runtime/metrics"
	"strconv"
	"time"
)

// The Go runtime's monitor thread polls every 20 µs while a process alternates between idle and
// busy, as a replica does at every commit, and a worker that steals a goroutine first sleeps for
// 3 µs, which Linux's default slack turns into 55. These slacks save a sixth of a loaded node's
// CPU; see journal/go-scheduler.md.
const (
	monitorTimerSlack = 500 * time.Microsecond
	workerTimerSlack  = time.Microsecond
	// With fewer processors, a late monitor leaves all of them blocked in system calls too often.
	minProcessorsForSlack = 4
	threadCheckInterval   = 2 * time.Second
)

// maintainTimerSlack sets the timer slack of all threads until ctx ends. It repeats when threads
// are added, because one that the monitor starts inherits the monitor's slack.
func maintainTimerSlack(ctx context.Context, logger *slog.Logger) {
	if runtime.GOMAXPROCS(0) < minProcessorsForSlack {
		return
	}
	threadCount := []metrics.Sample{{Name: "/sched/threads/total:threads"}}
	for tunedCount := uint64(0); ; {
		if metrics.Read(threadCount); threadCount[0].Value.Uint64() != tunedCount {
			tunedCount = threadCount[0].Value.Uint64()
			if err := setTimerSlack(); err != nil {
				logger.Info("timer slack is unchanged; setting it needs Linux and CAP_SYS_NICE", "error", err)
				return
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(threadCheckInterval):
		}
	}
}

func setTimerSlack() error {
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
			slack = monitorTimerSlack
		}
		err := os.WriteFile("/proc/"+threadID+"/timerslack_ns", strconv.AppendInt(nil, slack.Nanoseconds(), 10), 0)
		if os.IsPermission(err) {
			return err
		}
	}
	return err
}
