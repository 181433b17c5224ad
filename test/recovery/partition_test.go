package recovery

import (
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// The old leader reaches neither its followers nor a controller, but its clients still reach it.
func TestIsolatedLeaderSendsItsClientsToAFollower(t *testing.T) {
	f := startShard(t, clustertest.Options{UsesProxies: true})
	f.writeKeys(10, 100)
	leader, followers := f.FindLeader(0), f.FindFollowers(0)
	followerAddresses := []string{followers[0].ClientAddress, followers[1].ClientAddress}
	f.Isolate(leader)

	clustertest.WaitUntil(t, "the old leader names a follower", func() error {
		err := f.ConnectNode(leader.ClientAddress).Get(t.Context(), "key:0").Err()
		require.Error(t, err, "the old leader answered")
		address, isMoved := redis.IsMovedError(err)
		if !isMoved || address == leader.ClientAddress {
			return err
		}
		require.Contains(t, followerAddresses, address)
		return nil
	})
	nodes, err := f.ConnectNode(leader.ClientAddress).ClusterNodes(t.Context()).Result()
	require.NoError(t, err)
	require.Regexp(t, leader.ClientAddress+`@\S+ myself,slave`, nodes)

	client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{leader.ClientAddress}})
	defer client.Close()
	clustertest.WaitUntil(t, "a client of the old leader writes", func() error { return client.Set(t.Context(), "later", 1, 0).Err() })

	response, err := http.Get(fmt.Sprintf("http://%s/metrics", f.FindLeader(0, leader).HTTPAddress))
	require.NoError(t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	// A loaded machine may need several elections, which changes the cause that the winner knows.
	require.Regexp(t, `slotkv_raft_leader_changes_total\{cause="(leader_silent|higher_term|quorum_lost)",shard="0"\} [1-9]`, string(metrics))
}

func TestIsolatedLeaderEndsTheRedirectsOfAReadOfValkeyGo(t *testing.T) {
	f := startShard(t, clustertest.Options{UsesProxies: true})
	leader := f.FindLeader(0)
	f.Isolate(leader)
	clustertest.WaitUntil(t, "the old leader redirects another library's read", func() error {
		if reply := connectReadOnly(t, leader).runPipeline("CLIENT SETINFO LIB-NAME ioredis", "GET key"); reply != "OK|MOVED" {
			return fmt.Errorf("the replies are %s", reply)
		}
		return nil
	})
	require.Equal(t, "OK|UNAVAILABLE|MOVED", connectReadOnly(t, leader).runPipeline("CLIENT SETINFO LIB-NAME valkey", "GET key", "SET other 1"))
}

func TestLeaderWhoseFollowersHaveExitedIsUnavailable(t *testing.T) {
	f := startShard(t, clustertest.Options{})
	f.writeKeys(10, 100)
	leader := f.FindLeader(0)
	f.Kill(f.FindFollowers(0)...)
	f.requireNoAnswer(leader)
}
