package concurrent

import (
	"context"
	"iter"
	"slices"
	"sync"
)

// Task is one unit of work of RunOrdered.
type Task[Result any] func(context.Context) (Result, error)

// maxWaitingFactor bounds the started tasks whose results are not consumed, as a multiple of the limit.
const maxWaitingFactor = 5

// RunOrdered runs up to getLimit() tasks at once, and passes their results to consume in the order of
// tasks. The next task starts when any ends, so a slow one delays only the consumption. The first error
// cancels the others. Only the tasks run on other goroutines, and none outlives the call.
func RunOrdered[Result any](ctx context.Context, tasks iter.Seq[Task[Result]], getLimit func() int, consume func(Result) error) error {
	ctx, cancel := context.WithCancel(ctx)
	run := &orderedRun[Result]{consume: consume, finished: make(chan *startedTask[Result])}
	defer run.goroutines.Wait()
	defer cancel()
	for task := range tasks {
		run.startTask(ctx, task)
		for run.runningCount >= getLimit() || len(run.unconsumed) >= maxWaitingFactor*getLimit() {
			if err := run.awaitTask(ctx); err != nil {
				return err
			}
		}
	}
	for run.runningCount > 0 {
		if err := run.awaitTask(ctx); err != nil {
			return err
		}
	}
	return nil
}

type orderedRun[Result any] struct {
	consume      func(Result) error
	goroutines   sync.WaitGroup
	finished     chan *startedTask[Result]
	runningCount int
	unconsumed   []*startedTask[Result]
}

type startedTask[Result any] struct {
	result     Result
	err        error
	isFinished bool
}

func (r *orderedRun[Result]) startTask(ctx context.Context, task Task[Result]) {
	started := &startedTask[Result]{}
	r.unconsumed = append(r.unconsumed, started)
	r.runningCount++
	r.goroutines.Go(func() {
		started.result, started.err = task(ctx)
		select {
		case r.finished <- started:
		case <-ctx.Done():
		}
	})
}

// awaitTask waits until a task ends, and consumes the results that are then in order.
func (r *orderedRun[Result]) awaitTask(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case task := <-r.finished:
		if task.err != nil {
			return task.err
		}
		task.isFinished = true
		r.runningCount--
	}
	for len(r.unconsumed) > 0 && r.unconsumed[0].isFinished {
		if err := r.consume(r.unconsumed[0].result); err != nil {
			return err
		}
		r.unconsumed = slices.Delete(r.unconsumed, 0, 1) // Reslicing would keep the result in memory.
	}
	return nil
}
