package bench

import (
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/tools/bench/traffic"
)

// collector moves recorded outcomes into the report's current phase and timeline.
type collector struct {
	recorder *traffic.Recorder

	mutex  sync.Mutex
	report *Report
	// phase is nil during the warm-up, whose problems count but whose latencies do not.
	phase  *Phase
	window windowHistograms
	// scenarioWindows come from openWindow.
	scenarioWindows []*windowHistograms
	point           TimelinePoint
	pointLatencies  traffic.Histogram
}

func (c *collector) drainLocked() {
	interval := c.recorder.Drain()
	c.report.AddProblems(interval.Problems)
	if c.phase == nil {
		return
	}
	for class, latencies := range interval.Latencies {
		c.phase.Histograms[class].Add(latencies)
		c.pointLatencies.Add(latencies)
	}
	c.window.add(newWindowHistograms(&interval))
	for _, window := range c.scenarioWindows {
		window.add(newWindowHistograms(&interval))
	}
	c.phase.PacerDelays.Add(interval.PacerDelays)
	c.point.addCounts(TimelinePoint{
		FailedCount: interval.Problems.FailedCount, SlowCount: interval.Problems.SlowCount, UnknownCount: interval.Problems.UnknownCount,
		Failures: interval.Problems.FailuresByShard, GeneratorDelayMillis: interval.PacerDelays.GetMillis(100),
	})
}

func (c *collector) startPhase(name string) *Phase {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.drainLocked()
	c.phase = &Phase{Name: name}
	c.report.Phases = append(c.report.Phases, c.phase)
	return c.phase
}

// takeWindow returns the operations that ended since the previous call, or since the warm-up.
func (c *collector) takeWindow() windowHistograms { return c.resetWindow(&c.window) }

// openWindow returns a function like takeWindow whose first window starts now, and which affects no other caller.
func (c *collector) openWindow() (takeWindow func() windowHistograms) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.drainLocked()
	window := new(windowHistograms)
	c.scenarioWindows = append(c.scenarioWindows, window)
	return func() windowHistograms { return c.resetWindow(window) }
}

func (c *collector) resetWindow(window *windowHistograms) (previous windowHistograms) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.drainLocked()
	previous, *window = *window, windowHistograms{}
	return previous
}

func (c *collector) addEvent(event Event) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.report.Events = append(c.report.Events, event)
}

func (c *collector) finishPoint(startedAt time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.drainLocked()
	if c.phase != nil {
		c.point.UnixMillis = startedAt.UnixMilli()
		c.point.finishCounts(c.pointLatencies)
		c.report.Timeline = append(c.report.Timeline, c.point)
	}
	c.point, c.pointLatencies = TimelinePoint{}, traffic.Histogram{}
}

// startTimeline cuts points at multiples of interval on the wall clock, so that
// the points of several machines coincide. stop adds the last, partial point.
func (c *collector) startTimeline(interval time.Duration) (stop func()) {
	stopped := make(chan struct{})
	var ticker sync.WaitGroup
	ticker.Go(func() {
		for {
			startedAt := time.Now().Truncate(interval)
			select {
			case <-time.After(time.Until(startedAt.Add(interval))):
				c.finishPoint(startedAt)
			case <-stopped:
				c.finishPoint(startedAt)
				return
			}
		}
	})
	return func() {
		close(stopped)
		ticker.Wait()
	}
}
