package replica

import (
	"bufio"
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/slotkv/slotkv/internal/raft/raftlog"
)

func encodeMessages(messages ...*raftpb.Message) []byte {
	var encoder messageEncoder
	for _, message := range messages {
		encoder.appendMessage(message, message.GetEntries())
	}
	return slices.Concat(encoder.finishVector()...)
}

func makeAppend(dataLengths ...int) *raftpb.Message {
	message := &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(uint64(1)), To: new(uint64(2)), Term: new(uint64(3)), LogTerm: new(uint64(4)),
		Index: new(uint64(5)), Commit: new(uint64(6)), RejectHint: new(uint64(7)), Reject: new(true), Context: []byte("context"),
	}
	for i, length := range dataLengths {
		position := raftlog.Position{Term: 3, Index: uint64(6 + i)}
		message.Entries = append(message.Entries, raftlog.NewEntry(position, raftpb.EntryType(i%3), bytes.Repeat([]byte{byte(i)}, length)))
	}
	return message
}

func TestMessagesRoundTrip(t *testing.T) {
	messages := []*raftpb.Message{makeAppend(), makeAppend(0, 10, minSharedDataBytes, 2*minSharedDataBytes, 1), makeAppend(minSharedDataBytes)}
	reader := bufio.NewReader(bytes.NewReader(encodeMessages(messages...)))
	for _, expected := range messages {
		decoded, err := readMessage(reader, 1, 2)
		require.NoError(t, err)
		require.True(t, proto.Equal(expected, decoded))
	}
}

func TestEveryFlippedBitOfAFrameIsDetected(t *testing.T) {
	encoded := encodeMessages(makeAppend(10))
	for bit := range 8 * len(encoded) {
		damaged := slices.Clone(encoded)
		damaged[bit/8] ^= 1 << (bit % 8)
		_, err := readMessage(bufio.NewReader(bytes.NewReader(damaged)), 1, 2)
		require.Error(t, err, "bit %d", bit)
	}
}

func FuzzDecodeMessage(f *testing.F) {
	f.Add(encodeMessages(makeAppend(0, 10))[frameHeaderBytes:])
	f.Fuzz(func(t *testing.T, body []byte) {
		message, err := decodeMessage(body, 1, 2)
		if err != nil {
			require.ErrorIs(t, err, errMalformedFrame)
			return
		}
		decoded, err := readMessage(bufio.NewReader(bytes.NewReader(encodeMessages(message))), 1, 2)
		require.NoError(t, err)
		require.True(t, proto.Equal(message, decoded))
	})
}
