package server

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/topology"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

func TestOnlySubscribedClientsHearOfAnotherShardsNewLeader(t *testing.T) {
	s := startTestShard(t, Config{Endpoint: &transport.Endpoint{}})
	subscribed, unsubscribed, reset := s.connect(), s.connect().switchToRESP3(), s.connect().switchToRESP3()
	subscribed.requireExchange("CLIENT MAINT_NOTIFICATIONS ON", "-ERR CLIENT MAINT_NOTIFICATIONS requires RESP3; send HELLO 3 first")
	subscribed.switchToRESP3().requireExchange(
		"CLIENT MAINT_NOTIFICATIONS ON other", "-ERR syntax error", "CLIENT MAINT_NOTIFICATIONS ON moving-endpoint-type none", "+OK")
	unsubscribed.requireExchange("CLIENT MAINT_NOTIFICATIONS ON", "+OK", "CLIENT MAINT_NOTIFICATIONS OFF", "+OK")
	reset.requireExchange("CLIENT MAINT_NOTIFICATIONS ON", "+OK", "RESET", "+RESET")
	reset.switchToRESP3()

	view, term, reply := s.findLeader().view, uint64(0), ""
	// The server may miss the first leader, and then sees no change in the second.
	waitUntil(t, "a notice arrives", func() bool {
		term++
		address := fmt.Sprint("host:", 1000+term)
		// Nothing listens on port 1.
		peer := fmt.Sprintf("127.1.%d.%d:1", term/256, term%256)
		view.Merge(api.MapUpdate{
			Version: view.GetVersion() + 1,
			Nodes:   []api.NodeRecord{{NodeIdentity: api.NodeIdentity{PeerAddress: peer, ClientAddress: address}}},
			Shards:  []api.ShardRecord{{ID: 1, Replicas: []string{peer}, Leader: peer, Term: term}},
		})
		reply = subscribed.call("PING")
		return reply != "+PONG"
	})
	require.Regexp(t, fmt.Sprintf(`^>3 \$9 SMIGRATED :\d+ \*2 \*3 \$\d+ (host|127.0.0.1):\d+ \$\d+ host:\d+ \$\d+ %d-16383 \*3 \$\d+ \S+ \$\d+ %s \$1 0$`,
		localSlots.Last+1, s.findLeader().address), reply)
	unsubscribed.requireExchange("PING", "+PONG")
	reset.requireExchange("PING", "+PONG")
}

func TestSilentFormerLeaderLeavesTheMapBeforeItsNotice(t *testing.T) {
	s := startTestShard(t, Config{Endpoint: &transport.Endpoint{}})
	client, former := s.connect(), s.findFollowers()[0]
	require.Contains(t, client.call("CLUSTER SLOTS"), topology.DeriveNodeID(former.peerAddress))
	client.switchToRESP3().requireExchange("READONLY", "+OK", "CLIENT MAINT_NOTIFICATIONS ON", "+OK")
	former.stop()
	former.server.config.Endpoint.Close()
	// Only a node that accepts connections without an answer is announced on a connection with READONLY.
	s.findLeader().server.sendLeaderNotice(topology.LeaderChange{PreviousPeerAddress: former.peerAddress, Slots: slot.NewRangeSet(7, 9)})
	paused, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer paused.Close()
	s.findLeader().server.sendLeaderNotice(topology.LeaderChange{PreviousAddress: former.address, PreviousPeerAddress: paused.Addr().String(), Slots: slot.NewRangeSet(1, 3)})
	require.Regexp(t, fmt.Sprintf(`SMIGRATED :1 \*1 \*3 \$\d+ %s \$\d+ %s \$3 1-2$`, former.address, s.findLeader().address), client.receive())
	require.NotContains(t, client.call("CLUSTER SLOTS"), topology.DeriveNodeID(former.peerAddress))
}

func TestReplicaClientGetsAnEmptyNoticeForItsOwnShard(t *testing.T) {
	s, _, follower, _ := startForwardingShard(t)
	follower.switchToRESP3().requireExchange("CLIENT SETINFO LIB-NAME node-redis", "+OK", "READONLY", "+OK", "CLIENT MAINT_NOTIFICATIONS ON", "+OK")
	_, term := s.failOver().shard.GetReplica().GetLeader()
	expected := fmt.Sprintf(">3 $9 SMIGRATED :%d *0", deriveNoticeSequence(0, term))
	// That of the first term may precede it.
	if follower.receive() != expected {
		follower.requireReplies(expected)
	}
}

