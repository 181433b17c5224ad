package controller

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/raft/replica/replicatest"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/rpc/transport/transporttest"
)

// pausableMachine applies no entry while pause is locked.
type pausableMachine struct {
	*machine
	pause    sync.Mutex
	endpoint *transport.Endpoint
}

func (m *pausableMachine) Apply(index uint64, data []byte) any {
	m.pause.Lock()
	defer m.pause.Unlock()
	return m.machine.Apply(index, data)
}

// startControllers runs no periodic task. The first controller leads.
func startControllers(t *testing.T) (*leader, []*pausableMachine) {
	var controllers []*controller
	var addresses []string
	for range 3 {
		config := Config{Directory: t.TempDir(), Endpoint: transporttest.StartEndpoint(t), ShardCount: 1, Logger: slog.New(slog.DiscardHandler)}
		controllers, addresses = append(controllers, &controller{config: config}), append(addresses, config.Endpoint.GetAddress())
	}
	var machines []*pausableMachine
	for _, c := range controllers {
		var err error
		c.machine, err = openMachine(c.config)
		require.NoError(t, err)
		machines = append(machines, &pausableMachine{machine: c.machine, endpoint: c.config.Endpoint})
		c.replica, err = replica.Open(replica.Config{
			Directory: filepath.Join(c.config.Directory, "raft"), Group: GroupName, Endpoint: c.config.Endpoint, Peers: addresses, MayBootstrap: true,
			StateMachine: machines[len(machines)-1], AnnouncesCommits: true, Logger: c.config.Logger, TickFactor: 100,
		})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, c.replica.Abort()) })
	}
	t.Cleanup(func() {
		require.NoError(t, replica.RemoveDurabilityMarkers(filepath.Dir(controllers[0].config.Directory)))
	})
	// On a loaded machine, another controller than the first may win the election.
	var l *leader
	replicatest.WaitUntil(t, "a controller leads", func() bool {
		for index, c := range controllers {
			select {
			case leaderTerm := <-c.machine.leaderTerms:
				l, machines[0], machines[index] = newLeader(c, leaderTerm), machines[index], machines[0]
				return true
			default:
			}
		}
		return false
	})
	require.NoError(t, l.initializeCluster(t.Context()))
	return l, machines
}

func TestMapThatOnlyAFollowerHasAppliedStartsNoRebuild(t *testing.T) {
	l, machines := startControllers(t)
	makeRegistration := func(index int) clusterstate.Register {
		address := fmt.Sprint("node:", index+1)
		return clusterstate.Register{NodeIdentity: api.NodeIdentity{PeerAddress: address, ClientAddress: address}, Shard: new(api.ShardID(0))}
	}
	for index := range api.ReplicaCount - 1 {
		require.NoError(t, l.commitIdempotent(t.Context(), makeRegistration(index)))
	}
	entry, err := clusterstate.EncodeCommand(makeRegistration(api.ReplicaCount-1), "", time.Now())
	require.NoError(t, err)
	machines[0].pause.Lock()
	l.leaderTerm.Propose(entry, nil)
	replicatest.WaitUntil(t, "a follower publishes the first map", func() bool {
		_, version, _ := machines[1].feed.readAfter(0)
		return version == 1
	})

	result := make(chan error, 1)
	go func() { result <- l.checkStaleness(t.Context(), api.Heartbeat{PeerAddress: "node:1", MapVersion: 1}) }()
	// A check that waits only for its quorum ends within these rounds.
	for range 100 {
		require.NoError(t, l.leaderTerm.ConfirmAndWait(t.Context()))
	}
	machines[0].pause.Unlock()
	require.NoError(t, <-result)
	require.ErrorContains(t, l.checkStaleness(t.Context(), api.Heartbeat{PeerAddress: "node:1", MapVersion: 2}), "behind the cluster")
}
