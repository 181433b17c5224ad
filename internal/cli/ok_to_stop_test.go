package cli

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/testutil/mockseed"
)

func TestOKToStopDoesNotWaitForControllersWithoutReservations(t *testing.T) {
	seed := mockseed.StartServer(t, func(_, request string) string {
		if strings.Contains(request, api.ReserveStop.Name()) {
			return "-ERR " + transport.NoLeaderText + ": last error: controller does not serve method \"cluster.reserve_stop\"\r\n"
		}
		return mockseed.EncodeReply(t, api.Empty{})
	})
	var progress strings.Builder
	cmd := newOKToStopCommand()
	cmd.SetOut(io.Discard)
	cmd.SetErr(&progress)
	cmd.SetArgs([]string{"--seed", seed, "--machine", "db1", "--timeout", "5s"})
	require.ErrorContains(t, cmd.ExecuteContext(t.Context()), "use --reserve 0")
	require.NotContains(t, progress.String(), "waiting:")
}
