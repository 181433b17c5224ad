package server

import (
	"slices"
	"strings"
	"sync"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/refusal"
)

// A forwarded command waits for its commit. So the buffered commands behind it are forwarded with it, as one
// transaction for each slot. If that is not executed, or is rolled back, its commands run one at a time.
const (
	maxForwardedCommandCount = 256
	maxForwardedSlotCount    = 16
	// groupTimeoutDivisor gives the part of Config.ForwardingTimeout after which the leader rolls a group back.
	groupTimeoutDivisor = 8
)

// forwardedPipeline identifies a command by the offset of its end in the connection's input.
type forwardedPipeline struct {
	// replies are those of the commands that were forwarded before their turn.
	replies map[int64]storedReply
	memory  membudget.Reservation
	// groupedInputEnd is the last command that has been in a slotGroup.
	groupedInputEnd int64
	// arrivedInputEnd is the offset up to which input had arrived when a route.isWriteOnReplica was last forwarded.
	arrivedInputEnd int64
}

type storedReply struct {
	slot slot.ID
	leaderReply
}

// slotGroup holds consecutive commands of one slot, and the input offsets of their ends.
type slotGroup struct {
	commands  [][][]byte
	inputEnds []int64
	replies   []leaderReply
}

// forwardPipeline reports whether it has answered the current command, which refused holds.
func (c *client) forwardPipeline(refused pendingReply) bool {
	groups, state := c.groupBufferedCommands(refused), &c.forwardedPipeline
	var calls sync.WaitGroup
	var streamMutex sync.Mutex
	hasClientDisconnected := func() bool {
		streamMutex.Lock()
		defer streamMutex.Unlock()
		return c.replies.hasClientDisconnected()
	}
	for id, group := range groups {
		calls.Go(func() {
			group.replies = c.server.forwardCommands(id, group.commands, c.replies.protocol, hasClientDisconnected)
		})
	}
	calls.Wait()
	for id, group := range groups {
		for index, reply := range group.replies {
			if state.replies == nil {
				state.replies = map[int64]storedReply{}
			}
			state.replies[group.inputEnds[index]] = storedReply{id, reply}
			state.memory.Budget = &c.server.bufferBudget
			state.memory.Grow(len(reply.encoded) + len(reply.err.Detail))
		}
	}
	return c.writeStoredReply()
}

// groupBufferedCommands returns nil if no other command can be forwarded with the current one.
func (c *client) groupBufferedCommands(refused pendingReply) map[slot.ID]*slotGroup {
	state, queue, start := &c.forwardedPipeline, refused.forwardable.queue, c.input.ConsumedBytes
	if !refused.forwardable.isPlainCommand || start <= state.groupedInputEnd || c.tracking != nil ||
		!c.isGroupable(queue.Commands[0], queue.Args) {
		return nil
	}
	groups := map[slot.ID]*slotGroup{refused.route.slot: {commands: queue.ListArguments(), inputEnds: []int64{start}}}
	skippedSlots, commandCount := map[slot.ID]bool{}, 1
	for next, byteCount := range c.iterateBufferedCommands() {
		id, hasKeys, err := next.command.FindSlot(next.args)
		if commandCount += getForwardingWeight(next.command); err != nil || !hasKeys || !c.isGroupable(next.command, next.args) || commandCount > maxForwardedCommandCount {
			break
		}
		skippedSlots[id] = groups[id] == nil && (skippedSlots[id] || !c.mayForwardSlot(id))
		if groups[id] == nil && !skippedSlots[id] && len(groups) == maxForwardedSlotCount {
			break
		}
		if skippedSlots[id] {
			continue
		}
		if groups[id] == nil {
			groups[id] = &slotGroup{}
		}
		state.groupedInputEnd = start + int64(byteCount)
		groups[id].commands, groups[id].inputEnds = append(groups[id].commands, next.args), append(groups[id].inputEnds, state.groupedInputEnd)
	}
	if state.groupedInputEnd < start {
		return nil
	}
	return groups
}

// getForwardingWeight limits the scripts of a group, which share one Config.ForwardingTimeout.
func getForwardingWeight(cmd *command.Command) (commandCount int) {
	const maxForwardedScriptCount = 8
	if strings.HasPrefix(cmd.Name, "eval") || cmd.Name == "once" {
		return maxForwardedCommandCount / maxForwardedScriptCount
	}
	return 1
}

