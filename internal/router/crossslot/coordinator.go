package crossslot

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/shardclient"
)

// contentionLifetime is the time for which a contended slot is preferred as a decider.
const contentionLifetime = 10 * time.Second

var (
	// errRetry ends an attempt that has had no effect, and that another may follow.
	errRetry      = errors.New("the attempt was aborted")
	errContention = outcome.NewRefusal(outcome.Timeout).WithDetailf(
		"no attempt of the transaction held all its locks in time; the command was not executed")
	errReplyIsLost = outcome.NewUnknown(outcome.NoAnswer).WithDetailf("the transaction may have taken effect, but its reply was lost")
)

// ExecuteFunc is shardclient.Client.Execute, except that an error reply becomes its error, and that it returns no Stream.
type ExecuteFunc func(ctx context.Context, request shardclient.Request) (shardclient.Result, error)

// Coordinator runs the transactions of a router. It is safe for concurrent use.
type Coordinator struct {
	// Execute runs the steps that end a part, which may follow the reply.
	Execute ExecuteFunc

	// contendedAt holds the Unix time in milliseconds at which each slot last had the status twophase.Contended.
	contendedAt [slot.Count]atomic.Int64
	admissions  admissionTable
	running     sync.WaitGroup

	requestCount, retryCount, mergedCount atomic.Int64
}

// Stats counts the transactions and commands across slots, their repeated attempts, and those that have committed in a group.
type Stats struct{ RequestCount, RetryCount, MergedCount int64 }

// GetStats returns the current counts.
func (c *Coordinator) GetStats() Stats {
	return Stats{c.requestCount.Load(), c.retryCount.Load(), c.mergedCount.Load()}
}

// WaitUntilIdle follows the last Run. It returns once each part has been ended, or left to its slot.
func (c *Coordinator) WaitUntilIdle() { c.running.Wait() }

// Request is a Plan with the settings of its connection.
type Request struct {
	*Plan
	// Template has the protocol, the principal, the connection and the deadline of each part.
	Template shardclient.Request
	// ExecutePart runs the steps with commands.
	ExecutePart ExecuteFunc
}

// Response is the result of a request that has not failed.
type Response struct {
	Reply []byte
	// publicationsByCommand is nil unless the commands have run.
	publicationsByCommand [][][][]byte
}

// ListPublications returns the PUBLISH and SPUBLISH commands of a commit, which the caller must execute in order.
func (r *Response) ListPublications() [][][]byte { return slices.Concat(r.publicationsByCommand...) }

// Run repeats attempts until one ends with a reply or an error, whose outcome.Kind is exact.
func (c *Coordinator) Run(ctx context.Context, request *Request) (Response, error) {
	c.requestCount.Add(1)
	t := &transaction{Request: request, coordinator: c, lifetime: ctx, priority: uint64(time.Now().UnixNano())}
	if !request.isWrite {
		return t.repeatAttempts(ctx, (*attempt).runRead)
	}
	t.isContended = map[*part]bool{}
	if request.isMergeable() {
		t.groupSizeLimit = maxGroupSize
	}
	a := c.admissions.enterQueues(t)
	defer a.leaveQueues()
	for {
		response, hasEnded, err := t.awaitAdmission(ctx, a)
		joined := a.group
		switch {
		case joined != nil:
		case hasEnded:
			return response, err
		default:
			joined = a.collectGroup()
			if joined == nil {
				return t.repeatAttempts(ctx, (*attempt).runWrite)
			}
			joined.runMembers()
		}
		a.releasePermits()
		response, hasEnded, err = joined.awaitResult(t)
		if hasEnded {
			return response, err
		}
	}
}

// transaction is what the attempts of a request, or of a group, share.
type transaction struct {
	*Request
	coordinator *Coordinator
	priority    uint64
	// isContended holds the parts whose tag other transactions were writing at the start.
	isContended map[*part]bool
	// lifetime is the context of the request. It is nil for a group.
	lifetime       context.Context
	groupSizeLimit int
	// needsReservation is set once something has expired between the parts of an attempt.
	needsReservation bool
}

func (t *transaction) canContinue() bool {
	return t.lifetime.Err() == nil && time.Now().Before(t.Template.Deadline)
}

func (t *transaction) newAttempt(isFirst bool) *attempt {
	return &attempt{transaction: t, isFirst: isFirst, running: map[*part]context.CancelFunc{}, arrivals: make(chan stepResult, len(t.parts))}
}

func (t *transaction) repeatAttempts(ctx context.Context, run func(*attempt, context.Context) (Response, error)) (Response, error) {
	for isFirst := true; ; isFirst = false {
		response, err := run(t.newAttempt(isFirst), ctx)
		if !errors.Is(err, errRetry) {
			return response, err
		}
		if ctx.Err() != nil || !time.Now().Before(t.Template.Deadline) {
			return Response{}, errContention
		}
		t.coordinator.retryCount.Add(1)
	}
}

// awaitAdmission ends the transaction early if one of its contended parts would fail, as for a listing that has been sold.
// Its results are void if it sets a.group.
func (t *transaction) awaitAdmission(ctx context.Context, a *admission) (response Response, hasEnded bool, err error) {
	waitContext, endWait := context.WithDeadline(ctx, t.Template.Deadline)
	defer endWait()
	var checker sync.WaitGroup
	a.endWait = endWait
	waitError := a.acquirePermits(waitContext, t.selectDecider(), func() {
		checker.Go(func() {
			for delay := firstCheckDelay; !hasEnded && clock.Sleep(waitContext, delay) == nil; delay *= checkDelayFactor {
				response, hasEnded, err = t.newAttempt(false).runChecks(waitContext)
			}
			endWait()
		})
	})
	endWait()
	checker.Wait()
	if !hasEnded && waitError != nil {
		return Response{}, true, errContention
	}
	return response, hasEnded, err
}

// selectDecider prefers a contended slot, because the decider holds no lock across a round trip. Among equals it takes the highest,
// because two transactions that each decide in a participant of the other cause a deadlock.
func (t *transaction) selectDecider() *part {
	sinceMillis := time.Now().Add(-contentionLifetime).UnixMilli()
	rankPart := func(candidate *part) int {
		switch {
		case candidate.isToken:
			return 2 * slot.Count
		case t.isContended[candidate], t.coordinator.contendedAt[candidate.slot].Load() > sinceMillis:
			return slot.Count + int(candidate.slot)
		default:
			return int(candidate.slot)
		}
	}
	return slices.MaxFunc(t.parts, func(a, b *part) int { return rankPart(a) - rankPart(b) })
}
