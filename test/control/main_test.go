package control

import (
	"testing"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestMain(m *testing.M) { clustertest.SimulateTests(m, applyMutant) }
