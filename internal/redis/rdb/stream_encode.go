package rdb

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/slotkv/slotkv/internal/redis/stream"
)

// StreamNodeCounter divides the entries of a stream into nodes, with the default limits of Valkey. The
// format requires their number before the first.
type StreamNodeCounter struct {
	NodeCount int64

	entryCount, byteCount int // of the last node
}

// AddEntry counts an entry by the size of its stream.Fields, and reports whether it starts a node.
func (n *StreamNodeCounter) AddEntry(fieldBytes int) (startsNode bool) {
	const maxNodeEntries, maxNodeBytes, entryOverheadBytes = 100, 4096, 16
	fieldBytes += entryOverheadBytes
	if startsNode = n.NodeCount == 0 || n.entryCount == maxNodeEntries || n.byteCount+fieldBytes > maxNodeBytes; startsNode {
		*n = StreamNodeCounter{NodeCount: n.NodeCount + 1}
	}
	n.entryCount, n.byteCount = n.entryCount+1, n.byteCount+fieldBytes
	return startsNode
}

// streamEncoder is the state of an Encoder within a stream.
type streamEncoder struct {
	nodes   StreamNodeCounter
	length  uint64
	firstID stream.ID
	// setsNodeCount means that the payload starts as NewStreamEncoder left it.
	setsNodeCount bool

	// The open node.
	baseID     stream.ID
	names      [][]byte
	entries    listpack
	entryCount int64
}

// addStreamItem takes the items in the order that stream.ItemKind describes.
func (e *Encoder) addStreamItem(item *stream.Item) {
	switch item.Kind {
	case stream.ItemEntry:
		if e.stream.nodes.AddEntry(len(item.Fields)) {
			e.finishStreamNode()
		}
		e.stream.addEntry(item.ID, item.Fields)
		e.isAmbiguous = e.isAmbiguous || hasAmbiguousString(item.Fields)
	case stream.ItemSummary:
		if e.finishStreamNode(); e.stream.setsNodeCount {
			binary.BigEndian.PutUint64(e.payload[2:], uint64(e.stream.nodes.NodeCount))
		}
		e.appendLength(e.stream.length)
		e.appendID(item.ID)
		e.appendID(e.stream.firstID)
		e.appendID(item.MaxDeletedID)
		e.appendLength(uint64(item.Count))
		e.stream = streamEncoder{}
	case stream.ItemLength:
		e.appendLength(uint64(item.Count))
	case stream.ItemGroup:
		e.appendString(item.Group)
		e.appendID(item.ID)
		e.appendLength(uint64(item.Count))
	case stream.ItemPending:
		e.payload = binary.LittleEndian.AppendUint64(appendRawID(e.payload, item.ID), uint64(item.TimeMillis))
		e.appendLength(uint64(item.Count))
	case stream.ItemConsumer:
		e.appendString(item.Consumer)
		e.payload = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(e.payload, uint64(item.TimeMillis)), uint64(item.ActiveMillis))
	case stream.ItemOwner:
		e.payload = appendRawID(e.payload, item.ID)
	}
}

func (e *Encoder) appendID(id stream.ID) {
	e.appendLength(id.Millis)
	e.appendLength(id.Sequence)
}

func appendRawID(dst []byte, id stream.ID) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, id.Millis), id.Sequence)
}

