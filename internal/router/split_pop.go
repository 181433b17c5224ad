package router

import (
	"bytes"
	"context"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/server/clientconn"
	"github.com/slotkv/slotkv/internal/shardclient"
)

const (
	// maxCrossSlotPopArguments bounds the calls that one blocked client has.
	maxCrossSlotPopArguments = 256
	// attemptOverheadBytes estimates the goroutines and the call of an attempt. The first unchargedAttemptCount are part of the connection.
	attemptOverheadBytes  = 8 << 10
	unchargedAttemptCount = 16
	// attemptCopyCount covers the payload of an attempt, that of its EXISTS, and the output of a stream.
	attemptCopyCount = 3
)

// splitPop turns a pop whose keys span slots into one for each run of keys in a slot, in their order. Each also has the earlier keys of
// its slot, which may have received an element meanwhile. It returns any other command as it is.
func splitPop(cmd *command.Command, args [][]byte) (alternatives [][][]byte) {
	if _, _, err := cmd.FindSlot(args); err == nil || len(args) > maxCrossSlotPopArguments {
		return [][][]byte{args}
	}
	keys, keysBySlot := cmd.AppendKeys(nil, args), map[slot.ID][][]byte{}
	for _, runKeys := range splitIntoRuns(keys) {
		id := slot.HashKey(runKeys[0])
		keysBySlot[id] = append(keysBySlot[id], runKeys...)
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

func splitIntoRuns(keys [][]byte) (runs [][][]byte) {
	start := 0
	for index, key := range keys {
		if index+1 == len(keys) || slot.HashKey(keys[index+1]) != slot.HashKey(key) {
			runs, start = append(runs, keys[start:index+1]), index+1
		}
	}
	return runs
}

// estimateSplitBytes returns the memory of the alternatives of splitPop beyond the first, which the task's arguments cover.
func estimateSplitBytes(alternatives [][][]byte) int {
	byteCount := max(len(alternatives)-unchargedAttemptCount, 0) * attemptOverheadBytes
	for _, alternative := range alternatives[1:] {
		byteCount += attemptCopyCount * measureArguments(alternative)
	}
	return byteCount
}

// multiSlotPop is a blocking pop on several slots. The nodes only probe for it, because two of them could otherwise both pop.
type multiSlotPop struct {
	connection *connection
	watches    *watchSet
	wait       shardclient.Wait
	// attempts has an element for each of runs.
	attempts []shardclient.Request
	runs     []*popRun
	// wokenIndex is the run whose wakeup the pop holds, or len(runs).
	wokenIndex int
	// deadline is shared by all calls until another client takes an element first.
	deadline time.Time
}

// executeMultiSlotPop is executeBlocking for the several attempts of the pop args.
func (c *connection) executeMultiSlotPop(ctx context.Context, p *multiSlotPop, cmd *command.Command, args [][]byte, hasBlocked *bool) shardclient.Result {
	probeName := "blpop"
	if strings.HasPrefix(cmd.Name, "bz") {
		probeName = "bzpopmin"
	}
	for _, keys := range splitIntoRuns(cmd.AppendKeys(nil, args)) {
		p.runs = append(p.runs, c.router.popRuns.acquireRun(c.principal, probeName, keys))
	}
	defer c.router.popRuns.releaseRuns(p.runs)
	p.connection, p.wokenIndex = c, len(p.runs)
	defer p.passWakeup()
	if !*hasBlocked {
		p.deadline = c.router.limitPopDeadline(c.computeTaskDeadline(), p.wait)
		result := c.executeAttempt(ctx, p.watches, p.attempts[0], p.deadline)
		if result.IsBlocked {
			result = p.popBefore(ctx, len(p.runs))
		}
		if *hasBlocked = result.IsBlocked; !result.IsBlocked || hasEnded(p.wait) {
			return result
		}
	}
	for {
		failure := p.waitForElement(ctx)
		// After a pause of the process, the end of the wait can precede the poller's event.
		if ctx.Err() != nil || clientconn.HasPeerClosed(c.socket.Descriptor) {
			return shardclient.Result{IsBlocked: true}
		} else if failure.Err.Kind != 0 {
			return failure
		}
		p.wait.IsResumed = true
		p.renewDeadline()
		if p.wokenIndex == len(p.runs) || hasEnded(p.wait) {
			return p.popAtTimeout(ctx)
		} else if result := p.popRun(ctx, p.wokenIndex); !result.IsBlocked {
			return result
		}
	}
}

// popAtTimeout checks all runs, because wakeups pass from one waiter to the next and can lag far behind a push.
func (p *multiSlotPop) popAtTimeout(ctx context.Context) shardclient.Result {
	result := p.popBefore(ctx, len(p.runs))
	if bytes.HasPrefix(result.Payload, []byte("-"+command.ErrWrongType.Error())) {
		return shardclient.Result{IsBlocked: true} // A value of another type does not end a wait.
	}
	return result
}

func (p *multiSlotPop) renewDeadline() {
	p.deadline = p.connection.router.limitPopDeadline(time.Now().Add(p.connection.timeouts.getReplyTimeout()), p.wait)
}

// passWakeup gives an unused wakeup to the next waiter, for whom the node would hold the element back for a while.
func (p *multiSlotPop) passWakeup() {
	if p.wokenIndex < len(p.runs) {
		p.connection.router.takeFirstWaiter(p.runs[p.wokenIndex], shardclient.Result{})()
	}
}

// waitForElement returns at a wakeup, at the end of the wait, or with ctx.
func (p *multiSlotPop) waitForElement(ctx context.Context) (failure shardclient.Result) {
	if !p.wait.End.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, p.wait.End)
		defer cancel()
	}
	r := p.connection.router
	waiter := r.addPopWaiter(p.runs, p.wait)
	wakeup := popWakeup{index: len(p.runs)}
	select {
	case wakeup = <-waiter.woken:
	case <-ctx.Done():
		if r.removePopWaiter(waiter) {
			wakeup = <-waiter.woken
		}
	}
	if wakeup.failure.Err.Kind == 0 {
		p.wokenIndex = wakeup.index
	}
	return wakeup.failure
}

// popRun follows the news that the run at index has a key. It pops there only if all earlier runs are found empty after that, so a
// client that pushes to them in their order cannot invert their priority.
func (p *multiSlotPop) popRun(ctx context.Context, index int) shardclient.Result {
	if result := p.popBefore(ctx, index); !result.IsBlocked {
		return result
	}
	result := p.connection.executeAttempt(ctx, p.watches, p.attempts[index], p.deadline)
	if index == p.wokenIndex {
		p.wokenIndex = len(p.runs)
	}
	p.renewDeadline()
	return result
}

// popBefore checks the runs before endIndex concurrently, and pops from the first that has a key. A blocked result means that each was found
// empty. It does not wait for the checks after that run, so an outage of their shards has no effect.
func (p *multiSlotPop) popBefore(ctx context.Context, endIndex int) shardclient.Result {
	for index, check := range p.connection.router.requestChecks(p.runs[:endIndex]) {
		result := check.waitForResult(ctx, p.deadline)
		if result.Err.Kind != 0 || isErrorReply(result.Payload) {
			result.Payload = bytes.Clone(result.Payload)
			return result
		}
		if string(result.Payload) != ":0\r\n" {
			if result = p.popRun(ctx, index); !result.IsBlocked {
				return result
			}
		}
	}
	return shardclient.Result{IsBlocked: true}
}
