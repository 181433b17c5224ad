package bench

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/tools/bench/migrator"
	"github.com/slotkv/slotkv/internal/tools/bench/traffic"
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
	during, after  windowHistograms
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
	// Before covers the steady phase, During all completed migrations, and After the Interval that follows each.
	Before Window `json:"before"`
	During Window `json:"during"`
	After  Window `json:"after"`
	// Migrations includes those that were cancelled or rolled back.
	Migrations []MigrationResult `json:"migrations"`
}

// MigrationResult describes one migration and the Interval after it.
type MigrationResult struct {
	// Outcome is "moved", "cancelled" or "rolled back".
	Outcome            string  `json:"outcome"`
	Seconds            float64 `json:"seconds"`
	MegabytesPerSecond float64 `json:"megabytes_per_second,omitempty"`
	During             Window  `json:"during"`
	After              Window  `json:"after"`
}

func (r MigrationResult) String() string {
	text := fmt.Sprintf("%s in %.1f s", r.Outcome, r.Seconds)
	if r.MegabytesPerSecond > 0 {
		text += fmt.Sprintf(", %.1f MB/s", r.MegabytesPerSecond)
	}
	return fmt.Sprintf("%s; during: %s; after: %s", text, r.During, r.After)
}

func (r CutoverResult) String() string {
	text := fmt.Sprintf("%d completed, %d cancelled, %d rolled back; %.3f s and %.1f MB/s on average\n"+
		"slowest write to a moving slot in each migration: p50 %.2f ms, p99 %.2f ms, max %.2f ms",
		r.CompletedCount, r.CancelledCount, r.RolledBackCount, r.MeanSeconds, r.MegabytesPerSecond, r.Stall.P50, r.Stall.P99, r.Stall.Max)
	if r.Pause.Count > 0 {
		text += fmt.Sprintf("\nhold reported by the server: p50 %.2f ms, p99 %.2f ms, max %.2f ms", r.Pause.P50, r.Pause.P99, r.Pause.Max)
	}
	if r.Before.Count > 0 {
		text += fmt.Sprintf("\nbefore: %s", r.Before)
	}
	return text + fmt.Sprintf("\nduring: %s\nafter:  %s", r.During, r.After)
}

// Name implements Scenario.
func (c *Cutovers) Name() string { return "cutovers" }

// Prepare implements Scenario.
func (c *Cutovers) Prepare(context.Context, *Session) error { return nil }

// Run implements Scenario.
func (c *Cutovers) Run(ctx context.Context, session *Session) error {
	random := rand.New(rand.NewPCG(session.Config.Workload.Seed, 0))
	session.Recorder.TakeLongestMovingWrite()
	before := session.collector.takeWindow()
	c.result.Before = before.summarize()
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
		during := session.collector.takeWindow()
		switch {
		case result.IsMoved:
			c.recordCutover(result)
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
		c.recordWindows(session, result, during, session.collector.takeWindow())
	}
	return nil
}

func (c *Cutovers) recordCutover(result migrator.Result) {
	c.result.CompletedCount++
	c.movingDuration += result.Duration
	if result.Pause > 0 {
		c.pauses.Record(result.Pause)
	}
}

func (c *Cutovers) recordWindows(session *Session, result migrator.Result, during, after windowHistograms) {
	migration := MigrationResult{Outcome: "rolled back", Seconds: result.Duration.Seconds(), During: during.summarize(), After: after.summarize()}
	if result.IsMoved {
		migration.Outcome, migration.MegabytesPerSecond = "moved", float64(session.report.MovingBytes)/1e6/migration.Seconds
		c.during.add(during)
		c.after.add(after)
	} else if result.IsCancelAcknowledged {
		migration.Outcome = "cancelled"
	}
	c.result.Migrations = append(c.result.Migrations, migration)
	const progressLineCount = 10
	if result.Duration+c.Interval >= time.Second || result.IsMoved && c.result.CompletedCount%max(1, c.Count/progressLineCount) == 0 {
		session.Logf("%d of %d cutovers: %s", c.result.CompletedCount, c.Count, migration)
	}
}

// Finish implements Scenario.
func (c *Cutovers) Finish(_ context.Context, session *Session) (fmt.Stringer, error) {
	c.result.Stall, c.result.Pause = SummarizeLatency(c.stalls), SummarizeLatency(c.pauses)
	c.result.During, c.result.After = c.during.summarize(), c.after.summarize()
	if c.result.CompletedCount > 0 {
		c.result.MeanSeconds = c.movingDuration.Seconds() / float64(c.result.CompletedCount)
		c.result.MegabytesPerSecond = float64(session.report.MovingBytes) / 1e6 / c.result.MeanSeconds
	}
	return c.result, nil
}
