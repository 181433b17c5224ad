package admin

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/extended"
	"github.com/slotkv/slotkv/internal/testutil/mockseed"
)

func TestWaitWithADeadlineLeavesASeedThatPausesAfterItsProbe(t *testing.T) {
	extended.Require(t)
	t.Parallel()
	paused := mockseed.StartServer(t, func(_, request string) string {
		if !strings.Contains(request, "PING") {
			<-t.Context().Done()
		}
		return "+PONG\r\n"
	})
	running := mockseed.StartServer(t, func(_, _ string) string { return mockseed.EncodeReply(t, api.Plan{ID: 1}) })
	client := NewClient(paused, running)
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), defaultCallTimeout+time.Minute)
	defer cancel()
	plan, err := client.WaitForPlan(ctx, api.Plan{ID: 1}, nil)
	require.NoError(t, err)
	require.EqualValues(t, 1, plan.ID)
}
