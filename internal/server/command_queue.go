package server

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
	"sync"

	"github.com/slotkv/slotkv/internal/redis/command"
)

const (
	queueChunkBytes = 4 << 10
	// maxSharedChunkBytes is the largest command that starts a chunk for others, which bounds the unused end of a chunk.
	maxSharedChunkBytes = queueChunkBytes / 8
	// sliceHeaderBytes is the memory of a parsed argument besides its bytes.
	sliceHeaderBytes = 24
	pointerBytes     = 8
)

// commandQueue holds copies of commands, whose arguments otherwise alias the input buffer. Slice headers
// would take more memory than small arguments, so each is stored behind its length.
type commandQueue struct {
	commands []*command.Command
	// chunks hold whole commands: the argument count, and each argument behind its length, all as varints.
	chunks     [][]byte
	firstChunk [queueChunkBytes]byte
	// args are those of the command that was last pushed or yielded.
	args [][]byte
	// parsedBytes sums measureArguments, and storedBytes measureStoredCommand.
	parsedBytes, storedBytes int
}

var commandQueuePool = sync.Pool{New: func() any { return new(commandQueue) }}

func acquireCommandQueue() *commandQueue {
	q := commandQueuePool.Get().(*commandQueue)
	q.commands, q.chunks, q.parsedBytes, q.storedBytes = q.commands[:0], append(q.chunks[:0], q.firstChunk[:0]), 0, 0
	return q
}

func (q *commandQueue) release() {
	if q.parsedBytes <= unaccountedQueueBytes {
		commandQueuePool.Put(q)
	}
}

// push returns the copy of args. The slice is valid until the next call of a method, and the arguments until release.
func (q *commandQueue) push(cmd *command.Command, args [][]byte) [][]byte {
	byteCount := measureStoredCommand(args)
	if last := q.chunks[len(q.chunks)-1]; byteCount > cap(last)-len(last) {
		capacity := byteCount
		if byteCount <= maxSharedChunkBytes {
			capacity = queueChunkBytes
		}
		q.chunks = append(q.chunks, make([]byte, 0, capacity))
	}
	chunk := &q.chunks[len(q.chunks)-1]
	start := len(*chunk)
	*chunk = binary.AppendUvarint(*chunk, uint64(len(args)))
	for _, argument := range args {
		*chunk = append(binary.AppendUvarint(*chunk, uint64(len(argument))), argument...)
	}
	q.commands = append(q.commands, cmd)
	q.parsedBytes, q.storedBytes = q.parsedBytes+measureArguments(args), q.storedBytes+byteCount
	q.decodeArguments((*chunk)[start:])
	return q.args
}

// decodeArguments sets q.args to those of the first command in encoded.
func (q *commandQueue) decodeArguments(encoded []byte) (rest []byte) {
	count, offset := binary.Uvarint(encoded)
	q.args, rest = slices.Grow(q.args[:0], int(count)), encoded[offset:]
	for range count {
		length, start := binary.Uvarint(rest)
		end := start + int(length)
		q.args, rest = append(q.args, rest[start:end:end]), rest[end:]
	}
	return rest
}

// iterateArguments yields the index in q.commands and the arguments, with the validity of the result of push.
func (q *commandQueue) iterateArguments() iter.Seq2[int, [][]byte] {
	return func(yield func(int, [][]byte) bool) {
		index := 0
		for _, chunk := range q.chunks {
			for ; len(chunk) > 0; index++ {
				if chunk = q.decodeArguments(chunk); !yield(index, q.args) {
					return
				}
			}
		}
	}
}

func (q *commandQueue) listArguments() (commands [][][]byte) {
	for _, args := range q.iterateArguments() {
		commands = append(commands, slices.Clone(args))
	}
	return commands
}

// measureMemory returns the memory of q after a push of args.
func (q *commandQueue) measureMemory(args [][]byte) int {
	return q.storedBytes + measureStoredCommand(args) + sliceHeaderBytes*max(len(args), cap(q.args))
}

func measureArguments(args [][]byte) (byteCount int) {
	for _, argument := range args {
		byteCount += sliceHeaderBytes + len(argument)
	}
	return byteCount
}

func measureStoredCommand(args [][]byte) int {
	byteCount := pointerBytes + measureVarint(len(args))
	for _, argument := range args {
		byteCount += measureVarint(len(argument)) + len(argument)
	}
	return byteCount
}

func measureVarint(value int) int { return (bits.Len(uint(value)|1) + 6) / 7 }
