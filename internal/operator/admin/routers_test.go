package admin

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/mockseed"
)

func TestSeedThatHasNotAnsweredFollowsTheNodes(t *testing.T) {
	const info = "role:master\r\n"
	silent := mockseed.StartServer(t, func(string, string) string { return "" })
	node := mockseed.StartServer(t, func(string, string) string { return fmt.Sprintf("$%d\r\n%s\r\n", len(info), info) })
	client := NewClient(silent, node)
	defer client.Close()
	client.ResolveRouters(t.Context())
	require.Equal(t, []string{node, silent}, client.ListSeeds())
}
