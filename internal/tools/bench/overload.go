package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/tools/bench/migrator"
	"github.com/slotkv/slotkv/internal/tools/bench/traffic"
	"github.com/slotkv/slotkv/internal/tools/bench/workload"
)

const (
	shareSampleCount = 100_000
	// minSlotShare bounds the operations that the sources of the pool and of the other slots draw and discard.
	minSlotShare = 0.01
)

// Overload is the scenario in which a separate pool offers Rate to Slots for Duration, while the
// other slots keep their traffic. Then all slots get their steady traffic for RecoveryDuration.
type Overload struct {
	Rate float64
	// Slots default to the first tenth of the workload's slots.
	Slots slot.Set
	// ConnectionCount and PoolTimeout are described by traffic.Config.
	ConnectionCount            int
	PoolTimeout                time.Duration
	Duration, RecoveryDuration time.Duration

	// slotShare is the share of Slots in the steady traffic.
	slotShare float64
	recorder  *traffic.Recorder
	runPool   func() error
	isStopped atomic.Bool
	result    OverloadResult
}

// OverloadResult is the result of Overload.
type OverloadResult struct {
	OfferedRate     float64  `json:"offered_rate"`
	Slots           slot.Set `json:"slots"`
	ConnectionCount int      `json:"connections"`
	Hot             Goodput  `json:"hot_slots"`
	Other           Goodput  `json:"other_slots"`
	// Answers and Refusals are timed from the send, and include the replies after the end of the overload.
	Answers  Latency `json:"hot_answers_from_send"`
	Refusals Latency `json:"hot_refusals_from_send"`
	// PacerDelay shows whether the client could generate OfferedRate.
	PacerDelay Latency  `json:"pacer_delay"`
	Recovery   Recovery `json:"recovery"`
	// ElectionCount is the increase of all shards' Raft terms, or nil if they are unknown.
	ElectionCount *uint64 `json:"elections,omitempty"`
}

func (r OverloadResult) String() string {
	text := fmt.Sprintf("%.0f ops/s offered to %d slots on %d connections; client's own delay max %.1f ms\n"+
		"goodput: %.0f ops/s\nhot slots: %s\n"+
		"from the send: answers p50 %.1f, p99 %.1f, max %.1f ms; refusals p50 %.1f, p99 %.1f, max %.1f ms\n"+
		"other slots: %s\nrecovery: %s",
		r.OfferedRate, r.Slots.Len(), r.ConnectionCount, r.PacerDelay.Max, r.Hot.OperationsPerSecond+r.Other.OperationsPerSecond, r.Hot,
		r.Answers.P50, r.Answers.P99, r.Answers.Max, r.Refusals.P50, r.Refusals.P99, r.Refusals.Max, r.Other, r.Recovery)
	if r.ElectionCount != nil {
		text += fmt.Sprintf("\nelections: %d", *r.ElectionCount)
	}
	return text
}

// Validate checks the settings against those of the run.
func (o *Overload) Validate(config *Config) error {
	switch {
	case config.Rate == 0:
		return errors.New("an overload needs the rate of an open loop for the other slots")
	case !(o.Rate >= minRate && o.Rate <= maxRate):
		return fmt.Errorf("overload rate is %v, expected %v to %.0f", o.Rate, minRate, maxRate)
	case o.ConnectionCount < 1 || o.ConnectionCount > maxConnectionCount:
		return fmt.Errorf("overload connection count is %d, expected 1 to %d", o.ConnectionCount, maxConnectionCount)
	case o.PoolTimeout <= 0 || o.Duration <= 0 || o.RecoveryDuration <= 0:
		return fmt.Errorf("overload pool timeout is %s, duration %s and recovery %s, expected all to be positive",
			o.PoolTimeout, o.Duration, o.RecoveryDuration)
	}
	return nil
}

// Name implements Scenario.
func (o *Overload) Name() string { return "overload" }

