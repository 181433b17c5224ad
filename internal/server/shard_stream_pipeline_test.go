package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

func TestShardPipelineRunsOnSeveralSlotsAndEndsAtOneThatHasMoved(t *testing.T) {
	s := startTestShard(t, Config{})
	stream := openTestStream(t, s.findLeader())
	sendPipeline := func(sequence uint64, commandCount int, commands ...string) uint64 {
		request := newWrite(sequence)
		request.Mode, request.CommandCount = wire.ModeShardPipeline, commandCount
		return stream.sendRequest(request, commands...)
	}
	const results = ":1 :1 *2 :2 :3 -CROSSSLOT Keys in request don't hash to the same slot :2"
	call := sendPipeline(1, 5, "INCR {b}k", "INCR {c}k", "MULTI 2", "INCR {c}k", "INCR {c}k", "MULTI 2", "INCR {b}k", "INCR {c}k", "INCR {b}k")
	require.GreaterOrEqual(t, stream.requireReply(call, wire.StatusOK, results).Admission.ByteCredit, wire.InitialByteCredit)
	stream.requireReply(stream.sendFence(1), wire.StatusFenced, results)

	s.handOff(slotOfC)
	moved := stream.requireReply(sendPipeline(2, 3, "INCR {b}k", "INCR {c}k", "INCR {b}k"), wire.StatusMoved, ":3").Moved
	require.Equal(t, slotOfC, moved.Slots.First)
	require.Equal(t, "$1 3", s.connect().call("GET {b}k"))
}
