package shardservice

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/scheduler"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// maxPooledArgumentCount bounds the parsed arguments that an unused execution keeps.
const maxPooledArgumentCount = 64

// execution is the working memory of a call from its turn until its reply.
type execution struct {
	call      *call
	batch     Batch
	turn      *scheduler.Turn
	output    *resp.Writer
	operation Operation
	// attempt also holds the lengths of the results of a call without a sequence number.
	attempt     shard.Attempt
	resultBytes int
	// futures has the commit future of each result, and then those on which the reply's status depends.
	futures    []shard.CommitFuture
	lastFuture shard.CommitFuture
	reply      wire.Reply
	// isStartPending is set until the first run of a command.
	isStartPending bool
	// hasStarted is set once any command has run.
	hasStarted bool
	// startedAt is when the current command first ran. It runs again, at restartedAt, after a wait for another write.
	startedAt, restartedAt time.Time
	// readBytes is the size of reply.Reads.
	readBytes  int
	listener   *listener
	args, keys [][]byte
}

var errNotStarted = errors.New("the request has timed out or was cancelled while its command waited")

var executionPool = sync.Pool{New: func() any { return new(execution) }}

func (c *call) beginExecution(turn *scheduler.Turn, arrival time.Time) *execution {
	x := executionPool.Get().(*execution)
	x.batch = c.stream.service.config.Host.AcquireBatch(BatchConfig{
		Origin: c, Shard: c.shard, Turn: turn, Protocol: c.request.Protocol, Arrival: arrival, HasProgress: &c.hasProgress,
	})
	x.call, x.turn, x.output = c, turn, x.batch.GetOutput()
	x.attempt.Reset(c.getAttemptID())
	return x
}

func (x *execution) release() {
	x.batch.Release()
	if cap(x.args)+cap(x.keys) > maxPooledArgumentCount || x.call.request.PayloadBytes > 0 {
		x.args, x.keys = nil, nil
	}
	clear(x.futures)
	x.attempt.Reset(x.attempt.ID)
	*x = execution{attempt: x.attempt, futures: x.futures[:0], args: x.args[:0], keys: x.keys[:0]}
	executionPool.Put(x)
}

// runCommands reports whether the reply waits for a commit.
func (c *call) runCommands(turn *scheduler.Turn) (isWaiting bool) {
	service := c.stream.service
	service.requestCount.Add(1)
	c.credit.queueWait, c.credit.tagPercent = turn.GetWait(), turn.GetTagCreditPercent()
	x := c.beginExecution(turn, c.arrival)
	c.execution = x
	x.runRequest()
	service.startLimit.observeRun(x)
	c.hasProgress.Store(false) // The wait for the commit is no progress.
	x.batch.EndTurn()
	return c.answerAfterCommit(turn)
}

// answerAfterCommit follows the last operation of c.execution. Unless the reply waits, the caller wakes the stream.
func (c *call) answerAfterCommit(turn *scheduler.Turn) (isWaiting bool) {
	x, service := c.execution, c.stream.service
	if x.lastFuture.IsResolved() {
		c.answerCommands()
		return false
	}
	commit := x.lastFuture.GetCommit()
	service.commitGroups.Add(commit, c)
	turn.FlushLater(commit)
	return true
}

// mayStartCommand otherwise sets the reply's status.
func (x *execution) mayStartCommand() bool {
	switch c := x.call; {
	case c.isCancelled.Load():
		x.reply.Status = wire.StatusNotLeader
	case c.stream.service.startLimit.isLate(time.Since(c.arrival), c.request.Timeout):
		// The router sends the rest of a pipeline again, with the time that it has left.
		if len(x.futures) == 0 && c.shard.IsLeader() {
			x.setError(outcome.NewRefusal(outcome.Timeout))
		} else if len(x.futures) == 0 {
			x.reply.Status = wire.StatusNotLeader // It may have waited for a failed leader, whose successor can still serve it.
		}
	default:
		return true
	}
	return false
}

