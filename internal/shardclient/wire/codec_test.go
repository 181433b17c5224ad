package wire

import (
	"errors"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

type message interface {
	AppendFrame([]byte) []byte
	Decode([]byte) error
}

var (
	exampleRoute = Route{Shard: 3, Leader: "a:1", Term: 7, Replicas: []Replica{{"a:1", "east"}, {"b:1", ""}}, MapVersion: 9}
	exampleMove  = SlotsMoved{Slots: slot.Range{First: 5, Last: 6}, Epoch: 4, Owner: exampleRoute}

	examples = map[FrameType]message{
		FrameRequest: &Request{
			Timestamp:    1_800_000_000_000_001,
			ReportsReads: true, ForwardsOutbox: true,
			ScriptCopies: []ScriptCopy{{SHA: []byte("sha"), Age: time.Second}},
			CallID:       1, Mode: ModeTransaction, Shard: 2, Slot: 3, LastSlot: 4, AllowsFollower: true, Protocol: 3, Principal: 5,
			Timeout: time.Second, ID: RequestID{8, 7, 6, 9}, Watches: []Watch{{[]byte("key"), []byte("token")}, {}},
			CommandCount: 9, Payload: []byte("commands"), PayloadBytes: 10, MapVersion: 11, WaitRank: 12,
		},
		FrameReply: &Reply{
			Timestamp: 1_800_000_000_000_002, Admission: Admission{time.Millisecond, 1, 2, 3, true},
			Reads: []Read{{Watch{[]byte("key"), []byte("token")}, 1}}, HasReads: true,
			CallID: 1, Status: StatusError, CommitIndex: 2, ResultCount: 3, ResultLengths: []int{0, 4}, Payload: []byte("results"),
			ClientTimeout: ClientTimeout{time.Second, true},
			HasMore:       true,
			WatchToken:    []byte("token"), Detail: []byte("detail"), LastSlot: 5, Moved: &exampleMove, Err: outcome.NewUnknown(outcome.Timeout).WithDetailf("detail"),
		},
		FrameData:       &Data{CallID: 1, Chunk: []byte("chunk"), IsLast: true, IsAborted: true},
		FrameCredit:     &Credit{CallID: 1, ByteCount: 2},
		FrameCancel:     &Cancel{CallID: 1},
		FrameLogin:      &Login{Index: 1, Username: "user", Password: "password", Role: "application"},
		FrameShardState: &ShardState{ClusterID: "cluster", HasShard: true, IsDegraded: true, AcceptsShardPipelines: true, Route: exampleRoute, CommitIndex: 1},
		FrameSlotsMoved: &exampleMove,
	}
)

func newMessage(frameType FrameType) message {
	return reflect.New(reflect.TypeOf(examples[frameType]).Elem()).Interface().(message)
}

func requireRoundTrip(t *testing.T, frameType FrameType, original message) {
	encoded := original.AppendFrame([]byte("prefix"))[len("prefix"):]
	frame, frameBytes, err := ParseFrame(append(encoded, "next"...))
	require.NoError(t, err)
	require.Equal(t, frameType, frame.Type)
	require.Len(t, encoded, frameBytes)
	decoded := newMessage(frameType)
	require.NoError(t, decoded.Decode(frame.Body))
	require.Equal(t, original, decoded)
}

func TestEveryFieldSurvivesARoundTrip(t *testing.T) {
	for frameType, example := range examples {
		for field, value := range reflect.ValueOf(example).Elem().Fields() {
			require.False(t, value.IsZero(), "the example of %T lacks %s", example, field.Name)
		}
		requireRoundTrip(t, frameType, example)
		requireRoundTrip(t, frameType, newMessage(frameType))
	}
}

func TestUnknownFieldsAreSkipped(t *testing.T) {
	for frameType, example := range examples {
		body := appendBytes(appendUint(example.AppendFrame(nil)[HeaderBytes:], 100, 1), 101, "part")
		body = protowire.AppendFixed64(protowire.AppendTag(body, 102, protowire.Fixed64Type), 1)
		decoded := newMessage(frameType)
		require.NoError(t, decoded.Decode(body))
		require.Equal(t, example, decoded)
	}
}

func TestIncompleteFrameNamesTheBytesThatItNeeds(t *testing.T) {
	encoded := examples[FrameRequest].AppendFrame(nil)
	for length := range len(encoded) {
		_, neededBytes, err := ParseFrame(encoded[:length])
		require.ErrorIs(t, err, ErrIncomplete)
		require.True(t, length < neededBytes && neededBytes <= len(encoded))
	}
	_, _, err := ParseFrame([]byte{0xff, 0xff, 0xff, byte(FrameData)})
	require.ErrorContains(t, err, "exceeds the limit")
}

func TestInvalidMessagesAreRefused(t *testing.T) {
	for expected, example := range map[string]message{
		"value 16384 exceeds":      &Request{Slot: slot.Count},
		"value 1025 exceeds":       &Login{Index: MaxPrincipals + 1},
		"2 results have 0 lengths": &Reply{ResultCount: 2},
		"starts at offset 2":       &Reply{ResultCount: 2, ResultLengths: []int{2}, Payload: []byte("a")},
		"has no error":             &Reply{Status: StatusError},
		"first slot 2 is above":    &SlotsMoved{Slots: slot.Range{First: 2, Last: 1}},
	} {
		require.ErrorContains(t, example.Decode(example.AppendFrame(nil)[HeaderBytes:]), expected)
	}
	require.ErrorContains(t, new(Request).Decode(appendBytes(nil, 1, "text")), "wire type")
}

func TestTimeoutIsRoundedUpAndBounded(t *testing.T) {
	for timeout, expected := range map[time.Duration]time.Duration{1: time.Millisecond, 1<<63 - 1: MaxTimeout} {
		request := Request{Timeout: timeout}
		require.NoError(t, request.Decode(request.AppendFrame(nil)[HeaderBytes:]))
		require.Equal(t, expected, request.Timeout)
	}
}

func TestUpgradeCarriesTheRouterID(t *testing.T) {
	args, _ := resp.PeekArguments(make([][]byte, 0, 3), AppendUpgrade(nil, RouterID{1, 15: 2}))
	id, err := ParseUpgrade(args)
	require.NoError(t, err)
	require.Equal(t, RouterID{1, 15: 2}, id)
	for _, invalid := range [][][]byte{args[:1], args[:2], {args[0], []byte("2"), args[2]}, {args[0], args[1], make([]byte, 32)}} {
		_, err := ParseUpgrade(invalid)
		require.Error(t, err)
	}
}

func FuzzDecodedFramesSurviveARoundTrip(f *testing.F) {
	for _, example := range examples {
		f.Add(example.AppendFrame(nil))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		frame, frameBytes, err := ParseFrame(input)
		require.Equal(t, errors.Is(err, ErrIncomplete), frameBytes > len(input))
		if err != nil || examples[frame.Type] == nil {
			return
		}
		decoded := newMessage(frame.Type)
		if decoded.Decode(frame.Body) == nil {
			requireRoundTrip(t, frame.Type, decoded)
		}
	})
}

