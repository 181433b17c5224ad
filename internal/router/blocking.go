package router

import (
	"bytes"
	"context"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/server/clientconn"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const (
	// maxCrossSlotPopArguments bounds the calls that one blocked client has.
	maxCrossSlotPopArguments = 256
	// attemptOverheadBytes estimates the goroutine and the call of an attempt. The first unchargedAttemptCount are part of the connection.
	attemptOverheadBytes  = 8 << 10
	unchargedAttemptCount = 16
	// attemptCopyCount covers the payload of an attempt, that of its EXISTS, and the output of a stream.
	attemptCopyCount = 3
)

func canBlock(cmd *command.Command, args [][]byte) bool {
	_, canBlock := cmd.FindBlockTimeout(args)
	return canBlock
}

// splitPop turns a pop whose keys span slots into one for each run of keys in a slot, in their order. Each also has the earlier keys of
// its slot, which may have received an element meanwhile. It returns any other command as it is.
func splitPop(cmd *command.Command, args [][]byte) (alternatives [][][]byte) {
	if _, _, err := cmd.FindSlot(args); err == nil || len(args) > maxCrossSlotPopArguments {
		return [][][]byte{args}
	}
	keys, keysBySlot := cmd.AppendKeys(nil, args), map[slot.ID][][]byte{}
	for index, key := range keys {
		id := slot.HashKey(key)
		keysBySlot[id] = append(keysBySlot[id], key)
		if index+1 < len(keys) && slot.HashKey(keys[index+1]) == id {
			continue
		}
		switch slotKeys := keysBySlot[id]; cmd.Name {
		case "blpop", "brpop", "bzpopmin", "bzpopmax":
			alternatives = append(alternatives, slices.Concat(args[:1], slotKeys, args[len(args)-1:]))
		case "blmpop", "bzmpop":
			keyCount := []byte(strconv.Itoa(len(slotKeys)))
			alternatives = append(alternatives, slices.Concat(args[:2], [][]byte{keyCount}, slotKeys, args[3+len(keys):]))
		default:
			return [][][]byte{args}
		}
	}
	return alternatives
}

// estimateSplitBytes returns the memory of the alternatives of splitPop beyond the first, which the task's arguments cover.
func estimateSplitBytes(alternatives [][][]byte) int {
	byteCount := max(len(alternatives)-unchargedAttemptCount, 0) * attemptOverheadBytes
	for _, alternative := range alternatives[1:] {
		byteCount += attemptCopyCount * measureArguments(alternative)
	}
	return byteCount
}

// listAttempts returns the requests of a blocking command, of which at most one may take effect.
func (c *connection) listAttempts(cmd *command.Command, alternatives [][][]byte) (attempts []shardclient.Request, _ error) {
	byteCount := 0
	for _, alternative := range alternatives {
		id, _, err := cmd.FindSlot(alternative)
		if err != nil {
			return nil, err
		}
		refusal := c.checkBarrier(id, isWrite(cmd))
		if refusal.Kind != 0 {
			return nil, refusal
		}
		byteCount += measureArguments(alternative)
		if !c.hasMemoryFor(byteCount) {
			c.barriers.Raise(id, outcome.Memory, c.work.now)
			return nil, membudget.ErrExhausted
		}
		attempt := c.newShardRequest(wire.ModePipeline, wire.AppendCommand(nil, alternative...))
		attempt.Slot, attempt.IsWrite = id, isWrite(cmd)
		attempts = append(attempts, attempt)
	}
	return attempts, nil
}

