package replica

import (
	"context"
	"log/slog"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/raft/core"
)

// maxQueuedLogRecords bounds the records that wait for a blocked logger. Further ones are dropped.
const maxQueuedLogRecords = 64

// host implements core.Host without adding its methods to Replica. They run under Replica.mutex.
type host struct{ *Replica }

// stepTimer is one core.Timer. deadline is zero while it is stopped.
type stepTimer struct {
	timer    *time.Timer
	deadline time.Time
}

func (h host) StartTimer(name core.Timer, delay time.Duration) {
	if name == core.TimerTick {
		if delay *= time.Duration(h.config.TickFactor); h.node.HasPeriodicTick() {
			delay = clock.AlignPeriod(delay)
		}
	}
	t := &h.timers[name]
	if t.deadline = time.Now().Add(delay); t.timer == nil {
		t.timer = time.AfterFunc(delay, func() { h.runTimer(name) })
	} else {
		t.timer.Reset(delay)
	}
}

func (h host) StopTimer(name core.Timer) {
	if t := &h.timers[name]; !t.deadline.IsZero() {
		t.deadline = time.Time{}
		t.timer.Stop()
	}
}

// runTimer ignores an expiry that StartTimer or StopTimer has overtaken.
func (r *Replica) runTimer(name core.Timer) {
	now := time.Now()
	r.mutex.Lock()
	defer r.finishStep()
	if t := &r.timers[name]; !t.deadline.IsZero() && !now.Before(t.deadline) {
		lateness := now.Sub(t.deadline)
		t.deadline = time.Time{}
		if name == core.TimerTick && r.config.MeasureLoad != nil && r.node.HasLeaderWork() {
			r.node.SetOwnLoad(r.config.MeasureLoad())
		}
		if name == core.TimerTick {
			r.pollSlowRead()
			r.notifyClock((*hlc.PhysicalClock).RecordTick)
		}
		r.node.HandleTimer(name, lateness/time.Duration(r.config.TickFactor))
	}
}

// pollSlowRead requires r.mutex.
func (r *Replica) pollSlowRead() {
	if r.config.PollSlowRead != nil {
		r.node.SetSlowRead(r.config.PollSlowRead())
	}
}

func (h host) RequestTask(task core.Task) { h.taskSignals[task].notify() }

func (h host) RunCallback(callback func()) { go callback() }

func (h host) BeginLeadership() {
	h.leadership, h.cancelLeadership = context.WithCancel(h.lifetime)
	h.notifyClock((*hlc.PhysicalClock).BeginLeadership)
}

func (h host) EndLeadership() {
	if h.cancelLeadership != nil {
		h.cancelLeadership()
		h.notifyClock((*hlc.PhysicalClock).EndLeadership)
	}
}

// runDuringLeadership runs work on a new goroutine, and then finish in a step unless the leadership has ended.
func (r *Replica) runDuringLeadership(work func(ctx context.Context), finish func()) {
	ctx := r.leadership
	r.goroutines.Go(func() {
		work(ctx)
		r.runStep(func() {
			if ctx.Err() == nil {
				finish()
			}
		})
	})
}

func (h host) CheckGeneration() { h.runDuringLeadership(h.checkGeneration, h.node.FinishLeaderCheck) }

func (h host) BeginLeaderTerm() {
	h.leaderTermContext, h.cancelLeaderTerm = context.WithCancel(context.Background())
}

func (h host) EndLeaderTerm() { h.cancelLeaderTerm() }

func (h host) PublishView(view core.View) {
	h.view.Store(&view)
	h.leaderSignal.notify()
}

func (h host) AnnounceChange() {
	close(h.changed)
	h.changed = make(chan struct{})
}

// Log leaves the write to another goroutine, so that a blocked log file stops no heartbeat.
func (h host) Log(level slog.Level, message string, attributes ...any) {
	if !h.logger.Enabled(context.Background(), level) {
		return
	}
	record := slog.NewRecord(time.Now(), level, message, 0)
	record.Add(attributes...)
	select {
	case h.logRecords <- record:
	default:
	}
}

func (r *Replica) runLogWriter() {
	for {
		select {
		case record := <-r.logRecords:
			_ = r.logger.Handler().Handle(context.Background(), record) // slog.Logger ignores this error too.
		case <-r.lifetime.Done():
			if len(r.logRecords) == 0 {
				return
			}
		}
	}
}

// queryNode calls a method of the node that sends no message, and so needs no step.
func queryNode[T any](r *Replica, query func() T) T {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return query()
}

// runStep runs one step of the node.
func (r *Replica) runStep(step func()) {
	r.mutex.Lock()
	defer r.finishStep()
	step()
}

// finishStep ends a step, releases the mutex and then writes to the peers.
func (r *Replica) finishStep() {
	output := r.flushStep()
	r.wakeWorkers(output)
	if output.HasCallbacks() {
		// The caller may hold a lock that a callback takes.
		go output.RunCallbacks()
	}
}

// flushStep is finishStep, but leaves the output to the caller.
func (r *Replica) flushStep() core.Output {
	output := r.node.FinishStep()
	var storage [4]*connection
	unflushed := append(storage[:0], r.unflushed...)
	r.unflushed = r.unflushed[:0]
	r.mutex.Unlock()
	for _, c := range unflushed {
		c.flush()
	}
	return output
}

func (r *Replica) wakeWorkers(output core.Output) {
	if output.NeedsAppend {
		r.appendSignal.notify()
	}
	if output.NeedsApply {
		r.taskSignals[core.TaskApply].notify()
	}
}
