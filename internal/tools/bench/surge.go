package bench

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/tools/bench/migrator"
)

const maxSurgeFactor = 100

// Surge is the scenario in which the rate of all slots rises by Factor.
type Surge struct {
	Factor   float64
	Duration time.Duration
	// StartsRebalance starts a plan by load after RebalanceDelay.
	StartsRebalance bool
	RebalanceDelay  time.Duration

	result SurgeResult
}

// SurgeResult is the result of Surge. Its times count from the start of the surge.
type SurgeResult struct {
	OfferedRate float64  `json:"offered_rate"`
	Traffic     Goodput  `json:"traffic"`
	Recovery    Recovery `json:"recovery"`
	// PlanState is empty unless StartsRebalance has started a plan.
	PlanState api.PlanState `json:"plan_state,omitempty"`
	MigrationTotals
}

func (r SurgeResult) String() string {
	text := fmt.Sprintf("%.0f ops/s offered\ngoodput: %s\nrecovery: %s", r.OfferedRate, r.Traffic, r.Recovery)
	if r.MigrationCount > 0 {
		text += fmt.Sprintf("\n%d migrations moved %d slots, the last after %.1f s", r.MigrationCount, r.MovedSlotCount, r.LastMigrationSeconds)
	}
	if r.PlanState != "" {
		text += fmt.Sprintf("\nthe plan is %s", r.PlanState)
	}
	return text
}

// Validate checks the settings against those of the run.
func (s *Surge) Validate(config *Config) error {
	switch {
	case config.Rate == 0:
		return errors.New("a surge needs the rate of an open loop")
	case !(s.Factor >= 1 && s.Factor <= maxSurgeFactor):
		return fmt.Errorf("surge factor is %v, expected 1 to %d", s.Factor, maxSurgeFactor)
	case s.RebalanceDelay < 0 || s.RebalanceDelay >= s.Duration:
		return fmt.Errorf("surge duration is %s and rebalance delay %s, expected a delay of at least 0 and below the duration", s.Duration, s.RebalanceDelay)
	}
	return nil
}

// Name implements Scenario.
func (s *Surge) Name() string { return "surge" }

// Prepare implements Scenario.
func (s *Surge) Prepare(_ context.Context, session *Session) error {
	if s.StartsRebalance && session.Product != migrator.SlotKV {
		return fmt.Errorf("%s has no rebalance plans", session.Product)
	}
	return nil
}

// Run implements Scenario. The rate stays high until the traffic stops.
func (s *Surge) Run(ctx context.Context, session *Session) (err error) {
	startedAt := time.Now()
	defer session.AddEvent(s.Name(), startedAt)
	session.engine.SetRateFactor(s.Factor)
	s.result.OfferedRate = session.Config.Rate * s.Factor
	isObserver := session.Product == migrator.SlotKV && session.Config.ClientIndex == 0
	planContext, cancel := context.WithTimeout(ctx, s.Duration)
	defer cancel()
	planError := make(chan error, 1)
	if s.StartsRebalance && isObserver {
		go func() { planError <- s.runPlan(planContext, session) }()
	} else {
		planError <- nil
	}
	s.result.Traffic, s.result.Recovery, err = session.observeTraffic(ctx, s.result.OfferedRate, s.Duration)
	if isObserver {
		s.result.MigrationTotals = session.recordMigrations(ctx, startedAt)
	}
	return errors.Join(err, <-planError)
}

// runPlan leaves a plan running that outlasts ctx.
func (s *Surge) runPlan(ctx context.Context, session *Session) error {
	if err := clock.Sleep(ctx, s.RebalanceDelay); err != nil {
		return err
	}
	plan, err := admin.CallController(ctx, session.Client, api.StartPlan, api.PlanRequest{RequestID: rand.Text(), Metric: api.MetricLoad})
	if err != nil {
		return fmt.Errorf("start the rebalance: %w", err)
	}
	session.Logf("the plan has %d migrations and %.0f MB", len(plan.Moves), float64(plan.TotalBytes)/1e6)
	if plan.ID == 0 {
		return nil
	}
	s.result.PlanState = plan.State
	if plan, err = session.Client.WaitForPlan(ctx, plan, nil); err == nil {
		s.result.PlanState = plan.State
	} else if ctx.Err() == nil {
		return fmt.Errorf("follow the rebalance: %w", err)
	}
	return nil
}

// Finish implements Scenario.
func (s *Surge) Finish(context.Context, *Session) (fmt.Stringer, error) { return s.result, nil }
