package security

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

const (
	keyDenial    = "-NOPERM No permissions to access a key"
	scriptDenial = "-ERR ACL failure in script: No permissions to access a key"
	stealCoins   = "return redis.call('incr', '{p}wallet')"
)

func TestPublishedRulesApplyToOpenConnections(t *testing.T) {
	c := startSecuredCluster(t, clustertest.Options{})
	c.setUser("chat", "application")
	c.publishUsers()
	leader, router := c.FindLeader(0), c.StartRouter()
	direct, routed, queued := c.connectUser(leader, "chat"), c.connectUser(router, "chat"), c.connectUser(leader, "chat")
	requireReply(t, direct, "1", "INCR", "{p}wallet")
	requireReply(t, routed, "2", "INCR", "{p}wallet")
	requireReply(t, queued, "OK", "MULTI")
	requireReply(t, queued, "QUEUED", "INCR", "{p}wallet")
	requireReply(t, direct, "3", "ONCE", "{p}chat:token", 100, "INCR", "{p}wallet")

	c.editUsers("set-rules", "chat", "--rules", "+@all ~{p}chat:*")
	c.publishUsers()
	require.Contains(t, runCommand(t, queued, "EXEC"), keyDenial[1:])
	for _, conn := range []*redis.Conn{direct, routed} {
		requireReply(t, conn, keyDenial, "INCR", "{p}wallet")
		requireReply(t, conn, keyDenial, "ONCE", "{p}chat:token", 100, "INCR", "{p}wallet")
		requireReply(t, conn, scriptDenial, "EVAL", stealCoins, 1, "{p}chat:1")
		requireReply(t, conn, "OK", "SET", "{p}chat:1", "text")
	}

	// A deposed leader forwards the commands of a connection with a WATCH.
	requireReply(t, direct, "OK", "WATCH", "{p}chat:1")
	clustertest.RequireSuccess(t, c.makeArgs("admin", "shard", "transfer-leadership", "0")...)
	c.FindLeader(0, leader)
	requireReply(t, direct, scriptDenial, "EVAL", stealCoins, 1, "{p}chat:1")
	requireReply(t, direct, "text", "GET", "{p}chat:1")

	c.editUsers("set-rules", "chat", "--rules", "")
	c.publishUsers()
	time.Sleep(3 * time.Second)
	requireReply(t, routed, "4", "INCR", "{p}wallet")
}

func TestLostChannelEndsOnlyItsSubscribers(t *testing.T) {
	c := startSecuredCluster(t, clustertest.Options{})
	c.setUser("chat", "application")
	c.publishUsers()
	for _, p := range []*clustertest.Process{c.FindLeader(0), c.StartRouter()} {
		c.editUsers("set-rules", "chat", "--rules", "+@all &*")
		c.publishUsers()
		client := redis.NewClient(&redis.Options{Addr: p.ClientAddress, Username: "chat", Password: c.readPassword("chat")})
		defer client.Close()
		kept, lost := client.SSubscribe(t.Context(), "kept"), client.SSubscribe(t.Context(), "lost")
		requireEvent := func(subscriber *redis.PubSub, expected any) {
			event, err := subscriber.ReceiveTimeout(t.Context(), 10*time.Second)
			require.NoError(t, err)
			require.IsType(t, expected, event)
		}
		requireEvent(kept, &redis.Subscription{})
		requireEvent(lost, &redis.Subscription{})
		c.editUsers("set-rules", "chat", "--rules", "+@all &kept")
		c.publishUsers()
		time.Sleep(time.Second)
		admin := c.connectUser(p, "admin")
		runCommand(t, admin, "SPUBLISH", "lost", "secret")
		runCommand(t, admin, "SPUBLISH", "kept", "text")
		requireEvent(kept, &redis.Message{})
		event, err := lost.ReceiveTimeout(t.Context(), 10*time.Second)
		if require.NotErrorIs(t, err, os.ErrDeadlineExceeded); err == nil {
			require.Equal(t, &redis.Subscription{Kind: "sunsubscribe", Channel: "lost"}, event)
		}
	}
}

