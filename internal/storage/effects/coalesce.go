package effects

import (
	"bytes"
	"cmp"
	"slices"
)

// Coalesce appends to dst the shortest effects that are equivalent to source:
// per slot, the range deletes and then the last write of each key that no
// later range delete covers, in key order. dst must not overlap source.
func Coalesce(dst, source Effects) Effects {
	type orderedOperation struct {
		Operation
		ordinal uint64
	}
	var operations []orderedOperation
	for operation := range source.IterateOperations() {
		operations = append(operations, orderedOperation{operation, uint64(len(operations))})
	}
	slices.SortFunc(operations, func(a, b orderedOperation) int {
		if a.Slot != b.Slot {
			return cmp.Compare(a.Slot, b.Slot)
		}
		if isRange := a.Kind == OperationDeleteRange; isRange != (b.Kind == OperationDeleteRange) {
			if isRange {
				return -1
			}
			return 1
		} else if isRange {
			return cmp.Compare(a.ordinal, b.ordinal)
		}
		return cmp.Or(bytes.Compare(a.Key, b.Key), cmp.Compare(b.ordinal, a.ordinal))
	})

	builder := Builder{Effects: dst}
	for len(operations) > 0 {
		id := operations[0].Slot
		var deleted TombstoneSet
		for len(operations) > 0 && operations[0].Slot == id && operations[0].Kind == OperationDeleteRange {
			deleted = deleted.Insert(operations[0].Key, operations[0].Value, operations[0].ordinal)
			operations = operations[1:]
		}
		for _, span := range deleted {
			builder.Append(Operation{Slot: id, Kind: OperationDeleteRange, Key: span.Lower, Value: span.Upper})
		}
		for len(operations) > 0 && operations[0].Slot == id {
			latest := operations[0]
			if !deleted.IsDeletedAfter(latest.Key, latest.ordinal) {
				builder.Append(latest.Operation)
			}
			for len(operations) > 0 && operations[0].Slot == id && bytes.Equal(operations[0].Key, latest.Key) {
				operations = operations[1:]
			}
		}
	}
	return builder.Effects
}
