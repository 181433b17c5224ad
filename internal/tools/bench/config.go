// Package bench runs a checked workload against any Redis Cluster and reports
// throughput, latency and correctness.
package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/tools/bench/stockclient"
	"github.com/slotkv/slotkv/internal/tools/bench/workload"
)

const (
	maxPipelineDepth    = 4096
	maxConnectionCount  = 20_000
	minRate, maxRate    = 0.1, 100e6
	minTimelineInterval = 10 * time.Millisecond
)

// Config describes one run: load, Warmup, a steady phase of Duration, an event
// phase that lasts until all Scenarios have run, and the read-back.
type Config struct {
	Workload workload.Config `json:"workload"`
	// ConnectionCount, PipelineDepth, Rate, Timeout, DurabilityCommand and ReadsFromReplicas are described by traffic.Config.
	ConnectionCount   int           `json:"connections"`
	PipelineDepth     int           `json:"pipeline"`
	Rate              float64       `json:"rate"`
	Timeout           time.Duration `json:"timeout_ns"`
	DurabilityCommand []string      `json:"durability_command,omitempty"`
	ReadsFromReplicas bool          `json:"reads_from_replicas,omitempty"`

	// Routers, if set, carry the load, the traffic and the read-back.
	Routers []string `json:"routers,omitempty"`
	// StockClient is stockclient.Name if that carries the measured traffic, and otherwise empty.
	StockClient string `json:"stock_client,omitempty"`
	// StockPoolSize is 0 for that client's default.
	StockPoolSize int `json:"stock_pool_size,omitempty"`

	// LoadRate, if positive, bounds the operations per second of the load and the read-back.
	LoadRate float64 `json:"load_rate,omitempty"`
	// ReusesData keeps the records of an earlier load with the same settings, and loads only those that it did not reach.
	ReusesData    bool `json:"reuses_data,omitempty"`
	SkipsReadBack bool `json:"skips_read_back,omitempty"`

	Warmup   time.Duration `json:"warmup_ns"`
	Duration time.Duration `json:"duration_ns"`
	// StartAt, if set, delays the warm-up, so that several machines start together.
	StartAt          time.Time     `json:"start_at,omitzero"`
	TimelineInterval time.Duration `json:"timeline_interval_ns"`

	// MovingSlots are reported separately, hold the bulk data, and are what Session.Migrate moves.
	MovingSlots slot.Set `json:"moving_slots,omitzero"`
	// NeedsMigrations prepares Session.Migrate, and chooses MovingSlots if they are empty.
	NeedsMigrations bool                 `json:"-"`
	OnDivergence    api.DivergencePolicy `json:"-"`
	// HotSlotCount slots on HotShardCount shards become Workload.HotSlots.
	HotSlotCount  int `json:"-"`
	HotShardCount int `json:"-"`
	// Scenarios run concurrently unless RunsScenariosInOrder is set.
	Scenarios            []Scenario `json:"-"`
	RunsScenariosInOrder bool       `json:"-"`

	// ClientCount processes divide the records and the rate. Each uses one of
	// SlotGroupCount slot ranges; 0 is 1, so that every client addresses every shard.
	ClientCount    int `json:"client_count"`
	ClientIndex    int `json:"-"`
	SlotGroupCount int `json:"slot_groups,omitempty"`

	// ToleratesFaults accepts failed operations and rolled-back migrations, but never a wrong answer.
	ToleratesFaults bool `json:"tolerates_faults"`
	// MaxWriteStall, if positive, fails a run with a slower write.
	MaxWriteStall time.Duration `json:"max_write_stall_ns,omitempty"`
	// ReportProgress, if set, receives one line for each step.
	ReportProgress func(message string) `json:"-"`
}

// NewConfig returns the defaults: the players in a closed loop.
func NewConfig() Config {
	return Config{
		Workload:    workload.Config{Name: "players", ZipfExponent: workload.DefaultZipfExponent, BulkValueBytes: 1024},
		ClientCount: 1, ConnectionCount: 64, PipelineDepth: 1, Timeout: 10 * time.Second,
		Warmup: time.Second, Duration: 10 * time.Second, TimelineInterval: time.Second,
	}
}

func (c *Config) validate() error {
	switch {
	case c.ConnectionCount < 1 || c.ConnectionCount > maxConnectionCount:
		return fmt.Errorf("connection count is %d, expected 1 to %d", c.ConnectionCount, maxConnectionCount)
	case c.PipelineDepth < 1 || c.PipelineDepth > maxPipelineDepth:
		return fmt.Errorf("pipeline depth is %d, expected 1 to %d", c.PipelineDepth, maxPipelineDepth)
	case c.Rate != 0 && !(c.Rate >= minRate && c.Rate <= maxRate):
		return fmt.Errorf("rate is %v, expected 0 for a closed loop or %v to %.0f", c.Rate, minRate, maxRate)
	case c.LoadRate != 0 && !(c.LoadRate >= minRate && c.LoadRate <= maxRate):
		return fmt.Errorf("load rate is %v, expected 0 for no limit or %v to %.0f", c.LoadRate, minRate, maxRate)
	case c.StockClient != "" && c.StockClient != stockclient.Name:
		return fmt.Errorf("client is %q, expected %s", c.StockClient, stockclient.Name)
	case c.StockClient != "" && (c.Rate == 0 || c.DurabilityCommand != nil):
		return fmt.Errorf("client %s needs a rate, and supports no durability command", c.StockClient)
	case len(c.Routers) > 0 && c.ReadsFromReplicas:
		return errors.New("replica reads need a node as the seed; a router chooses the replicas itself")
	case c.Timeout <= 0:
		return fmt.Errorf("timeout is %s, expected a positive duration", c.Timeout)
	case c.Warmup < 0 || c.Duration < 0:
		return fmt.Errorf("warm-up is %s and duration %s, expected neither to be negative", c.Warmup, c.Duration)
	case c.TimelineInterval < minTimelineInterval:
		return fmt.Errorf("timeline interval is %s, expected at least %s", c.TimelineInterval, minTimelineInterval)
	}
	return nil
}

// Scenario is an event that happens under the traffic, such as migrations or a routing storm.
type Scenario interface {
	// Name is the scenario's key in Report.Scenarios.
	Name() string
	// Prepare runs after the load and before any traffic.
	Prepare(ctx context.Context, session *Session) error
	// Run is the event. It starts after the steady phase.
	Run(ctx context.Context, session *Session) error
	// Finish runs after the traffic has stopped, even if Run failed. It verifies
	// the scenario's data, and returns a result that can be encoded as JSON.
	Finish(ctx context.Context, session *Session) (result fmt.Stringer, err error)
}