func (s *streamEncoder) addEntry(id stream.ID, fields stream.Fields) {
	if s.length++; s.length == 1 {
		s.firstID = id
	}
	if s.entryCount++; s.entryCount == 1 {
		s.baseID, s.names = id, s.names[:0]
	}
	index, hasNodeNames := 0, s.entryCount == 1 || fields.CountTexts() == 2*len(s.names)
	for text := range fields.IterateTexts() {
		if index%2 == 0 && s.entryCount == 1 {
			s.names = append(s.names, bytes.Clone(text))
		}
		hasNodeNames = hasNodeNames && (index%2 == 1 || bytes.Equal(text, s.names[index/2]))
		index++
	}
	firstCount, offsets := s.entries.count, [2]int64{int64(id.Millis - s.baseID.Millis), int64(id.Sequence - s.baseID.Sequence)}
	if hasNodeNames {
		s.entries.addInts(entryHasNodeNames, offsets[0], offsets[1])
	} else {
		s.entries.addInts(0, offsets[0], offsets[1], int64(index/2))
	}
	index = 0
	for text := range fields.IterateTexts() {
		if index++; !hasNodeNames || index%2 == 0 {
			s.entries.addString(text)
		}
	}
	s.entries.addInts(int64(s.entries.count - firstCount))
}

func (e *Encoder) finishStreamNode() {
	s := &e.stream
	if s.entryCount == 0 {
		return
	}
	var head listpack
	head.addInts(s.entryCount, 0, int64(len(s.names)))
	for _, name := range s.names {
		head.addString(name)
	}
	head.addInts(0)
	byteCount := listpackHeaderBytes + len(head.encoded) + len(s.entries.encoded) + len(listpackTerminator)
	e.appendString(appendRawID(nil, s.baseID))
	e.appendLength(uint64(byteCount))
	e.payload = binary.LittleEndian.AppendUint32(e.payload, uint32(byteCount))
	// The greatest count means that it is unknown.
	e.payload = binary.LittleEndian.AppendUint16(e.payload, uint16(min(head.count+s.entries.count, math.MaxUint16)))
	e.payload = append(append(append(e.payload, head.encoded...), s.entries.encoded...), listpackTerminator...)
	s.entries, s.entryCount = listpack{encoded: s.entries.encoded[:0]}, 0
}

// listpack holds encoded entries, without the header and the terminator.
type listpack struct {
	encoded []byte
	count   int
}

func (l *listpack) addInts(values ...int64) {
	for _, value := range values {
		start := len(l.encoded)
		switch {
		case 0 <= value && value < 1<<7:
			l.encoded = append(l.encoded, byte(value))
		case value == int64(int16(value)):
			l.encoded = binary.LittleEndian.AppendUint16(append(l.encoded, 0xf1), uint16(value))
		default:
			l.encoded = binary.LittleEndian.AppendUint64(append(l.encoded, 0xf4), uint64(value))
		}
		l.finishEntry(start)
	}
}

func (l *listpack) addString(text []byte) {
	start := len(l.encoded)
	switch length := len(text); {
	case length < 1<<6:
		l.encoded = append(l.encoded, 0x80|byte(length))
	case length < 1<<12:
		l.encoded = append(l.encoded, 0xe0|byte(length>>8), byte(length))
	default:
		l.encoded = binary.LittleEndian.AppendUint32(append(l.encoded, 0xf0), uint32(length))
	}
	l.encoded = append(l.encoded, text...)
	l.finishEntry(start)
}

// finishEntry appends the length of the entry from start on, in 7 bits per byte.
func (l *listpack) finishEntry(start int) {
	length := uint(len(l.encoded) - start)
	continuation := byte(0)
	for shift := (bits.Len(length) - 1) / 7 * 7; shift >= 0; shift -= 7 {
		l.encoded, continuation = append(l.encoded, byte(length>>shift)&0x7f|continuation), 0x80
	}
	l.count++
}

// For strings of these lengths, the trailing length of a listpack entry just fits 2 or 3 bytes. Older servers
// expect one byte more than newer ones, and both crash on the other form.
const (
	ambiguousLength2 = 1<<14 - 1 - 5
	ambiguousLength3 = 1<<21 - 1 - 5
)

func hasAmbiguousString(fields stream.Fields) bool {
	for text := range fields.IterateTexts() {
		if len(text) == ambiguousLength2 || len(text) == ambiguousLength3 {
			return true
		}
	}
	return false
}
