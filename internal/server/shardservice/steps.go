package shardservice

import (
	"encoding/binary"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/redis/twophase"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const errMalformedStep = command.Error("ERR Protocol error: the request does not match the kind of its step")

// runControlStep bypasses the scheduler and its refusals, because the queued requests of the tag may be waiting for it.
func (c *call) runControlStep() {
	defer c.stream.Flush()
	step := new(shard.Step)
	if step.Decode(c.request.Step) != nil || step.Kind.HasCommands() || !c.user.GetRole().Includes(auth.RoleReadOnly) {
		c.finishWithError(outcome.Classify(errMalformedStep))
		return
	}
	switch result := c.shard.ExecuteStep(c.request.Slot, step); {
	case result.Status == shard.NotOwner:
		var reply wire.Reply
		c.describeMove(&reply)
		c.finish(&reply)
	case result.Status != shard.Executed:
		c.finish(&wire.Reply{Status: wire.StatusNotLeader})
	case result.Err != nil:
		c.finishWithError(outcome.Classify(result.Err))
	default:
		c.finish(&wire.Reply{ResultCount: 1, Payload: step.Result.Encode()})
	}
}

// runPart runs a step that has commands or watches.
func (x *execution) runPart() error {
	request, step := &x.call.request, new(shard.Step)
	if step.Decode(request.Step) != nil || !step.Kind.HasCommands() || step.Kind.IsWrite() != (request.ID.Sequence != 0) && step.Kind != twophase.Reserve {
		return errMalformedStep
	}
	op, commands, err := x.prepareTransaction()
	if err != nil {
		return err
	}
	if !op.HasSlot {
		return errMalformedStep
	}
	op.Step, step.HasWrites = step, op.Flags&command.Write != 0
	if step.Kind.IsWrite() && !step.HasWrites {
		op.Flags |= command.Write | command.FreesSpace // Its record is small and temporary.
	}
	op.Run = func(context *command.Context) error {
		x.reply.Detail = nil
		return x.runCommandPart(context, step, commands)
	}
	x.operation = op
	x.executeOperation(findExecCommand(), [][]byte{[]byte("EXEC")}, false)
	return nil
}

// recordFailedCommand leaves the wording to the router, which knows the command's index in the whole transaction.
func (x *execution) recordFailedCommand(index int, cause error) error {
	x.reply.Detail = binary.AppendUvarint(nil, uint64(index))
	return cause
}

func (x *execution) runCommandPart(context *command.Context, step *shard.Step, commands []*command.Command) (err error) {
	transaction, reply := x.newTransaction(context, commands), context.Reply
	transaction.FormatAbort = x.recordFailedCommand
	if step.IsCommand {
		transaction.IsWatched = func([]byte) bool { return true }
	}
	transaction.FailsOnErrorReply = true
	if step.Fingerprint != nil {
		transaction.Whole, err = x.describeWholeTransaction(context, step)
		if err != nil {
			return err
		}
	}
	var publications []byte
	mark := reply.GetMark()
	err = context.RunPart(transaction, func(commandIndex int, args [][]byte) {
		previousBytes := len(publications)
		publications = wire.AppendCommand(publications, append([][]byte{binary.AppendUvarint(nil, uint64(commandIndex))}, args...)...)
		context.Txn.ChargeScratch(len(publications) - previousBytes)
	})
	switch {
	case err != nil:
		return err
	case transaction.IsReplayed:
		step.Result.Status = twophase.Replayed
	case transaction.HasConflict, context.LacksRequiredWatch, step.ConflictsOnZero && string(reply.GetBytesAfter(mark)) == "*1\r\n:0\r\n":
		step.Result.Status = twophase.Conflict
	case step.Kind == twophase.Reserve:
		reply.Truncate(mark) // The router needs only the time of the part.
	default:
		step.Result.PublicationBytes = uint32(len(publications))
		reply.WriteRaw(publications)
	}
	return nil
}

// describeWholeTransaction takes a step with a fingerprint. Its reply template follows the commands.
func (x *execution) describeWholeTransaction(context *command.Context, step *shard.Step) (*command.WholeTransaction, error) {
	template := x.call.request.Payload
	for range x.call.request.CommandCount {
		_, template = resp.PeekArguments(nil, template)
	}
	preparedKeys, err := shard.ListPreparedKeys(context)
	return &command.WholeTransaction{
		Fingerprint: step.Fingerprint, ReplyTemplate: template, CommandIndexes: step.CommandIndexes, PreparedKeys: preparedKeys,
	}, err
}
