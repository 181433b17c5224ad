// Package crossslot is the router's end of transactions across slots. A Plan divides commands into parts and joins their
// replies, and a Coordinator runs the parts. docs/design/transactions.md describes the protocol.
package crossslot

import (
	"errors"
	"fmt"
	"slices"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/redis/twophase"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// ErrDataFlow refuses a command that would need the data of one slot in another.
const ErrDataFlow = command.Error("CROSSSLOT Keys in request don't hash to the same slot; give them one hash tag, " +
	"or use MULTI with one command or script for each slot")

// ErrTooManySlots refuses a request above twophase.MaxSlotCount.
var ErrTooManySlots = command.Errorf("ERR the request uses more than %d slots; divide it", twophase.MaxSlotCount)

// maxMergedCommandCount bounds twophase.Step.CommandIndexes.
const maxMergedCommandCount = 1024

// joinRule says how the replies of a divided command form its reply.
type joinRule uint8

const (
	// joinFirst takes the first reply, because all are equal.
	joinFirst joinRule = iota
	joinSum
	// joinElements orders the elements of arrays like the keys.
	joinElements
)

// divisibleCommands have only keys as arguments, each followed by Keys.Step - 1 values.
var divisibleCommands = map[string]joinRule{
	"mget": joinElements, "mset": joinFirst, "msetnx": joinFirst, "del": joinSum, "unlink": joinSum, "exists": joinSum, "touch": joinSum,
}

// IsDivisible reports whether cmd may have keys in several slots. Inside MULTI, MSETNX may not, because its parts depend on each other.
func IsDivisible(cmd *command.Command, isQueued bool) bool {
	_, isDivisible := divisibleCommands[cmd.FullName]
	return isDivisible && (!isQueued || cmd.FullName != "msetnx")
}

// part is the commands and watches of one slot.
type part struct {
	slot    slot.ID
	payload []byte
	// commandIndexes holds the index in Plan.commands of each command of payload.
	commandIndexes []int
	watches        []wire.Watch
	// tag is that of the first key of the part's first write, if isWrite.
	tag     keyspace.Tag
	isWrite bool
	// isToken marks the part that starts with the ONCE of the transaction. It runs last, because it stores the replies of all other parts.
	isToken bool
}

type plannedCommand struct {
	command *command.Command
	// parts has each part that runs a share of the command. keyParts has that of each key of a divided command.
	parts, keyParts []*part
}

// Plan is a transaction or a command, divided by slot.
type Plan struct {
	commands    []plannedCommand
	parts       []*part
	partsBySlot map[slot.ID]*part
	isWrite     bool
	// isCommand is set for a command outside MULTI.
	isCommand   bool
	fingerprint []byte
}

// PlanCommand divides a command for which IsDivisible is true.
func PlanCommand(cmd *command.Command, args [][]byte) (*Plan, error) {
	p := &Plan{partsBySlot: map[slot.ID]*part{}, isCommand: true}
	return p, p.addDividedCommand(cmd, args)
}

// PlanTransaction divides the commands between MULTI and EXEC. Each has passed command.Lookup, and is divisible or has one slot.
func PlanTransaction(commands [][][]byte, watches []wire.Watch) (*Plan, error) {
	p := &Plan{partsBySlot: map[slot.ID]*part{}}
	for _, watch := range watches {
		target, err := p.getPart(slot.HashKey(watch.Key))
		if err != nil {
			return nil, err
		}
		target.watches = append(target.watches, watch)
	}
	transaction := command.Transaction{Commands: func(yield func(*command.Command, [][]byte) bool) {
		for _, args := range commands {
			if cmd, _ := command.Lookup(args); !yield(cmd, args) {
				return
			}
		}
	}}
	keylessSlot := selectKeylessSlot(&transaction, watches)
	for cmd, args := range transaction.Commands {
		index := len(p.commands)
		err := p.addQueuedCommand(cmd, args, keylessSlot)
		if err == nil && cmd.IsTransactionToken(args) {
			p.fingerprint, err = transaction.ComputeFingerprint(args[1])
		}
		if errors.Is(err, ErrTooManySlots) {
			return nil, err
		} else if err != nil {
			return nil, command.NewAbortError(index, cmd, err)
		}
	}
	if p.fingerprint != nil {
		p.mergeIntoToken(p.commands[0].parts[0])
	}
	return p, nil
}

// mergeIntoToken saves the other part of the token's slot its prepare, unless the router must join one of its replies.
func (p *Plan) mergeIntoToken(token *part) {
	other := p.partsBySlot[token.slot]
	isDivided := func(index int) bool { return p.commands[index].keyParts != nil }
	if other == nil || len(other.commandIndexes) > maxMergedCommandCount || slices.ContainsFunc(other.commandIndexes, isDivided) {
		return
	}
	token.payload, token.watches = append(token.payload, other.payload...), other.watches
	token.commandIndexes = append(token.commandIndexes, other.commandIndexes...)
	for _, index := range other.commandIndexes {
		p.commands[index].parts[0] = token
	}
	p.parts = slices.DeleteFunc(p.parts, func(listed *part) bool { return listed == other })
}

// selectKeylessSlot returns a slot with a part, which the commands without keys join.
func selectKeylessSlot(transaction *command.Transaction, watches []wire.Watch) slot.ID {
	for cmd, args := range transaction.Commands {
		if keys := cmd.AppendKeys(nil, args); len(keys) > 0 && !cmd.IsTransactionToken(args) {
			return slot.HashKey(keys[0])
		}
	}
	if len(watches) > 0 {
		return slot.HashKey(watches[0].Key)
	}
	return 0
}

func (p *Plan) addQueuedCommand(cmd *command.Command, args [][]byte, keylessSlot slot.ID) error {
	id, hasKeys, err := cmd.FindSlot(args)
	if err != nil {
		return p.addDividedCommand(cmd, args)
	}
	var target *part
	switch {
	case !hasKeys:
		target, err = p.getPart(keylessSlot)
	case !cmd.IsTransactionToken(args):
		target, err = p.getPart(id)
	case len(p.commands) == 0:
		target = &part{slot: id, isToken: true}
		p.parts = append(p.parts, target)
	default:
		err = command.ErrOnceWithoutCommand
	}
	if err != nil {
		return err
	}
	p.appendShare(target, cmd, args)
	p.addCommand(plannedCommand{command: cmd, parts: []*part{target}})
	return nil
}

func (p *Plan) addDividedCommand(cmd *command.Command, args [][]byte) error {
	if (len(args)-1)%cmd.Keys.Step != 0 {
		return command.Errorf("ERR wrong number of arguments for '%s' command", cmd.FullName)
	}
	planned, argsByPart := plannedCommand{command: cmd}, map[*part][][]byte{}
	for keyArgs := range slices.Chunk(args[1:], cmd.Keys.Step) {
		target, err := p.getPart(slot.HashKey(keyArgs[0]))
		if err != nil {
			return err
		}
		if argsByPart[target] == nil {
			planned.parts, argsByPart[target] = append(planned.parts, target), [][]byte{args[0]}
		}
		planned.keyParts, argsByPart[target] = append(planned.keyParts, target), append(argsByPart[target], keyArgs...)
	}
	for _, target := range planned.parts {
		p.appendShare(target, cmd, argsByPart[target])
	}
	p.addCommand(planned)
	return nil
}

// appendShare adds a share of the next command of p to target.
func (p *Plan) appendShare(target *part, cmd *command.Command, args [][]byte) {
	if !target.isWrite && cmd.Has(command.Write) {
		if keys := cmd.AppendKeys(nil, args); len(keys) > 0 {
			target.tag, target.isWrite = keyspace.ComputeTag(keys[0]), true
		}
	}
	target.payload, target.commandIndexes = wire.AppendCommand(target.payload, args...), append(target.commandIndexes, len(p.commands))
}

func (p *Plan) addCommand(planned plannedCommand) {
	p.commands, p.isWrite = append(p.commands, planned), p.isWrite || planned.command.Has(command.Write)
}

func (p *Plan) getPart(id slot.ID) (*part, error) {
	if p.partsBySlot[id] == nil {
		if len(p.partsBySlot) == twophase.MaxSlotCount {
			return nil, ErrTooManySlots
		}
		p.partsBySlot[id] = &part{slot: id}
		p.parts = append(p.parts, p.partsBySlot[id])
	}
	return p.partsBySlot[id], nil
}

// ListSlots returns the slots of the plan.
func (p *Plan) ListSlots() (ids []slot.ID) {
	for _, listed := range p.parts {
		ids = append(ids, listed.slot)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// SetWatchTokens replaces the token of each watched key. It precedes Coordinator.Run.
func (p *Plan) SetWatchTokens(getToken func(key []byte) []byte) {
	for _, watched := range p.parts {
		for index := range watched.watches {
			watched.watches[index].Token = getToken(watched.watches[index].Key)
		}
	}
}

// IsWrite reports whether a command of the plan may write.
func (p *Plan) IsWrite() bool { return p.isWrite }

// HasScript reports whether a command of the plan is a script or a function.
func (p *Plan) HasScript() bool {
	return slices.ContainsFunc(p.commands, func(planned plannedCommand) bool { return planned.command.Group == "scripting" })
}

func (p *Plan) isMSetNX() bool { return p.isCommand && p.commands[0].command.FullName == "msetnx" }

// formatConflict returns the reply to a request with the status twophase.Conflict.
func (p *Plan) formatConflict(protocol int) []byte {
	output := resp.Writer{Protocol: protocol}
	if p.isMSetNX() {
		output.WriteInt(0)
	} else {
		output.WriteNullArray()
	}
	return output.Bytes()
}

// formatFailure returns the error of the request, whose command at commandIndex of failed has failed.
func (p *Plan) formatFailure(failed *part, commandIndex uint64, cause error) error {
	if p.isCommand || commandIndex >= uint64(len(failed.commandIndexes)) {
		return cause
	}
	index := failed.commandIndexes[commandIndex]
	return command.NewAbortError(index, p.commands[index].command, cause)
}

// joinReplies returns the reply of the request. replies holds an array for each part. Without that of the token, it returns the template.
func (p *Plan) joinReplies(replies map[*part][]byte) ([]byte, error) {
	readers := map[*part]*replyReader{}
	for replied, reply := range replies {
		readers[replied] = &replyReader{rest: reply}
		readers[replied].readHeader()
	}
	var output resp.Writer
	if !p.isCommand {
		output.WriteArrayHeader(len(p.commands))
	}
	for _, planned := range p.commands {
		if readers[planned.parts[0]] == nil {
			output.WriteNull()
		} else {
			planned.writeReply(&output, readers)
		}
	}
	for replied, reader := range readers {
		if reader.isMalformed || len(reader.rest) > 0 {
			return nil, fmt.Errorf("ERR the reply of slot %d does not match its commands", replied.slot)
		}
	}
	return output.Bytes(), nil
}

func (c *plannedCommand) writeReply(output *resp.Writer, readers map[*part]*replyReader) {
	rule, sum := joinFirst, int64(0)
	if c.keyParts != nil {
		rule = divisibleCommands[c.command.FullName]
	}
	for index, share := range c.parts {
		if rule != joinFirst {
			sum += readers[share].readHeader()
		} else if value := readers[share].readValue(); index == 0 {
			output.WriteRaw(value)
		}
	}
	switch rule {
	case joinSum:
		output.WriteInt(sum)
	case joinElements:
		output.WriteArrayHeader(len(c.keyParts))
		for _, share := range c.keyParts {
			output.WriteRaw(readers[share].readValue())
		}
	}
}

type replyReader struct {
	rest        []byte
	isMalformed bool
}

// readHeader returns an integer, or the length of an array.
func (r *replyReader) readHeader() int64 {
	token, length, err := resp.ParseToken(r.rest)
	r.rest, r.isMalformed = r.rest[length:], r.isMalformed || err != nil
	return token.Integer
}

func (r *replyReader) readValue() (encoded []byte) {
	length, err := resp.MeasureValue(r.rest)
	encoded, r.rest, r.isMalformed = r.rest[:length], r.rest[length:], r.isMalformed || err != nil
	return encoded
}
