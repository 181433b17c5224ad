package server

import (
	"testing"

	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

func TestFencedGroupReadCreatesNoConsumer(t *testing.T) {
	s := startTestShard(t, Config{})
	direct, stream := s.connect(), openTestStream(t, s.findLeader())
	const read = "XREADGROUP GROUP g worker BLOCK 0 STREAMS {b}s >"
	direct.requireExchange("XGROUP CREATE {b}s g $ MKSTREAM", "+OK")
	stream.requireReply(stream.sendFence(1), wire.StatusFenced, "")
	stream.receiveReply(stream.sendRequest(newWrite(1), read))
	direct.requireExchange("XINFO CONSUMERS {b}s g", "*0")

	stream.requireReply(stream.sendRequest(newWrite(2), read), wire.StatusBlocked, "")
	stream.requireReply(stream.sendFence(2), wire.StatusFenced, "")
	direct.requireExchange("XGROUP CREATECONSUMER {b}s g worker", ":0")
}
