package shard

import (
	"testing"

	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

func TestMain(m *testing.M) { simulator.RunTests(m) }

// These need commands that run in parallel. The simulator switches goroutines only where they block.
func init() {
	simulator.UseRealTime(TestConcurrentTagsKeepTransactionsAndCountersExact, TestMultiEntryWritesAreIsolatedFromConcurrentCommands)
}
