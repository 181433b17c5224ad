package server

import (
	"sync"

	"github.com/slotkv/slotkv/internal/redis/command"
)

const queueChunkBytes = 4 << 10

// commandQueue holds copies of commands, whose arguments otherwise alias the input buffer.
type commandQueue struct {
	commands []queuedCommand
	args     [][]byte
	// chunk is the free end of the latest allocation for argument bytes.
	chunk      []byte
	firstChunk [queueChunkBytes]byte
	byteCount  int
}

type queuedCommand struct {
	command              *command.Command
	firstIndex, endIndex int
}

var commandQueuePool = sync.Pool{New: func() any { return new(commandQueue) }}

func acquireCommandQueue() *commandQueue {
	q := commandQueuePool.Get().(*commandQueue)
	q.commands, q.args, q.chunk, q.byteCount = q.commands[:0], q.args[:0], q.firstChunk[:], 0
	return q
}

func (q *commandQueue) release() {
	if q.byteCount <= unaccountedQueueBytes {
		commandQueuePool.Put(q)
	}
}

// push returns the copy of args.
func (q *commandQueue) push(cmd *command.Command, args [][]byte) [][]byte {
	q.commands = append(q.commands, queuedCommand{command: cmd, firstIndex: len(q.args), endIndex: len(q.args) + len(args)})
	for _, argument := range args {
		if len(argument) > len(q.chunk) {
			q.chunk = make([]byte, max(len(argument), queueChunkBytes))
		}
		size := copy(q.chunk, argument)
		q.args, q.chunk = append(q.args, q.chunk[:size:size]), q.chunk[size:]
	}
	q.byteCount += measureArguments(args)
	return q.getArguments(q.commands[len(q.commands)-1])
}

func (q *commandQueue) getArguments(queued queuedCommand) [][]byte {
	return q.args[queued.firstIndex:queued.endIndex:queued.endIndex]
}

func (q *commandQueue) listArguments() (commands [][][]byte) {
	for _, queued := range q.commands {
		commands = append(commands, q.getArguments(queued))
	}
	return commands
}

func measureArguments(args [][]byte) (byteCount int) {
	for _, argument := range args {
		byteCount += sliceHeaderBytes + len(argument)
	}
	return byteCount
}
