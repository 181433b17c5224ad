package traffic

import (
	"fmt"
	"math"
	"os"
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
	for offset := 0.0; ; offset += burstInterval / math.Float64frombits(e.rateFactor.Load()) {
		intendedAt := startedAt + time.Duration(offset)
		for e.getTime() < intendedAt {
			if _, err := ticker.Read(expirationCount[:]); err != nil {
				return fmt.Errorf("read timerfd: %w", err)
			}
		}
		e.recorder.recordPacerDelay(e.getTime() - intendedAt)
		for range e.config.PipelineDepth {
			if !e.startRequest(random, intendedAt) {
				return nil
			}
		}
	}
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
