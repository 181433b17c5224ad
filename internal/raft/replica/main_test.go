package replica_test

import (
	"testing"

	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

func TestMain(m *testing.M) { simulator.RunTests(m) }
