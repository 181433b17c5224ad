//go:build extended

package consistency

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

// noReturn is the return time of a write that may take effect at any time after its call.
const noReturn = time.Duration(math.MaxInt64)

// rankedOperation has a known position in the serial order: 2n for the nth write, and 2n+1 for a read of it.
type rankedOperation struct {
	operation
	rank int
}

// checkRealTimeOrder reports each operation that returned before one of a lower rank was called.
func (v *violations) checkRealTimeOrder(operations []rankedOperation) {
	slices.SortFunc(operations, func(a, b rankedOperation) int { return cmp.Or(a.rank-b.rank, cmp.Compare(a.Call, b.Call)) })
	latest := rankedOperation{}
	for _, o := range operations {
		if o.Return < latest.Call {
			v.addf("real-time order: %v has rank %d, but returned before the call of %v with rank %d", o.operation, o.rank, latest.operation, latest.rank)
		}
		if o.Call > latest.Call {
			latest = o
		}
	}
}

// checkSequences covers durability, linearizability, atomicity, ONCE, WATCH and pipelines.
func checkSequences(h *history) (v violations) {
	for object, operations := range h.groupByObject(sequenceModel) {
		index := slices.IndexFunc(operations, func(o operation) bool { return o.Action == listAction && o.Outcome == okOutcome })
		if index < 0 {
			v.addf("no final listing of %s", object)
			continue
		}
		positions := map[string]int{}
		for i, value := range operations[index].Elements {
			if positions[value] != 0 {
				v.addf("applied twice: %s in %s", value, object)
			}
			positions[value] = i + 1
		}
		v.checkReplies(operations, positions)
		v.checkRealTimeOrder(v.rankOperations(operations, positions))
		for _, pipeline := range groupOperations(operations, func(o operation) string { return o.PipelineID }) {
			v.checkPipeline(pipeline, positions)
		}
	}
	return v
}

// checkReplies compares each reply with positions, which maps each value of the final listing to its index plus one.
func (v *violations) checkReplies(operations []operation, positions map[string]int) {
	values := slices.Sorted(maps.Keys(positions))
	for _, o := range operations {
		if o.WatchedCount != nil && positions[o.Value] != 0 && positions[o.Value] != *o.WatchedCount+1 {
			v.addf("WATCH missed a write: %v read length %d and has position %d", o, *o.WatchedCount, positions[o.Value])
		}
		switch {
		case o.Outcome != okOutcome || o.Action == listAction:
		case o.Action == membersAction:
			if !slices.Equal(slices.Sorted(slices.Values(o.Elements)), values) {
				v.addf("not atomic: the members of %s differ from the list", o.Key)
			}
		case len(o.Counts) == 0 || slices.Min(o.Counts) != slices.Max(o.Counts):
			v.addf("not atomic: the keys disagree in %v", o)
		case o.Action == appendAction && positions[o.Value] == 0, o.Counts[0] > len(positions):
			v.addf("lost write: %v is not in the final listing of %d values", o, len(positions))
		case o.Action == appendAction && positions[o.Value] != o.Counts[0]:
			v.addf("wrong reply: %v has position %d", o, positions[o.Value])
		}
	}
}

// rankOperations merges the attempts of each applied write, from the first that may have run to the first reply.
func (v *violations) rankOperations(operations []operation, positions map[string]int) (ranked []rankedOperation) {
	writes := map[string]operation{}
	for _, o := range operations {
		switch {
		case o.Action == appendAction && o.Outcome != rejectedOutcome:
			if o.Outcome != okOutcome {
				o.Return = noReturn
			}
			if other, isRetry := writes[o.Value]; isRetry {
				o.Call, o.Return = min(o.Call, other.Call), min(o.Return, other.Return)
			}
			writes[o.Value] = o
		case o.Outcome == okOutcome && o.Action == listAction:
			ranked = append(ranked, rankedOperation{o, 2*len(o.Elements) + 1})
		case o.Outcome == okOutcome && len(o.Counts) > 0:
			ranked = append(ranked, rankedOperation{o, 2*o.Counts[0] + 1})
		}
	}
	for value, position := range positions {
		if write, mayHaveRun := writes[value]; mayHaveRun {
			ranked = append(ranked, rankedOperation{write, 2 * position})
		} else {
			v.addf("applied although rejected, rolled back or never sent: %q in %s", value, operations[0].Object)
		}
	}
	return ranked
}

func (v *violations) checkPipeline(pipeline []operation, positions map[string]int) {
	lastRank, isRedirected := 0, false
	for _, o := range pipeline {
		rank := 2 * positions[o.Value]
		if o.Action == countAction && o.Outcome == okOutcome {
			rank = 2*o.Counts[0] + 1
		}
		if rank != 0 && (isRedirected || rank < lastRank) {
			v.addf("pipeline order: %v in %v", o, pipeline)
		}
		lastRank, isRedirected = max(lastRank, rank), isRedirected || strings.HasPrefix(o.Error, "MOVED")
	}
}
