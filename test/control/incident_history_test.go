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
