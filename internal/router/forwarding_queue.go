package router

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/shardclient"
)

// forwardingJob asks for the forwarding of positions in their order, with attempts until deadline.
type forwardingJob struct {
	principal  *shardclient.Principal
	positions  []outboxPosition
	deadline   time.Time
	onFinished func()
}

// forwardingQueues runs the jobs of each key in order, and merges those that wait.
type forwardingQueues[Key comparable] struct {
	mutex sync.Mutex
	// waiting has an element for each key with a goroutine, without the jobs that this has taken.
	waiting map[Key][]forwardingJob
}

// slotSetKey is equal for the jobs that read the same outboxes, so that a merge makes no job depend on a further shard.
type slotSetKey struct {
	principal *shardclient.Principal
	slots     string
}

// queueForwarding runs job after the earlier ones of c, whose replies may have left at their deadline. It then shares a request with
// those of other connections, each of which would otherwise read the whole backlog of a hot slot.
func (r *Router) queueForwarding(c *connection, job forwardingJob) {
	r.queuedPositionCount.Add(int64(len(job.positions)))
	r.connectionForwardings.addJob(&r.forwardings, c, job, func(job forwardingJob) {
		defer r.queuedPositionCount.Add(-int64(len(job.positions)))
		slots, finished := make([]slot.ID, len(job.positions)), make(chan struct{})
		for index, p := range job.positions {
			slots[index] = p.slot
		}
		slices.Sort(slots)
		job.onFinished = func() { close(finished) }
		r.slotForwardings.addJob(&r.forwardings, slotSetKey{job.principal, fmt.Sprint(slices.Compact(slots))}, job, r.forwardWithRetries)
		<-finished
	})
}

// addJob starts a goroutine of group unless key has one. That passes the merged jobs to run, and then calls their onFinished.
func (q *forwardingQueues[Key]) addJob(group *sync.WaitGroup, key Key, job forwardingJob, run func(forwardingJob)) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.waiting == nil {
		q.waiting = map[Key][]forwardingJob{}
	}
	jobs, isRunning := q.waiting[key]
	if q.waiting[key] = append(jobs, job); isRunning {
		return
	}
	group.Go(func() {
		for jobs := q.takeJobs(key); len(jobs) > 0; jobs = q.takeJobs(key) {
			run(mergeForwardingJobs(jobs))
			for _, job := range jobs {
				job.onFinished()
			}
		}
	})
}

// takeJobs returns the first jobs of key that have the same principal. After an empty result, key has no goroutine.
func (q *forwardingQueues[Key]) takeJobs(key Key) []forwardingJob {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	jobs, count := q.waiting[key], 0
	for count < len(jobs) && jobs[count].principal == jobs[0].principal {
		count++
	}
	if q.waiting[key] = append([]forwardingJob(nil), jobs[count:]...); count == 0 {
		delete(q.waiting, key)
	}
	return jobs[:count]
}

func mergeForwardingJobs(jobs []forwardingJob) (merged forwardingJob) {
	for _, job := range jobs {
		if merged.principal, merged.positions = job.principal, append(merged.positions, job.positions...); job.deadline.After(merged.deadline) {
			merged.deadline = job.deadline
		}
	}
	return merged
}
