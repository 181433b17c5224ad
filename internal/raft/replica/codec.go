package replica

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/slotkv/slotkv/internal/raft/core"
	"github.com/slotkv/slotkv/internal/raft/raftlog"
)

// Both streams carry frames, with all integers little-endian:
//
//	frame:   body length uint32 | CRC-32C of the body uint32 | body
//	message: type uint8 | reject uint8 | context length uint16 | term, log term, index, commit,
//	         reject hint uint64 | context | entries
//	entry:   term uint64 | type uint8 | data length uint32 | data
//
// The sender and the recipient are fixed by the handshake, and entries follow the message's index.
// A heartbeat response holds the follower's applied index in commit, "disk full" in reject, and
// "log-only", "delayed" and "stopping" in bits 2, 3 and 4 of reject hint. The context of MsgTimeoutNow is the cause of the transfer.
// A heartbeat holds the member ID of the successor in log term, and the successor's MsgPreVote or MsgVoteResp may have the context "successor".
// A heartbeat holds in index the index after which the leader retains its log.
// MsgReadIndex and its answer hold an ID in index. The answer holds the leader's Unix milliseconds in log term.
// Appends, heartbeats and their responses carry times, as clock_exchange.go describes.
// Types 128 and 129 are a ping and its answer, whose context is a degradation.Ping.
const (
	wireVersion = 1

	frameHeaderBytes   = 8
	messageHeaderBytes = 44
	entryHeaderBytes   = 13
	maxFrameBytes      = MaxProposalBytes + core.MaxAppendBytes
	// Data of at least minSharedDataBytes is written from the entry instead of being copied.
	minSharedDataBytes = 4 << 10
)

var (
	errMalformedFrame = errors.New("malformed frame")
	castagnoliTable   = crc32.MakeTable(crc32.Castagnoli)
)

func writeFrame(w io.Writer, body []byte) error {
	header := binary.LittleEndian.AppendUint32(nil, uint32(len(body)))
	header = binary.LittleEndian.AppendUint32(header, crc32.Checksum(body, castagnoliTable))
	if _, err := w.Write(header); err != nil {
		return err
	}
	_, err := w.Write(body)
	return err
}

// readFrame returns the verified body, in buffer if it fits.
func readFrame(reader *bufio.Reader, buffer []byte, maxBytes int) ([]byte, error) {
	header, err := reader.Peek(frameHeaderBytes)
	if err != nil {
		return nil, err
	}
	length, checksum := int(binary.LittleEndian.Uint32(header)), binary.LittleEndian.Uint32(header[4:])
	if length > maxBytes {
		return nil, fmt.Errorf("%w: its length %d exceeds %d", errMalformedFrame, length, maxBytes)
	}
	_, _ = reader.Discard(frameHeaderBytes) // Peek has buffered them.
	body := slices.Grow(buffer[:0], length)[:length]
	if _, err := io.ReadFull(reader, body); err != nil {
		return nil, err
	}
	if crc32.Checksum(body, castagnoliTable) != checksum {
		return nil, fmt.Errorf("%w: checksum mismatch", errMalformedFrame)
	}
	return body, nil
}

// hasBufferedFrame reports whether readFrame would return without waiting.
func hasBufferedFrame(reader *bufio.Reader) bool {
	if reader.Buffered() < frameHeaderBytes {
		return false
	}
	header, _ := reader.Peek(frameHeaderBytes)
	return reader.Buffered()-frameHeaderBytes >= int(binary.LittleEndian.Uint32(header))
}

// messageEncoder builds the buffers of one vectored write.
type messageEncoder struct {
	copied []byte
	shared []sharedData
	vector [][]byte
}

// sharedData belongs at offset in messageEncoder.copied.
type sharedData struct {
	offset int
	data   []byte
}

