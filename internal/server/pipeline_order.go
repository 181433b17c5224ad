package server

import (
	"hash/maphash"
	"slices"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

// ioredis resends the redirected reads and writes of a pipeline to different nodes. So a follower forwards the writes
// up to the last one whose key is read afterwards, and refuses a read of a key whose write it has had to redirect.

// maxWrittenKeyCount bounds a writtenKeys, which no budget covers.
const maxWrittenKeyCount = 8192

var writtenKeySeed = maphash.MakeSeed()

// writtenKeys holds the hashes of keys. When it is full, it contains every key.
type writtenKeys map[uint64]bool

func (k writtenKeys) addKeys(cmd *command.Command, args [][]byte) {
	for _, key := range cmd.AppendKeys(nil, args) {
		if len(k) < maxWrittenKeyCount {
			k[maphash.Bytes(writtenKeySeed, key)] = true
		}
	}
}

func (k writtenKeys) isReadBy(cmd *command.Command, args [][]byte) bool {
	return len(k) > 0 && cmd.Has(command.ReadOnly) && slices.ContainsFunc(cmd.AppendKeys(nil, args), func(key []byte) bool {
		return len(k) == maxWrittenKeyCount || k[maphash.Bytes(writtenKeySeed, key)]
	})
}

// shouldForwardWrite reports whether the rest of the input is short, or its buffered part reads a key of cmd or of a write in between.
func (c *client) shouldForwardWrite(cmd *command.Command, args [][]byte) bool {
	input := c.input.getUnparsed()
	if len(input)+c.socket.countUnreadBytes() <= maxInputBehindForwardedWrite {
		return true
	}
	parser, written := resp.Parser{Limits: *c.inputLimits}, writtenKeys{}
	for input = input[:min(len(input), maxLookaheadBytes)]; !written.isReadBy(cmd, args); {
		if cmd.Has(command.Write) {
			written.addKeys(cmd, args)
		}
		next, consumed, err := parser.Parse(nil, input)
		if err != nil || len(next) == 0 {
			return false
		}
		if cmd, err = command.Lookup(next); err != nil {
			return false
		}
		args, input = next, input[consumed:]
	}
	return true
}

// executeInOrder is executeCommand, except that it refuses a read that would overtake a redirected write of its key.
func (c *client) executeInOrder(cmd *command.Command, args [][]byte) {
	w := c.replies
	if w.redirectedKeys.isReadBy(cmd, args) && w.isBehindRedirectedWrite(cmd, args) {
		c.watches.abort()
		w.writeUnavailable(&c.batch.output, overtakingText)
		return
	}
	if c.executeCommand(cmd, args); w.redirectedKeys != nil && cmd.Has(command.Write) && w.isBehindRedirectedWrite(cmd, args) {
		w.redirectedKeys.addKeys(cmd, args)
	}
}

func (w *replyWriter) isBehindRedirectedWrite(cmd *command.Command, args [][]byte) bool {
	id, hasKeys, _ := cmd.FindSlot(args)
	redirect := w.redirectedSlots[id]
	return hasKeys && redirect != nil && redirect.refusesReads
}
