package slot

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestForKeyMatchesRedisCluster(t *testing.T) {
	for key, expected := range map[string]ID{"123456789": 0x31C3, "foo": 12182, "{foo}:bar": 12182, "": 0} {
		require.Equal(t, expected, HashKey([]byte(key)), key)
	}
}

func TestHashTag(t *testing.T) {
	for key, expected := range map[string]string{"a{b}{c}": "b", "a{}{c}": "a{}{c}", "a{{b}}": "{b", "a{b": "a{b"} {
		require.Equal(t, expected, string(FindHashTag([]byte(key))))
	}
}

func TestParseSetNormalizesRanges(t *testing.T) {
	set, err := ParseSet("200, 0-63,64-99,16383")
	require.NoError(t, err)
	require.Equal(t, "0-99,200,16383", set.String())
	require.Equal(t, 102, set.Len())
}

func TestParseSetRejectsInvalidRanges(t *testing.T) {
	for text, expected := range map[string]string{
		"5-3": "greater than", "0-16384": "from 0 to 16383", "1-5,5": "overlaps", "x": "not an integer", "1,": "not an integer",
	} {
		_, err := ParseSet(text)
		require.ErrorContains(t, err, expected, text)
	}
}

func TestSetAlgebra(t *testing.T) {
	left, right := NewRangeSet(0, 100), NewRangeSet(90, 200)
	require.Equal(t, "0-200", left.Union(right).String())
	require.Equal(t, "90-100", left.Intersect(right).String())
	require.Equal(t, "0-89", left.Subtract(right).String())
	require.True(t, NewFullSet().ContainsAll(left))
	require.False(t, left.ContainsAll(right))
	require.False(t, left.Overlaps(NewSet(101)))
}
