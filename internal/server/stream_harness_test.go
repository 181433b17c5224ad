package server

import (
	"bufio"
	"cmp"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// testStream is a router's end of a shard stream, without any retry.
type testStream struct {
	*testClient
	input      *bufio.Reader
	lastCallID uint64
	state      wire.ShardState
	// replies holds the final replies that have arrived.
	replies map[uint64]*wire.Reply
	isWait  map[uint64]bool
}

// openTestStream first sends the commands of handshake, each of which must get OK.
func openTestStream(t testing.TB, node *testNode, handshake ...string) *testStream {
	t.Helper()
	return upgradeTestClient(dialTestClient(t, node.address), handshake...)
}

func upgradeTestClient(c *testClient, handshake ...string) *testStream {
	c.t.Helper()
	return upgradeTestClientWithID(c, wire.RouterID{1}, handshake...)
}

func upgradeTestClientWithID(c *testClient, id wire.RouterID, handshake ...string) *testStream {
	c.t.Helper()
	s := &testStream{testClient: c, input: bufio.NewReader(c.conn), replies: map[uint64]*wire.Reply{}, isWait: map[uint64]bool{}}
	s.send(append(handshake, "SHARDSTREAM 1 "+id.String())...)
	for range len(handshake) + 1 {
		line, err := s.input.ReadString('\n')
		require.NoError(c.t, err)
		require.Equal(c.t, "+OK\r\n", line)
	}
	require.Equal(c.t, wire.FrameShardState, s.receiveFrame().Type)
	return s
}

func (s *testStream) sendFrame(frame interface{ AppendFrame([]byte) []byte }) {
	s.t.Helper()
	s.sendRaw(string(frame.AppendFrame(nil)))
}

// sendRequest adds commands to request, whose default slot is slotOfB.
func (s *testStream) sendRequest(request wire.Request, commands ...string) (callID uint64) {
	s.t.Helper()
	s.lastCallID++
	request.CallID, request.CommandCount, request.Slot = s.lastCallID, cmp.Or(request.CommandCount, len(commands)), cmp.Or(request.Slot, slotOfB)
	for _, text := range commands {
		request.Payload = wire.AppendCommand(request.Payload, strings.Split(text, " ")...)
	}
	s.isWait[request.CallID] = request.Mode == wire.ModeWait
	s.sendFrame(&request)
	return request.CallID
}

func (s *testStream) receiveFrame() wire.Frame {
	s.t.Helper()
	header, err := s.input.Peek(wire.HeaderBytes)
	require.NoError(s.t, err)
	_, frameBytes, _ := wire.ParseFrame(header)
	encoded := make([]byte, frameBytes)
	_, err = io.ReadFull(s.input, encoded)
	require.NoError(s.t, err)
	frame, _, err := wire.ParseFrame(encoded)
	require.NoError(s.t, err)
	switch frame.Type {
	case wire.FrameShardState:
		require.NoError(s.t, s.state.Decode(frame.Body))
	case wire.FrameReply:
		reply := new(wire.Reply)
		require.NoError(s.t, reply.Decode(frame.Body))
		require.Nil(s.t, s.replies[reply.CallID], "a frame follows the final reply")
		if reply.Status != wire.StatusRunning && (reply.Status != wire.StatusListening || !s.isWait[reply.CallID]) {
			s.replies[reply.CallID] = reply
		}
	}
	return frame
}

// receiveCallFrame skips the shard's state, which the node sends at any time.
func (s *testStream) receiveCallFrame() wire.Frame {
	s.t.Helper()
	for {
		if frame := s.receiveFrame(); frame.Type != wire.FrameShardState {
			return frame
		}
	}
}

func (s *testStream) receiveReply(callID uint64) *wire.Reply {
	s.t.Helper()
	for s.replies[callID] == nil {
		s.receiveFrame()
	}
	return s.replies[callID]
}

// requireReply renders the results like a testClient.
func (s *testStream) requireReply(callID uint64, status wire.Status, results string) *wire.Reply {
	s.t.Helper()
	reply := s.receiveReply(callID)
	require.Equal(s.t, status, reply.Status, "error: %v", reply.Err)
	require.Equal(s.t, results, strings.TrimSuffix(strings.ReplaceAll(string(reply.Payload), "\r\n", " "), " "))
	return reply
}

func newWrite(sequence uint64) wire.Request {
	return wire.Request{ID: wire.RequestID{Sequence: sequence, LowestUnresolved: 1}}
}

func (s *testStream) sendFence(sequence uint64) (callID uint64) {
	request := newWrite(sequence)
	request.Mode = wire.ModeFence
	return s.sendRequest(request)
}

// watchKey returns a transaction that watches key.
func (s *testStream) watchKey(key string, sequence uint64) wire.Request {
	s.t.Helper()
	request := newWrite(sequence)
	token := s.requireReply(s.sendRequest(wire.Request{Mode: wire.ModeWatch}, "WATCH "+key), wire.StatusOK, "+OK").Detail
	request.Mode, request.Watches = wire.ModeTransaction, []wire.Watch{{Key: []byte(key), Token: token}}
	return request
}

// startWait returns once the node has one more waiter.
func (s *testStream) startWait(node *testNode, request wire.Request, command string) (callID uint64) {
	s.t.Helper()
	previousCount := node.server.GetStats().Routed.Waits
	request.Mode = wire.ModeWait
	callID = s.sendRequest(request, command)
	waitUntil(s.t, "the command waits", func() bool { return node.server.GetStats().Routed.Waits > previousCount })
	return callID
}
