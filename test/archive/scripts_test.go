package archive

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestoreHasTheScriptsThatWereLoadedInAnyOrder(t *testing.T) {
	c := startArchivedCluster(t)
	owner := c.NewNodeClient(c.FindOwner(5))
	var digests []string
	for range 2 {
		digests = nil
		require.NoError(t, owner.ScriptFlush(t.Context()).Err())
		for index := range 5 {
			digest, err := owner.ScriptLoad(t.Context(), fmt.Sprint("return ", index)).Result()
			require.NoError(t, err)
			digests = append(digests, digest)
		}
	}
	require.False(t, slices.IsSorted(digests))
	// The second time follows a restore, which has logged the scripts again.
	for _, value := range []string{"after the loads", "after a restore"} {
		toTime := c.writeValues(value)
		c.writeValues("later")
		require.NoError(t, owner.ScriptFlush(t.Context()).Err())
		c.requireRestoredValues(toTime, value)
		for index, digest := range digests {
			require.EqualValues(t, index, c.client.EvalSha(t.Context(), digest, []string{lowKey}).Val())
		}
	}
}
