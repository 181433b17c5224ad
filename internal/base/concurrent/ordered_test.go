package concurrent

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRunOrderedPassesASlowTaskAndKeepsTheOrder(t *testing.T) {
	lastHasRun := make(chan struct{})
	tasks := []Task[int]{
		func(context.Context) (int, error) { <-lastHasRun; return 0, nil },
		func(context.Context) (int, error) { return 1, nil },
		func(context.Context) (int, error) { close(lastHasRun); return 2, nil },
	}
	var results []int
	require.NoError(t, RunOrdered(t.Context(), slices.Values(tasks), func() int { return 2 }, func(result int) error {
		results = append(results, result)
		return nil
	}))
	require.Equal(t, []int{0, 1, 2}, results)
}

func TestRunOrderedCancelsEarlierTasksAtAFailure(t *testing.T) {
	expected, isCancelled := errors.New("failure"), false
	tasks := []Task[int]{
		func(ctx context.Context) (int, error) { <-ctx.Done(); isCancelled = true; return 0, nil },
		func(context.Context) (int, error) { return 0, expected },
	}
	require.Equal(t, expected, RunOrdered(t.Context(), slices.Values(tasks), func() int { return 2 }, func(int) error { return errors.New("a result was consumed") }))
	require.True(t, isCancelled)
}