func (c *connection) startBlockingCommand(cmd *command.Command, args [][]byte) error {
	alternatives := splitPop(cmd, args)
	splitMemory := membudget.Reservation{Budget: &c.router.splitMemory}
	err := c.reserveMemory(&splitMemory, estimateSplitBytes(alternatives))
	if err != nil {
		return err
	}
	attempts, err := c.listAttempts(cmd, alternatives)
	if err != nil {
		splitMemory.Release()
		return err
	}
	timeout, _ := cmd.FindBlockTimeout(args)
	invalidation, watches := c.encodeBlockingInvalidation(cmd, args), c.watches
	isResumed := c.suspendedBlock != nil
	start := c.resumeBlock(attempts)
	wait := shardclient.Wait{Start: start.StartedAt, IsResumed: isResumed}
	if timeout > 0 {
		wait.End = start.timeoutStart.Add(timeout)
	}
	err = c.startTask(args, func(ctx context.Context, args [][]byte) taskResult {
		result := c.executeBlocking(ctx, watches, attempts, wait, &start.HasBlocked)
		isInterrupted := ctx.Err() != nil && (result.IsBlocked || result.Err.Kind == outcome.NotExecuted)
		return func() error {
			if isInterrupted && !c.isDraining && !c.isAborted {
				c.suspendBlock(args, attempts, start)
				return nil
			}
			return c.finishBlockingCommand(attempts, result, invalidation)
		}
	})
	c.work.task.isBlocking, c.work.task.splitMemory = true, splitMemory
	return err
}

func (c *connection) finishBlockingCommand(attempts []shardclient.Request, result shardclient.Result, invalidation []byte) error {
	switch {
	case result.IsDenied:
		c.handleDenial()
	case result.Err.Kind == outcome.Failed:
	case result.Err.Kind != 0:
		for _, attempt := range attempts {
			c.barriers.Raise(attempt.Slot, outcome.EarlierRefusal, c.work.now)
		}
	case result.IsBlocked:
		c.work.scratch.WriteNullArray()
		c.work.scratch.WriteRaw(invalidation)
		return c.queueScratchReply()
	default:
		e := &entry{Request: request{reply: result.Payload, stream: result.Stream, invalidation: invalidation, isWrite: attempts[0].IsWrite}}
		c.work.chargeReply(&e.Request)
		c.protectWriteResult(&e.Request)
		c.work.queue.PushAnswered(e)
		return nil
	}
	return result.Err
}

// executeBlocking runs the attempts in order, and waits if all would block. It then sets hasBlocked, with which it starts at the wait.
func (c *connection) executeBlocking(ctx context.Context, watches *watchSet, attempts []shardclient.Request,
	wait shardclient.Wait, hasBlocked *bool,
) shardclient.Result {
	r := c.router
	for startsWithWait := *hasBlocked; ; startsWithWait = false {
		if !startsWithWait {
			result := c.executeAttempts(ctx, watches, attempts, wait)
			if *hasBlocked && hasEnded(wait) && isWrongType(result) {
				return shardclient.Result{IsBlocked: true} // A value of another type does not end a wait.
			} else if !result.IsBlocked || hasEnded(wait) {
				return result
			}
			*hasBlocked = true
			if len(attempts) == 1 {
				attempts[0].Payload = append(attempts[0].Payload, result.Detail...)
			}
		}
		if len(attempts) == 1 {
			return r.waitOnNodes(ctx, attempts, wait)
		}
		result := r.waitOnNodes(ctx, attempts, wait)
		// After a pause of the process, the end of the wait can precede the poller's event.
		if ctx.Err() != nil || clientconn.HasPeerClosed(c.socket.Descriptor) {
			return shardclient.Result{IsBlocked: true}
		}
		if result.Err.Kind != 0 {
			return result
		}
	}
}

// executeAttempts returns a result that does not block, or else one that does. A later attempt runs only if all earlier ones were found
// empty after it was found filled, so a client that pushes to them in their order cannot invert their priority.
func (c *connection) executeAttempts(ctx context.Context, watches *watchSet, attempts []shardclient.Request,
	wait shardclient.Wait,
) shardclient.Result {
	deadline := c.computePopDeadline(wait)
	result := c.executeAttempt(ctx, watches, attempts[0], deadline)
	for result.IsBlocked && len(attempts) > 1 {
		firstFilled := len(attempts)
		for {
			index, failure := c.findFilledAttempt(ctx, attempts[:firstFilled], deadline)
			if failure != nil {
				return *failure
			} else if index < 0 {
				break
			}
			firstFilled = index
		}
		if firstFilled == len(attempts) {
			break
		}
		result = c.executeAttempt(ctx, watches, attempts[firstFilled], deadline)
		// If another client has taken the element, the pop continues like one that has waited.
		deadline = c.computePopDeadline(wait)
	}
	return result
}

