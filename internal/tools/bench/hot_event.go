package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/tools/bench/migrator"
)

const (
	// BalancedImbalance is the busiest shard's load over the mean at which a cluster counts as balanced.
	BalancedImbalance = 1.2

	imbalancePollInterval = 500 * time.Millisecond
	// balanceHoldTime is how long balance must last before StopsWhenBalanced ends the event.
	balanceHoldTime = 2 * time.Second
)

// HotEvent is the scenario in which Config.Workload.HotSlots suddenly take a
// share of the traffic. It only observes how the cluster reacts.
type HotEvent struct {
	Share    float64
	Duration time.Duration
	// StopsWhenBalanced ends the event early, once an imbalance has come and gone.
	StopsWhenBalanced bool

	result HotEventResult
}

// HotEventResult is the result of HotEvent. Imbalances are the controller's, so only slotkv has them.
type HotEventResult struct {
	HotSlotCount   int     `json:"hot_slots"`
	PeakImbalance  float64 `json:"peak_imbalance"`
	FinalImbalance float64 `json:"final_imbalance"`
	// BalancedAfterSeconds is the time of the last reading above BalancedImbalance.
	BalancedAfterSeconds float64 `json:"balanced_after_seconds"`
	MigrationTotals
}

// MigrationTotals counts the migrations that started and succeeded during a scenario.
type MigrationTotals struct {
	MigrationCount int `json:"migrations"`
	MovedSlotCount int `json:"moved_slots"`
	// LastMigrationSeconds is the time from the start of the scenario to the end of the last migration.
	LastMigrationSeconds float64 `json:"last_migration_seconds"`
}

func (r HotEventResult) String() string {
	text := fmt.Sprintf("%d slots turned hot", r.HotSlotCount)
	if r.PeakImbalance == 0 {
		return text
	}
	text += fmt.Sprintf("; the busiest shard's load over the mean peaked at %.2f and ended at %.2f\n%d migrations moved %d slots",
		r.PeakImbalance, r.FinalImbalance, r.MigrationCount, r.MovedSlotCount)
	if r.FinalImbalance <= BalancedImbalance {
		text += fmt.Sprintf("; at most %v from %.1f s after the event began", BalancedImbalance, r.BalancedAfterSeconds)
	}
	return text
}

// chooseHotSlots takes the last slots of the first shardCount shards, so that all clients of a group agree.
func chooseHotSlots(shards []*admin.Shard, slotCount, shardCount int) (hot slot.Set, err error) {
	if shardCount < 1 || shardCount > len(shards) {
		return hot, fmt.Errorf("hot shard count is %d, expected 1 to %d", shardCount, len(shards))
	}
	for index, shard := range shards[:shardCount] {
		count, ids := (slotCount+index)/shardCount, slices.Collect(shard.Slots.All())
		if count > len(ids) {
			return hot, fmt.Errorf("%d hot slots do not fit on %d shards: %s owns %d", slotCount, shardCount, shard.Primary, len(ids))
		}
		hot = hot.Union(slot.NewSet(ids[len(ids)-count:]...))
	}
	return hot, nil
}

// Name implements Scenario.
func (h *HotEvent) Name() string { return "hot event" }

// Prepare implements Scenario.
func (h *HotEvent) Prepare(context.Context, *Session) error { return nil }

// Run implements Scenario. The slots stay hot until the traffic stops.
func (h *HotEvent) Run(ctx context.Context, session *Session) error {
	startedAt := time.Now()
	defer session.AddEvent(h.Name(), startedAt)
	session.Workload.SetHotShare(h.Share)
	h.result.HotSlotCount = session.Config.Workload.HotSlots.Len()
	if session.Product != migrator.SlotKV || session.Config.ClientIndex != 0 {
		return clock.Sleep(ctx, h.Duration)
	}
	defer func() { h.result.MigrationTotals = session.recordMigrations(ctx, startedAt) }()
	for pollCount := 1; time.Since(startedAt) < h.Duration; pollCount++ {
		if err := clock.Sleep(ctx, imbalancePollInterval); err != nil {
			return err
		}
		statusContext, cancel := context.WithTimeout(ctx, probeTimeout)
		status, err := session.Client.GetStatus(statusContext)
		cancel()
		if err != nil {
			continue
		}
		elapsed, imbalance := time.Since(startedAt), status.Imbalance.Load
		h.result.PeakImbalance, h.result.FinalImbalance = max(h.result.PeakImbalance, imbalance), imbalance
		if imbalance > BalancedImbalance {
			h.result.BalancedAfterSeconds = elapsed.Seconds()
		}
		if pollCount%4 == 0 {
			session.Logf("load imbalance %.2f, %d active migrations", imbalance, status.ActiveMigrationCount)
		}
		isSettled := elapsed.Seconds() >= h.result.BalancedAfterSeconds+balanceHoldTime.Seconds() && status.ActiveMigrationCount == 0
		if h.StopsWhenBalanced && h.result.PeakImbalance > BalancedImbalance && isSettled {
			break
		}
	}
	return nil
}

func (s *Session) recordMigrations(ctx context.Context, since time.Time) (totals MigrationTotals) {
	// Without the list, only the migration counts and their marks on the timeline are missing.
	migrations, _ := s.Client.ListMigrations(ctx)
	for _, migration := range migrations {
		if migration.State == api.MigrationSucceeded && migration.CreatedAt.After(since) {
			totals.MigrationCount++
			totals.MovedSlotCount += migration.Slots.Len()
			totals.LastMigrationSeconds = max(totals.LastMigrationSeconds, migration.UpdatedAt.Sub(since).Seconds())
			s.collector.addEvent(Event{
				"migration", "slots " + migration.Slots.String(), migration.CreatedAt.UnixMilli(), migration.UpdatedAt.UnixMilli(),
			})
		}
	}
	return totals
}

// Finish implements Scenario.
func (h *HotEvent) Finish(context.Context, *Session) (fmt.Stringer, error) { return h.result, nil }