// CheckStart implements Origin. A command that has waited for a lock beyond its timeout would run in full, and then be fenced.
func (c *call) CheckStart() error {
	x := c.execution
	if x == nil {
		return nil
	}
	if !x.isStartPending {
		x.restartedAt = time.Now()
		return nil
	}
	if !x.mayStartCommand() {
		return errNotStarted
	}
	x.isStartPending, x.hasStarted, x.startedAt = false, true, time.Now()
	return nil
}

func (x *execution) setError(err outcome.Error) { x.reply.Status, x.reply.Err = wire.StatusError, err }

// executeOperation runs x.operation, which counts as cmd. It adds a result, or sets the reply's status.
func (x *execution) executeOperation(cmd *command.Command, args [][]byte, isReadOnly bool) {
	c, op := x.call, &x.operation
	if c.request.ID.Sequence != 0 {
		op.Attempt = &x.attempt
	}
	// A read on a follower must not overtake those of an ended leader term.
	if isReadOnly && op.HasSlot && x.lastFuture == (shard.CommitFuture{}) && c.mayRunOnFollower() {
		op.Barrier = &c.barrier
	}
	if x.reply.HasReads && op.HasSlot && op.OnExecuted == nil {
		x.reportReads()
	}
	x.addWatchRenewal()
	x.addScriptCopies()
	x.isStartPending = true
	result := x.executeWithinReplyWindow(op)
	if errors.Is(result.Err, ErrNeedsSlot) && !op.HasSlot {
		op.Slot, op.HasSlot, op.Key, op.Flags = c.request.Slot, true, keyspace.MessageLogKey, op.Flags|command.Write
		result = x.executeWithinReplyWindow(op)
	}
	if errors.Is(result.Err, errReplyWindowFull) {
		if len(x.attempt.ResultLengths) == 0 {
			x.setError(outcome.NewRefusal(outcome.Overloaded))
		}
		x.addFuture(result.CommitFuture)
		x.batch.RecordCommand(cmd, args, outcome.NewRefusal(outcome.Overloaded))
		return
	}
	if errors.Is(result.Err, errNotStarted) {
		x.addFuture(result.CommitFuture)
		x.batch.RecordCommand(cmd, args, outcome.NewRefusal(outcome.Timeout))
		return
	}
	blocked, isBlocked := errors.AsType[*command.BlockedError](result.Err)
	if isBlocked && op.Barrier != nil || errors.Is(result.Err, ErrCountsPending) {
		result.Status = shard.NotLeader
	}
	if result.Status != shard.Executed {
		x.batch.RecordCommand(cmd, args, x.setRefusal(result.Status))
		return
	}
	switch {
	case isBlocked:
		x.addFuture(result.CommitFuture)
		x.setBlocked(blocked)
		result.Err = nil
	case result.Err != nil && outcome.Classify(result.Err).IsRefusal():
		x.addFuture(result.CommitFuture)
		x.setError(outcome.Classify(result.Err))
	default:
		x.addResult(result.CommitFuture, result.Err)
	}
	x.batch.RecordCommand(cmd, args, result.Err)
}

// executeInternalOperation runs op, which is no command and has no result. After a failure it sets the reply's status.
func (x *execution) executeInternalOperation(op Operation) {
	op.IsInternal = true
	x.operation = op
	result := x.batch.Execute(&x.operation)
	if result.Status != shard.Executed {
		_ = x.setRefusal(result.Status) // Only the refusal of a command is counted.
		return
	}
	x.addFuture(result.CommitFuture)
	if result.Err != nil {
		x.setError(outcome.Classify(result.Err))
	}
}

func (x *execution) addFuture(future shard.CommitFuture) {
	x.futures = append(x.futures, future)
	if future != (shard.CommitFuture{}) {
		x.lastFuture = future
	}
}

// addResult ends the result at the end of the output, or makes err the result.
func (x *execution) addResult(future shard.CommitFuture, err error) {
	if err != nil {
		x.output.WriteError(err.Error())
	}
	x.addFuture(future)
	x.attempt.ResultLengths = append(x.attempt.ResultLengths, x.output.Len()-x.resultBytes)
	x.resultBytes = x.output.Len()
}

