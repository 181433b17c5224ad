package control

import (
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
	require.Empty(t, c.listEvents(api.EventOutage, ""), "neither an election nor a pause of the controllers is an outage")

	majority := append(c.FindFollowers(1)[:1], c.FindLeader(1))
	c.Kill(majority...)
	time.Sleep(10 * time.Second)
	c.Start(majority...)
	time.Sleep(5 * time.Second)
	messages := c.listEvents(api.EventOutage, "")
	require.Len(t, messages, 2)
	require.Contains(t, messages[0], "the slots of shard 1 are unavailable")
	require.Regexp(t, "the slots of shard 1 are available again after about 1[012]s", messages[1])
}
