package importer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/operator/respclient"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

func TestRouterLeavesANodeThatHasFailed(t *testing.T) {
	// An address without a port fails before anything is dialed.
	router := newBulkRouter(new(respclient.Pool), []*admin.Shard{{Slots: slot.NewFullSet(), Primary: "a", Replicas: []string{"b", "c"}}}, time.Minute)
	for range 100 {
		failedAddress := router.routes.LocateSlot(0)
		require.Error(t, router.sendRound(t.Context(), []request{newRequest(0, "PING")}, []int{0}, make([]resp.Value, 1)))
		require.NotEqual(t, failedAddress, router.routes.LocateSlot(0))
	}
}

func TestRedirectWithoutAHostKeepsTheHost(t *testing.T) {
	router := newBulkRouter(nil, []*admin.Shard{{Slots: slot.NewFullSet(), Primary: "source:1"}}, time.Minute)
	require.True(t, router.handleErrorReply(0, "MOVED 0 :2"))
	require.Equal(t, "source:2", router.routes.LocateSlot(0))
}
