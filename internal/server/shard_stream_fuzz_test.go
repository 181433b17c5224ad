package server

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// FuzzShardStream checks that no input stops the node, keeps a closed stream alive, or leaks client memory.
func FuzzShardStream(f *testing.F) {
	addStreamSeeds(f, 0)
	node := startReplicas(silentTB{f}, Config{}, 1, 1).findLeader()
	f.Fuzz(func(t *testing.T, input []byte) {
		stream := openTestStream(t, node)
		stream.sendRaw(string(input))
		// A closed stream starts no request, so this read lets them run first.
		require.NotEmpty(t, dialTestClient(t, node.address).call("EXISTS {b}k"))
		stream.closeAndDrain()
		require.Zero(t, node.server.GetStats().Routed.Streams)
	})
}

// FuzzShardStreamOfReadOnlyUser checks that no input changes the data, the commit timestamps or the deduplication of other clients.
func FuzzShardStreamOfReadOnlyUser(f *testing.F) {
	addStreamSeeds(f, 1)
	users, passwords := createUsers(f)
	node, sequence := startReplicas(silentTB{f}, Config{Users: users}, 1, 1).findLeader(), uint64(0)
	f.Fuzz(func(t *testing.T, input []byte) {
		router := openStreamAs(t, node, wire.RouterID{15: 2}, auth.RoleApplication, passwords)
		defer router.closeAndDrain()
		sendWrite := func(commands ...string) uint64 {
			sequence++
			return router.sendRequest(wire.Request{Principal: 1, ID: wire.RequestID{Sequence: sequence, LowestUnresolved: sequence}}, commands...)
		}
		router.requireReply(sendWrite("SET {b}k 1", "RPUSH {b}list x"), wire.StatusOK, "+OK :1")

		stream := openStreamAs(t, node, wire.RouterID{1}, auth.RoleReadOnly, passwords)
		stream.sendRaw(string((&wire.Request{Mode: wire.ModePing, Timestamp: getFutureTimestamp(), Principal: 1}).AppendFrame(nil)) + string(input))
		router.requireReply(router.sendRequest(wire.Request{Principal: 1}, "GET {b}k"), wire.StatusOK, "$1 1")
		stream.closeAndDrain()

		router.requireReply(router.sendFence(sequence), wire.StatusFenced, "+OK :1")
		router.requireReply(sendWrite("GETDEL {b}k", "LPOP {b}list"), wire.StatusOK, "$1 1 $1 x")
		reply := router.requireReply(router.sendRequest(wire.Request{Mode: wire.ModeSlotRange, Slot: 1, LastSlot: localSlots.Last, Principal: 1}, "DBSIZE"),
			wire.StatusOK, ":0")
		require.LessOrEqual(t, int64(reply.Timestamp), time.Now().Add(time.Second).UnixMicro())
	})
}

func (s *testStream) closeAndDrain() {
	_ = s.conn.(*net.TCPConn).CloseWrite() // The node may have closed the stream.
	_, _ = io.Copy(io.Discard, s.input)
}

func addStreamSeeds(f *testing.F, principal uint32) {
	f.Add((&wire.Request{Mode: wire.ModeFence, ID: wire.RequestID{Sequence: 1 << 60, LowestUnresolved: 1 << 60}}).AppendFrame(nil))
	for mode, args := range [][]string{
		wire.ModePipeline: {"INCR", "{b}k"}, wire.ModeTransaction: {"GET", "{b}k"}, wire.ModeWatch: {"WATCH", "{b}k"},
		wire.ModeWait: {"BLPOP", "{b}list", "0"}, wire.ModeSlotRange: {"SCAN", "0"}, wire.ModeShard: {"SCRIPT", "EXISTS", "x"},
		wire.ModeFence: nil, wire.ModeMap: nil, wire.ModePing: nil, wire.ModeTrack: nil,
		wire.ModePoll: nil, wire.ModeForward: nil, wire.ModeMixedPipeline: {"MULTI", "1"},
	} {
		request := wire.Request{
			CallID: 1, Mode: wire.Mode(mode), Slot: slotOfB, LastSlot: slotOfC, ID: wire.RequestID{Sequence: 1}, CommandCount: 1,
			Payload: wire.AppendCommand(nil, args...), Watches: []wire.Watch{{Key: []byte("{b}k")}}, ReportsReads: true,
		}
		request.Principal = principal
		if request.Mode == wire.ModeFence || request.Mode.Listens() || request.Mode == wire.ModeMap {
			request.Payload = nil
		}
		f.Add((&wire.Cancel{CallID: 1}).AppendFrame(request.AppendFrame(nil)))
		f.Add((&wire.Request{CallID: 1, Mode: request.Mode, Principal: principal, CommandCount: 1}).AppendFrame(nil))
		request.PayloadBytes = len(request.Payload)
		f.Add((&wire.Data{CallID: 1, Chunk: request.Payload, IsLast: true}).AppendFrame(request.AppendFrame(nil)))
		request.PayloadBytes = 0
		f.Add(request.AppendFrame(nil))
	}
	poll := wire.Poll{Version: 1, Topics: []wire.TopicCount{{Topic: wire.Topic{Kind: wire.ChannelPattern, Name: "*"}, SubscriberCount: 1}}}
	f.Add((&wire.Request{CallID: 1, Principal: principal, Mode: wire.ModePoll, Payload: poll.AppendPayload(nil)}).AppendFrame(nil))
	f.Add((&wire.Request{CallID: 1, Principal: principal, Mode: wire.ModeForward, Payload: (&wire.LogMessage{Slot: 1, Position: 1}).AppendField(nil)}).AppendFrame(nil))
}

// silentTB discards logs, because a fuzz target must not call the methods of its testing.F.
type silentTB struct{ testing.TB }

func (silentTB) Output() io.Writer { return io.Discard }