// computePopDeadline returns the deadline that all calls of one pass over the attempts share.
func (c *connection) computePopDeadline(wait shardclient.Wait) time.Time {
	deadline := c.computeTaskDeadline()
	if limit := c.router.computeWaitDeadline(wait); !limit.IsZero() && limit.Before(deadline) {
		return limit
	}
	return deadline
}

// computeWaitDeadline returns the latest time of the reply to a blocking command, or zero if it has no timeout.
func (r *Router) computeWaitDeadline(wait shardclient.Wait) time.Time {
	if wait.End.IsZero() {
		return time.Time{}
	}
	return wait.End.Add(r.config.RequestTimeout)
}

func (c *connection) executeAttempt(ctx context.Context, watches *watchSet, attempt shardclient.Request, deadline time.Time) shardclient.Result {
	attempt.Deadline, attempt.Watches = deadline, watches.listRenewableWatches(attempt.Slot)
	result := c.router.executeBuffered(ctx, attempt)
	watches.renewTokens(attempt.Watches, result.WatchToken)
	return result
}

// findFilledAttempt checks all attempts concurrently, and returns the index of the first that has a key, or -1.
// It does not wait for the checks after that one, so an outage of their shards has no effect.
func (c *connection) findFilledAttempt(ctx context.Context, attempts []shardclient.Request, deadline time.Time) (_ int, failure *shardclient.Result) {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	checks := make([]chan shardclient.Result, len(attempts))
	for index, attempt := range attempts {
		checks[index] = make(chan shardclient.Result, 1)
		running.Go(func() { checks[index] <- c.countKeys(ctx, attempt, deadline) })
	}
	for index := range checks {
		if check := <-checks[index]; check.Err.Kind != 0 || isErrorReply(check.Payload) {
			return -1, &check
		} else if string(check.Payload) != ":0\r\n" {
			return index, nil
		}
	}
	return -1, nil
}

// countKeys runs EXISTS on the keys of attempt.
func (c *connection) countKeys(ctx context.Context, attempt shardclient.Request, deadline time.Time) shardclient.Result {
	args := decodeCommand(attempt.Payload)
	cmd, _ := command.Lookup(args) // The dispatch has found it.
	attempt.Payload = wire.AppendCommand(nil, cmd.AppendKeys([][]byte{[]byte("exists")}, args)...)
	attempt.IsWrite, attempt.Deadline = false, deadline
	return c.router.executeBuffered(ctx, attempt)
}

func isWrongType(result shardclient.Result) bool {
	return bytes.HasPrefix(result.Payload, []byte("-"+command.ErrWrongType.Error()))
}

func hasEnded(wait shardclient.Wait) bool { return !wait.End.IsZero() && !time.Now().Before(wait.End) }

// waitOnNodes returns the result of the wait that ends first. The node runs a single attempt at the push. Several are only probes,
// because two nodes could otherwise both pop.
func (r *Router) waitOnNodes(ctx context.Context, attempts []shardclient.Request, wait shardclient.Wait) shardclient.Result {
	var queuedCount atomic.Int64
	wait.OnQueued = func() {
		if queuedCount.Add(1) == int64(len(attempts)) {
			r.counters.blockedClients.Add(1)
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	results := make(chan shardclient.Result, len(attempts))
	waitForKeys := func(request shardclient.Request) {
		request.Mode, request.Wait, request.IsWrite = wire.ModeWait, &wait, request.IsWrite && len(attempts) == 1
		results <- r.executeWait(ctx, request)
		cancel()
	}
	var others sync.WaitGroup
	for _, attempt := range attempts[1:] {
		others.Go(func() { waitForKeys(attempt) })
	}
	waitForKeys(attempts[0])
	others.Wait()
	if queuedCount.Load() >= int64(len(attempts)) {
		r.counters.blockedClients.Add(-1)
	}
	return <-results
}

// executeWait repeats a wait that is longer than wire.MaxTimeout.
func (r *Router) executeWait(ctx context.Context, request shardclient.Request) shardclient.Result {
	request.Deadline = r.computeWaitDeadline(*request.Wait)
	for {
		result := r.executeBuffered(ctx, request)
		if ctx.Err() != nil && result.Err.Kind == outcome.NotExecuted {
			return shardclient.Result{IsBlocked: true}
		}
		if !result.IsBlocked || hasEnded(*request.Wait) {
			return result
		}
	}
}
