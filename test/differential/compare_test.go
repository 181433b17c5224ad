//go:build extended

package differential

import (
	"fmt"
	"slices"

	"github.com/slotkv/slotkv/internal/redis/resp"
)

// comparison reports whether two replies of the same kind, neither an error or
// null, are equivalent.
type comparison func(expected, actual resp.Value) bool

// compareUnordered ignores the order of groups of groupSize elements.
func compareUnordered(groupSize int) comparison {
	sortGroups := func(value resp.Value) (groups []string) {
		for group := range slices.Chunk(value.Elements, groupSize) {
			groups = append(groups, encodeCanonically(group))
		}
		slices.Sort(groups)
		return groups
	}
	return func(expected, actual resp.Value) bool { return slices.Equal(sortGroups(expected), sortGroups(actual)) }
}

func encodeCanonically(values []resp.Value) (encoded string) {
	for _, value := range values {
		encoded += fmt.Sprintf("%c%d %d %s(%s)", value.Kind, value.Integer, len(value.Bytes), value.Bytes, encodeCanonically(value.Elements))
	}
	return encoded
}

// compareShape ignores the values of scalars, for random or implementation-defined replies.
func compareShape(expected, actual resp.Value) bool {
	return expected.Kind == actual.Kind && slices.EqualFunc(expected.Elements, actual.Elements, compareShape)
}

// clockToleranceSeconds covers the delay between the two servers' executions of
// one command, which includes failovers.
const clockToleranceSeconds = 100

// compareTimes tolerates the difference of the servers' clocks in times that
// derive from a relative expiry, and none in the others.
func compareTimes(unitsPerSecond int64) comparison {
	var compare comparison
	compare = func(expected, actual resp.Value) bool {
		tolerance := clockToleranceSeconds * unitsPerSecond
		if seconds := expected.Integer / unitsPerSecond; expected.Integer < 0 || 4_000_000_000 <= seconds && seconds < 4_000_000_010 {
			tolerance = 0
		}
		difference := expected.Integer - actual.Integer
		return expected.Kind == actual.Kind && max(difference, -difference) <= tolerance &&
			slices.EqualFunc(expected.Elements, actual.Elements, compare)
	}
	return compare
}
