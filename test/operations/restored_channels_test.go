package operations

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/backup"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestChannelsServeWhileTheirSlotIsRestored(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	ctx, cancel := context.WithTimeout(t.Context(), 2*clustertest.WaitTimeout)
	defer cancel()
	client, key := c.NewNodeClient(c.StartRouter()), slot.MakeKey(wire.ClusterChannelSlot, "key")
	subscriber := client.Subscribe(ctx, "news")
	defer subscriber.Close()
	_, err := subscriber.Receive(ctx)
	require.NoError(t, err)
	requireDelivery := func(payload string, command ...any) {
		require.NoError(t, client.Do(ctx, append(command, payload)...).Err())
		message, err := subscriber.ReceiveMessage(ctx)
		require.NoError(t, err)
		require.Equal(t, payload, message.Payload)
	}
	require.NoError(t, client.Set(ctx, key, "saved", 0).Err())
	requireDelivery("before the backup", "PUBLISH", "news")
	options := backup.Options{Directory: t.TempDir(), IsRelayed: true}
	_, err = backup.Create(ctx, c.Admin, options)
	require.NoError(t, err)

	options.Slots, options.ReplacesKeys = slot.NewSet(wire.ClusterChannelSlot), true
	isFenced := false
	options.OnProgress = runOnce("restoring", func() {
		require.ErrorContains(t, client.Get(ctx, key).Err(), "being restored")
		isFenced = true
		requireDelivery("of a script", "EVAL", `return redis.call('PUBLISH', 'news', ARGV[1])`, 1, "a")
		requireDelivery("plain", "PUBLISH", "news")
	})
	_, err = backup.Restore(ctx, c.Admin, options)
	require.NoError(t, err)
	require.True(t, isFenced)
	requireDelivery("after the restore", "PUBLISH", "news")
	require.Equal(t, "saved", client.Get(ctx, key).Val())
}