// Prepare implements Scenario. It opens the pool's connections.
func (o *Overload) Prepare(ctx context.Context, session *Session) error {
	if ids := slices.Collect(session.Config.Workload.Slots.All()); o.Slots.IsEmpty() {
		o.Slots = slot.NewSet(ids[:max(1, len(ids)/10)]...)
	}
	if o.slotShare = estimateSlotShare(session.Workload, o.Slots); o.slotShare < minSlotShare || o.slotShare > 1-minSlotShare {
		return fmt.Errorf("the slots %s get %.1f%% of the workload's operations, expected %v to %v%%",
			o.Slots, 100*o.slotShare, 100*minSlotShare, 100-100*minSlotShare)
	}
	config := session.newTrafficConfig()
	config.Slots, config.ConnectionCount, config.PipelineDepth, config.PoolTimeout = o.Slots, o.ConnectionCount, 1, o.PoolTimeout
	// The complement of the seed gives the pool its own sequence of operations.
	config.Rate, config.Seed = o.Rate/float64(session.Config.ClientCount), ^config.Seed
	o.result = OverloadResult{OfferedRate: config.Rate, Slots: o.Slots, ConnectionCount: o.ConnectionCount}
	o.recorder = traffic.NewRecorder()
	session.Logf("opening %d connections", o.ConnectionCount)
	engine, err := traffic.Connect(ctx, config, func(operation *workload.Operation, random *rand.Rand) bool {
		for !o.isStopped.Load() && session.Workload.NextOperation(operation, random) {
			if o.Slots.Contains(operation.Slot) {
				return true
			}
		}
		return false
	}, o.recorder)
	if err == nil {
		o.runPool = sync.OnceValue(engine.Run)
	}
	return err
}

func estimateSlotShare(source *workload.Workload, slots slot.Set) float64 {
	var operation workload.Operation
	random, matchCount := rand.New(rand.NewPCG(source.Config.Seed, 0)), 0
	for range shareSampleCount {
		if source.NextOperation(&operation, random) && slots.Contains(operation.Slot) {
			matchCount++
		}
	}
	return float64(matchCount) / shareSampleCount
}

// Run implements Scenario.
func (o *Overload) Run(ctx context.Context, session *Session) error {
	firstTermSum, hasFirstTerms := sumTerms(ctx, session)
	startedAt := time.Now()
	session.excludedSlots.Store(&o.Slots)
	session.engine.SetRateFactor(1 - o.slotShare)
	// Finish returns the error.
	go func() { _ = o.runPool() }()
	var overloadError, recoveryError error
	o.result.Other, _, overloadError = session.observeTraffic(ctx, session.Config.Rate, o.Duration)
	o.isStopped.Store(true)
	during, duration := o.recorder.Drain(), time.Since(startedAt)
	session.excludedSlots.Store(nil)
	session.engine.SetRateFactor(1)
	session.AddEvent(o.Name(), startedAt)
	_, o.result.Recovery, recoveryError = session.observeTraffic(ctx, session.Config.Rate, o.RecoveryDuration)
	_ = o.runPool()
	after := o.recorder.Drain()
	session.Recorder.RecordProblems(during.Problems)
	session.Recorder.RecordProblems(after.Problems)

	hot := newWindowHistograms(&during)
	hot.refusalCount, hot.timeoutCount = during.Pool.Refusals.Count(), during.Pool.TimeoutCount
	o.result.Hot, o.result.PacerDelay = hot.summarizeGoodput(duration), SummarizeLatency(during.PacerDelays)
	o.result.Answers = SummarizeLatency(during.Pool.Answers, after.Pool.Answers)
	o.result.Refusals = SummarizeLatency(during.Pool.Refusals, after.Pool.Refusals)
	if lastTermSum, hasLastTerms := sumTerms(ctx, session); hasFirstTerms && hasLastTerms {
		o.result.ElectionCount = new(lastTermSum - firstTermSum)
	}
	return errors.Join(overloadError, recoveryError)
}

// sumTerms adds the Raft terms of all shards.
func sumTerms(ctx context.Context, session *Session) (sum uint64, isKnown bool) {
	if session.Product != migrator.SlotKV {
		return 0, false
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	status, err := session.Client.GetStatus(ctx)
	if err != nil {
		return 0, false
	}
	for _, shard := range status.Shards {
		sum += shard.Term
	}
	return sum, true
}

// Finish implements Scenario. It closes the pool even if Run was not called.
func (o *Overload) Finish(context.Context, *Session) (fmt.Stringer, error) {
	o.isStopped.Store(true)
	return o.result, o.runPool()
}
