//go:build extended

package differential

import (
	"bytes"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/resp"
)

// These patterns match an argument that tells which strings of the reply are scores. A script may wrap the command.
var (
	onlyScoresPattern  = regexp.MustCompile(`(?i)(^|')z(add|incrby|m?score)($|')`)
	secondScorePattern = regexp.MustCompile(`(?i)(^|')(withscores?|zpopm(in|ax)|b?zmpop)($|')`)
	thirdScorePattern  = regexp.MustCompile(`(?i)(^|')bzpopm(in|ax)($|')`)
)

// differsOnlyInSignOfZeroScores allows for startValkey's settings, with which a set of any size is a listpack and
// drops that sign. TestSortedSetsOfBothEncodingsMatchValkey compares it with the default settings.
func differsOnlyInSignOfZeroScores(args []string, expected, actual resp.Value) bool {
	hasArgument := func(pattern *regexp.Regexp) bool { return slices.ContainsFunc(args, pattern.MatchString) }
	isZero := func(value resp.Value) bool { return string(bytes.TrimPrefix(value.Bytes, []byte("-"))) == "0" }
	hasDifference := false
	var isEquivalent func(expected, actual resp.Value, index int) bool
	isEquivalent = func(expected, actual resp.Value, index int) bool {
		if expected.Kind != actual.Kind || expected.Integer != actual.Integer || len(expected.Elements) != len(actual.Elements) {
			return false
		}
		for index, element := range expected.Elements {
			if !isEquivalent(element, actual.Elements[index], index) {
				return false
			}
		}
		if bytes.Equal(expected.Bytes, actual.Bytes) {
			return true
		}
		hasDifference = true
		return isZero(expected) && isZero(actual) &&
			(hasArgument(onlyScoresPattern) || index%2 == 1 && hasArgument(secondScorePattern) || index == 2 && hasArgument(thirdScorePattern))
	}
	return isEquivalent(expected, actual, 0) && hasDifference
}

func TestSignOfZeroIsIgnoredOnlyInScores(t *testing.T) {
	newPair := func(first, second string) resp.Value {
		return resp.Value{Elements: []resp.Value{{Token: resp.Token{Bytes: []byte(first)}}, {Token: resp.Token{Bytes: []byte(second)}}}}
	}
	require.True(t, differsOnlyInSignOfZeroScores([]string{"zpopmin"}, newPair("0", "0"), newPair("0", "-0")))
	require.False(t, differsOnlyInSignOfZeroScores([]string{"zpopmin"}, newPair("0", "0"), newPair("-0", "0")))
	require.False(t, differsOnlyInSignOfZeroScores([]string{"zrange"}, newPair("0", "0"), newPair("0", "-0")))
}