func (c *client) isGroupable(cmd *command.Command, args [][]byte) bool {
	return c.server.isForwardable(cmd) && !cmd.MayBlock(args) && !cmd.Has(command.Importer) && c.checkPermitted(cmd) == nil
}

// mayForwardSlot reports whether the commands of slot id may accompany a forwarded command of another slot.
func (c *client) mayForwardSlot(id slot.ID) bool {
	local := c.server.config.Shard()
	if c.replies.hasBarrier(route{slot: id, hasSlot: true}) {
		return false
	}
	if c.watches == nil {
		return local != nil && local.OwnsSlot(id) && !local.IsLeader()
	}
	return !c.replies.barriers.WasRedirected(id) && (local == nil || !local.OwnsSlot(id) || !local.IsLeader())
}

// forwardCommands returns one reply for each of commands, or nil if none has taken effect.
func (s *Server) forwardCommands(id slot.ID, commands [][][]byte, protocol int, isCancelled func() bool) (replies []leaderReply) {
	request := forwardedTransaction{Commands: commands, Protocol: protocol, IsPipeline: true}
	reply, err := s.callLeader(s.config.View.LocatePeer(id), maxForwardingHops, request, isCancelled)
	if err == nil && reply.err.Kind != outcome.Unknown && len(reply.encoded) == 0 {
		return nil
	}
	for _, element := range splitArrayReply(reply.encoded) {
		// Any error inside the array is the result of a script.
		replies = append(replies, forwardingResult{Reply: element, Kind: outcome.Failed}.decodeReply())
	}
	if len(replies) != len(commands) {
		return slices.Repeat([]leaderReply{{err: errForwardingFailed}}, len(commands))
	}
	return replies
}

// splitArrayReply returns the encoded elements of reply, up to the first invalid one.
func splitArrayReply(reply []byte) (elements [][]byte) {
	_, offset, err := resp.ParseToken(reply)
	for err == nil && offset < len(reply) {
		var byteCount int
		if _, byteCount, err = resp.ParseValue(reply[offset:]); err == nil {
			elements, offset = append(elements, reply[offset:offset+byteCount]), offset+byteCount
		}
	}
	return elements
}

// hasStoredReplies reports whether a command in the unparsed input has already been executed.
func (c *client) hasStoredReplies() bool {
	return c.forwardedPipeline.replies != nil && c.input.ConsumedBytes < c.forwardedPipeline.groupedInputEnd
}

// writeStoredReply reports whether forwardPipeline has obtained the reply of the current command.
func (c *client) writeStoredReply() bool {
	state := &c.forwardedPipeline
	stored, isStored := state.replies[c.input.ConsumedBytes]
	if !isStored {
		return false
	}
	target := route{slot: stored.slot, hasSlot: true, watches: c.watches, library: c.replies.library}
	c.replies.writeForwardedReply(&c.batch.output, target, stored.leaderReply)
	if delete(state.replies, c.input.ConsumedBytes); len(state.replies) == 0 {
		state.replies = nil
		state.memory.Release()
	}
	return true
}

// followsForwardedWrite reports whether the current command had arrived when a route.isWriteOnReplica was forwarded.
func (c *client) followsForwardedWrite() bool {
	return c.forwardedPipeline.arrivedInputEnd > 0 && c.input.ConsumedBytes <= c.forwardedPipeline.arrivedInputEnd
}

// shouldForwardWrite reports whether the rest of the input is short, or cmd and the buffered commands both read and write a key.
// A write before MULTI is redirected, because ioredis resends a transaction only if no write of its pipeline has succeeded.
// Forwarding the transaction instead would bypass a WATCH on the leader.
func (c *client) shouldForwardWrite(cmd *command.Command, args [][]byte) bool {
	keys := refusal.NewAccessedKeys()
	keys.AddKeys(cmd, args)
	for next := range c.iterateBufferedCommands() {
		if next.command.FullName == "multi" {
			return false
		} else if keys.ConflictsWith(next.command, next.args) {
			return true
		}
		keys.AddKeys(next.command, next.args)
	}
	remainingBytes := len(c.input.GetUnparsed())
	if !c.followsForwardedWrite() {
		remainingBytes += c.socket.CountUnreadBytes()
	}
	return remainingBytes <= maxInputBehindForwardedWrite
}
