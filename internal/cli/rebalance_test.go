package cli

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/mockseed"
)

func TestRebalanceReportsAPlanThatTheControllersHaveLost(t *testing.T) {
	_, refusal := new(clusterstate.State).FindPlan(7)
	seed := mockseed.StartServer(t, func(_, request string) string {
		if strings.Contains(request, api.GetPlan.Name()) {
			return "-ERR " + refusal.Error() + "\r\n"
		}
		return mockseed.EncodeReply(t, api.Plan{ID: 7, State: api.PlanRunning})
	})
	cmd := newRebalanceCommand()
	cmd.SetOut(io.Discard)
	cmd.SetErr(io.Discard)
	cmd.SetArgs([]string{"--seed", seed})
	require.ErrorContains(t, cmd.ExecuteContext(t.Context()), "plan 7 starts no more migrations; repeat this command")
}
