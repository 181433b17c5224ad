package e2e

import (
	"debug/elf"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// A template calls methods by name, so the linker would keep 15 MB of unused ones, which count towards each node's memory.
func TestBinaryExecutesNoTemplate(t *testing.T) {
	binary, err := elf.Open(clustertest.GetBinary(t))
	require.NoError(t, err)
	defer binary.Close()
	symbols, err := binary.Symbols()
	require.NoError(t, err)
	for _, symbol := range symbols {
		require.NotEqual(t, "text/template.(*state).evalField", symbol.Name)
	}
}