func TestRemovedOperatorCannotUseSparesOrRestartedNodes(t *testing.T) {
	c := startSecuredCluster(t, clustertest.Options{SpareCount: 1})
	c.setUser("successor", "operator")
	c.publishUsers()
	require.NoError(t, os.Remove(c.getPath("edited.toml")))
	clustertest.RequireSuccess(t, c.makeArgs("admin", "users", "fetch", "--users-file", c.getPath("edited.toml"))...)
	c.editUsers("remove", "admin")
	publishArgs := []string{"users", "publish", "--users-file", c.getPath("edited.toml")}
	clustertest.RequireFailure(t, "would lose its access", c.makeArgs("admin", slices.Clone(publishArgs)...)...)
	open := c.connectUser(c.FindLeader(0), "admin")
	clustertest.RequireSuccess(t, c.makeArgs("successor", slices.Clone(publishArgs)...)...)
	requireReply(t, open, "-", "PING")
	requireRemoval := func(node *clustertest.Process) {
		clustertest.WaitUntil(t, node.Name+" has the users", func() error {
			if reply := runCommand(t, c.connectUser(node, "successor"), "PING"); reply != "PONG" {
				return errors.New(reply)
			}
			return nil
		})
		requireReply(t, c.connectUser(node, "admin"), "-NOAUTH", "PING")
	}
	require.Len(t, c.ListNodes(), 4)
	for _, node := range c.ListNodes() {
		requireRemoval(node)
	}
	time.Sleep(time.Second)
	c.Kill(c.Processes...)
	for _, node := range c.ListNodes() {
		c.Start(node)
		requireRemoval(node)
		c.Kill(node)
	}
	log, err := os.ReadFile(c.GetLogPath(c.ListNodes()[0]))
	require.NoError(t, err)
	require.Contains(t, string(log), "a login has failed")
	require.NotContains(t, string(log), c.readPassword("admin"))
}

func TestRolesForMetricsAndBackups(t *testing.T) {
	c := startSecuredCluster(t, clustertest.Options{})
	c.setUser("scraper", "metrics")
	c.setUser("job", "backup")
	c.publishUsers()
	requireReply(t, c.connectUser(c.FindLeader(0), "admin"), "OK", "SET", "k", "v")
	for _, user := range []string{"scraper", "job"} {
		for _, p := range []*clustertest.Process{c.FindLeader(0), c.StartRouter()} {
			conn := c.connectUser(p, user)
			requireReply(t, conn, "# Server", "INFO")
			for _, line := range []string{"GET k", "KEYS *", "SCAN 0", "FLUSHALL", "SLOWLOG GET", "CLUSTER GETKEYSINSLOT 0 1", "SSUBSCRIBE k", "FUNCTION DUMP"} {
				var args []any
				for _, word := range strings.Fields(line) {
					args = append(args, word)
				}
				requireReply(t, conn, "-NOPERM", args...)
			}
		}
		clustertest.RequireSuccess(t, c.makeArgs(user, "status")...)
	}
	clustertest.RequireFailure(t, "NOPERM", c.makeArgs("scraper", "backup", "--dir", c.getPath("refused"))...)
	clustertest.RequireSuccess(t, c.makeArgs("job", "backup", "--dir", c.getPath("backup"))...)
	clustertest.RequireSuccess(t, c.makeArgs("job", "backup", "--dir", c.getPath("next"), "--base", c.getPath("backup"), "--relay")...)
	clustertest.RequireSuccess(t, c.makeArgs("job", "verify")...)
	clustertest.RequireFailure(t, "NOPERM", c.makeArgs("job", "restore", "--dir", c.getPath("backup"), "--replace", "--slots", "0")...)
	requireReply(t, c.connectUser(c.FindLeader(0), "job"), "-NOPERM", "SLOTKV", "NODE", api.StartBackupJob.Name(), `{"Load":{}}`)
	require.Empty(t, listFilesWith(t, c.getPath("backup"), "password_sha256"))
}

