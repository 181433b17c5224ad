package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/tools/bench/traffic"
	"github.com/slotkv/slotkv/internal/tools/bench/workload"
)

// The load and the read-back are not part of the measured traffic, so they use their own settings.
const (
	// scanConnectionCount is that of all clients to one shard.
	scanConnectionCount = 16
	scanPipelineDepth   = 64
	// largeScanPipelineDepth keeps about 10 MB of full-size players in flight for each shard.
	largeScanPipelineDepth = 2
	scanTimeout            = time.Minute
)

// Load puts every record into its initial state, or adopts reused data, and prepares the scenarios.
func (s *Session) Load(ctx context.Context) error {
	if err := loadScripts(ctx, s.Client, s.listUsedShards(), s.Workload.Scripts); err != nil {
		return err
	}
	load := s.loadRecords
	if s.Workload.IsReusable() {
		load = s.reuseOrLoadRecords
	}
	if err := load(ctx); err != nil {
		return err
	}
	for _, scenario := range s.Config.Scenarios {
		if err := scenario.Prepare(ctx, s); err != nil {
			return fmt.Errorf("prepare scenario %s: %w", scenario.Name(), err)
		}
	}
	return nil
}

func (s *Session) loadRecords(ctx context.Context) error {
	s.Logf("loading %d records", s.Workload.CountRecords())
	return s.initializeRecords(ctx, s.Workload.NewLoadSource())
}

func (s *Session) reuseOrLoadRecords(ctx context.Context) (err error) {
	if _, _, err := s.runLoadScan(ctx, s.Workload.NewManifestReadSource()); err != nil {
		return err
	}
	dataSeed, keptCount := s.Workload.FindEarlierLoad()
	if !s.Config.ReusesData {
		keptCount = 0
	}
	if keptCount > 0 {
		s.Config.Workload.DataSeed, s.report.Config.Workload.DataSeed = dataSeed, dataSeed
		if s.Workload, err = workload.New(s.Config.Workload); err != nil {
			return err
		}
	}
	playerCount := s.Workload.CountPlayers()
	s.report.IsDataReused = keptCount == playerCount
	s.Logf("reusing %d players, and loading %d", keptCount, playerCount-keptCount)
	if _, _, err := s.runLoadScan(ctx, s.Workload.NewManifestWriteSource(keptCount)); err != nil {
		return err
	}
	if err := s.initializeRecords(ctx, s.Workload.NewResumedLoadSource(keptCount)); err != nil {
		return err
	}
	_, _, err = s.runLoadScan(ctx, s.Workload.NewManifestWriteSource(playerCount))
	return err
}

func (s *Session) initializeRecords(ctx context.Context, source workload.Source) error {
	scan, outcome, err := s.runLoadScan(ctx, source)
	// The scan also counts the writes of the manifest.
	s.report.Load = Scan{RecordCount: int64(s.Workload.CountRecords()), Seconds: scan.Seconds}
	s.report.MovingBytes = outcome.PayloadBytes[traffic.MovingWrite] + outcome.PayloadBytes[traffic.MovingRead]
	s.report.LoadedBytes = s.report.MovingBytes + outcome.PayloadBytes[traffic.OtherWrite] + outcome.PayloadBytes[traffic.OtherRead]
	if err == nil {
		s.Logf("%s", s.report.describeLoad())
	}
	return err
}

// runLoadScan is runScan with an error for any wrong answer or failed operation.
func (s *Session) runLoadScan(ctx context.Context, source workload.Source) (Scan, traffic.Interval, error) {
	scan, outcome, err := s.runScan(ctx, source)
	if examples := slices.Concat(outcome.Problems.WrongAnswers, outcome.Problems.Failures); err == nil && len(examples) > 0 {
		err = fmt.Errorf("the load failed: %s", examples[0])
	}
	return scan, outcome, err
}

// runScan runs a finite source, and stops at the first failed operation.
func (s *Session) runScan(ctx context.Context, source workload.Source) (Scan, traffic.Interval, error) {
	config, recorder, startedAt := s.newTrafficConfig(), traffic.NewRecorder(), time.Now()
	config.ConnectionCount = min(config.ConnectionCount, max(1, scanConnectionCount/s.Config.countClientsPerShard()))
	config.PipelineDepth = scanPipelineDepth
	if s.Workload.HasLargeRecords {
		config.PipelineDepth = largeScanPipelineDepth
	}
	config.Rate, config.MaxRate, config.Timeout = 0, s.Config.LoadRate, max(config.Timeout, scanTimeout)
	engine, err := traffic.Connect(ctx, config, func(operation *workload.Operation, random *rand.Rand) bool {
		return !recorder.HasFailure() && source(operation, random)
	}, recorder)
	if err == nil {
		err = errors.Join(engine.Run(), context.Cause(ctx))
	}
	outcome := recorder.Drain()
	return Scan{RecordCount: outcome.CountOperations(), Seconds: time.Since(startedAt).Seconds()}, outcome, err
}
