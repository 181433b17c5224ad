package bench

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/slotkv/slotkv/internal/bench/migrator"
	"github.com/slotkv/slotkv/internal/bench/traffic"
	"github.com/slotkv/slotkv/internal/clock"
)

// maxRollbackStreak ends a fault-tolerant run whose migrations never succeed.
const maxRollbackStreak = 20

// Cutovers is the scenario that moves Config.MovingSlots back and forth between two shards.
type Cutovers struct {
	// Count is the number of migrations that must complete.
	Count int
	// CancelEvery, if positive, adds a cancelled migration after every CancelEvery cutovers.
	CancelEvery int
	// Interval follows each migration, so that its cleanup is measured too.
	Interval time.Duration

	result         CutoverResult
	movingDuration time.Duration
	stalls, pauses traffic.Histogram
}

// CutoverResult is the result of Cutovers.
type CutoverResult struct {
	CompletedCount  int `json:"completed"`
	CancelledCount  int `json:"cancelled"`
	RolledBackCount int `json:"rolled_back"`
	// MegabytesPerSecond divides Report.MovingBytes by the mean time from start to cutover.
	MegabytesPerSecond float64 `json:"megabytes_per_second"`
	MeanSeconds        float64 `json:"mean_seconds"`
	// Stall has one sample for each migration: its slowest write to a moving slot.
	Stall Latency `json:"write_stall"`
	// Pause is the hold of writes as the server reports it.
	Pause Latency `json:"server_pause"`
}

func (r CutoverResult) String() string {
	text := fmt.Sprintf("%d completed, %d cancelled, %d rolled back; %.3f s and %.1f MB/s on average\n"+
		"slowest write to a moving slot in each migration: p50 %.2f ms, p99 %.2f ms, max %.2f ms",
		r.CompletedCount, r.CancelledCount, r.RolledBackCount, r.MeanSeconds, r.MegabytesPerSecond, r.Stall.P50, r.Stall.P99, r.Stall.Max)
	if r.Pause.Count > 0 {
		text += fmt.Sprintf("\nhold reported by the server: p50 %.2f ms, p99 %.2f ms, max %.2f ms", r.Pause.P50, r.Pause.P99, r.Pause.Max)
	}
	return text
}

// Name implements Scenario.
func (c *Cutovers) Name() string { return "cutovers" }

// Prepare implements Scenario.
func (c *Cutovers) Prepare(context.Context, *Session) error { return nil }

// Run implements Scenario.
func (c *Cutovers) Run(ctx context.Context, session *Session) error {
	random := rand.New(rand.NewPCG(session.Config.Workload.Seed, 0))
	session.Recorder.TakeLongestMovingWrite()
	var lastDuration time.Duration
	isCancelDue, rollbackStreak := false, 0
	for c.result.CompletedCount < c.Count {
		cancelAfter := migrator.NoCancel
		if isCancelDue {
			// The cancel may fall into any step of the migration, the handoff included.
			cancelAfter = time.Duration(random.Float64() * float64(lastDuration))
		}
		result, err := session.Migrate(ctx, cancelAfter)
		if err != nil {
			return err
		}
		switch {
		case result.IsMoved:
			c.recordCutover(session, result)
			lastDuration, rollbackStreak = min(result.Duration, cmp.Or(max(0, cancelAfter), result.Duration)), 0
			// A cancel that came too late is repeated, earlier, in the next migration.
			isCancelDue = isCancelDue || c.CancelEvery > 0 && c.result.CompletedCount%c.CancelEvery == 0
		case result.IsCancelAcknowledged:
			c.result.CancelledCount++
			isCancelDue = false
		default:
			c.result.RolledBackCount++
			if rollbackStreak++; !session.Config.ToleratesFaults || rollbackStreak == maxRollbackStreak {
				return fmt.Errorf("a migration was rolled back: %s", result.Message)
			}
		}
		if err := clock.Sleep(ctx, c.Interval); err != nil {
			return err
		}
		c.stalls.Record(session.Recorder.TakeLongestMovingWrite())
	}
	return nil
}

func (c *Cutovers) recordCutover(session *Session, result migrator.Result) {
	c.result.CompletedCount++
	c.movingDuration += result.Duration
	if result.Pause > 0 {
		c.pauses.Record(result.Pause)
	}
	const progressLineCount = 10
	if c.result.CompletedCount%max(1, c.Count/progressLineCount) == 0 {
		session.Logf("cutover %d of %d took %s", c.result.CompletedCount, c.Count, result.Duration.Round(time.Millisecond))
	}
}

// Finish implements Scenario.
func (c *Cutovers) Finish(_ context.Context, session *Session) (fmt.Stringer, error) {
	c.result.Stall, c.result.Pause = SummarizeLatency(c.stalls), SummarizeLatency(c.pauses)
	if c.result.CompletedCount > 0 {
		c.result.MeanSeconds = c.movingDuration.Seconds() / float64(c.result.CompletedCount)
		c.result.MegabytesPerSecond = float64(session.report.MovingBytes) / 1e6 / c.result.MeanSeconds
	}
	return c.result, nil
}
