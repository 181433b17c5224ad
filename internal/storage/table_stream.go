package storage

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/slotkv/slotkv/internal/base/slot"
)

// A table stream carries the Parts of a Snapshot to a replica that is rebuilt.
//
//	stream = magic frame*   (little-endian)
//	frame  = kind:u8 length:u32 checksum:u32 body
//
// A table is its data frames and then an empty frame that names its layer. The last frame holds a
// checkpointRecord. The checksum is the CRC-32C of the kinds and bodies of this and all earlier frames.
const (
	tableStreamMagic      = "SKT1"
	tableFrameHeaderBytes = 9
	maxTableFrameBytes    = 256 << 10
	// rebuildPartBytes is the size of a part without a base.
	rebuildPartBytes = 32 << 20
)

type tableFrameKind byte

const (
	frameData tableFrameKind = iota
	frameBaseEnd
	frameDeltaEnd
	frameRecord
)

// tableStreamWriter writes its input as data frames.
type tableStreamWriter struct {
	output   io.Writer
	checksum uint32
	hasData  bool // since the end of the last table
}

func extendFrameChecksum(checksum uint32, kind tableFrameKind, body []byte) uint32 {
	return crc32.Update(crc32.Update(checksum, castagnoliTable, []byte{byte(kind)}), castagnoliTable, body)
}

func (w *tableStreamWriter) writeFrame(kind tableFrameKind, body []byte) error {
	w.checksum = extendFrameChecksum(w.checksum, kind, body)
	w.hasData = kind == frameData
	return writeChecksummed(w.output, []byte{byte(kind)}, body, w.checksum)
}

func (w *tableStreamWriter) Write(data []byte) (count int, err error) {
	for count < len(data) && err == nil {
		body := data[count:min(len(data), count+maxTableFrameBytes)]
		count, err = count+len(body), w.writeFrame(frameData, body)
	}
	return count, err
}

// writeTable writes the frames of one table, or nothing if encode does not.
func (w *tableStreamWriter) writeTable(end tableFrameKind, encode func(io.Writer) (TableSummary, error)) error {
	buffered := bufio.NewWriterSize(w, maxTableFrameBytes)
	_, err := encode(buffered)
	if err == nil {
		err = buffered.Flush()
	}
	if err != nil || !w.hasData {
		return err
	}
	return w.writeFrame(end, nil)
}

func (s *Snapshot) writeTableStream(writer io.Writer) error {
	if _, err := io.WriteString(writer, tableStreamMagic); err != nil {
		return err
	}
	stream := &tableStreamWriter{output: writer}
	for part := range s.IterateParts(s.slots, Cursor{}, min(rebuildPartBytes, 4*s.store.limits.tableBytes)) {
		if err := stream.writeTable(frameBaseEnd, part.WriteBase); err != nil {
			return err
		}
		if err := stream.writeTable(frameDeltaEnd, part.WriteDelta); err != nil {
			return err
		}
	}
	var record checkpointRecord
	for id := range slot.ID(slot.Count) {
		if s.slots.Contains(id) && (s.slotsOnDisk.contains(id) || s.memory[id] != nil) {
			record.slotsOnDisk.add(id)
		}
	}
	return stream.writeFrame(frameRecord, record.encode())
}

// receiveTableStream stores the bases of a table stream among the tables of writer, and its deltas in
// deltaDirectory. It returns the slots that they may hold, and reads nothing of any other stream.
func (d *disk) receiveTableStream(reader *bufio.Reader, writer *tableWriter, deltaDirectory string) (slots slotBitmap, err error) {
	if magic, _ := reader.Peek(len(tableStreamMagic)); !bytes.Equal(magic, []byte(tableStreamMagic)) {
		return slots, nil // The next read reports any error.
	}
	_, _ = reader.Discard(len(tableStreamMagic)) // They are buffered.
	var table vfs.File
	defer func() {
		if table != nil {
			err = errors.Join(err, table.Close())
		}
	}()
	frames := tableStreamReader{input: reader}
	for err == nil {
		if err = frames.readFrame(); err != nil {
			break
		}
		switch last := len(writer.paths) - 1; {
		case frames.kind == frameData:
			if table == nil {
				table, err = writer.createFile()
			}
			if err = errors.Join(err, checkSpareBytes(int64(len(frames.body)), d.measureSpareBytes(BulkRepair))); err == nil {
				_, err = table.Write(frames.body)
			}
		case frames.kind == frameRecord && table == nil:
			record, err := decodeCheckpointRecord(frames.body)
			return record.slotsOnDisk, err
		case frames.kind < frameRecord && table != nil:
			if err, table = errors.Join(table.Sync(), table.Close()), nil; err == nil && frames.kind == frameDeltaEnd {
				path := writer.paths[last]
				if err = d.options.FS.Rename(path, d.options.FS.PathJoin(deltaDirectory, d.options.FS.PathBase(path))); err == nil {
					writer.paths = writer.paths[:last]
				}
			}
		default:
			err = fmt.Errorf("%w: unexpected table frame of kind %d", ErrCorruptStream, frames.kind)
		}
	}
	return slots, err
}

// tableStreamReader holds the last frame of a table stream.
type tableStreamReader struct {
	input    io.Reader
	checksum uint32
	kind     tableFrameKind
	body     []byte
}

func (r *tableStreamReader) readFrame() error {
	var header [tableFrameHeaderBytes]byte
	_, err := io.ReadFull(r.input, header[:])
	length := binary.LittleEndian.Uint32(header[1:])
	if err == nil && length > maxTableFrameBytes {
		return fmt.Errorf("%w: a table frame of %d bytes exceeds the limit of %d", ErrCorruptStream, length, maxTableFrameBytes)
	} else if err == nil {
		r.kind, r.body = tableFrameKind(header[0]), slices.Grow(r.body[:0], int(length))[:length]
		_, err = io.ReadFull(r.input, r.body)
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: it ends inside its tables", ErrCorruptStream)
	} else if err != nil {
		return err
	}
	if r.checksum = extendFrameChecksum(r.checksum, r.kind, r.body); r.checksum != binary.LittleEndian.Uint32(header[5:]) {
		return fmt.Errorf("%w: a table frame fails its checksum", ErrCorruptStream)
	}
	return nil
}
