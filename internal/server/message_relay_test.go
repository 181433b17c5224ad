package server

import (
	"encoding/binary"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/server/pubsub"
	"github.com/slotkv/slotkv/internal/shard"
)

func TestFollowerRelaysMessagesUntilACutoverOrFailover(t *testing.T) {
	s, publisher, subscriber, moved := startForwardingShard(t)
	follower := s.findFollowers()[0].server
	dialTestClient(t, s.findFollowers()[0].address).requireExchange("SSUBSCRIBE {b}news", moved)
	subscriber.switchToRESP3().requireExchange("READONLY", "+OK",
		"SSUBSCRIBE {b}news", ">3 $10 ssubscribe $7 {b}news :1",
		"SSUBSCRIBE {c}news", ">3 $10 ssubscribe $7 {c}news :2",
		"SSUBSCRIBE {a}news", formatMoved(15495, foreignAddress),
	)
	for index := range 10 {
		publisher.requireExchange("SPUBLISH {b}other ignored", ":0", fmt.Sprint("SPUBLISH {b}news ", index), ":0")
	}
	for index := range 10 {
		subscriber.requireReplies(fmt.Sprint(">3 $8 smessage $7 {b}news $1 ", index))
	}
	s.handOff(slotOfB)
	subscriber.requireReplies(">3 $12 sunsubscribe $7 {b}news :1")
	s.failOver()
	subscriber.requireReplies(">3 $12 sunsubscribe $7 {c}news :0")
	require.Zero(t, follower.watchBudget.GetUsedBytes())
}

func TestRelayEndsWithItsLastSubscription(t *testing.T) {
	s, publisher, subscriber, _ := startForwardingShard(t)
	for range 2 {
		subscriber.requireExchange("READONLY", "+OK", "SSUBSCRIBE {b}news", "*3 $10 ssubscribe $7 {b}news :1")
		publisher.requireExchange("SPUBLISH {b}news text", ":0")
		subscriber.requireReplies("*3 $8 smessage $7 {b}news $4 text")
		subscriber.requireExchange("SUNSUBSCRIBE", "*3 $12 sunsubscribe $7 {b}news :0")
		waitUntil(t, "the stream has ended", func() bool { return s.findLeader().server.broker.CountFeeds() == 0 })
	}
}

func TestLeaderOpensNoRelayToItself(t *testing.T) {
	s, _, _, _ := startForwardingShard(t)
	leader := s.findLeader().server
	require.False(t, leader.broker.SubscribeThroughLeader(slotOfB, []*pubsub.Subscription{{Channel: "{b}news", OnEnd: func() {}}}))
}

func TestSubscriptionReceivesOnlyTheMessagesOfItsOwnSource(t *testing.T) {
	s, publisher, relayedSubscriber, _ := startForwardingShard(t)
	localSubscriber := s.connect()
	subscribers := []*testClient{relayedSubscriber, localSubscriber}
	for _, subscriber := range subscribers {
		subscriber.requireExchange("READONLY", "+OK", "SSUBSCRIBE {b}news", "*3 $10 ssubscribe $7 {b}news :1")
	}
	// Each node reads a late message from the stream of the slot's former owner.
	follower := s.findFollowers()[0].server
	for _, server := range []*Server{follower, s.findLeader().server} {
		late, err := server.broker.NewMessage([]byte("{b}news"), []byte("late"))
		require.NoError(t, err)
		late.Relay = &pubsub.Relay{}
		server.broker.BroadcastMessage(late)
		late.Release()
	}
	// The follower executes a message as the next owner or leader, before its stream has ended.
	message, err := follower.broker.NewMessage([]byte("{b}news"), []byte("early"))
	require.NoError(t, err)
	follower.broker.BroadcastMessage(message)
	message.Release()

	publisher.requireExchange("SPUBLISH {b}news text", ":1")
	for _, subscriber := range subscribers {
		subscriber.requireReplies("*3 $8 smessage $7 {b}news $4 text")
	}
}

// enqueueConfirmedMessage stands for a publisher that is descheduled between its commit and its broadcast.
func enqueueConfirmedMessage(t *testing.T, server *Server, payload string, epoch uint64) *pubsub.Message {
	message, err := server.broker.NewMessage([]byte("{b}news"), []byte(payload))
	require.NoError(t, err)
	t.Cleanup(message.Release)
	message.Epoch = api.Epoch(epoch)
	server.broker.EnqueuePublications([]*pubsub.Message{message}, shard.CommitFuture{})
	return message
}

func TestNewSubscriberGetsNoMessageThatWasConfirmedEarlier(t *testing.T) {
	s, publisher, relayedSubscriber, _ := startForwardingShard(t)
	for _, subscriber := range []*testClient{s.connect(), relayedSubscriber} {
		enqueueConfirmedMessage(t, s.findLeader().server, "late", 0)
		subscriber.requireExchange("READONLY", "+OK", "SSUBSCRIBE {b}news", "*3 $10 ssubscribe $7 {b}news :1")
		publisher.requireExchange("SPUBLISH {b}news text", ":1")
		subscriber.requireReplies("*3 $8 smessage $7 {b}news $4 text")
	}
}

func TestFeedSendsTheOwnershipBeforeAMessageOfANewerEpoch(t *testing.T) {
	s, _, _, _ := startForwardingShard(t)
	leader := s.findLeader().server
	conn, err := s.findFollowers()[0].server.config.Endpoint.DialStream(t.Context(), leader.config.Endpoint.GetAddress(), "pubsub.relay")
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(testTimeout)))
	receiveFrame := func() (isMessage bool) {
		var header struct {
			IsMessage                  bool
			ChannelBytes, PayloadBytes uint32
		}
		require.NoError(t, binary.Read(conn, binary.BigEndian, &header))
		_, err := io.CopyN(io.Discard, conn, int64(header.ChannelBytes+header.PayloadBytes))
		require.NoError(t, err)
		return header.IsMessage
	}
	require.False(t, receiveFrame())
	for range 3 {
		leader.broker.BroadcastResolved(enqueueConfirmedMessage(t, leader, "text", 1000))
		require.False(t, receiveFrame(), "the message precedes the heartbeat")
		for !receiveFrame() {
			continue
		}
	}
}
