package server

import (
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// openStreamAs returns a stream whose principal 1 is the user of createUsers with role.
func openStreamAs(t testing.TB, node *testNode, id wire.RouterID, role auth.Role, passwords map[auth.Role]string) *testStream {
	t.Helper()
	stream := upgradeTestClientWithID(dialTestClient(t, node.address), id, "AUTH "+role.String()+" "+passwords[role])
	stream.sendFrame(&wire.Login{Index: 1, Username: role.String(), Password: passwords[role]})
	return stream
}

func getFutureTimestamp() hlc.Timestamp {
	return hlc.Timestamp(time.Now().Add(4 * time.Second).UnixMicro())
}

func TestOnlyAWriteOfAUserWhoMayWriteAdvancesTheClock(t *testing.T) {
	users, passwords := createUsers(t)
	node, future := startReplicas(t, Config{Users: users}, 1, 10).findLeader(), getFutureTimestamp()
	reader := openStreamAs(t, node, wire.RouterID{1}, auth.RoleReadOnly, passwords)
	for mode := range wire.ModePoll {
		request := newWrite(uint64(mode) + 1)
		request.Mode, request.Principal, request.Timestamp = mode, 1, future
		reader.receiveReply(reader.sendRequest(request))
		require.NotEqual(t, future, node.shard.GetClock().GetLatest(), "mode %d", mode)
	}
	writer, request := openStreamAs(t, node, wire.RouterID{2}, auth.RoleApplication, passwords), newWrite(1)
	request.Principal, request.Timestamp = 1, future
	require.Greater(t, writer.requireReply(writer.sendRequest(request, "SET {b}k v"), wire.StatusOK, "+OK").Timestamp, future)
}

func TestRequestBeyondTheLimitsOfItsModeIsRefused(t *testing.T) {
	stream := openTestStream(t, startReplicas(t, Config{}, 1, 10).findLeader())
	longName := []wire.Watch{{Key: make([]byte, wire.MaxTopicBytes+1)}}
	for expected, request := range map[string]wire.Request{
		"routers and nodes of release 0.6.0":   {Mode: wire.ModeTrack + 1},
		"announced payload size in bytes is 9": {Mode: wire.ModeTrack, PayloadBytes: 9},
		"payload size in bytes is 65537":       {Payload: make([]byte, wire.MaxChunkBytes+1)},
		"payload size in bytes is 20000":       {Mode: wire.ModePing, Payload: make([]byte, 20_000)},
		"frame size":                           {Mode: wire.ModeFence, ID: wire.RequestID{Sequence: 1}, Watches: longName},
		"protocol version 4":                   {Protocol: 4},
		"request mode 200":                     {Mode: 200},
	} {
		require.Contains(t, stream.requireReply(stream.sendRequest(request), wire.StatusError, "").Err.Detail, expected)
	}
}

func TestFrameBeyondItsLimitsClosesTheStream(t *testing.T) {
	node := startReplicas(t, Config{}, 1, 10).findLeader()
	for _, frame := range []interface{ AppendFrame([]byte) []byte }{
		&wire.Login{Index: 1, Password: strings.Repeat("x", wire.MaxCredentialBytes+1)},
		&wire.Request{Mode: wire.ModeTrack, Watches: []wire.Watch{{Key: make([]byte, wire.MaxWatchBytes)}}},
		&wire.Request{Mode: wire.ModeTransaction, Watches: make([]wire.Watch, 100_000)},
	} {
		stream := openTestStream(t, node)
		stream.sendFrame(frame)
		_, err := io.Copy(io.Discard, stream.input)
		require.NoError(t, err)
	}
}

func TestIncompleteFramesAndLoginsCloseTheirStreamsBeyondABudget(t *testing.T) {
	const clientMemoryBytes, streamCount = 16 << 20, 24
	var logins []byte
	for index := range uint32(wire.MaxPrincipals) {
		logins = (&wire.Login{Index: index + 1}).AppendFrame(logins)
	}
	largeFrame := (&wire.Data{Chunk: make([]byte, 1_000_000)}).AppendFrame(nil)
	for _, input := range [][]byte{logins, largeFrame[:100]} {
		node := startReplicas(t, Config{ClientMemoryBytes: clientMemoryBytes}, 1, 10).findLeader()
		router := openTestStream(t, node)
		for range streamCount {
			openTestStream(t, node).sendRaw(string(input))
		}
		waitUntil(t, "streams are closed", func() bool { return node.server.GetStats().Routed.Streams <= 16 })
		require.Positive(t, node.server.GetStats().ClientMemoryBytes)
		router.sendRaw(string(largeFrame))
		router.requireReply(router.sendRequest(newWrite(1), "SET {b}k v"), wire.StatusOK, "+OK")
	}
}

func TestFencesWithoutAUserWhoMayWriteCannotEvictARouter(t *testing.T) {
	const fenceCount, batchLength = 20_000, 1000
	users, passwords := createUsers(t)
	node := startReplicas(t, Config{Users: users}, 1, 10).findLeader()
	stream, refusalCount := openStreamAs(t, node, wire.RouterID{1}, auth.RoleReadOnly, passwords), 0
	for lane := range uint32(fenceCount) {
		if stream.sendRequest(wire.Request{Mode: wire.ModeFence, ID: wire.RequestID{Sequence: 1, Lane: lane}}); lane%batchLength == 0 {
			stream.receiveReply(stream.lastCallID)
		}
	}
	for callID := range stream.lastCallID {
		if stream.receiveReply(callID+1).Err.Cause == outcome.Overloaded {
			refusalCount++
		}
	}
	stream.requireReply(1, wire.StatusFenced, "")
	require.Greater(t, refusalCount, fenceCount/2)

	stream.sendFrame(&wire.Login{Index: 2, Username: "application", Password: passwords[auth.RoleApplication]})
	stream.requireReply(stream.sendRequest(wire.Request{Mode: wire.ModePing, Principal: 2}), wire.StatusOK, "")
	for sequence := range uint64(100) {
		stream.requireReply(stream.sendFence(sequence+1), wire.StatusFenced, "")
	}
}

func TestStreamStaysOpenWhileAnyOfItsLoginsIsValid(t *testing.T) {
	t.Run("direct", func(t *testing.T) { testRevocationOfTheOpener(t, false) })
	t.Run("relayed", func(t *testing.T) { testRevocationOfTheOpener(t, true) })
}

func testRevocationOfTheOpener(t *testing.T, isRelayed bool) {
	path, passwords := filepath.Join(t.TempDir(), "users.toml"), map[auth.Role]string{}
	for role := auth.RoleReadOnly; role <= auth.RoleOperator; role++ {
		password, err := auth.SetUser(path, role.String(), role)
		require.NoError(t, err)
		passwords[role] = password
	}
	credentials, err := auth.ServerOptions{UsersFile: path}.Load()
	require.NoError(t, err)
	s := startTestShard(t, Config{Users: credentials.Users, Endpoint: &transport.Endpoint{}})
	stream := openStreamAs(t, s.findLeader(), wire.RouterID{1}, auth.RoleReadOnly, passwords)
	if isRelayed {
		waitUntil(t, "the follower relays", func() bool {
			stream = openRelayedStreamAs(t, findUpgradedFollower(s, 0), auth.RoleReadOnly, passwords)
			return stream != nil
		})
	}
	stream.sendFrame(&wire.Login{Index: 2, Username: "application", Password: passwords[auth.RoleApplication]})
	stream.sendFrame(&wire.Login{Index: 3, Username: "application", Password: passwords[auth.RoleApplication], Role: "operator"})
	reply := stream.requireReply(stream.sendRequest(wire.Request{Mode: wire.ModePing, Principal: 3}), wire.StatusDenied, "")
	require.Contains(t, reply.Err.Detail, "has changed from operator to application")
	stream.sendFrame(&wire.Login{Index: 4, Username: "application", Password: passwords[auth.RoleApplication], Role: "read-only"})
	for principal, expected := range map[uint32]string{3: ":0", 4: "-NOPERM User application has no permissions to run the 'del' command"} {
		request := newWrite(uint64(principal))
		request.Principal = principal
		stream.requireReply(stream.sendRequest(request, "DEL {b}k"), wire.StatusOK, expected)
	}

	require.NoError(t, auth.RemoveUser(path, "read-only"))
	require.NoError(t, credentials.Reload())
	for range 100 {
		stream.requireReply(stream.sendRequest(wire.Request{Principal: 1}, "GET {b}k"), wire.StatusDenied, "")
		stream.requireReply(stream.sendRequest(wire.Request{Principal: 2}, "GET {b}k"), wire.StatusOK, "$-1")
	}
	require.NoError(t, auth.RemoveUser(path, "application"))
	require.NoError(t, credentials.Reload())
	_, err = io.Copy(io.Discard, stream.input)
	require.NoError(t, err)
}

func TestPollHoldsNoUnchargedMemory(t *testing.T) {
	stream := openTestStream(t, startReplicas(t, Config{ClientMemoryBytes: 8 << 20}, 1, 10).findLeader())
	sendPoll := func(poll wire.Poll, watches ...wire.Watch) *wire.Reply {
		return stream.receiveReply(stream.sendRequest(wire.Request{Mode: wire.ModePoll, Payload: poll.AppendPayload(nil), Watches: watches}))
	}
	require.Equal(t, outcome.NewRefusal(outcome.Memory), sendPoll(wire.Poll{Version: 1, Topics: make([]wire.TopicCount, 30_000)}).Err)

	var batch wire.MessageBatch
	topics := []wire.TopicCount{{Topic: wire.Topic{Name: "{b}news"}, SubscriberCount: 1}}
	require.NoError(t, batch.Decode(sendPoll(wire.Poll{Version: 1, Topics: topics}).Payload))
	idle := wire.Poll{Cursor: batch.Cursor, BaseVersion: 1, Version: 1}
	require.Equal(t, wire.StatusOK, sendPoll(idle, wire.Watch{Key: make([]byte, 100_000)}).Status, "a large frame must not wait")
	require.Equal(t, wire.StatusListening, sendPoll(idle).Status)
}
