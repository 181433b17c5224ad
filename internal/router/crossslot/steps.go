package crossslot

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/twophase"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// minFinalRoundTimeout lets the last round finish although slow parts have extended their own deadlines.
const minFinalRoundTimeout = 150 * time.Millisecond

// stepResult is the end of one step. Unless err is set, it has a twophase.Result.
type stepResult struct {
	twophase.Result
	part      *part
	timestamp hlc.Timestamp
	err       error
	// isTokenError marks an error of the ONCE of the transaction.
	isTokenError bool
}

func (r *stepResult) hasStatus(status twophase.Status) bool {
	return r.err == nil && r.Status == status
}

func (r *stepResult) isDone() bool { return r.hasStatus(twophase.Done) }

// hasFailedCommand reports an error that is the part's own, unlike a refusal.
func (r *stepResult) hasFailedCommand() bool { return outcome.Classify(r.err).Kind == outcome.Failed }

// mayHoldLock is also true for a refusal, which may be the router's own, after the part has run.
func (r *stepResult) mayHoldLock() bool { return r.isDone() || r.err != nil && !r.hasFailedCommand() }

func (a *attempt) decodeResult(target *part, result *shardclient.Result, err error) stepResult {
	decoded := stepResult{part: target, timestamp: result.Timestamp, err: err}
	commandIndex, indexBytes := binary.Uvarint(result.Detail)
	switch {
	case err == nil:
		decoded.Result, err = twophase.DecodeResult(result.Payload)
		if err != nil {
			decoded.err = errReplyIsLost
		}
	case decoded.hasFailedCommand() && indexBytes > 0:
		decoded.err, decoded.isTokenError = a.formatFailure(target, commandIndex, err), target.isToken && commandIndex == 0
	case result.Count > 0 && outcome.IsNotExecuted(err) && target == a.decider:
		decoded.err = errReplyIsLost // The stream of a result has failed.
	}
	return decoded
}

func (a *attempt) newStep(kind twophase.Kind) twophase.Step {
	return twophase.Step{Kind: kind, ID: a.id, Priority: a.priority, AtMillis: a.atMillis, IsCommand: a.isCommand, ConflictsOnZero: a.isMSetNX()}
}

// executePart sends the commands of target. replyTemplate is for a token.
func (a *attempt) executePart(ctx context.Context, target *part, step twophase.Step, replyTemplate []byte) stepResult {
	request := a.Template
	if target.isToken {
		step.Fingerprint, step.CommandIndexes = a.fingerprint, target.commandIndexes
	}
	request.Mode, request.Slot, request.Step, request.IsWrite = wire.ModeStep, target.slot, step.Encode(), step.Kind.IsWrite()
	// A node requires a sequence number for write commands, although a reservation discards their effects.
	request.IsWrite = request.IsWrite || step.Kind == twophase.Reserve && a.isWrite
	request.Payload = append(slices.Clip(target.payload), replyTemplate...)
	request.CommandCount, request.Watches = len(target.commandIndexes), target.watches
	if step.Kind == twophase.Decide {
		request.Deadline, request.OtherSlots = a.computeFinalDeadline(), step.Participants
	}
	result, err := a.ExecutePart(ctx, request)
	return a.decodeResult(target, &result, err)
}

func (a *attempt) computeFinalDeadline() time.Time {
	if earliest := time.Now().Add(minFinalRoundTimeout); earliest.After(a.Template.Deadline) {
		return earliest
	}
	return a.Template.Deadline
}

// executeControlStep follows the step of earlier, and outlasts the connection. The zero deadline is the default one.
func (a *attempt) executeControlStep(earlier *stepResult, step twophase.Step, deadline time.Time) stepResult {
	step.ID, step.PreparedAt = a.id, earlier.PreparedAt
	result, err := a.coordinator.Execute(context.Background(), shardclient.Request{
		Mode: wire.ModeStep, Slot: earlier.part.slot, Step: step.Encode(), Principal: a.Template.Principal, Deadline: deadline,
	})
	return a.decodeResult(earlier.part, &result, err)
}

// endParts sends step to all parts of a first round that is done, and returns their highest clock.
func (a *attempt) endParts(step twophase.Step, deadline time.Time) (latest hlc.Timestamp, isDone bool) {
	var calls sync.WaitGroup
	ends := make([]stepResult, len(a.results))
	for index := range a.results {
		calls.Go(func() { ends[index] = a.executeControlStep(&a.results[index], step, deadline) })
	}
	calls.Wait()
	isDone = true
	for _, end := range ends {
		latest, isDone = max(latest, end.timestamp), isDone && end.isDone()
	}
	return latest, isDone
}

// releaseParts cancels the running parts, and sends a step of kind to all that may hold a lock. It does not wait.
func (a *attempt) releaseParts(kind twophase.Kind) {
	releasePart := func(result stepResult) {
		if !a.isChecked(result.part) && result.mayHoldLock() {
			a.executeControlStep(&result, twophase.Step{Kind: kind}, time.Time{})
		}
	}
	for _, result := range a.results {
		a.coordinator.running.Go(func() { releasePart(result) })
	}
	for _, cancel := range a.running {
		cancel()
		a.coordinator.running.Go(func() { releasePart(<-a.arrivals) })
	}
}
