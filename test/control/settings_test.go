package control

import (
	"io"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/cli"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestConcurrentSettingsCommandsDoNotOverwriteEachOther(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	seed := cluster.GetSeed()
	for value := 10; value < 30; value++ {
		var group sync.WaitGroup
		var stderr [2]strings.Builder
		var exitCodes [2]int
		for index, flag := range []string{"--moves-per-shard", "--moves-per-machine"} {
			group.Go(func() {
				exitCodes[index] = cli.Execute(t.Context(), []string{"settings", flag, strconv.Itoa(value), "--seed", seed}, io.Discard, &stderr[index])
			})
		}
		group.Wait()
		require.Contains(t, exitCodes, 0, "%s%s", &stderr[0], &stderr[1])
		settings, err := admin.CallController(t.Context(), cluster.Admin, api.GetSettings, api.Empty{})
		require.NoError(t, err)
		for index, stored := range []int{settings.MovesPerShard, settings.MovesPerMachine} {
			if exitCodes[index] == 0 {
				require.Equal(t, value, stored)
			} else {
				require.Contains(t, stderr[index].String(), "another command has changed the settings")
			}
		}
	}
}
