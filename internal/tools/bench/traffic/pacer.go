package traffic

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	// ratePerPacer is well below what one goroutine can generate.
	ratePerPacer = 150_000
	// ratePerPoolPacer allows for a source that discards the operations on other slots.
	ratePerPoolPacer = 25_000
	// minTickInterval limits the wake-ups of a pacer. The resulting delay counts as latency.
	minTickInterval = 50 * time.Microsecond
	maxTickInterval = 10 * time.Millisecond
)

func (e *Engine) runPacers() error {
	pacerCount := int(math.Ceil(e.config.Rate / ratePerPacer))
	if e.config.PoolTimeout > 0 {
		pacerCount = int(math.Ceil(e.config.Rate / ratePerPoolPacer))
	}
	burstInterval := float64(time.Second) * float64(e.config.PipelineDepth*pacerCount) / e.config.Rate
	var pacers errgroup.Group
	for range pacerCount {
		pacers.Go(func() error { return e.runPacer(burstInterval) })
	}
	return pacers.Wait()
}

// runPacer starts one burst every burstInterval nanoseconds. A late burst keeps
// its intended time, so that a stall of the client counts as latency too.
//
// An ExternalClient spends CPU time on each operation in flight, so a backlog would lower its goodput to nothing. A late pacer therefore
// yields to those operations. Once it is late by MaxGoodLatency, which already is a bad operation, it counts its whole backlog as failed.
func (e *Engine) runPacer(burstInterval float64) error {
	// The tick divides the interval between bursts, so that each burst is due just before a tick.
	tickInterval := max(minTickInterval, time.Duration(math.Ceil(burstInterval/math.Ceil(burstInterval/float64(maxTickInterval)))))
	random, startedAt := e.newRandom(), e.getTime()
	ticker, err := startTicker(tickInterval)
	if err != nil {
		return err
	}
	defer ticker.Close()
	var expirationCount [8]byte
	var backlogEnd time.Duration
	for offset := 0.0; ; offset += burstInterval / math.Float64frombits(e.rateFactor.Load()) {
		intendedAt := startedAt + time.Duration(offset)
		for e.getTime() < intendedAt {
			if _, err := ticker.Read(expirationCount[:]); err != nil {
				return fmt.Errorf("read timerfd: %w", err)
			}
		}
		delay, startRequest := e.getTime()-intendedAt, e.startRequest
		e.recorder.recordPacerDelay(delay)
		if e.config.ExternalClient != nil {
			if delay > MaxGoodLatency {
				backlogEnd = intendedAt + delay
			}
			if intendedAt < backlogEnd {
				startRequest = e.skipRequest
			} else if delay > maxTickInterval {
				runtime.Gosched()
			}
		}
		for range e.config.PipelineDepth {
			if !startRequest(random, intendedAt) {
				return nil
			}
		}
	}
}

// skipRequest counts the source's next operation as failed, without sending it.
func (e *Engine) skipRequest(random *rand.Rand, intendedAt time.Duration) bool {
	r := e.freeRequests.Get().(*request)
	defer e.freeRequests.Put(r)
	if !e.fillRequest(r, random, intendedAt) {
		return false
	}
	e.abandonRequest(r, ReasonGenerator, false, func() string { return "not sent, because the generator was late by " + MaxGoodLatency.String() })
	return true
}

// startTicker returns a timerfd. Go's own timers wake an idle process up to 1 ms late.
func startTicker(interval time.Duration) (*os.File, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create timerfd: %w", err)
	}
	ticker, period := os.NewFile(uintptr(descriptor), "timerfd"), unix.NsecToTimespec(int64(interval))
	if err := unix.TimerfdSettime(descriptor, 0, &unix.ItimerSpec{Interval: period, Value: period}, nil); err != nil {
		_ = ticker.Close()
		return nil, fmt.Errorf("arm timerfd: %w", err)
	}
	return ticker, nil
}
