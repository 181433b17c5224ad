package control

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestHistoryShowsACrashAndTheTimeWithoutAMajority(t *testing.T) {
	requireVirtualTime(t)
	c := startZonedCluster(t, 2, 0)
	leader := c.FindLeader(1)
	c.Stop(leader)
	c.Start(leader)
	time.Sleep(5 * time.Second)
	require.Empty(t, c.listEvents(api.EventProcess, "crashed"))
	c.Restart(c.FindLeader(1))
	time.Sleep(5 * time.Second)
	require.Len(t, c.listEvents(api.EventProcess, "crashed"), 1)
	c.Pause(c.ListControllers()...)
	time.Sleep(10 * time.Second)
	c.Resume(c.ListControllers()...)
	time.Sleep(10 * time.Second)
	require.Empty(t, c.listEvents(api.EventOutage, "slots"), "neither an election nor a pause of the controllers affects them")

	majority := append(c.FindFollowers(1)[:1], c.FindLeader(1))
	c.Kill(majority...)
	time.Sleep(10 * time.Second)
	c.Start(majority...)
	time.Sleep(5 * time.Second)
	messages := c.listEvents(api.EventOutage, "slots")
	require.Len(t, messages, 2)
	require.Contains(t, messages[0], "shard 1 has reported no serving leader")
	require.Regexp(t, "the slots of shard 1 are available again after about 1[012]s", messages[1])

	c.Kill(c.ListShardNodes(1)...)
	time.Sleep(4500 * time.Millisecond)
	c.Start(c.ListShardNodes(1)...)
	time.Sleep(5 * time.Second)
	require.Len(t, c.listEvents(api.EventOutage, "slots"), 4)

	c.Isolate(c.ListControllers()...)
	time.Sleep(20 * time.Second)
	c.Network.Heal()
	time.Sleep(5 * time.Second)
	require.Len(t, c.listEvents(api.EventOutage, "may have served throughout"), 2)
}

func TestHistoryContinuesAfterTheControllersLoseTheirQuorum(t *testing.T) {
	requireVirtualTime(t)
	c := startZonedCluster(t, 2, 0)
	c.Kill(c.ListShardNodes(1)...)
	time.Sleep(10 * time.Second)
	controllers := c.ListControllers()
	c.Kill(c.lost[0], controllers[(slices.Index(controllers, c.lost[0])+1)%len(controllers)])
	time.Sleep(15 * time.Second)
	c.StartAll()
	time.Sleep(5 * time.Second)
	require.Len(t, c.listEvents(api.EventOutage, "the controllers had no leader for about 15s"), 1)
	require.Len(t, c.listEvents(api.EventOutage, "the slots of shard 1 are available again after about 2"), 1)
}

func TestHistoryShowsAShortLossOfBothFollowers(t *testing.T) {
	requireVirtualTime(t)
	c := startZonedCluster(t, 2, 0)
	for index := range 4 {
		time.Sleep(5*time.Second + 300*time.Millisecond)
		followers := c.FindFollowers(1)
		c.Kill(followers...)
		time.Sleep(3400 * time.Millisecond)
		status, err := c.Admin.GetStatus(t.Context())
		require.NoError(t, err)
		for _, node := range status.Shards[1].Replicas {
			isKilled := slices.Contains(followers, c.FindProcess(node.PeerAddress))
			require.Equal(t, isKilled, node.IsDown || node.IsUnresponsive, node.PeerAddress)
		}
		c.Start(followers...)
		time.Sleep(5 * time.Second)
		require.Len(t, c.listEvents(api.EventOutage, "the slots of shard 1 are available again"), index+1)
	}
}

func TestHistoryShowsAStopOfTheWholeCluster(t *testing.T) {
	requireVirtualTime(t)
	c := startZonedCluster(t, 2, 0)
	require.NoError(t, c.StopAll())
	time.Sleep(15 * time.Second)
	c.StartAll()
	time.Sleep(5 * time.Second)
	require.Empty(t, c.listEvents(api.EventProcess, "crashed"))
	require.Len(t, c.listEvents(api.EventProcess, "stopped as planned"), len(c.ListNodes()))
	require.Len(t, c.listEvents(api.EventOutage, "are available again after about 1"), 2)
}
