package server

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/server/shardservice"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

func TestRouterThatIsBehindLosesOnlyTheMessagesOfItsBusyChannel(t *testing.T) {
	if !simulator.IsActive() {
		t.Skip("under the race detector, the 70 MiB of messages can outlast testTimeout")
	}
	s := startTestShard(t, Config{})
	publisher, stream := s.connect(), openTestStream(t, s.findLeader())
	busy, quiet := wire.Topic{Name: "{b}busy"}, wire.Topic{Name: "{b}quiet"}
	sendPoll := func(poll wire.Poll) (batch wire.MessageBatch) {
		reply := stream.receiveReply(stream.sendRequest(wire.Request{Mode: wire.ModePoll, Payload: poll.AppendPayload(nil)}))
		require.NoError(t, batch.Decode(reply.Payload))
		return batch
	}
	first := sendPoll(wire.Poll{Version: 1, Topics: []wire.TopicCount{{Topic: busy, SubscriberCount: 1}, {Topic: quiet, SubscriberCount: 1}}})
	publisher.call("SPUBLISH {b}busy dropped")
	for range 70 {
		publisher.call("SPUBLISH {b}other " + strings.Repeat("x", 1<<20))
	}
	require.Equal(t, ":1", publisher.call("SPUBLISH {b}quiet last"))
	second := sendPoll(wire.Poll{Cursor: first.Cursor, BaseVersion: 1, Version: 1})
	require.Equal(t, []wire.Topic{busy}, second.Lost)
	require.Equal(t, []wire.LogMessage{{Position: second.LogEnd, Channel: []byte(quiet.Name), Payload: []byte("last")}}, second.Messages)
}

func TestPollsPassLargeMessagesWithinClientMemory(t *testing.T) {
	const memoryBytes, messageBytes = 16 << 20, 2_400_000
	s := startTestShard(t, Config{ClientMemoryBytes: memoryBytes})
	publisher, stream := s.connect(), openTestStream(t, s.findLeader())
	poll := wire.Poll{Version: 1, Topics: []wire.TopicCount{{Topic: wire.Topic{Name: "{b}news"}, SubscriberCount: 1}}}
	sendPoll := func() *wire.Reply {
		return stream.receiveReply(stream.sendRequest(wire.Request{Mode: wire.ModePoll, Payload: poll.AppendPayload(nil)}))
	}
	var batch wire.MessageBatch
	require.NoError(t, batch.Decode(sendPoll().Payload))
	require.Contains(t, publisher.call("SPUBLISH {b}news "+strings.Repeat("x", shardservice.GetMaxMessageBytes(&s.findLeader().server.bufferBudget))), "-ERR message size")
	for range 10 {
		publisher.requireExchange("SPUBLISH {b}other "+strings.Repeat("x", messageBytes), ":0")
	}
	publisher.requireExchange("SPUBLISH {b}news "+strings.Repeat("x", messageBytes), ":1")
	// Each poll replaces the filter, so it scans the log. Only the last one has a chunked reply.
	for reply, pollCount := new(wire.Reply), 0; !reply.HasMore; pollCount++ {
		require.Less(t, pollCount, 100, "no poll returns the message")
		poll.Cursor = batch.Cursor
		reply = sendPoll()
		require.Equal(t, wire.StatusOK, reply.Status, "error: %v", reply.Err)
		require.NoError(t, batch.Decode(reply.Payload))
	}
}
