package server

import (
	"hash/maphash"
	"iter"
	"slices"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

// ioredis resends the redirected reads and writes of a pipeline to different nodes. So a follower forwards a pipeline
// that both reads and writes a key. Once it has redirected one of the two, it refuses the other.

// maxKeyHashCount bounds a keyHashSet, which no budget covers.
const maxKeyHashCount = 8192

var keyHashSeed = maphash.MakeSeed()

// keyHashSet holds the hashes of keys. When it is full, it contains every key.
type keyHashSet map[uint64]bool

// accessedKeys holds the keys of a sequence of commands.
type accessedKeys struct{ read, written keyHashSet }

func newAccessedKeys() *accessedKeys { return &accessedKeys{read: keyHashSet{}, written: keyHashSet{}} }

// selectSets returns the set for the keys of cmd, and the set with which they conflict.
func (k *accessedKeys) selectSets(cmd *command.Command) (own, conflicting keyHashSet) {
	if cmd.Has(command.ReadOnly) {
		return k.read, k.written
	}
	return k.written, k.read
}

func (k *accessedKeys) addKeys(cmd *command.Command, args [][]byte) {
	own, _ := k.selectSets(cmd)
	for _, key := range cmd.AppendKeys(nil, args) {
		if len(own) < maxKeyHashCount {
			own[maphash.Bytes(keyHashSeed, key)] = true
		}
	}
}

// conflictsWith reports whether cmd reads a written key, or writes a key that was read.
func (k *accessedKeys) conflictsWith(cmd *command.Command, args [][]byte) bool {
	_, conflicting := k.selectSets(cmd)
	return len(conflicting) > 0 && slices.ContainsFunc(cmd.AppendKeys(nil, args), func(key []byte) bool {
		return len(conflicting) == maxKeyHashCount || conflicting[maphash.Bytes(keyHashSeed, key)]
	})
}

// iterateBufferedCommands yields the valid commands behind the current one, each with the number of unparsed bytes up to its end.
func (c *client) iterateBufferedCommands() iter.Seq2[parsedCommand, int] {
	return func(yield func(parsedCommand, int) bool) {
		parser, input := resp.Parser{Limits: *c.inputLimits}, c.input.GetUnparsed()
		input = input[:min(len(input), maxLookaheadBytes)]
		for offset := 0; offset < len(input) && input[offset] == '*'; {
			args, consumed, err := parser.Parse(nil, input[offset:])
			if err != nil || len(args) == 0 {
				return
			}
			cmd, err := command.Lookup(args)
			if offset += consumed; err != nil || !yield(parsedCommand{cmd, args, consumed}, offset) {
				return
			}
		}
	}
}

// shouldForwardWrite reports whether the rest of the input is short, or cmd and the buffered commands both read and write a key.
// A write before MULTI is redirected, because ioredis resends a transaction only if no write of its pipeline has succeeded.
// Forwarding the transaction instead would bypass a WATCH on the leader.
func (c *client) shouldForwardWrite(cmd *command.Command, args [][]byte) bool {
	keys := newAccessedKeys()
	keys.addKeys(cmd, args)
	for next := range c.iterateBufferedCommands() {
		if next.command.FullName == "multi" {
			return false
		} else if keys.conflictsWith(next.command, next.args) {
			return true
		}
		keys.addKeys(next.command, next.args)
	}
	remainingBytes := len(c.input.GetUnparsed())
	if !c.followsForwardedWrite() {
		remainingBytes += c.socket.CountUnreadBytes()
	}
	return remainingBytes <= maxInputBehindForwardedWrite
}

// executeInOrder is executeCommand, except that it refuses a command that could overtake a redirected one on its key.
func (c *client) executeInOrder(cmd *command.Command, args [][]byte) {
	w := c.replies
	if c.writeStoredReply() {
		return
	}
	if w.redirectedKeys != nil && w.redirectedKeys.conflictsWith(cmd, args) && w.isBehindRedirectedWrite(cmd, args) {
		c.watches.abort()
		w.writeUnavailable(&c.batch.output, overtakingText)
		return
	}
	if c.executeCommand(cmd, args); w.redirectedKeys != nil && w.isBehindRedirectedWrite(cmd, args) {
		w.redirectedKeys.addKeys(cmd, args)
	}
}

func (w *replyWriter) isBehindRedirectedWrite(cmd *command.Command, args [][]byte) bool {
	id, hasKeys, _ := cmd.FindSlot(args)
	redirect := w.redirectedSlots[id]
	return hasKeys && redirect != nil && redirect.refusesReads
}