// startAnnouncer returns a connection of node-redis that has received a notice from a leader that has imported {b}.
func startAnnouncer(t *testing.T) (*testClient, *testNode) {
	s := startTestShard(t, Config{Endpoint: &transport.Endpoint{}})
	nodeRedis, leader := s.connect().switchToRESP3(), s.findLeader()
	nodeRedis.requireExchange("CLIENT SETINFO LIB-NAME node-redis", "+OK", "CLIENT MAINT_NOTIFICATIONS ON", "+OK")
	owned, imported := leader.shard.GetOwnedSlots(), slot.NewSet(slotOfB)
	leader.shard.SetSlots(owned.Subtract(imported), imported)
	leader.shard.SetSlots(owned, slot.Set{})
	waitUntil(t, "the map names the leader", func() bool { return leader.view.LocateSlot(slotOfB) == leader.address })
	leader.server.sendLeaderNotice(topology.LeaderChange{PreviousPeerAddress: foreignAddress, Slots: slot.NewSet(slot.Count - 1)})
	require.Contains(t, nodeRedis.receive(), "SMIGRATED")
	// The guard stays within readRelocationTimeout, however long the test stalls.
	modifyIdleClients(t, leader, func(c *client) { c.relocationGuard.noticedAt = time.Now().Add(time.Hour) })
	return nodeRedis, leader
}

func TestTransactionIsRedirectedIfARelocatedCommandHasEndedItsWatch(t *testing.T) {
	for _, relocated := range [][]string{
		{"UNWATCH", "+OK"},
		{"MULTI", "+OK", "INCR {a}k", queued, "EXEC", "-" + watchingText},
		{"WATCH {a}k", "+OK", "MULTI", "+OK", "INCR {a}k", queued, "EXEC", "_"},
	} {
		nodeRedis, leader := startAnnouncer(t)
		nodeRedis.requireExchange("WATCH {c}k", "+OK")
		nodeRedis.requireExchange(relocated...)
		nodeRedis.requireExchange("MULTI", "+OK", "INCR {c}k", formatMoved(slotOfC, leader.address), "EXEC", execAbort)
		waitUntil(t, "the redirect has ended", func() bool { return nodeRedis.call("EXISTS {c}k") == ":0" })
		for _, expected := range []string{"_", "*1 :2"} {
			nodeRedis.requireExchange("WATCH {c}k", "+OK", "MULTI", "+OK", "INCRBY {c}k 2", queued, "EXEC", expected)
		}
	}
}

func expireRelocationGuard(c *client) { c.relocationGuard.noticedAt = time.Now().Add(-time.Hour) }

func TestSecondWatchHidesNoWatchThatARelocatedCommandHasEnded(t *testing.T) {
	for _, modifyGuard := range []func(*client){
		func(*client) {},
		expireRelocationGuard,
		func(c *client) { expireRelocationGuard(c); c.guardRelocation(&slot.Set{}) },
	} {
		nodeRedis, leader := startAnnouncer(t)
		nodeRedis.requireExchange("WATCH {c}k", "+OK", "UNWATCH", "+OK")
		modifyIdleClients(t, leader, modifyGuard)
		for _, expected := range []string{"_", "*1 :1"} {
			nodeRedis.requireExchange("WATCH {c}other", "+OK", "WATCH {b}k", "+OK", "MULTI", "+OK", "INCR {c}k", queued, "EXEC", expected)
		}
	}
}

func TestOnlyTheGuardOfAnEndedWatchOutlastsTheRelocationTimeout(t *testing.T) {
	nodeRedis, leader := startAnnouncer(t)
	nodeRedis.requireExchange("WATCH {c}k", "+OK", "UNWATCH", "+OK")
	modifyIdleClients(t, leader, expireRelocationGuard)
	nodeRedis.requireExchange("WATCH {b}k", "+OK", "UNWATCH", "+OK", "MULTI", "+OK", "INCR {b}k", queued, "EXEC", "*1 :1")
	nodeRedis.requireExchange("MULTI", "+OK", "INCR {c}k", formatMoved(slotOfC, leader.address), "EXEC", execAbort)
	waitUntil(t, "the redirect has ended", func() bool { return nodeRedis.call("EXISTS {c}k") == ":0" })
	nodeRedis.requireExchange("MULTI", "+OK", "INCRBY {c}k 2", queued, "EXEC", "*1 :2")
}

