package bench

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/tools/bench/workload"
)

// takeClientShare reduces the totals of a group to this client's records, slots and rate.
// Clients have disjoint keys, so each can check its own answers.
func (c *Config) takeClientShare() error {
	groupCount := cmp.Or(c.SlotGroupCount, 1)
	defaults := workload.GetDefaults(c.Workload.Name)
	ids := slices.Collect(cmp.Or(c.Workload.Slots, defaults.Slots).All())
	recordCount := c.Workload.GetRecordCount()
	switch {
	case c.ClientCount < 1 || c.ClientIndex < 0 || c.ClientIndex >= c.ClientCount:
		return fmt.Errorf("client index is %d, expected at least 0 and below the client count %d", c.ClientIndex, c.ClientCount)
	case groupCount < 1 || c.ClientCount%groupCount != 0:
		return fmt.Errorf("slot group count is %d, expected a divisor of the client count %d", groupCount, c.ClientCount)
	case c.ClientCount == 1:
		return nil
	}
	if group := c.ClientIndex % groupCount; len(ids) >= groupCount {
		c.Workload.Slots = slot.NewSet(ids[group*len(ids)/groupCount : (group+1)*len(ids)/groupCount]...)
	}
	countRecords := func(clientIndex int) int { return max(1, (recordCount+clientIndex)/c.ClientCount) }
	for earlierIndex := c.ClientIndex - groupCount; earlierIndex >= 0; earlierIndex -= groupCount {
		c.Workload.FirstPosition += countRecords(earlierIndex)
	}
	c.Workload.RecordCount = countRecords(c.ClientIndex)
	c.Workload.HotRecordsPerSlot = max(1, workload.DefaultHotRecordsPerSlot/c.ClientCount)
	c.Workload.BulkBytes /= int64(c.ClientCount)
	c.Workload.KeyPrefix += fmt.Sprintf("c%d:", c.ClientIndex)
	c.Workload.Seed += uint64(c.ClientIndex)
	c.Rate /= float64(c.ClientCount)
	c.LoadRate /= float64(c.ClientCount)
	return nil
}

// countClientsPerShard returns the number of clients that address each shard.
func (c *Config) countClientsPerShard() int { return c.ClientCount / cmp.Or(c.SlotGroupCount, 1) }
