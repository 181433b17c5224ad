package bench

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/tools/bench/migrator"
	"github.com/slotkv/slotkv/internal/tools/bench/stockclient"
	"github.com/slotkv/slotkv/internal/tools/bench/traffic"
	"github.com/slotkv/slotkv/internal/tools/bench/workload"
)

const defaultMovingSlotCount = 200

// Session is one run. Its exported fields and methods serve scenarios.
type Session struct {
	Config   Config
	Client   *admin.Client
	Workload *workload.Workload
	Product  migrator.Product
	// Shards is the map at the start of the run.
	Shards   []*admin.Shard
	Recorder *traffic.Recorder

	report    Report
	collector collector
	// engine carries the measured traffic, which leaves out excludedSlots unless they are nil.
	engine        *traffic.Engine
	excludedSlots atomic.Pointer[slot.Set]
	// migratorMutex lets concurrent scenarios take turns.
	migratorMutex sync.Mutex
	migrator      *migrator.Migrator
}

// Run performs a whole run. An error means that there is no report; see also Report.Check.
func Run(ctx context.Context, client *admin.Client, config Config) (*Report, error) {
	session, err := NewSession(ctx, client, config)
	if err != nil {
		return nil, err
	}
	if err := session.Load(ctx); err != nil {
		return nil, err
	}
	if err := session.Measure(ctx); err != nil {
		return nil, err
	}
	return session.ReadBack(ctx)
}

// NewSession validates config against the cluster, and writes nothing.
func NewSession(ctx context.Context, client *admin.Client, config Config) (*Session, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	if err := config.takeClientShare(); err != nil {
		return nil, err
	}
	shards, err := client.DiscoverShards(ctx)
	if err != nil {
		return nil, err
	}
	// The given seeds may be among the nodes that fail during the run.
	client.AddSeeds(shards)
	s := &Session{Client: client, Shards: shards, Recorder: traffic.NewRecorder()}
	var version string
	if s.Product, version, err = identifyServer(ctx, client, shards[0].Primary); err != nil {
		return nil, err
	}
	if config.MovingSlots.IsEmpty() && (config.NeedsMigrations || config.Workload.BulkBytes > 0) {
		config.MovingSlots = chooseMovingSlots(shards, config.Workload)
	}
	if config.HotSlotCount > 0 {
		if config.Workload.HotSlots, err = chooseHotSlots(shards, config.HotSlotCount, config.HotShardCount); err != nil {
			return nil, err
		}
	}
	config.Workload.BulkSlots = config.MovingSlots
	if s.Workload, err = workload.New(config.Workload); err != nil {
		return nil, err
	}
	config.Workload = s.Workload.Config
	if config.ReusesData && !s.Workload.IsReusable() {
		return nil, fmt.Errorf("workload %s cannot reuse data, only workload %s can", config.Workload.Name, workload.FullSizeName)
	}
	if config.NeedsMigrations {
		s.migrator, err = migrator.New(ctx, migrator.Config{
			Client: client, Product: s.Product, Shards: shards, Slots: config.MovingSlots,
			Policy: config.OnDivergence, StartTimeout: scanTimeout,
		})
		if err != nil {
			return nil, err
		}
	}
	s.Config = config
	s.report = Report{
		Version: reportVersion, Server: strings.TrimSpace(string(s.Product) + " " + version),
		ShardCount: len(shards), ClientIndexes: []int{config.ClientIndex}, Config: config,
	}
	s.collector = collector{recorder: s.Recorder, report: &s.report}
	return s, nil
}

// chooseMovingSlots takes the first of the workload's slots on one shard, and leaves that shard at least half of its own.
func chooseMovingSlots(shards []*admin.Shard, config workload.Config) (moving slot.Set) {
	used := cmp.Or(config.Slots, workload.GetDefaults(config.Name).Slots)
	for _, shard := range shards {
		ids := slices.Collect(shard.Slots.Intersect(used).All())
		if count := min(len(ids), defaultMovingSlotCount, shard.Slots.Len()/2); count > 0 {
			return slot.NewSet(ids[:count]...)
		}
	}
	return moving
}