func TestUserHasItsOwnRouterTimeout(t *testing.T) {
	c := startSecuredCluster(t, clustertest.Options{ShardCount: 2})
	c.setUser("game", "application")
	c.editUsers("set-router-timeout", "game", "--timeout", "300ms")
	c.publishUsers()
	router, key := c.StartRouter(), slot.MakeKey(slot.Count-1, "k")
	game, admin := c.connectUser(router, "game"), c.connectUser(router, "admin")
	requireReply(t, game, "OK", "SET", key, "v")
	c.Pause(append(c.FindFollowers(1), c.FindLeader(1))...)
	measureFailure := func(conn *redis.Conn) time.Duration {
		start := time.Now()
		requireReply(t, conn, "-CLUSTERDOWN: UNAVAILABLE", "GET", key)
		return time.Since(start)
	}
	require.Less(t, measureFailure(game), 400*time.Millisecond)
	require.Greater(t, measureFailure(admin), time.Second)
}

func TestRulesCoverTransactionsAcrossSlotsAndTheChangeFeed(t *testing.T) {
	c := startSecuredCluster(t, clustertest.Options{ShardCount: 2})
	c.setUser("chat", "application")
	c.editUsers("set-rules", "chat", "--rules", "~*chat* +multi +exec +incr +mset +msetnx +mget +del +fcall +once +changes")
	c.publishUsers()
	clustertest.RequireSuccess(t, "backup", "keygen", c.getPath("key"))
	clustertest.RequireSuccess(t, c.makeArgs("admin", "archive", "start", "--dir", c.getPath("archive"), "--encryption-key-file", c.getPath("key"))...)
	start, router := time.Now().Format(time.RFC3339Nano), c.StartRouter()
	chat, admin := c.connectUser(router, "chat"), c.connectUser(router, "admin")
	low, high, wallet := slot.MakeKey(0, "chat"), slot.MakeKey(slot.Count-1, "chat"), slot.MakeKey(slot.Count-1, "wallet")
	requireReply(t, admin, "l", "FUNCTION", "LOAD", "#!lua name=l\nredis.register_function('add', function(_, args) return redis.call('incr', args[1]) end)")
	requireReply(t, admin, "OK", "SET", wallet, 5)
	requireReply(t, chat, "1", "MSETNX", low, 0, high, 0)
	requireReply(t, chat, keyDenial, "MSET", low, 9, wallet, 9)
	runTransaction := func(token, target string) string {
		runCommand(t, chat, "MULTI")
		runCommand(t, chat, "ONCE", token, 100)
		runCommand(t, chat, "INCR", low)
		runCommand(t, chat, "FCALL", "add", 1, high, target)
		return runCommand(t, chat, "EXEC")
	}
	require.Contains(t, runTransaction(low+"1", wallet), scriptDenial[1:])
	require.Regexp(t, `1 1]$`, runTransaction(low+"2", high))
	requireReply(t, chat, "[1 1]", "MGET", low, high)
	requireReply(t, admin, "5", "GET", wallet)
	clustertest.WaitUntil(t, "the feed has the last transaction", func() error {
		if page := runCommand(t, admin, "CHANGES", start); !strings.Contains(page, wallet) || strings.Count(page, high) < 2 {
			return errors.New(page)
		}
		return nil
	})
	page := runCommand(t, chat, "CHANGES", start)
	require.Contains(t, page, high)
	require.NotContains(t, page, wallet)
}

func TestUserOfLoadedScriptsNeedsNoEval(t *testing.T) {
	c := startSecuredCluster(t, clustertest.Options{})
	c.setUser("game", "application")
	c.editUsers("set-rules", "game", "--rules", "~* +evalsha +incr +multi +exec")
	c.publishUsers()
	router := c.StartRouter()
	game, sha := c.connectUser(router, "game"), runCommand(t, c.connectUser(router, "admin"), "SCRIPT", "LOAD", stealCoins)
	time.Sleep(2 * time.Second) // The router would now send the script's body again.
	requireReply(t, game, "1", "EVALSHA", sha, 1, "{p}")
	requireReply(t, game, "-NOPERM", "EVAL", stealCoins, 1, "{p}")
	runCommand(t, game, "MULTI")
	runCommand(t, game, "EVALSHA", sha, 1, "{p}")
	requireReply(t, game, "[2]", "EXEC")
}
