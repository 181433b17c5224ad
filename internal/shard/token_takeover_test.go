package shard

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/raft/replica/replicatest"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/rpc/transport/transporttest"
	"github.com/slotkv/slotkv/internal/storage/storagetest"
)

// runCommandAt returns the reply to line, which arrives and executes at the Unix time nowMillis.
func runCommandAt(t *testing.T, s *Shard, nowMillis int64, line string) string {
	c, request, execute := prepareCommand(t, s, time.Now(), line)
	run := request.Run
	request.Run = func(c *command.Context) error {
		c.NowMillis, c.ArrivalMillis = nowMillis, nowMillis
		return run(c)
	}
	require.Equal(t, Confirmed, execute(c, request).CommitFuture.Wait())
	return string(c.Reply.Bytes())
}

func TestOnceTokenOfAnEarlierLeaderLastsForItsTTLAfterTheTakeover(t *testing.T) {
	for _, cause := range []string{"election", "migration"} {
		t.Run(cause, func(t *testing.T) {
			endpoint, directory, store := transporttest.StartEndpoint(t), t.TempDir(), storagetest.NewStore(t)
			var s *Shard
			openShard := func() {
				s = New(Config{Store: store, Endpoint: endpoint})
				require.NoError(t, s.Open(fixedOwnership{s}, replica.Config{
					Directory: directory, Group: "test", Endpoint: endpoint, Peers: []string{endpoint.GetAddress()}, MayBootstrap: true,
				}))
				replicatest.WaitUntil(t, "the replica leads", func() bool { return s.IsLeader() })
			}
			openShard()
			t.Cleanup(func() {
				require.NoError(t, s.Close())
				require.NoError(t, replica.Destroy(directory, endpoint))
			})
			const line, ttlMillis = "ONCE {t}token 3600 INCR {t}count", 3600_000
			requireReply(t, s, line, ":1\r\n")
			requireReply(t, s, "ONCE {t}shortened 3600 INCR {t}other", ":1\r\n")
			requireReply(t, s, "EXPIRE {t}shortened 1800", ":1\r\n")
			requireReply(t, s, "ONCE {t}lengthened 3600 INCR {t}other", ":2\r\n")
			requireReply(t, s, "ONCE {t}greater 3600 INCR {t}other", ":3\r\n")
			_, reply := submitCommand(t, s, time.Now(), "PEXPIRETIME {t}token")
			storedMillis, err := strconv.ParseInt(strings.Trim(reply, ":\r\n"), 10, 64)
			require.NoError(t, err)
			explicitMillis := time.Now().UnixMilli() + ttlMillis + 1
			requireReply(t, s, "PEXPIREAT {t}lengthened "+strconv.FormatInt(explicitMillis, 10), ":1\r\n")
			requireReply(t, s, "PEXPIREAT {t}greater "+strconv.FormatInt(explicitMillis, 10)+" GT", ":1\r\n")

			time.Sleep(5 * time.Millisecond)
			beforeMillis := time.Now().UnixMilli()
			if cause == "election" {
				require.NoError(t, s.Close())
				openShard()
			} else {
				s.SetSlots(slot.Set{}, slot.NewFullSet())
				s.SetSlots(slot.NewFullSet(), slot.Set{})
			}
			afterMillis := time.Now().UnixMilli()

			require.Less(t, storedMillis, beforeMillis+ttlMillis)
			shownMillis, err := strconv.ParseInt(strings.Trim(runCommandAt(t, s, afterMillis, "PEXPIRETIME {t}token"), ":\r\n"), 10, 64)
			require.NoError(t, err)
			require.GreaterOrEqual(t, shownMillis, beforeMillis+ttlMillis)
			require.Equal(t, ":0\r\n", runCommandAt(t, s, afterMillis+ttlMillis/2+1, "EXISTS {t}shortened"))
			require.Equal(t, ":0\r\n", runCommandAt(t, s, explicitMillis+1, "EXISTS {t}lengthened"))
			require.Equal(t, ":1\r\n", runCommandAt(t, s, beforeMillis+ttlMillis, "EXISTS {t}greater"))
			require.Equal(t, ":1\r\n", runCommandAt(t, s, beforeMillis+ttlMillis, line))
			require.Equal(t, ":2\r\n", runCommandAt(t, s, afterMillis+ttlMillis+1, line))
		})
	}
}
