package server

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestOnlySubscribedClientsHearOfAnotherShardsNewLeader(t *testing.T) {
	s := startTestShard(t, Config{})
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
		view.Merge(api.MapUpdate{
			Version: view.GetVersion() + 1,
			Nodes:   []api.NodeRecord{{NodeIdentity: api.NodeIdentity{PeerAddress: address, ClientAddress: address}}},
			Shards:  []api.ShardRecord{{ID: 1, Replicas: []string{address}, Leader: address, Term: term}},
		})
		reply = subscribed.call("PING")
		return reply != "+PONG"
	})
	require.Regexp(t, fmt.Sprintf(`^>3 \$9 SMIGRATED :\d+ \*1 \*3 \$\d+ host:\d+ \$\d+ host:\d+ \$\d+ %d-16383$`, localSlots.Last+1), reply)
	unsubscribed.requireExchange("PING", "+PONG")
	reset.requireExchange("PING", "+PONG")
}
