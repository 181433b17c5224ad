package clusterstate

import (
	"time"

	"github.com/slotkv/slotkv/internal/controller/rebalance"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

var defaultSettings = api.Settings{
	EventThreshold:     1.15,
	EventMinOperations: 1000,
	WindowMetric:       api.MetricBytes,
	MovesPerShard:      2,
	MovesPerMachine:    8,
	MaxMoveBytes:       4 << 30,
	RepairDelay:        5 * time.Minute,
	IsSpreadingLeaders: true,
}

// UpdateSettings replaces all settings.
type UpdateSettings api.Settings

func (c UpdateSettings) apply(s *State, _ time.Time) ([]uint64, error) {
	if _, err := rebalance.ParseWindow(c.Window); err != nil {
		return nil, Refusef("%v", err)
	}
	if err := c.WindowMetric.Validate(); err != nil {
		return nil, Refusef("window %v", err)
	}
	switch {
	case c.EventThreshold < rebalance.MinEventThreshold:
		return nil, Refusef("event threshold %g is below %g", c.EventThreshold, rebalance.MinEventThreshold)
	case c.MovesPerShard < 1 || c.MovesPerMachine < 1 || c.MaxMoveBytes < 1:
		return nil, Refusef("moves per shard (%d), moves per machine (%d) and move bytes (%d) must be positive", c.MovesPerShard, c.MovesPerMachine, c.MaxMoveBytes)
	case c.EventMinOperations < 0 || c.RepairDelay < 0:
		return nil, Refusef("event operations (%g) and repair delay (%s) must not be negative", c.EventMinOperations, c.RepairDelay)
	}
	s.Settings = api.Settings(c)
	return nil, nil
}
