package server

import (
	"cmp"
	"slices"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
)

const (
	defaultSlotStatsLimit = 16
	slotMetricsBytes      = 8 * (1 + len(slotMetricNames))
)

var slotMetricNames = [...]string{"key-count", "cpu-usec", "operations", "write-bytes"}

type slotMetrics struct {
	id     slot.ID
	values [len(slotMetricNames)]int64
}

type slotStatsQuery struct {
	slots slot.Range
	// orderIndex selects a metric, or is -1 for the order of slots.
	orderIndex  int
	isAscending bool
	limit       int64
}

func parseSlotStatsQuery(args [][]byte) (query slotStatsQuery, err error) {
	if command.IsKeyword(args[2], "slotsrange") && len(args) == 5 {
		slots, err := parseSlotRange(args[3], args[4])
		return slotStatsQuery{slots: slots, orderIndex: -1, limit: slot.Count}, err
	}
	if !command.IsKeyword(args[2], "orderby") {
		return query, command.ErrSyntax
	}
	query = slotStatsQuery{slots: slot.Range{Last: slot.Count - 1}, limit: defaultSlotStatsLimit}
	query.orderIndex = slices.IndexFunc(slotMetricNames[:], func(name string) bool { return command.IsKeyword(args[3], name) })
	if query.orderIndex < 0 {
		return query, command.Error("ERR Unrecognized sort metric for ORDERBY.")
	}
	for options := args[4:]; len(options) > 0; options = options[1:] {
		switch {
		case isAnyKeyword(options[0], "asc", "desc"):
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

func handleSlotStats(c *client, args [][]byte) error {
	query, err := parseSlotStatsQuery(args)
	if err != nil {
		return err
	}
	c.executeOperation(&operation{run: func(c *client) error {
		rows, err := c.batch.collectSlotMetrics(query.slots)
		if err != nil {
			return err
		}
		query.sortRows(rows)
		rows, output := rows[:min(int64(len(rows)), query.limit)], &c.batch.output
		output.WriteArrayHeader(len(rows))
		for _, row := range rows {
			output.WriteArrayHeader(2)
			output.WriteInt(int64(row.id))
			output.WriteMapHeader(len(row.values))
			for index, value := range row.values {
				output.WriteBulkString(slotMetricNames[index])
				output.WriteInt(value)
			}
		}
		return nil
	}})
	return nil
}

func (b *batch) collectSlotMetrics(slots slot.Range) (rows []slotMetrics, err error) {
	slotCount := int(slots.Last-slots.First) + 1
	if !b.meter.ChargeScratch(slotCount * slotMetricsBytes) {
		return nil, membudget.ErrExhausted
	}
	if err := b.context.RequireKnownOwnership(slot.NewRangeSet(slots.First, slots.Last)); err != nil {
		return nil, err
	}
	rows = make([]slotMetrics, 0, slotCount)
	var keyCount int64
	err = b.context.Host.VisitSlots(&b.context, slots.First, func(slot.ID) error {
		keyCount = b.context.CountKeys()
		return nil
	}, func(id slot.ID) (more bool) {
		if id <= slots.Last {
			load := b.operation.shard.GetSlotCounters(id)
			rows = append(rows, slotMetrics{id, [...]int64{
				keyCount, int64(load.CPUMicros), int64(load.Operations), int64(load.WriteBytes),
			}})
		}
		return id < slots.Last
	})
	return rows, err
}

// sortRows keeps rows with equal values in the order of their slots.
func (q slotStatsQuery) sortRows(rows []slotMetrics) {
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