func TestAnotherWatchLetsNoRelocatedTransactionRun(t *testing.T) {
	nodeRedis, _ := startAnnouncer(t)
	nodeRedis.requireExchange("WATCH {c}k", "+OK", "MULTI", "+OK", "INCR {c}k", queued, "EXEC", "*1 :1")
	nodeRedis.requireExchange("MULTI", "+OK", "INCR {c}k", queued, "EXEC", "*1 :2")
	for _, text := range []string{"WATCH {c}k", "WATCH {b}other"} {
		nodeRedis.requireExchange(text, "+OK", "MULTI", "+OK", "INCR {b}k", queued, "EXEC", "_")
	}
}

func TestFirstTransactionOnAGainedSlotIsRedirectedAfterANotice(t *testing.T) {
	nodeRedis, leader := startAnnouncer(t)
	nodeRedis.requireExchange("MULTI", "+OK", "INCR {c}k", queued, "EXEC", "*1 :1")
	moved := formatMoved(slotOfB, leader.address)
	for _, texts := range [][2]string{{"INCR {b}k", "INCR {b}other"}, {"INCR {b}wallet", "INCR {b}visits"}} {
		// Each round stays within readRelocationTimeout, however long the test stalls.
		modifyIdleClients(t, leader, func(c *client) { c.relocationGuard.noticedAt = time.Now().Add(testTimeout) })
		nodeRedis.requireExchange("MULTI", "+OK", texts[0], moved, "EXEC", execAbort, "MULTI", "+OK", texts[1], moved, "EXEC", execAbort)
		waitUntil(t, "the redirect has ended", func() bool { return nodeRedis.call("EXISTS {b}missing") == ":0" })
		nodeRedis.requireExchange("MULTI", "+OK", texts[0], queued, "EXEC", "*1 :1", "MULTI", "+OK", texts[1], queued, "EXEC", "*1 :1")
	}
}

func TestLateOrUnrecordedRedirectEndsTheGuardOfItsSlot(t *testing.T) {
	for age, expectedCount := range map[time.Duration]int{readRelocationTimeout: 1, -time.Hour: maxRedirectedHashCount + 1} {
		c := &client{relocationGuard: &relocationGuard{
			slots: slot.NewSet(slotOfB), noticedAt: time.Now().Add(-age), redirectedHashes: map[uint64]bool{},
		}}
		redirectCount := 0
		for c.transaction.commandHash = range uint64(2 * maxRedirectedHashCount) {
			if c.takeGuardedSlot(slotOfB) {
				redirectCount++
			}
		}
		require.Equal(t, expectedCount, redirectCount)
	}
}

func TestShardWideCommandsOfNodeRedisAreRefusedAfterANotice(t *testing.T) {
	s := startTestShard(t, Config{Endpoint: &transport.Endpoint{}})
	client := s.connect().switchToRESP3()
	client.requireExchange("CLIENT SETINFO LIB-NAME node-redis", "+OK", "CLIENT MAINT_NOTIFICATIONS ON", "+OK", "SET {b}k 1", "+OK")
	s.findLeader().server.sendLeaderNotice(topology.LeaderChange{PreviousPeerAddress: foreignAddress, Slots: slot.NewSet(slot.Count - 1)})
	require.Contains(t, client.receive(), "SMIGRATED")
	client.requireExchange("FLUSHALL", "-"+errRelocated.Error(), "EXISTS {b}k", ":1")

	for _, name := range []string{"scan", "keys", "dbsize", "randomkey", "flushdb"} {
		cmd := command.FindByFullName([]byte(name))
		require.True(t, (&relocationGuard{noticedAt: time.Now().Add(testTimeout)}).refusesCommand(cmd), name)
		require.False(t, (&relocationGuard{noticedAt: time.Now().Add(-relocationTimeout)}).refusesCommand(cmd), name)
	}
}