// Logf reports progress to the operator.
func (s *Session) Logf(format string, arguments ...any) {
	if s.Config.ReportProgress != nil {
		s.Config.ReportProgress(fmt.Sprintf(format, arguments...))
	}
}

// AddEvent marks the time from startedAt until now on the timeline.
func (s *Session) AddEvent(label string, startedAt time.Time, details ...string) {
	s.collector.addEvent(Event{
		Label: label, Detail: strings.Join(details, " "), StartUnixMillis: startedAt.UnixMilli(), EndUnixMillis: time.Now().UnixMilli(),
	})
}

// Migrate moves Config.MovingSlots to the other of two shards. It needs Config.NeedsMigrations.
// cancelAfter is migrator.NoCancel or the delay of a cancel.
func (s *Session) Migrate(ctx context.Context, cancelAfter time.Duration) (migrator.Result, error) {
	s.migratorMutex.Lock()
	defer s.migratorMutex.Unlock()
	defer s.AddEvent("migration", time.Now())
	result, err := s.migrator.Migrate(ctx, cancelAfter)
	if result.IsMoved && result.IsCancelAcknowledged {
		s.Recorder.RecordWrongAnswer("the server acknowledged a cancel and still moved the slots: " + result.Message)
	}
	return result, err
}

// ReadBack verifies every record and finishes the scenarios. It may be called again, for example after a restart.
func (s *Session) ReadBack(ctx context.Context) (*Report, error) {
	if !s.Config.SkipsReadBack {
		if err := s.verifyRecords(ctx); err != nil {
			return nil, err
		}
	}
	s.report.Scenarios = nil
	for _, scenario := range s.Config.Scenarios {
		result, err := scenario.Finish(ctx, s)
		s.report.addScenario(scenario.Name(), result, err)
	}
	s.report.AddProblems(s.Recorder.Drain().Problems)
	s.report.summarize()
	report := s.report
	return &report, nil
}

func (s *Session) verifyRecords(ctx context.Context) error {
	s.Logf("reading back %d records", s.Workload.CountRecords())
	scan, outcome, err := s.runScan(ctx, s.Workload.NewReadBackSource())
	if err != nil {
		return err
	}
	s.report.ReadBack = scan
	// Retries are expected here, because a fault may still be healing.
	s.report.AddProblems(traffic.Problems{
		WrongAnswerCount: outcome.Problems.WrongAnswerCount, WrongAnswers: outcome.Problems.WrongAnswers,
	})
	if failures := outcome.Problems.Failures; len(failures) > 0 {
		s.report.Errors = append(s.report.Errors, "the read-back is incomplete: "+failures[0])
	}
	return nil
}

func (s *Session) newTrafficConfig() traffic.Config {
	config := s.Config
	return traffic.Config{
		Client: s.Client, Routers: config.Routers, Slots: config.Workload.Slots, MovingSlots: config.MovingSlots, Seed: config.Workload.Seed,
		ConnectionCount: config.ConnectionCount, PipelineDepth: config.PipelineDepth, Rate: config.Rate,
		Timeout: config.Timeout, DurabilityCommand: config.DurabilityCommand, ReadsFromReplicas: config.ReadsFromReplicas,
	}
}

