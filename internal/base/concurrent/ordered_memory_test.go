package concurrent

import (
	"context"
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"
)

func TestRunOrderedReleasesConsumedResults(t *testing.T) {
	const taskCount = 20
	type result [64]byte
	tasks := func(yield func(Task[*result]) bool) {
		for index := 0; index < taskCount && yield(func(context.Context) (*result, error) { return new(result), nil }); {
			index++
		}
	}
	var consumed []weak.Pointer[result]
	require.NoError(t, RunOrdered(t.Context(), tasks, func() int { return taskCount + 1 }, func(r *result) error {
		if consumed = append(consumed, weak.Make(r)); len(consumed) < taskCount {
			return nil
		}
		runtime.GC()
		liveCount := 0
		for _, pointer := range consumed {
			if pointer.Value() != nil {
				liveCount++
			}
		}
		require.Less(t, liveCount, taskCount) // The goroutine of a task may still hold its result.
		return nil
	}))
}
