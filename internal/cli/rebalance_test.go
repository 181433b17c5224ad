package cli

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/mockseed"
)

func TestRebalanceReportsAPlanThatTheControllersHaveLost(t *testing.T) {
	_, refusal := new(clusterstate.State).FindPlan(7)
	requireLostPlanError(t, "-ERR "+refusal.Error()+"\r\n")
}

func TestRebalanceDoesNotFollowAnotherPlanWithTheSameID(t *testing.T) {
	requireLostPlanError(t, mockseed.EncodeReply(t, api.Plan{ID: 7, State: api.PlanCompleted, CreatedAt: time.Unix(2, 0)}))
}

// requireLostPlanError starts plan 7, and answers each poll with pollReply.
func requireLostPlanError(t *testing.T, pollReply string) {
	seed := mockseed.StartServer(t, func(_, request string) string {
		if strings.Contains(request, api.GetPlan.Name()) {
			return pollReply
		}
		return mockseed.EncodeReply(t, api.Plan{ID: 7, State: api.PlanRunning, CreatedAt: time.Unix(1, 0)})
	})
	cmd := newRebalanceCommand()
	cmd.SetOut(io.Discard)
	cmd.SetErr(io.Discard)
	cmd.SetArgs([]string{"--seed", seed})
	require.ErrorContains(t, cmd.ExecuteContext(t.Context()), "plan 7 starts no more migrations; repeat this command")
}
