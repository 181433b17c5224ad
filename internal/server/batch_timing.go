package server

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/server/statistics"
	"github.com/slotkv/slotkv/internal/shard"
)

// queuedSamplePeriod is the mean number of long-queued requests for each entry of SLOWLOG; see isSampled.
const queuedSamplePeriod = 256

// batchTiming records where the time of a batch goes. Its replies leave together, so its commands share one latency.
type batchTiming struct {
	// command is nil unless it is being dispatched.
	command *command.Command
	// commandStart is when the current command began, relative to batch.firstArrival.
	commandStart time.Duration
	// dispatchTime is the sum of the commands' durations, their waits included.
	dispatchTime time.Duration
	// memoryWait is that of requests that were refused memory, within dispatchTime.
	memoryWait time.Duration
	// queueWait, in the scheduler, precedes the first command.
	queueWait time.Duration

	hitCount, missCount int
	// runs counts the consecutive calls of each command, so that a pipeline updates shared counters once.
	runs []commandRun

	// The input may be gone when the batch turns out to be slow, so the longest command is copied.
	longestDuration time.Duration
	longest         statistics.AbbreviatedCommand
}

type commandRun struct {
	command   *command.Command
	callCount int
}

// finishCommand follows the dispatch of each command.
func (b *batch) finishCommand(cmd *command.Command, args [][]byte) {
	t, end := &b.timing, time.Since(b.firstArrival)
	duration := end - t.commandStart
	t.command, t.commandStart, t.dispatchTime = nil, end, t.dispatchTime+duration
	if b.commandCount == 0 || duration > t.longestDuration {
		t.longestDuration = duration
		t.longest.CopyFrom(cmd, args)
	}
	if b.commandCount++; len(t.runs) == 0 || t.runs[len(t.runs)-1].command != cmd {
		t.runs = append(t.runs, commandRun{command: cmd})
	}
	t.runs[len(t.runs)-1].callCount++
}

// observeReplies runs when the outcomes of all commands of the batch are known. describeClient is called only for a slow batch.
func (b *batch) observeReplies(describeClient func() (address, name string)) {
	t := &b.timing
	b.trackedSlots.recordLatency(b.firstArrival)
	b.server.counters.ObserveLookups(t.hitCount, t.missCount)
	if b.commandCount > 0 {
		latency := time.Since(b.firstArrival)
		b.server.counters.ObserveBatch(b.commandCount, latency)
		for _, run := range t.runs {
			b.server.commandStats.GetCounters(run.command).ObserveCalls(run.callCount, latency)
		}
		if b.server.slowLog.IsSlow(latency) && b.isSampled(latency) {
			address, name := describeClient()
			b.server.slowLog.AddEntry(&t.longest, latency, b.describeWaits(latency), address, name)
		}
	}
	*t = batchTiming{runs: t.runs[:0], longest: t.longest}
	b.commandCount, b.request.Waits = 0, shard.Waits{}
}

// isSampled omits most requests that were slow only for their wait in a long queue. Logging them all would
// take a twentieth of an overloaded node's CPU time, and leave no other entry in the log.
func (b *batch) isSampled(total time.Duration) bool {
	return b.server.scheduler.GetQueuedCount() <= maxBufferedQueueLength || b.server.slowLog.IsSlow(total-b.timing.queueWait) ||
		rand.Uint32()%queuedSamplePeriod == 0
}

// describeWaits divides the time that the client has waited, in microseconds.
func (b *batch) describeWaits(latency time.Duration) string {
	t, waits := &b.timing, &b.request.Waits
	execution := t.dispatchTime - t.memoryWait - waits.GetTotal()
	return fmt.Sprintf("(commands=%d queue=%d hold=%d lock=%d device=%d execution=%d quorum=%d)", b.commandCount,
		(t.queueWait + t.memoryWait).Microseconds(), waits.Hold.Microseconds(), waits.Lock.Microseconds(),
		waits.Disk.Microseconds(), max(execution, 0).Microseconds(), (latency - t.queueWait - t.dispatchTime + waits.Commit).Microseconds())
}

// trackedSlots lists the slots of a batch whose latency the shard reports for a migration.
type trackedSlots struct {
	latencies *shard.RequestLatencies
	ids       []slot.ID
}

func (t *trackedSlots) addOperation(op *operation) {
	if op.shard == nil || !op.route.hasSlot {
		return
	}
	if latencies := op.shard.GetRequestLatencies(); latencies.IsTracked(op.route.slot) {
		t.latencies, t.ids = latencies, append(t.ids, op.route.slot)
	}
}

// recordLatency counts the latency of the whole batch for each slot, because its replies leave together.
func (t *trackedSlots) recordLatency(arrival time.Time) {
	if t.latencies == nil {
		return
	}
	latency := time.Since(arrival)
	for _, id := range t.ids {
		t.latencies.Record(id, latency)
	}
	t.latencies, t.ids = nil, t.ids[:0]
}
