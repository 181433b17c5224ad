package cli

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRepeatedTargetFlagIsRefused(t *testing.T) {
	for _, line := range []string{
		"restore --tag a --tag b", "import-limit --shard 0 --shard 1", "events --shard 0 --shard 1",
		"migrate --to 1 --to 2", "replica replace --with a --with b", "rebalance cancel --plan 1 --plan 2",
		"backup check --dir a --dir b", "backup prune --dir a --dir b",
	} {
		var stderr strings.Builder
		require.Equal(t, 1, Execute(t.Context(), strings.Fields(line), io.Discard, &stderr), line)
		require.Contains(t, stderr.String(), "takes one value", line)
	}
}