func BenchmarkCodecOfOneWrite(b *testing.B) {
	request := Request{
		CallID: 1 << 20, Shard: 200, Slot: 9000, Protocol: 3, Principal: 1, Timeout: time.Second, ID: RequestID{1 << 20, 1 << 20, 1 << 24, 0},
		CommandCount: 1, Payload: AppendCommand(nil, []byte("SET"), []byte("{player:1}:profile"), make([]byte, 100)),
	}
	reply := Reply{CallID: 1 << 20, CommitIndex: 1 << 24, ResultCount: 1, Payload: []byte("+OK\r\n")}
	var buffer []byte
	var decodedRequest Request
	var decodedReply Reply
	b.ReportAllocs()
	for b.Loop() {
		buffer = request.AppendFrame(buffer[:0])
		requestErr := decodedRequest.Decode(buffer[HeaderBytes:])
		buffer = reply.AppendFrame(buffer[:0])
		if requestErr != nil || decodedReply.Decode(buffer[HeaderBytes:]) != nil {
			b.Fatal("a frame does not decode")
		}
	}
}

func TestLongErrorIsTruncatedToFitAFrame(t *testing.T) {
	frame, _, err := ParseFrame((&Reply{Status: StatusError, Err: outcome.NewFailure(string(make([]byte, 2*MaxBodyBytes)))}).AppendFrame(nil))
	require.NoError(t, err)
	var reply Reply
	require.NoError(t, reply.Decode(frame.Body))
	require.Len(t, reply.Err.Detail, maxErrorBytes)
}
