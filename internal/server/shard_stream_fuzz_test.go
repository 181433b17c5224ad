package server

import (
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// FuzzShardStream checks that no input stops the node, keeps a closed stream alive, or leaks client memory.
func FuzzShardStream(f *testing.F) {
	for mode, args := range [][]string{
		wire.ModePipeline: {"INCR", "{b}k"}, wire.ModeTransaction: {"GET", "{b}k"}, wire.ModeWatch: {"WATCH", "{b}k"},
		wire.ModeWait: {"BLPOP", "{b}list", "0"}, wire.ModeSlotRange: {"SCAN", "0"}, wire.ModeShard: {"SCRIPT", "EXISTS", "x"},
		wire.ModeFence: nil, wire.ModeMap: nil, wire.ModePing: nil, wire.ModeTrack: nil, wire.ModeSubscribe: nil,
	} {
		request := wire.Request{
			CallID: 1, Mode: wire.Mode(mode), Slot: slotOfB, LastSlot: slotOfC, ID: wire.RequestID{Sequence: 1}, CommandCount: 1,
			Payload: wire.AppendCommand(nil, args...), Watches: []wire.Watch{{Key: []byte("{b}k")}}, ReportsReads: true,
		}
		f.Add((&wire.Cancel{CallID: 1}).AppendFrame(request.AppendFrame(nil)))
		f.Add((&wire.Request{CallID: 1, Mode: request.Mode, CommandCount: 1}).AppendFrame(nil))
		request.PayloadBytes = len(request.Payload)
		f.Add((&wire.Data{CallID: 1, Chunk: request.Payload, IsLast: true}).AppendFrame(request.AppendFrame(nil)))
		request.PayloadBytes = 0
		f.Add(request.AppendFrame(nil))
	}
	node := startReplicas(silentTB{f}, Config{}, 1, 1).findLeader()
	f.Fuzz(func(t *testing.T, input []byte) {
		stream := openTestStream(t, node)
		stream.sendRaw(string(input))
		// A closed stream starts no request, so this read lets them run first.
		require.NotEmpty(t, dialTestClient(t, node.address).call("EXISTS {b}k"))
		_ = stream.conn.(*net.TCPConn).CloseWrite() // The node may have closed the stream.
		_, _ = io.Copy(io.Discard, stream.input)
		require.Zero(t, node.server.GetStats().Routed.Streams)
	})
}

// silentTB discards logs, because a fuzz target must not call the methods of its testing.F.
type silentTB struct{ testing.TB }

func (silentTB) Output() io.Writer { return io.Discard }
