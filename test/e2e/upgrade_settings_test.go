//go:build extended

package e2e

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestNoReleaseDropsTheSettingOfReplicaBalancing(t *testing.T) {
	t.Parallel()
	u := startOldCluster(t, release040Commit)
	disableBalancing := []string{"settings", "--balance-replicas=false", "--seed", u.GetSeed()}
	clustertest.RequireFailure(t, "--balance-replicas was not stored", disableBalancing...)

	u.upgrade(u.ListControllers()...)
	u.waitForLatestVersion(u.ListControllers()...)
	clustertest.RequireSuccess(t, disableBalancing...)
	output, err := exec.CommandContext(t.Context(), u.oldBinary, "rebalance", "auto", "on", "--seed", u.GetSeed()).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Regexp(t, `(?s)automatic rebalancing +true.*balance-replicas +false`, u.RunCLI("settings"))
}
