package router

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/redis/outcome"
)

// task is a command that needs several calls, and so runs on a goroutine of its own. Its connection has nothing else in progress.
type task struct {
	// run is nil once the goroutine has started.
	run    func()
	cancel context.CancelFunc
	// isBlocking lets a stopping router cancel the task.
	isBlocking bool
	// waitsForPushes cancels the task once the connection delivers no more pushes.
	waitsForPushes bool
	inputBytes     int
	splitMemory    membudget.Reservation
	isDone         atomic.Bool
	finish         taskResult
}

// taskResult runs on the owner of the connection, and has the duties of a handler.
type taskResult func() error

func failTask(err error) taskResult { return func() error { return err } }

// startTask passes a copy of args to run, which may read the connection's protocol and principal, but must not change it.
func (c *connection) startTask(args [][]byte, run func(ctx context.Context, args [][]byte) taskResult) error {
	ctx, cancel := context.WithCancel(context.Background())
	t := &task{cancel: cancel, inputBytes: 2 * measureArguments(args)}
	c.work.task, args = t, cloneArguments(args)
	c.work.inputMemory.Grow(t.inputBytes)
	c.taskTimeout, c.taskDeadline = c.selectTaskTimeout(), time.Time{}
	if c.timeouts.declared.Duration > 0 {
		c.taskDeadline = c.work.now.Add(c.taskTimeout)
	}
	t.run = func() {
		defer cancel()
		t.finish = run(ctx, args)
		t.isDone.Store(true)
		c.socket.Wake()
	}
	return nil
}

// startBoundedTask is startTask for a command whose calls follow each other within one timeout.
func (c *connection) startBoundedTask(args [][]byte, run func(ctx context.Context, args [][]byte) taskResult) error {
	err := c.startTask(args, run)
	c.taskDeadline = c.work.now.Add(c.taskTimeout)
	return err
}

// launchTask follows the check for a disconnect. A task whose context has ended sends nothing.
func (c *connection) launchTask() {
	t := c.work.task
	if t == nil {
		return
	}
	// A client that has closed its connection would lose the element of a blocking pop.
	c.isDraining = c.isDraining || c.isInputClosed && t.isBlocking
	if (c.isDraining || c.isHandingOver) && t.isBlocking || c.isInputClosed && c.isTaskWrite || c.isDraining && t.waitsForPushes {
		t.cancel()
	}
	if t.run != nil {
		go t.run()
		t.run = nil
	}
}

func (c *connection) collectTask() {
	t := c.work.task
	if t == nil || !t.isDone.Load() {
		return
	}
	c.work.task = nil
	c.work.inputMemory.Grow(-t.inputBytes)
	t.splitMemory.Release()
	err := t.finish()
	if err != nil {
		c.rejectCommand(err)
		c.pipeline.isDelayed = c.pipeline.isDelayed || isTimeout(outcome.Classify(err))
	} else if t.isBlocking && c.timeouts.declared.CoversPipeline {
		c.pipeline.start = c.work.now // The client has asked for this wait.
	}
}
