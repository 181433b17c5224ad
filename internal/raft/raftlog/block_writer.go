package raftlog

import "unsafe"

const (
	blockBytes = 4096
	// The buffer starts small for idle logs, and doubles whenever a batch fills it.
	minBufferBytes = 32 << 10
	maxBufferBytes = 2 << 20
)

// blockWriter appends to a file in whole, aligned blocks, rewriting the last partial one. Direct
// I/O requires that, and buffered I/O then never reads a block of a recycled file before writing it.
type blockWriter struct {
	writeBlocks func(blocks []byte, offset int64) error
	// buffer holds the file's content from offset, a multiple of blockBytes.
	buffer []byte
	offset int64
	err    error
}

func allocateAligned(byteCount int) []byte {
	memory := make([]byte, byteCount+blockBytes)
	skipped := int(-uintptr(unsafe.Pointer(&memory[0])) & (blockBytes - 1))
	return memory[skipped : skipped : skipped+byteCount]
}

func roundUpToBlock(byteCount int64) int64 {
	return (byteCount + blockBytes - 1) / blockBytes * blockBytes
}

// restart begins a new file.
func (w *blockWriter) restart(writeBlocks func(blocks []byte, offset int64) error) {
	*w = blockWriter{writeBlocks: writeBlocks, buffer: w.buffer[:0]}
}

func (w *blockWriter) getLength() int64 { return w.offset + int64(len(w.buffer)) }

// writeBytes leaves reporting errors to finishBatch.
func (w *blockWriter) writeBytes(data []byte) {
	for len(data) > 0 && w.err == nil {
		switch size := cap(w.buffer); {
		case len(w.buffer) < size:
			count := min(len(data), size-len(w.buffer))
			w.buffer, data = append(w.buffer, data[:count]...), data[count:]
		case size < maxBufferBytes:
			w.buffer = append(allocateAligned(max(2*size, minBufferBytes)), w.buffer...)
		default:
			w.flush(size - blockBytes) // The last block may hold the start of terminator.
			w.discardBlocks(size - blockBytes)
		}
	}
}

// finishBatch writes the buffer and terminator, padded with zeros. The next writeBytes overwrites terminator.
func (w *blockWriter) finishBatch() error {
	if w.writeBytes([]byte(terminator)); w.err == nil {
		w.flush(len(w.buffer))
		w.buffer = w.buffer[:len(w.buffer)-len(terminator)]
		w.discardBlocks(len(w.buffer) / blockBytes * blockBytes)
	}
	return w.err
}

// flush writes the first length bytes of the buffer, padded with zeros.
func (w *blockWriter) flush(length int) {
	padded := w.buffer[:roundUpToBlock(int64(length))]
	clear(padded[length:])
	w.err = w.writeBlocks(padded, w.offset)
}

func (w *blockWriter) discardBlocks(byteCount int) {
	w.offset += int64(byteCount)
	w.buffer = append(w.buffer[:0], w.buffer[byteCount:]...)
}
