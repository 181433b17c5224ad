package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestOnceTokenOutlastsACommitThatTakesMinutes(t *testing.T) {
	f := startShard(t, clustertest.Options{})
	client, followers := f.NewNodeClient(f.FindLeader(0)), f.FindFollowers(0)
	request := []any{"ONCE", "{player}:order", 10, "INCR", "{player}:count"}
	require.NoError(t, client.Set(t.Context(), "{player}:count", 0, 0).Err())
	f.Pause(followers...)
	require.Error(t, client.Do(t.Context(), request...).Err())
	time.Sleep(80 * time.Second)
	f.Resume(followers...)
	var count int
	clustertest.WaitUntil(t, "the retry is answered", func() (err error) {
		count, err = f.NewNodeClient(f.FindLeader(0)).Do(t.Context(), request...).Int()
		return err
	})
	require.Equal(t, 1, count)
}