// setRefusal sets the reply's status for a command that the shard has not executed, and returns the cause.
func (x *execution) setRefusal(status shard.Status) outcome.Error {
	switch status {
	case shard.Overloaded:
		x.setError(outcome.NewRefusal(outcome.Overloaded))
		return x.reply.Err
	case shard.Throttled:
		x.setError(outcome.NewRefusal(outcome.Throttled))
		return x.reply.Err
	case shard.NotOwner:
		x.call.describeMove(&x.reply, &x.operation)
		return outcome.NewRefusal(outcome.Moved)
	case shard.Fenced:
		x.reply.Status = wire.StatusFenced
	case shard.Evicted:
		x.reply.Status = wire.StatusEvicted
	default:
		x.reply.Status = wire.StatusNotLeader
		return outcome.NewRefusal(outcome.NotLeader)
	}
	return outcome.NewRefusal(outcome.Fenced)
}

// setBlocked follows a command that would block. The router then waits with wire.ModeWait.
func (x *execution) setBlocked(blocked *command.BlockedError) {
	op := &x.operation
	x.reply.Status = wire.StatusBlocked
	if state := blocked.EncodeState(); state != nil {
		x.reply.Detail = wire.AppendCommand(nil, state...)
	}
	if len(x.reply.Detail) > wire.MaxBodyBytes/2 {
		x.reply.Detail = nil
		x.setError(outcome.NewFailure("ERR the blocking command has too many keys for a router"))
	} else if blocked.Prepare != nil {
		// The write has no result, and repeating it changes nothing. The command's next run meets any refusal again.
		op.Run, op.OnExecuted, x.attempt.OmitsResult = blocked.Prepare, nil, true
		x.addWatchRenewal()
		x.addScriptCopies()
		x.addFuture(x.batch.Execute(op).CommitFuture)
	}
}

// answerCommands follows the outcome of the last future. The caller wakes the stream.
func (c *call) answerCommands() {
	x := c.execution
	c.execution = nil
	x.dropUnconfirmedResults()
	x.batch.Resolve()
	if x.listener != nil && x.listener.tryStart(x.reply.Status) {
		x.release()
		return
	}
	lengths := x.attempt.ResultLengths
	x.reply.ResultCount, x.reply.ResultLengths = len(lengths), lengths[:max(len(lengths)-1, 0)]
	if x.output.HasStreams() || x.output.Len() > wire.MaxChunkBytes {
		c.getTransfer().hasStreams = x.output.HasStreams()
		go c.sendChunkedReply(&x.reply, func(emit func([]byte) error) error {
			defer x.release()
			return x.output.Drain(emit)
		})
		return
	}
	x.reply.Payload = x.output.Bytes()
	c.finish(&x.reply)
	x.release()
}

// dropUnconfirmedResults keeps the results before the first future that is not confirmed.
func (x *execution) dropUnconfirmedResults() {
	failedIndex := slices.IndexFunc(x.futures, func(future shard.CommitFuture) bool { return future.Wait() != shard.Confirmed })
	if failedIndex < 0 {
		return
	}
	x.reply = wire.Reply{Status: wire.StatusNotLeader}
	mayHaveExecuted := slices.ContainsFunc(x.futures[failedIndex:], func(future shard.CommitFuture) bool {
		return future != (shard.CommitFuture{}) && future.Wait() != shard.NotExecuted
	})
	if mayHaveExecuted && x.call.request.ID.Sequence != 0 {
		// The router's fence returns all results that count.
		failedIndex = 0
		x.setError(outcome.NewUnknown(outcome.LeadershipLost))
	}
	lengths := x.attempt.ResultLengths
	if failedIndex >= len(lengths) {
		return
	}
	keptBytes := 0
	for _, length := range lengths[:failedIndex] {
		keptBytes += length
	}
	// Only the last result can have streams.
	kept := slices.Clone(x.output.GetBufferedBytes()[:keptBytes])
	x.output.Reset()
	x.output.WriteRaw(kept)
	x.attempt.ResultLengths = lengths[:failedIndex]
}
