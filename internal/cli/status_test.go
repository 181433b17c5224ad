package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/mockseed"
)

func TestStatusComesFromTheNodesIfTheControllerLeaderReturnsNone(t *testing.T) {
	t.Parallel()
	direct := api.ClusterStatus{IsDirect: true, Controllers: []api.ControllerStatus{{IsLeader: true}}, Shards: []api.ShardStatus{{ID: 4}}}
	reply := mockseed.EncodeReply(t, direct)
	client := admin.NewClient(mockseed.StartServer(t, func(_, request string) string {
		if !strings.Contains(request, api.GetDirectStatus.Name()) {
			<-t.Context().Done()
		}
		return reply
	}))
	defer client.Close()
	status, err := fetchStatus(t.Context(), client, time.Millisecond)
	require.NoError(t, err)
	require.Len(t, status.Shards, 1)
	require.Contains(t, status.Warnings[0], "the controllers' leader has not returned the status")
}
