//go:build extended

package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// installBinary replaces the file at path, as a package manager does.
func installBinary(t *testing.T, source, path string) {
	content, err := os.ReadFile(source)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path+".new", content, 0o755))
	require.NoError(t, os.Rename(path+".new", path))
}

// Shard 0 has the channels, and is upgraded last. Shard 1 has the key of the scripts.
func TestChannelsSpanRoutersAndShardsOfBothReleases(t *testing.T) {
	t.Parallel()
	u := startOldCluster(t, release060Commit)
	newBinary, routerBinary := u.Binary, filepath.Join(t.TempDir(), "slotkv")
	installBinary(t, u.oldBinary, routerBinary)
	u.Binary = routerBinary
	oldRouter := u.StartRouter()
	u.Binary = newBinary
	publishers := []*redis.Client{u.NewNodeClient(oldRouter), u.NewNodeClient(u.StartRouter())}
	ctx, cancel := context.WithTimeout(t.Context(), 5*clustertest.WaitTimeout)
	defer cancel()
	var subscribers []*redis.PubSub
	messageCount := 0
	// Each step adds a subscriber to each router. All subscribers must get each message once.
	checkDelivery := func() {
		for _, client := range publishers {
			subscriber := client.Subscribe(ctx, "news")
			t.Cleanup(func() { _ = subscriber.Close() })
			_, err := subscriber.Receive(ctx)
			require.NoError(t, err)
			subscribers = append(subscribers, subscriber)
		}
		const script = `return redis.call('PUBLISH', 'news', ARGV[1])`
		for _, client := range publishers {
			for _, command := range [][]any{{"EVAL", script, 1, "a"}, {"PUBLISH", "news"}, {"EVAL", script, 1, "a"}} {
				messageCount++
				require.NoError(t, client.Do(ctx, append(command, messageCount)...).Err())
				for index, subscriber := range subscribers {
					message, err := subscriber.ReceiveMessage(ctx)
					require.NoError(t, err)
					require.Equal(t, fmt.Sprint(messageCount), message.Payload, "subscriber %d", index)
				}
			}
		}
	}
	checkDelivery()
	for _, shard := range []int{1, 0} {
		u.upgrade(u.ListShardNodes(shard)...)
		u.waitForLatestVersion(u.ListShardNodes(shard)...)
		checkDelivery()
	}
	installBinary(t, newBinary, routerBinary)
	u.ReplaceRouter(oldRouter)
	checkDelivery()

	installBinary(t, u.oldBinary, routerBinary)
	u.ReplaceRouter(oldRouter)
	checkDelivery()
}

func TestRouterNamesTheUpgradeStepForNodesBeforeRelease060(t *testing.T) {
	t.Parallel()
	u := startOldCluster(t, release050Commit)
	subscriber := u.NewNodeClient(u.StartRouter("--request-timeout", clustertest.WaitTimeout.String())).Subscribe(t.Context(), "news")
	defer subscriber.Close()
	_, err := subscriber.ReceiveTimeout(t.Context(), clustertest.WaitTimeout)
	require.ErrorContains(t, err, "run routers and nodes of release 0.6.0 or later")
}
