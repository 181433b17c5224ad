package session

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/controller/addresslist"
	"github.com/slotkv/slotkv/internal/redis/topology"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport/transporttest"
)

func TestRecipientOfAHeartbeat(t *testing.T) {
	now := time.Unix(1000, 0)
	follower := controllerState{hasSession: true}
	newLeader := func(term uint64, sentAt time.Time) controllerState {
		return controllerState{hasSession: true, leaderTerm: term, sentAt: sentAt}
	}
	idle, overdue := time.Time{}, now.Add(-answerTimeout)
	for name, test := range map[string]struct {
		controllers []controllerState
		expected    int
	}{
		"the highest term":             {[]controllerState{newLeader(2, now), follower, newLeader(3, idle)}, 2},
		"a slow leader is awaited":     {[]controllerState{newLeader(2, now), follower, {}}, noController},
		"a silent leader is bypassed":  {[]controllerState{newLeader(2, overdue), {}, follower}, 2},
		"a silent relay gets no other": {[]controllerState{{}, newLeader(0, overdue), {}}, noController},
	} {
		r := routing{controllers: test.controllers}
		require.Equal(t, test.expected, r.chooseRecipient(now), name)
	}
}

func TestNewerHeartbeatReplacesAQueuedOne(t *testing.T) {
	pool := NewPool(Config{
		Controllers: addresslist.New(transporttest.StartEndpoint(t), []string{"leader"}, "", nil),
		View:        topology.NewView(api.NodeIdentity{}),
		OnAnswer:    func(api.Heartbeat, api.HeartbeatReply, error) {}, RequestHeartbeat: func() {},
	})
	unsent := make(chan api.NodeMessage, maxUnsentCount)
	pool.sessions[0], pool.controllers[0] = &session{unsent: unsent}, controllerState{hasSession: true, leaderTerm: 1}
	for version := range uint64(4) {
		pool.SubmitHeartbeat(api.Heartbeat{PeerAddress: "node", MapVersion: version})
	}
	pool.receiveMessage(0, api.ControllerMessage{Reply: &api.HeartbeatReply{}})
	require.Len(t, unsent, 2)
	require.Equal(t, api.NodeMessage{Heartbeat: &api.Heartbeat{PeerAddress: "node"}}, <-unsent)
	require.Equal(t, api.NodeMessage{Delta: &api.HeartbeatDelta{MapVersion: 3}}, <-unsent)
}
