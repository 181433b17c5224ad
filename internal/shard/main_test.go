package shard

import (
	"testing"

	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

func TestMain(m *testing.M) { simulator.RunTests(m) }

// These also aim at races between two pause points, which need several threads.
func init() {
	simulator.UseRealTime(TestConcurrentTagsKeepTransactionsAndCountersExact, TestMultiEntryWritesAreIsolatedFromConcurrentCommands)
}