// appendMessage encodes message with the given entries in place of its own.
func (e *messageEncoder) appendMessage(message *raftpb.Message, entries []*raftpb.Entry) {
	start := len(e.copied)
	var reject byte
	if message.GetReject() {
		reject = 1
	}
	buffer := append(e.copied, 0, 0, 0, 0, 0, 0, 0, 0, byte(message.GetType()), reject)
	buffer = binary.LittleEndian.AppendUint16(buffer, uint16(len(message.GetContext())))
	for _, field := range [...]uint64{message.GetTerm(), message.GetLogTerm(), message.GetIndex(), message.GetCommit(), message.GetRejectHint()} {
		buffer = binary.LittleEndian.AppendUint64(buffer, field)
	}
	buffer = append(buffer, message.GetContext()...)

	var checksum uint32
	summedOffset, sharedBytes := start+frameHeaderBytes, 0
	for _, entry := range entries {
		data := entry.GetData()
		buffer = append(binary.LittleEndian.AppendUint64(buffer, entry.GetTerm()), byte(entry.GetType()))
		buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(data)))
		if len(data) < minSharedDataBytes {
			buffer = append(buffer, data...)
			continue
		}
		checksum = crc32.Update(crc32.Update(checksum, castagnoliTable, buffer[summedOffset:]), castagnoliTable, data)
		summedOffset, sharedBytes = len(buffer), sharedBytes+len(data)
		e.shared = append(e.shared, sharedData{offset: len(buffer), data: data})
	}
	binary.LittleEndian.PutUint32(buffer[start:], uint32(len(buffer)-start-frameHeaderBytes+sharedBytes))
	binary.LittleEndian.PutUint32(buffer[start+4:], crc32.Update(checksum, castagnoliTable, buffer[summedOffset:]))
	e.copied = buffer
}

// finishVector returns the encoded bytes, which are valid until reset.
func (e *messageEncoder) finishVector() [][]byte {
	offset := 0
	for _, shared := range e.shared {
		e.vector = append(e.vector, e.copied[offset:shared.offset], shared.data)
		offset = shared.offset
	}
	if offset < len(e.copied) {
		e.vector = append(e.vector, e.copied[offset:])
	}
	return e.vector
}

func (e *messageEncoder) reset() {
	clear(e.shared)
	clear(e.vector)
	e.copied, e.shared, e.vector = e.copied[:0], e.shared[:0], e.vector[:0]
}

func readMessage(reader *bufio.Reader, senderID, recipientID uint64) (*raftpb.Message, error) {
	body, err := readFrame(reader, nil, maxFrameBytes)
	if err != nil {
		return nil, err
	}
	return decodeMessage(body, senderID, recipientID)
}

// decodeMessage returns a message whose context and entry data alias body.
func decodeMessage(body []byte, senderID, recipientID uint64) (*raftpb.Message, error) {
	if len(body) < messageHeaderBytes {
		return nil, errMalformedFrame
	}
	// The optional fields share the message's allocation.
	allocation := &struct {
		message     raftpb.Message
		fields      [7]uint64
		messageType raftpb.MessageType
		reject      bool
	}{messageType: raftpb.MessageType(body[0]), reject: body[1] != 0}
	message, fields := &allocation.message, &allocation.fields
	for i := range 5 {
		fields[i] = binary.LittleEndian.Uint64(body[4+8*i:])
	}
	fields[5], fields[6] = senderID, recipientID
	message.Type, message.Reject = &allocation.messageType, &allocation.reject
	message.Term, message.LogTerm, message.Index, message.Commit = &fields[0], &fields[1], &fields[2], &fields[3]
	message.RejectHint, message.From, message.To = &fields[4], &fields[5], &fields[6]

	contextBytes, remaining := int(binary.LittleEndian.Uint16(body[2:])), body[messageHeaderBytes:]
	// Raft takes term zero for a local message, and reads the context of a heartbeat as an integer.
	isHeartbeat := message.GetType() == raftpb.MsgHeartbeat || message.GetType() == raftpb.MsgHeartbeatResp
	if !core.IsRequest(message.GetType()) && !core.IsResponse(message.GetType()) || message.GetTerm() == 0 ||
		contextBytes > len(remaining) || isHeartbeat && contextBytes != 0 && contextBytes != 8 {
		return nil, errMalformedFrame
	}
	if contextBytes > 0 {
		message.Context = remaining[:contextBytes:contextBytes]
	}
	var err error
	message.Entries, err = decodeEntries(remaining[contextBytes:], message.GetIndex()+1)
	return message, err
}

func decodeEntries(encoded []byte, firstIndex uint64) (entries []*raftpb.Entry, err error) {
	for len(encoded) > 0 {
		if len(encoded) < entryHeaderBytes {
			return nil, errMalformedFrame
		}
		entryType, end := raftpb.EntryType(encoded[8]), entryHeaderBytes+int(binary.LittleEndian.Uint32(encoded[9:]))
		if end > len(encoded) || entryType > raftpb.EntryConfChangeV2 {
			return nil, errMalformedFrame
		}
		position := raftlog.Position{Term: binary.LittleEndian.Uint64(encoded), Index: firstIndex + uint64(len(entries))}
		entries = append(entries, raftlog.NewEntry(position, entryType, encoded[entryHeaderBytes:end:end]))
		encoded = encoded[end:]
	}
	return entries, nil
}
