package crossslot

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/redis/twophase"
)

// While a transaction waits for locks, it runs the parts that may end the wait without their effects, at growing intervals.
const (
	firstCheckDelay  = 25 * time.Millisecond
	checkDelayFactor = 4
)

// publicationArgumentCount covers the index of the queued command, the name, the channel and the message.
const publicationArgumentCount = 4

// attempt is one try of a request, under its own transaction ID.
type attempt struct {
	*transaction
	id      keyspace.TransactionID
	isFirst bool
	// atMillis is twophase.Step.AtMillis.
	atMillis int64

	// decider is nil for a read.
	decider    *part
	onlyChecks bool
	// results has those of the first round that have arrived, except for the checks that are done.
	results []stepResult
	// running has the function that cancels each part whose result is not in results yet.
	running  map[*part]context.CancelFunc
	arrivals chan stepResult
}

// runWrite prepares all parts but the decider at once, so it waits for two commits.
func (a *attempt) runWrite(ctx context.Context) (response Response, err error) {
	a.decider = a.selectDecider()
	a.id = keyspace.NewTransactionID(a.decider.slot)
	defer a.reserveTags(ctx)()
	prepare, decide := a.newStep(twophase.Prepare), a.newStep(twophase.Decide)
	prepare.AvoidsQueue = a.isFirst && !a.decider.isToken
	for _, target := range a.parts {
		if target != a.decider {
			a.startPart(ctx, target, prepare)
			decide.Participants = append(decide.Participants, target.slot)
		}
	}
	if !a.awaitFirstRound(ctx) {
		defer a.releaseParts(twophase.Abort)
		return a.explainFailure(ctx)
	}
	if cancelCheck := a.running[a.decider]; cancelCheck != nil {
		cancelCheck()
	}
	decide.PreparedAt, decide.Validity = math.MaxUint64, a.intersectValidities()
	for _, result := range a.results {
		decide.After, decide.PreparedAt = max(decide.After, result.timestamp), min(decide.PreparedAt, result.PreparedAt)
	}
	if !a.checkValidity(decide.Validity) {
		a.releaseParts(twophase.Abort)
		return Response{}, errRetry
	} else if a.decider.isOnlyToken() {
		decide.Validity = twophase.Validity{}
	}
	var template Response
	if a.decider.isToken {
		template, err = a.joinResults(a.results)
		if err != nil {
			a.releaseParts(twophase.Abort)
			return Response{}, err
		}
	}
	decision := a.executePart(ctx, a.decider, decide, template.Reply)
	if outcome.IsUnknown(decision.err) {
		return Response{}, decision.err // Only the decider slot can tell the parts their outcome.
	}
	if !decision.isDone() {
		a.checkValidity(decide.Validity.Intersect(decision.Validity))
		a.releaseParts(twophase.Abort)
		return a.convertFailure(&decision)
	}
	a.coordinator.running.Go(func() { a.commitParts(&decision) })
	response, err = a.joinResults(append(slices.Clip(a.results), decision))
	if err != nil {
		return Response{}, errReplyIsLost
	}
	return response, nil
}

// commitParts leaves the decision to its slot unless every part has confirmed the commit.
func (a *attempt) commitParts(decision *stepResult) {
	committedAt, isDone := a.endParts(twophase.Step{Kind: twophase.Commit, After: decision.timestamp}, time.Time{})
	if isDone {
		a.executeControlStep(decision, twophase.Step{Kind: twophase.Forget, After: committedAt}, time.Time{})
	}
}

// runRead succeeds if no part has changed between its read and its validation, because all reads precede all validations.
func (a *attempt) runRead(ctx context.Context) (Response, error) {
	a.id = keyspace.NewTransactionID(0)
	defer a.reserveTags(ctx)()
	kind := twophase.LockingRead
	if a.isFirst {
		kind = twophase.Read
	}
	for _, target := range a.parts {
		a.startPart(ctx, target, a.newStep(kind))
	}
	if !a.awaitFirstRound(ctx) {
		defer a.releaseParts(twophase.Validate)
		return a.explainFailure(ctx)
	}
	_, isValid := a.endParts(twophase.Step{Kind: twophase.Validate}, a.computeFinalDeadline())
	if !a.checkValidity(a.intersectValidities()) || !isValid {
		return Response{}, errRetry
	}
	return a.joinResults(a.results)
}

// intersectValidities takes a first round that is done. No lock prevents the expiry of a key.
func (a *attempt) intersectValidities() (common twophase.Validity) {
	for _, result := range a.results {
		common = common.Intersect(result.Validity)
	}
	return common
}

// runChecks ends the transaction only with a result of its commands. It leaves refusals to the attempts that follow.
func (a *attempt) runChecks(ctx context.Context) (_ Response, hasEnded bool, _ error) {
	a.id, a.onlyChecks = keyspace.NewTransactionID(0), true
	defer a.releaseParts(twophase.Abort)
	for _, target := range a.parts {
		if a.isContended[target] {
			a.startPart(ctx, target, a.newStep(twophase.Check))
		}
	}
	for len(a.running) > 0 && len(a.results) == 0 {
		a.recordArrival(<-a.arrivals)
	}
	if len(a.results) == 0 {
		return Response{}, false, nil
	}
	response, err := a.explainFailure(ctx)
	return response, err == nil || !errors.Is(err, errRetry) && outcome.Classify(err).Kind == outcome.Failed, err
}

// isChecked reports whether the first round sends only checks to target.
func (a *attempt) isChecked(target *part) bool { return a.onlyChecks || target == a.decider }

// startPart adds a step to the first round.
func (a *attempt) startPart(ctx context.Context, target *part, step twophase.Step) {
	ctx, a.running[target] = context.WithCancel(ctx)
	go func() { a.arrivals <- a.executePart(ctx, target, step, nil) }()
}

