package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/pubsub"
	"github.com/slotkv/slotkv/internal/shard"
)

func TestMessageOfAnEarlierLeaderTermReachesNoLaterSubscriber(t *testing.T) {
	s := startTestShard(t, Config{})
	node := s.findLeader()
	result := node.shard.Execute(&command.Context{Reply: &resp.Writer{}}, &shard.Request{
		Slot: slotOfB, Key: []byte("{b}"), Arrival: time.Now(), Run: func(*command.Context) error { return nil },
	})
	require.Equal(t, shard.Confirmed, result.CommitFuture.Wait())
	require.NoError(t, s.failOver().shard.GetReplica().TransferLeadership(t.Context(), node.peerAddress))
	waitUntil(t, "the first leader leads again", node.shard.IsLeader)
	subscriber, publisher := s.connect(), s.connect()
	subscriber.requireExchange("SSUBSCRIBE {b}news", "*3 $10 ssubscribe $7 {b}news :1")

	// The command's goroutine resumes only now.
	message, err := node.server.broker.NewMessage([]byte("{b}news"), []byte("old"))
	require.NoError(t, err)
	message.Epoch = node.server.broker.GetEpoch(node.shard, slotOfB)
	node.server.broker.EnqueuePublications([]*pubsub.Message{message}, result.CommitFuture)
	node.server.broker.BroadcastResolved(message)
	message.Release()

	publisher.requireExchange("SPUBLISH {b}news new", ":1")
	subscriber.requireReplies("*3 $8 smessage $7 {b}news $3 new")
}
