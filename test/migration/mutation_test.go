package migration

import (
	"testing"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

var mutants = clustertest.Mutants{
	"a queue in the clients refuses no write": {
		"shard/throttle.go", "return refused != nil &&", "return false &&", "TestWritesDoNotQueueInClientsDuringAMigration/direct",
	},
	"a queue in the clients refuses routed writes": {
		"server/batch_execution.go", "b.routed == nil && op.shard.IsRefusingWrites(id)", "op.shard.IsRefusingWrites(id)",
		"TestWritesDoNotQueueInClientsDuringAMigration/routed",
	},
}

func init() { simulator.UseRealTime(TestMutants) }

func TestMutants(t *testing.T) { mutants.RequireFailures(t) }
