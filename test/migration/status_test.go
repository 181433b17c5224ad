package migration

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/migration/driver"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestStatusFailsWhileHandedOffSlotsHaveNoOwner(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	var points []*enabledFailpoint
	for _, node := range cluster.ListShardNodes(1) {
		points = append(points, enableFailpoint(t, cluster, node, driver.StepReceive, protocol.KindActivate))
	}
	migration := cluster.StartMigration("0", 1)
	clustertest.WaitUntil(t, "status fails", func() error {
		result := clustertest.RunCommand(t, "status", "--seed", cluster.GetSeed())
		if result.ExitCode == 0 || !strings.Contains(result.Stdout, "the destination has not confirmed that it serves the slots") {
			return fmt.Errorf("the result is %+v", result)
		}
		return nil
	})
	for _, point := range points {
		point.disable()
	}
	require.Equal(t, api.MigrationSucceeded, cluster.WaitForMigration(migration).State)
}
