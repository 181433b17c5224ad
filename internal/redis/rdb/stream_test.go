package rdb

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/stream"
)

const (
	rawID1 = "\x00\x00\x00\x00\x00\x00\x00\x01\x00\x00\x00\x00\x00\x00\x00\x01"
	// streamNodes has the deleted entry 1-0, 1-1 with the node's name and the value 7, and 2-0 with "b c".
	streamNodes = "\x01\x10\x00\x00\x00\x00\x00\x00\x00\x01\x00\x00\x00\x00\x00\x00\x00\x00\x36\x36\x00\x00\x00\x16\x00" +
		"\x02\x01\x01\x01\x01\x01\x81a\x02\x00\x01" + "\x03\x01\x00\x01\x00\x01\x06\x01\x04\x01" + "\x02\x01\x00\x01\x01\x01\x07\x01\x04\x01" +
		"\x00\x01\x01\x01\x00\x01\x01\x01\x81b\x02\x81c\x02\x06\x01\xff" + "\x02\x02\x00"
	streamCounters = "\x01\x01\x01\x00\x03"
	// streamPending lists 1-1, delivered twice, last at 9 ms. A consumer "c" follows, seen at 8 ms.
	streamPending = "\x01" + rawID1 + "\x09\x00\x00\x00\x00\x00\x00\x00\x02" + "\x01\x01c\x08\x00\x00\x00\x00\x00\x00\x00"
	streamV3Group = "\x01\x01g\x01\x01\x02" + streamPending + "\x07\x00\x00\x00\x00\x00\x00\x00"
	// streamProducers has the producer "p", whose ID "i" made the entry 2-0.
	streamProducers = "\x32\x32\x01\x01p\x01\x01i\x02\x00\x01\x00"
)

// streamBodies holds one stream in each encoding, without the footer.
var streamBodies = map[byte]string{
	typeStreamV1: "\x0f" + streamNodes + "\x01\x01g\x01\x01" + streamPending + "\x01" + rawID1,
	typeStreamV2: "\x13" + streamNodes + streamCounters + "\x01\x01g\x01\x01\x02" + streamPending + "\x01" + rawID1,
	typeStreamV3: "\x15" + streamNodes + streamCounters + streamV3Group + "\x01" + rawID1,
	typeStreamV4: "\x1a" + streamNodes + streamCounters + streamV3Group + "\x01" + rawID1 + streamProducers,
	typeStreamV5: "\x1b" + streamNodes + streamCounters + streamV3Group + "\x00" + "\x01" + rawID1 + streamProducers,
}

func TestEachStreamEncodingDecodes(t *testing.T) {
	first, last, group, consumer := stream.ID{Millis: 1, Sequence: 1}, stream.ID{Millis: 2}, []byte("g"), []byte("c")
	for typeByte, body := range streamBodies {
		expected := []stream.Item{
			{Kind: stream.ItemEntry, ID: first, Fields: stream.Fields("\x02\x01a\x017")},
			{Kind: stream.ItemEntry, ID: last, Fields: stream.Fields("\x02\x01b\x01c")},
			{Kind: stream.ItemSummary, ID: last, MaxDeletedID: stream.ID{Millis: 1}, Count: 3},
			{Kind: stream.ItemGroup, Group: group, ID: first, Count: 2},
			{Kind: stream.ItemPending, Group: group, ID: first, TimeMillis: 9, Count: 2},
			{Kind: stream.ItemConsumer, Group: group, Consumer: consumer, TimeMillis: 8, ActiveMillis: 7},
			{Kind: stream.ItemOwner, Group: group, Consumer: consumer, ID: first},
		}
		if typeByte < typeStreamV3 {
			expected[5].ActiveMillis = 8
		}
		switch typeByte {
		case typeStreamV1:
			expected[2].MaxDeletedID, expected[2].Count, expected[3].Count = stream.ID{}, 2, 1
		case typeStreamV5:
			expected = append(expected[:6], stream.Item{Kind: stream.ItemConsumer, Group: group, ActiveMillis: stream.Unknown},
				stream.Item{Kind: stream.ItemOwner, Group: group, ID: first})
		}
		kind, elements, err := decodeAll(addFooter([]byte(body)))
		require.NoError(t, err, typeByte)
		require.Equal(t, Stream, kind)
		var items []stream.Item
		for _, element := range elements {
			items = append(items, *element.Item)
		}
		require.Equal(t, expected, items, typeByte)

		for length := 1; length < len(body); length++ {
			_, _, err = decodeAll(addFooter([]byte(body[:length])))
			require.ErrorIs(t, err, ErrMalformed, "type %d cut to %d bytes", typeByte, length)
		}
	}
}

func TestPendingEntryWithoutAConsumerIsMalformed(t *testing.T) {
	_, _, err := decodeAll(addFooter([]byte("\x15" + streamNodes + streamCounters + streamV3Group + "\x00")))
	require.ErrorIs(t, err, ErrMalformed)
}

func TestPortableFileRefusesAStringThatServersEncodeDifferently(t *testing.T) {
	for length, isPortable := range map[int]bool{16_377: true, 16_378: false, 16_379: true, 2_097_146: false} {
		for _, format := range []Format{Portable, Valkey9, Redis74, Valkey91, Redis88} {
			writer := NewFileWriter(io.Discard, format)
			writer.StartKey(Entry{Key: []byte("s")}, Stream, 1)
			fields := stream.AppendFields(nil, [][]byte{[]byte("f"), make([]byte, length)})
			isAccepted := writer.AddElement(Element{Item: &stream.Item{Kind: stream.ItemEntry, ID: stream.MaxID, Fields: fields}})
			require.Equal(t, isPortable || format == Valkey91 || format == Redis88, isAccepted, length)
		}
	}
}

func TestWrongStoredLengthDoesNotChangeAStream(t *testing.T) {
	_, expected, err := decodeAll(addFooter([]byte("\x15" + streamNodes + streamCounters + "\x00")))
	require.NoError(t, err)
	for _, length := range []string{"\x01", "\x09"} {
		nodes := strings.TrimSuffix(streamNodes, "\x02\x02\x00") + length + "\x02\x00"
		_, elements, err := decodeAll(addFooter([]byte("\x15" + nodes + streamCounters + "\x00")))
		require.NoError(t, err)
		require.Equal(t, expected, elements)
	}
}