// Measure runs the traffic through the warm-up and both phases.
func (s *Session) Measure(ctx context.Context) error {
	if wait := time.Until(s.Config.StartAt); wait > 0 {
		s.Logf("waiting %s for the start time", wait.Round(time.Second))
		if err := clock.Sleep(ctx, wait); err != nil {
			return err
		}
	} else if !s.Config.StartAt.IsZero() {
		s.Logf("warning: the load ended %s after the start time", -wait.Round(time.Millisecond))
	}
	config := s.newTrafficConfig()
	if s.Config.StockClient != "" {
		clientContext, closeClient := context.WithCancel(ctx)
		defer closeClient()
		config.ExternalClient = stockclient.Connect(clientContext, s.Client, stockclient.Config{
			Routers: config.Routers, PoolSize: s.Config.StockPoolSize, ReadsFromReplicas: config.ReadsFromReplicas,
		})
	}
	if s.migrator != nil {
		config.ExtraAddresses = []string{s.migrator.Ends[0].Primary, s.migrator.Ends[1].Primary}
	}
	var isStopped atomic.Bool
	engine, err := traffic.Connect(ctx, config, func(operation *workload.Operation, random *rand.Rand) bool {
		for !isStopped.Load() && s.Workload.NextOperation(operation, random) {
			if excluded := s.excludedSlots.Load(); excluded == nil || !excluded.Contains(operation.Slot) {
				return true
			}
		}
		return false
	}, s.Recorder)
	if err != nil {
		return err
	}
	s.engine = engine
	group, ctx := errgroup.WithContext(ctx)
	stopTimeline := s.collector.startTimeline(s.Config.TimelineInterval)
	group.Go(engine.Run)
	group.Go(func() error {
		defer isStopped.Store(true)
		return s.runPhases(ctx)
	})
	err = group.Wait()
	// Operations that were in flight at the end count toward the last phase.
	stopTimeline()
	return err
}

func (s *Session) runPhases(ctx context.Context) error {
	if s.Config.Warmup > 0 {
		s.Logf("warming up for %s", s.Config.Warmup)
	}
	if err := clock.Sleep(ctx, s.Config.Warmup); err != nil {
		return err
	}
	if s.Config.Duration > 0 {
		s.Logf("measuring for %s", s.Config.Duration)
		if err := s.measurePhase(ctx, PhaseSteady, func() error { return clock.Sleep(ctx, s.Config.Duration) }); err != nil {
			return err
		}
	}
	if len(s.Config.Scenarios) == 0 {
		return nil
	}
	return s.measurePhase(ctx, PhaseEvent, func() error {
		scenarios, scenarioContext := errgroup.WithContext(ctx)
		if s.Config.RunsScenariosInOrder {
			scenarios.SetLimit(1)
		}
		for _, scenario := range s.Config.Scenarios {
			scenarios.Go(func() error {
				s.Logf("running scenario: %s", scenario.Name())
				return scenario.Run(scenarioContext, s)
			})
		}
		// A failed scenario still leaves data worth verifying.
		if err := scenarios.Wait(); err != nil {
			s.report.Errors = append(s.report.Errors, err.Error())
		}
		return context.Cause(ctx)
	})
}

// listUsedShards returns the shards that get traffic at the start or from Migrate.
func (s *Session) listUsedShards() []*admin.Shard {
	used := s.Config.Workload.Slots.Union(s.Config.Workload.HotSlots)
	return slices.DeleteFunc(slices.Clone(s.Shards), func(shard *admin.Shard) bool {
		return !shard.Slots.Overlaps(used) && (s.migrator == nil || !slices.Contains(s.migrator.Ends[:], shard))
	})
}

func (s *Session) measurePhase(ctx context.Context, name string, run func() error) error {
	shards := s.listUsedShards()
	before := sampleCPU(ctx, s.Client, shards, s.Config.Routers)
	phase, startedAt := s.collector.startPhase(name), time.Now()
	err := run()
	after := sampleCPU(ctx, s.Client, shards, s.Config.Routers)
	phase.Seconds = time.Since(startedAt).Seconds()
	phase.ServerCPUSeconds, phase.ClientCPUSeconds = after.subtractServerSeconds(before), after.client-before.client
	phase.RouterCPUSeconds = map[string]float64{}
	for _, address := range s.Config.Routers {
		phase.RouterCPUSeconds[address] += phase.ServerCPUSeconds[address]
		delete(phase.ServerCPUSeconds, address)
	}
	return err
}
