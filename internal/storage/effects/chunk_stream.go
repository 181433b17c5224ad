package effects

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
)

// A chunk stream carries Effects between stores and to backup files.
//
//	stream = magic version:u32 chunk* end   (little-endian)
//	chunk  = length:u32 checksum:u32 effects
//	end    = a chunk of length 0
//
// The checksum is the CRC-32C of the effects of this and all preceding chunks,
// so a missing or reordered chunk is detected too.
const (
	streamMagic         = "SKVC"
	streamFormatVersion = 1
	chunkHeaderBytes    = 8
	// maxChunkBytes exceeds the largest log entry, and thus the largest record.
	maxChunkBytes = 128 << 20
)

// ErrCorruptStream is wrapped by the errors about the contents of a chunk stream.
var ErrCorruptStream = errors.New("corrupt chunk stream")

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// ChunkWriter encodes a chunk stream.
type ChunkWriter struct {
	writer          io.Writer
	checksum        uint32
	isHeaderWritten bool
}

// NewChunkWriter returns a ChunkWriter that writes to writer.
func NewChunkWriter(writer io.Writer) *ChunkWriter { return &ChunkWriter{writer: writer} }

// WriteChunk writes effects, unless they are empty.
func (w *ChunkWriter) WriteChunk(effects Effects) error {
	if len(effects) == 0 {
		return nil
	}
	return w.writeFrame(effects)
}

// Finish writes the end marker. It does not close the underlying writer.
func (w *ChunkWriter) Finish() error { return w.writeFrame(nil) }

func (w *ChunkWriter) writeFrame(effects Effects) error {
	var header []byte
	if !w.isHeaderWritten {
		header, w.isHeaderWritten = binary.LittleEndian.AppendUint32([]byte(streamMagic), streamFormatVersion), true
	}
	w.checksum = crc32.Update(w.checksum, castagnoliTable, effects)
	header = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(header, uint32(len(effects))), w.checksum)
	_, err := w.writer.Write(header)
	if err == nil && len(effects) > 0 {
		_, err = w.writer.Write(effects)
	}
	return err
}

// ChunkReader decodes a chunk stream. It reads nothing past the end marker.
type ChunkReader struct {
	reader       io.Reader
	isHeaderRead bool
	checksum     uint32
	buffer       bytes.Buffer
}

// NewChunkReader returns a ChunkReader that reads from reader.
func NewChunkReader(reader io.Reader) *ChunkReader { return &ChunkReader{reader: reader} }

// ReadChunk returns the next validated effects, which are valid until the next
// call, or io.EOF at the end marker.
func (r *ChunkReader) ReadChunk() (Effects, error) {
	if !r.isHeaderRead {
		if err := r.readStreamHeader(); err != nil {
			return nil, err
		}
	}
	header, err := r.readBytes(chunkHeaderBytes)
	if err != nil {
		return nil, err
	}
	length, checksum := binary.LittleEndian.Uint32(header), binary.LittleEndian.Uint32(header[4:])
	if length > maxChunkBytes {
		return nil, fmt.Errorf("%w: chunk length %d exceeds %d", ErrCorruptStream, length, maxChunkBytes)
	}
	effects, err := r.readBytes(int(length))
	if err != nil {
		return nil, err
	}
	if r.checksum = crc32.Update(r.checksum, castagnoliTable, effects); r.checksum != checksum {
		return nil, fmt.Errorf("%w: checksum is %08x, expected %08x", ErrCorruptStream, r.checksum, checksum)
	}
	if length == 0 {
		return nil, io.EOF
	}
	if err := Effects(effects).Validate(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorruptStream, err)
	}
	return effects, nil
}

func (r *ChunkReader) readStreamHeader() error {
	header, err := r.readBytes(len(streamMagic) + 4)
	if err != nil {
		return err
	}
	if magic := header[:len(streamMagic)]; string(magic) != streamMagic {
		return fmt.Errorf("%w: magic is %q, expected %q", ErrCorruptStream, magic, streamMagic)
	}
	if version := binary.LittleEndian.Uint32(header[len(streamMagic):]); version != streamFormatVersion {
		return fmt.Errorf("chunk stream has format version %d; this binary supports %d", version, streamFormatVersion)
	}
	r.isHeaderRead = true
	return nil
}

// readBytes grows the buffer as data arrives, so that a corrupt length cannot
// cause a large allocation.
func (r *ChunkReader) readBytes(length int) ([]byte, error) {
	r.buffer.Reset()
	if _, err := io.CopyN(&r.buffer, r.reader, int64(length)); errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("read chunk stream: %w", io.ErrUnexpectedEOF)
	} else if err != nil {
		return nil, fmt.Errorf("read chunk stream: %w", err)
	}
	return r.buffer.Bytes(), nil
}
