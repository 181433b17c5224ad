// Package commandqueue stores the commands of a transaction compactly.
package commandqueue

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
	"sync"

	"github.com/slotkv/slotkv/internal/base/invariants"
	"github.com/slotkv/slotkv/internal/redis/command"
)

const (
	// ChunkBytes is the memory of an empty queue.
	ChunkBytes = 4 << 10
	// MaxPooledBytes bounds the ParsedBytes of a queue that is reused.
	MaxPooledBytes = 16 << 10
	// maxSharedChunkBytes is the largest command that starts a chunk for others, which bounds the unused end of a chunk.
	maxSharedChunkBytes = ChunkBytes / 8
	// sliceHeaderBytes is the memory of a parsed argument besides its bytes.
	sliceHeaderBytes = 24
	pointerBytes     = 8
)

// Queue holds copies of commands, whose arguments otherwise alias the input buffer. Slice headers
// would take more memory than small arguments, so each is stored behind its length.
type Queue struct {
	Commands []*command.Command
	// chunks hold whole commands: the argument count, and each argument behind its length, all as varints.
	chunks     [][]byte
	firstChunk [ChunkBytes]byte
	// Args are those of the command that was last pushed or yielded.
	Args [][]byte
	// ParsedBytes sums MeasureArguments, and StoredBytes measureStoredCommand.
	ParsedBytes, StoredBytes int
}

var pool = sync.Pool{New: func() any { return new(Queue) }}

// Acquire returns an empty queue.
func Acquire() *Queue {
	q := pool.Get().(*Queue)
	q.Commands, q.chunks, q.ParsedBytes, q.StoredBytes = q.Commands[:0], append(q.chunks[:0], q.firstChunk[:0]), 0, 0
	return q
}

// Release ends the validity of q and of all its arguments.
func (q *Queue) Release() {
	if q.ParsedBytes <= MaxPooledBytes {
		invariants.PoisonBuffer(q.firstChunk[:])
		pool.Put(q)
	}
}

// Push returns the copy of args. The slice is valid until the next call of a method, and the arguments until Release.
func (q *Queue) Push(cmd *command.Command, args [][]byte) [][]byte {
	byteCount := measureStoredCommand(args)
	if last := q.chunks[len(q.chunks)-1]; byteCount > cap(last)-len(last) {
		capacity := byteCount
		if byteCount <= maxSharedChunkBytes {
			capacity = ChunkBytes
		}
		q.chunks = append(q.chunks, make([]byte, 0, capacity))
	}
	chunk := &q.chunks[len(q.chunks)-1]
	start := len(*chunk)
	*chunk = binary.AppendUvarint(*chunk, uint64(len(args)))
	for _, argument := range args {
		*chunk = append(binary.AppendUvarint(*chunk, uint64(len(argument))), argument...)
	}
	q.Commands = append(q.Commands, cmd)
	q.ParsedBytes, q.StoredBytes = q.ParsedBytes+MeasureArguments(args), q.StoredBytes+byteCount
	q.decodeArguments((*chunk)[start:])
	return q.Args
}

// decodeArguments sets q.Args to those of the first command in encoded.
func (q *Queue) decodeArguments(encoded []byte) (rest []byte) {
	count, offset := binary.Uvarint(encoded)
	q.Args, rest = slices.Grow(q.Args[:0], int(count)), encoded[offset:]
	for range count {
		length, start := binary.Uvarint(rest)
		end := start + int(length)
		q.Args, rest = append(q.Args, rest[start:end:end]), rest[end:]
	}
	return rest
}

// IterateArguments yields the index in q.Commands and the arguments, with the validity of the result of Push.
func (q *Queue) IterateArguments() iter.Seq2[int, [][]byte] {
	return func(yield func(int, [][]byte) bool) {
		index := 0
		for _, chunk := range q.chunks {
			for ; len(chunk) > 0; index++ {
				if chunk = q.decodeArguments(chunk); !yield(index, q.Args) {
					return
				}
			}
		}
	}
}

// ListArguments returns the arguments of each command, which are valid until Release.
func (q *Queue) ListArguments() (commands [][][]byte) {
	for _, args := range q.IterateArguments() {
		commands = append(commands, slices.Clone(args))
	}
	return commands
}

// MeasureMemory returns the memory of q after a Push of args.
func (q *Queue) MeasureMemory(args [][]byte) int {
	return q.StoredBytes + measureStoredCommand(args) + sliceHeaderBytes*max(len(args), cap(q.Args))
}

// MeasureArguments returns the memory of args in their parsed form.
func MeasureArguments(args [][]byte) (byteCount int) {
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
