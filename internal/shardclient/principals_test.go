package shardclient

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRoleIsRevokedOnlyOnceNoNodeGrantsIt(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		principal, _, err := f.client.Authenticate(f.Context(), "game", "")
		require.NoError(f, err)
		var isRevoked atomic.Bool
		_, release := f.client.HoldPrincipal(*principal, func() { isRevoked.Store(true) })
		defer release()
		changeRolesExcept := func(address string) {
			f.applyChange(func() {
				for _, node := range f.nodes {
					node.role = map[bool]string{false: "operator"}[node.Address == address]
				}
			})
		}
		f.client.selectAnyNodes(false)
		time.Sleep(principalCheckInterval * 5 / 2)
		nodes := f.client.anyNode.listReachableReplicas()
		require.Greater(f, len(nodes), 1)
		for _, node := range nodes {
			changeRolesExcept(node.Address)
			time.Sleep(5 * principalCheckInterval)
			require.False(f, isRevoked.Load(), "while %s grants the role", node.Address)
		}
		changeRolesExcept("")
		time.Sleep(principalCheckInterval)
		require.True(f, isRevoked.Load())
	})
}
