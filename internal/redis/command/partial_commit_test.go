package command_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
)

func TestLargeInsertionKeepsTheElementsOfAPackedList(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	var elements []string
	for index := range 60 {
		elements = append(elements, strconv.Itoa(index))
	}
	fill(executor, "rpush", "list", elements)
	partCount, inserted := 0, strings.Repeat("x", 300<<10)
	executor.OnPartialCommit = func() error { partCount++; return nil }
	require.Equal(t, "61", executor.Do("linsert", "list", "before", "29", inserted))
	require.Positive(t, partCount)
	actual := fetchStrings(t, executor, "lrange", "list", "0", "-1")
	require.True(t, actual[29] == inserted)
	require.Equal(t, elements, slices.Delete(actual, 29, 30))
}
