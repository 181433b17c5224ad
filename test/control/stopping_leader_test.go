package control

import (
	"errors"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestNodeThatIsElectedDuringItsStopRedirectsBeforeItExits(t *testing.T) {
	t.Parallel()
	const maxAttemptCount = 8
	hasBeenElected := false
	for attempt := 0; attempt < maxAttemptCount && !hasBeenElected && !t.Failed(); attempt++ {
		t.Run(strconv.Itoa(attempt), func(t *testing.T) { hasBeenElected = checkElectionDuringStop(t) })
	}
	require.True(t, hasBeenElected, "no stopping node was elected and then handed over")
}

// checkElectionDuringStop returns false if the set-up did not elect the stopping node in time.
func checkElectionDuringStop(t *testing.T) bool {
	ctx, cluster := t.Context(), clustertest.Start(t, clustertest.Options{ShardCount: 1, UsesProxies: true})
	var stopping, leader, lagging *clustertest.Process
	clustertest.WaitUntil(t, "a follower has a watching client", func() error {
		stopping = cluster.FindLeader(0)
		watcher := cluster.NewNodeClient(stopping).Conn()
		if err := watcher.Do(ctx, "WATCH", "key").Err(); err != nil {
			return err
		}
		clustertest.RunCommand(t, "shard", "transfer-leadership", "0", "--seed", cluster.GetSeed())
		if leader = cluster.FindLeader(0); leader == stopping {
			return errors.New("the leader has not changed")
		}
		return nil
	})
	for _, node := range cluster.ListShardNodes(0) {
		if node != stopping && node != leader {
			lagging = node
		}
	}
	// Only stopping gets this entry, so only it can win the next election.
	cluster.Network.Partition([]string{leader.PeerAddress}, []string{lagging.PeerAddress})
	if err := cluster.NewNodeClient(leader).Set(ctx, "key", "value", 0).Err(); err != nil {
		t.Log("the leader changed before the stop:", err)
		return false
	}
	reader := cluster.NewNodeClient(stopping).Conn()
	var stop sync.WaitGroup
	defer stop.Wait()
	stop.Go(func() { cluster.Stop(stopping) })
	hasLogged := func(message string) bool {
		log, err := os.ReadFile(cluster.GetLogPath(stopping))
		return err == nil && strings.Contains(string(log), message)
	}
	require.Eventually(t, func() bool { return hasLogged("is stopping") }, time.Minute, 10*time.Millisecond)
	cluster.Kill(leader)

	var hasServed, isRedirected bool
	for ; ; time.Sleep(5 * time.Millisecond) {
		err := reader.Get(ctx, "key").Err()
		if _, isReply := errors.AsType[redis.Error](err); err != nil && !isReply {
			break
		}
		hasServed = hasServed || err == nil
		isRedirected = isRedirected || hasServed && redis.HasErrorPrefix(err, "MOVED")
	}
	if !hasServed || hasLogged("stopping without a transfer") {
		t.Log("the election or the transfer exceeded its timeout")
		return false
	}
	require.True(t, isRedirected, "the node closed a watching connection as the leader")
	return true
}
