// Package concurrent holds the patterns of goroutines and channels that several packages share.
package concurrent

import "golang.org/x/sync/errgroup"

// Map returns the result of call for each input, in order. At most limit calls run at once.
func Map[Input, Result any](inputs []Input, limit int, call func(Input) Result) []Result {
	results := make([]Result, len(inputs))
	var calls errgroup.Group
	calls.SetLimit(limit)
	for index, input := range inputs {
		calls.Go(func() error {
			results[index] = call(input)
			return nil
		})
	}
	_ = calls.Wait()
	return results
}

// Collect is Map for calls that may fail. An input whose call fails has no entry.
func Collect[Input comparable, Result any](inputs []Input, limit int, call func(Input) (Result, error)) map[Input]*Result {
	results := map[Input]*Result{}
	for index, result := range Map(inputs, limit, func(input Input) *Result {
		if result, err := call(input); err == nil {
			return &result
		}
		return nil
	}) {
		if result != nil {
			results[inputs[index]] = result
		}
	}
	return results
}

// Signal wakes the receiver of a channel with capacity 1, without blocking.
func Signal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
