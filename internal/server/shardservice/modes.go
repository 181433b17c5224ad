package shardservice

import (
	"cmp"
	"errors"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// maxUnstoredResultBytes of read results may precede a write of their pipeline, which commits them with its own.
const maxUnstoredResultBytes = 4 << 10

const errMalformedPayload = command.Error("ERR Protocol error: the request's payload does not hold the announced commands")

func (x *execution) runRequest() {
	if !x.mayStartCommand() {
		return
	}
	decodedMemory := membudget.Reservation{Budget: x.call.stream.service.config.ClientMemory}
	if !x.call.reserveDecodedPayload(&decodedMemory) {
		x.setError(outcome.NewRefusal(outcome.Memory))
		return
	}
	defer decodedMemory.Release()
	x.reply.HasReads = x.call.request.ReportsReads
	var err error
	switch x.call.request.Mode {
	case wire.ModePipeline:
		x.runPipeline()
	case wire.ModeTransaction:
		err = x.runWatchedTransaction(&decodedMemory)
	case wire.ModeWatch:
		err = x.runWatch()
	case wire.ModeTrack:
		x.runListener()
	case wire.ModePoll:
		x.runPoll()
	case wire.ModeForward:
		x.runForward()
	case wire.ModeShard, wire.ModeSlotRange:
		err = x.runShardCommand()
	}
	if err != nil {
		x.addResult(shard.CommitFuture{}, err)
	}
}

// parseArguments sets x.args to the first command of payload. rest is nil if the following commands cannot be found.
func (x *execution) parseArguments(payload []byte) (rest []byte, err error) {
	parser := resp.Parser{Limits: x.call.stream.service.config.CommandLimits}
	args, consumed, err := parser.Parse(x.args[:0], payload)
	x.args = args
	if errors.Is(err, resp.ErrIncomplete) || err == nil && len(args) == 0 {
		err = errMalformedPayload
	}
	if err != nil {
		return nil, err
	}
	return payload[consumed:], nil
}

// prepareCommand is parseArguments that also checks the command, and makes it x.operation.
func (x *execution) prepareCommand(payload []byte) (cmd *command.Command, rest []byte, err error) {
	c := x.call
	rest, err = x.parseArguments(payload)
	if err == nil {
		cmd, err = command.Lookup(x.args)
	}
	if err == nil {
		err = c.stream.service.config.Host.CheckRole(c.user, c.role, cmd)
	}
	if err != nil {
		return nil, rest, err
	}
	id, hasKeys, err := cmd.FindSlot(x.args)
	switch {
	case err != nil:
		return nil, rest, err
	case hasKeys && id != c.request.Slot && !c.spansSlots:
		return nil, rest, command.ErrCrossSlot
	case cmd.Has(command.Write) && c.request.ID.Sequence == 0 && c.request.Mode != wire.ModeWait:
		return nil, rest, command.Errorf("ERR command '%s' may write, so its request needs a sequence number", cmd.FullName)
	}
	command.Precompile(cmd, x.args)
	x.operation = Operation{Slot: id, HasSlot: hasKeys, Flags: cmd.Flags, Command: cmd, Args: x.args}
	if hasKeys && cmd.Keys.First != 0 {
		x.operation.Key = x.args[cmd.Keys.First]
	} else if hasKeys {
		x.keys = cmd.AppendKeys(x.keys[:0], x.args)
		x.operation.Key = x.keys[0]
	} else if cmd.FullName == "cluster|countkeysinslot" || cmd.FullName == "cluster|getkeysinslot" {
		x.operation.Slot, x.operation.HasSlot = c.request.Slot, true
	} else if cmd.Has(command.PubSub) && c.request.Mode != wire.ModeShard && (c.request.Slot == wire.ClusterChannelSlot || cmd.Name == "shardnumsub") {
		x.operation.Slot, x.operation.HasSlot, x.operation.Key = c.request.Slot, true, keyspace.MessageLogKey
	}
	if cmd.Name == "publish" || cmd.Name == "spublish" {
		x.operation.Flags |= command.Write // It commits at least its result.
	}
	return cmd, rest, nil
}

func newModeError(cmd *command.Command) error {
	return command.Errorf("ERR command '%s' cannot run in this kind of routed request", cmd.FullName)
}

// runPipeline ends early where a connection would end its batch. The router sends the rest again.
func (x *execution) runPipeline() {
	payload := x.call.request.Payload
	for index := range min(x.call.request.CommandCount, wire.MaxPipelineCommands) {
		if index > len(x.attempt.ResultLengths) ||
			index > 0 && (payload == nil || x.reply.Status != wire.StatusOK || x.batch.IsTurnOver() || !x.mayStartCommand()) {
			return
		}
		if x.call.request.CommandCount > 1 {
			x.batch.PrepareCommands(payload, index, x.call.role)
		}
		if x.call.hasTransactions {
			if count, commands, hasHeader := wire.CutTransactionHeader(payload); hasHeader {
				payload = x.runPipelinedTransaction(commands, count)
				continue
			}
		}
		cmd, rest, err := x.prepareCommand(payload)
		payload = rest
		switch {
		case err != nil:
			x.addResult(shard.CommitFuture{}, err)
		case cmd.Handler == nil || cmd.Scope == command.ScopeShard:
			x.addResult(shard.CommitFuture{}, newModeError(cmd))
		case !cmd.Has(command.ReadOnly) && x.hasTooManyUnstoredBytes():
			return
		case cmd.Has(command.PubSub) && x.operation.HasSlot && x.operation.Flags&command.Write == 0:
			x.awaitSubscriptions()
			x.executeOperation(cmd, x.args, false)
		default:
			x.executeOperation(cmd, x.args, cmd.Has(command.ReadOnly))
		}
	}
}

func (x *execution) hasTooManyUnstoredBytes() bool {
	return x.resultBytes-x.attempt.GetStoredBytes() > maxUnstoredResultBytes
}

// runPipelinedTransaction takes the first commandCount commands of payload. rest is nil if the following ones cannot be found.
func (x *execution) runPipelinedTransaction(payload []byte, commandCount int) (rest []byte) {
	rest = payload
	for index := 0; index < commandCount && rest != nil; index++ {
		_, rest = resp.PeekArguments(nil, rest)
	}
	err := x.runTransaction(payload, commandCount, nil)
	if err != nil {
		x.addResult(shard.CommitFuture{}, err)
	}
	return rest
}

func (x *execution) runShardCommand() error {
	request, op := &x.call.request, &x.operation
	cmd, _, err := x.prepareCommand(request.Payload)
	if err != nil {
		return err
	}
	slots := slot.Range{First: request.Slot, Last: request.LastSlot}
	switch {
	case cmd.Handler == nil || op.HasSlot:
		return newModeError(cmd)
	case request.Mode == wire.ModeShard:
		// Only a flush of a range can be fenced.
		if cmd.Scope == command.ScopeShard && cmd.Has(command.Write) {
			return newModeError(cmd)
		} else if cmd.FullName == "wait" {
			op.Run = x.runFollowerCount
		} else if cmd.FullName == "echo" {
			op.Run = x.runOwnedSlots
		}
	case slots.First > slots.Last:
		return command.Errorf("ERR first slot %d is above last slot %d", slots.First, slots.Last)
	default:
		op.Slot, op.SlotRange = slots.First, &slots
	}
	x.executeOperation(cmd, x.args, false)
	if c := x.call; len(x.attempt.ResultLengths) > 0 {
		c.stream.service.config.Host.RecordAction(c.user, c.GetRemoteAddress(), cmd, x.args)
	}
	x.reply.LastSlot = slots.Last
	return nil
}

// runFollowerCount runs WAIT in wire.ModeShard, and answers at once. Its last argument is a log index, or 0 for that of the acknowledged
// writes. The reply has the number of followers that hold the entry, and the index. In other modes WAIT counts only a majority.
func (x *execution) runFollowerCount(context *command.Context) error {
	requestedIndex, err := command.ParseInt(x.args[2])
	if err != nil {
		return err
	}
	index := cmp.Or(uint64(requestedIndex), x.call.shard.GetAcknowledgedIndex())
	context.Reply.WriteArrayHeader(2)
	context.Reply.WriteInt(max(shard.CountQuorumFollowers(context), x.call.shard.CountFollowersAt(index)))
	context.Reply.WriteInt(int64(index))
	return nil
}

// runOwnedSlots runs ECHO in wire.ModeShard, and answers with the slots that the shard serves.
func (x *execution) runOwnedSlots(context *command.Context) error {
	text, err := x.call.shard.GetOwnedSlots().Subtract(x.call.shard.GetImportingSlots()).MarshalText()
	context.Reply.WriteBulk(text)
	return err
}