func (a *attempt) recordArrival(result stepResult) {
	a.running[result.part]()
	delete(a.running, result.part)
	if !a.isChecked(result.part) || !result.isDone() {
		a.results = append(a.results, result)
	}
	if result.hasStatus(twophase.Contended) {
		a.coordinator.contendedAt[result.part.slot].Store(time.Now().UnixMilli())
	}
}

// awaitFirstRound reports whether each part but the decider is done. A decider that would fail ends the wait for locks.
func (a *attempt) awaitFirstRound(ctx context.Context) (isDone bool) {
	checkDelay := firstCheckDelay
	checkTimer := time.NewTimer(checkDelay)
	defer checkTimer.Stop()
	for len(a.running) > 1 || len(a.running) == 1 && a.running[a.decider] == nil {
		select {
		case result := <-a.arrivals:
			a.recordArrival(result)
			if !result.isDone() {
				return false
			}
		case <-checkTimer.C:
			if a.decider != nil && a.running[a.decider] == nil {
				a.startPart(ctx, a.decider, a.newStep(twophase.Check))
			}
			checkDelay *= checkDelayFactor
			checkTimer.Reset(checkDelay)
		}
	}
	return true
}

// explainFailure follows a first round that is not done. A stored reply precedes a refusal or a conflict, and that an error, which may
// only be its consequence. So it waits for the token and the watches, and for no other part.
func (a *attempt) explainFailure(ctx context.Context) (Response, error) {
	failure := a.results[len(a.results)-1]
	isNeeded := func(target *part) bool {
		switch rankFailure(&failure) {
		case rankError:
			return target.isToken || len(target.watches) > 0
		case rankUnchecked:
			return target.isToken && outcome.IsNotExecuted(failure.err) && time.Now().Before(a.Template.Deadline)
		default:
			return rankFailure(&failure) == rankConflict && target.isToken
		}
	}
	for target, cancel := range a.running {
		if !isNeeded(target) {
			cancel()
		}
	}
	for _, target := range a.parts {
		if a.isChecked(target) && target != failure.part && isNeeded(target) {
			// A check that began earlier may have missed the commit that has caused the failure.
			for a.running[target] != nil {
				a.recordArrival(<-a.arrivals)
			}
			a.startPart(ctx, target, a.newStep(twophase.Check))
		}
	}
	for slices.ContainsFunc(a.parts, func(target *part) bool { return a.running[target] != nil && isNeeded(target) }) {
		a.recordArrival(<-a.arrivals)
	}
	reported := failure
	for _, result := range a.results {
		if !result.isDone() && isNeeded(result.part) && rankFailure(&result) > rankFailure(&reported) {
			reported = result
		}
	}
	// No part takes effect without a decision, so an unknown outcome allows a retry.
	if outcome.IsUnknown(reported.err) || rankFailure(&reported) == rankError && !a.confirmWatches() {
		return Response{}, errRetry
	}
	return a.convertFailure(&reported)
}

// confirmWatches ends the parts with watches that are done, and reports whether their keys are still as they found them.
func (a *attempt) confirmWatches() bool {
	step := twophase.Step{Kind: twophase.Validate}
	if a.isWrite {
		step.Kind = twophase.Abort
	}
	var calls sync.WaitGroup
	var hasChanged atomic.Bool
	for _, result := range a.results {
		if result.isDone() && len(result.part.watches) > 0 {
			calls.Go(func() {
				end := a.executeControlStep(&result, step, a.computeFinalDeadline())
				if !end.isDone() || end.Validity.Intersect(result.Validity).IsEmpty() {
					hasChanged.Store(true)
				}
			})
		}
	}
	calls.Wait()
	return !hasChanged.Load()
}

// The rank of a failure is higher if a transaction in one slot would find it earlier.
const (
	rankError = iota
	// rankUnchecked is a part that has not checked its watches.
	rankUnchecked
	rankConflict
	// rankToken is a stored reply, an error of ONCE, or a token that has not been checked.
	rankToken
)

func rankFailure(result *stepResult) int {
	switch {
	case result.hasStatus(twophase.Conflict):
		return rankConflict
	case result.hasFailedCommand() && !result.isTokenError:
		return rankError
	case result.part.isToken:
		return rankToken
	default:
		return rankUnchecked
	}
}

func (a *attempt) convertFailure(failure *stepResult) (Response, error) {
	switch {
	case failure.err != nil:
		return Response{}, failure.err
	case failure.Status == twophase.Conflict:
		return Response{Reply: a.formatConflict(a.Template.Protocol)}, nil
	case failure.Status == twophase.Replayed:
		return Response{Reply: failure.Reply}, nil
	default:
		return Response{}, errRetry
	}
}

// joinResults returns the response of parts that are all done.
func (a *attempt) joinResults(results []stepResult) (response Response, err error) {
	replies, publications := map[*part][]byte{}, make([][][][]byte, len(a.commands))
	for _, result := range results {
		replies[result.part] = result.Reply
		for rest := result.Publications; len(rest) > 0; {
			var args [][]byte
			args, rest = resp.PeekArguments(make([][]byte, 0, publicationArgumentCount), rest)
			if len(args) < publicationArgumentCount {
				return Response{}, errReplyIsLost
			}
			ownIndex, _ := binary.Uvarint(args[0])
			if ownIndex >= uint64(len(result.part.commandIndexes)) {
				return Response{}, errReplyIsLost
			}
			index := result.part.commandIndexes[ownIndex]
			publications[index] = append(publications[index], args[1:])
		}
	}
	response.publicationsByCommand = publications
	response.Reply, err = a.joinReplies(replies)
	return response, err
}
