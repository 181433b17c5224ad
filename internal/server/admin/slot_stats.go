package admin

import (
	"cmp"
	"slices"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/shard"
)

const (
	defaultSlotStatsLimit = 16
	slotMetricsBytes      = 8 * (1 + len(slotMetricNames))
)

const errInvalidSlot = command.Error("ERR Invalid or out of range slot")

var slotMetricNames = [...]string{"key-count", "cpu-usec", "operations", "write-bytes"}

type slotMetrics struct {
	id     slot.ID
	values [len(slotMetricNames)]int64
}

// SlotStatsQuery holds the arguments of CLUSTER SLOT-STATS.
type SlotStatsQuery struct {
	slots slot.Range
	// orderIndex selects a metric, or is -1 for the order of slots.
	orderIndex  int
	isAscending bool
	limit       int64
}

// ParseSlotStatsQuery takes the whole command.
func ParseSlotStatsQuery(args [][]byte) (query SlotStatsQuery, err error) {
	if command.IsKeyword(args[2], "slotsrange") && len(args) == 5 {
		slots, err := ParseSlotRange(args[3], args[4])
		return SlotStatsQuery{slots: slots, orderIndex: -1, limit: slot.Count}, err
	}
	if !command.IsKeyword(args[2], "orderby") {
		return query, command.ErrSyntax
	}
	query = SlotStatsQuery{slots: slot.Range{Last: slot.Count - 1}, limit: defaultSlotStatsLimit}
	query.orderIndex = slices.IndexFunc(slotMetricNames[:], func(name string) bool { return command.IsKeyword(args[3], name) })
	if query.orderIndex < 0 {
		return query, command.Error("ERR Unrecognized sort metric for ORDERBY.")
	}
	for options := args[4:]; len(options) > 0; options = options[1:] {
		switch {
		case command.IsKeyword(options[0], "asc"), command.IsKeyword(options[0], "desc"):
			query.isAscending = command.IsKeyword(options[0], "asc")
		case command.IsKeyword(options[0], "limit") && len(options) > 1:
			options = options[1:]
			if query.limit, err = command.ParseInt(options[0]); err != nil || query.limit < 1 || query.limit > slot.Count {
				return query, command.Error("ERR Limit has to lie in between 1 and 16384 (maximum number of slots).")
			}
		default:
			return query, command.ErrSyntax
		}
	}
	return query, nil
}

func collectSlotMetrics(c *command.Context, local *shard.Shard, slots slot.Range) (rows []slotMetrics, err error) {
	slotCount := int(slots.Last-slots.First) + 1
	if !c.Meter.ChargeScratch(slotCount * slotMetricsBytes) {
		return nil, membudget.ErrExhausted
	}
	if err := c.RequireKnownOwnership(slot.NewRangeSet(slots.First, slots.Last)); err != nil {
		return nil, err
	}
	rows = make([]slotMetrics, 0, slotCount)
	var keyCount int64
	err = c.Host.VisitSlots(c, slots.First, func(slot.ID) error {
		keyCount = c.CountKeys()
		return nil
	}, func(id slot.ID) (more bool) {
		if id <= slots.Last {
			load := local.GetSlotCounters(id)
			rows = append(rows, slotMetrics{id, [...]int64{
				keyCount, int64(load.CPUMicros), int64(load.Operations), int64(load.WriteBytes),
			}})
		}
		return id < slots.Last
	})
	return rows, err
}

// sortRows keeps rows with equal values in the order of their slots.
func (q SlotStatsQuery) sortRows(rows []slotMetrics) {
	if q.orderIndex < 0 {
		return
	}
	slices.SortStableFunc(rows, func(first, second slotMetrics) int {
		if q.isAscending {
			first, second = second, first
		}
		return cmp.Compare(second.values[q.orderIndex], first.values[q.orderIndex])
	})
}

// ParseSlotRange parses the first and the last slot of a range.
func ParseSlotRange(firstArgument, lastArgument []byte) (slotRange slot.Range, err error) {
	if slotRange.First, err = ParseSlot(firstArgument); err != nil {
		return slotRange, err
	}
	if slotRange.Last, err = ParseSlot(lastArgument); err == nil && slotRange.First > slotRange.Last {
		err = command.Errorf("ERR Start slot number %d is greater than end slot number %d", slotRange.First, slotRange.Last)
	}
	return slotRange, err
}

// WriteReply must run inside local.ExecuteOnShard.
func (q SlotStatsQuery) WriteReply(c *command.Context, local *shard.Shard) error {
	rows, err := collectSlotMetrics(c, local, q.slots)
	if err != nil {
		return err
	}
	q.sortRows(rows)
	rows = rows[:min(int64(len(rows)), q.limit)]
	c.Reply.WriteArrayHeader(len(rows))
	for _, row := range rows {
		c.Reply.WriteArrayHeader(2)
		c.Reply.WriteInt(int64(row.id))
		c.Reply.WriteMapHeader(len(row.values))
		for index, value := range row.values {
			c.Reply.WriteBulkString(slotMetricNames[index])
			c.Reply.WriteInt(value)
		}
	}
	return nil
}

// ParseSlot parses the number of a slot.
func ParseSlot(argument []byte) (slot.ID, error) {
	value, err := command.ParseInt(argument)
	if err != nil || value < 0 || value >= slot.Count {
		return 0, errInvalidSlot
	}
	return slot.ID(value), nil
}
