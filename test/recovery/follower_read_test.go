package recovery

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/respclient"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// followerConnection has sent READONLY.
type followerConnection struct {
	*respclient.Connection
	t *testing.T
}

func connectReadOnly(t *testing.T, node *clustertest.Process) followerConnection {
	socket, err := net.Dial("tcp", node.ClientAddress)
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	c := followerConnection{respclient.NewConnection(socket), t}
	require.Equal(t, "OK|OK", c.runPipeline("CLIENT SETINFO LIB-NAME test", "READONLY"))
	return c
}

// runPipeline returns the replies, separated by "|". Of an error it returns the code.
func (c followerConnection) runPipeline(commands ...string) string {
	c.t.Helper()
	var request resp.Writer
	for _, command := range commands {
		request.WriteCommand(strings.Split(command, " ")...)
	}
	require.NoError(c.t, c.SetDeadline(time.Now().Add(clustertest.WaitTimeout)))
	_, err := c.Write(request.Bytes())
	require.NoError(c.t, err)
	var replies []string
	for range commands {
		value, err := c.ReadValue()
		require.NoError(c.t, err)
		replies = append(replies, formatValue(value))
	}
	return strings.Join(replies, "|")
}

func formatValue(value resp.Value) string {
	var elements []string
	for _, element := range value.Elements {
		elements = append(elements, formatValue(element))
	}
	switch value.Kind {
	case resp.KindError:
		return strings.Fields(string(value.Bytes))[0]
	case resp.KindInteger:
		return fmt.Sprint(value.Integer)
	case resp.KindNull:
		return "nil"
	}
	return string(value.Bytes) + strings.Join(elements, ",")
}

func TestFollowerAnswersOnlyReads(t *testing.T) {
	t.Parallel()
	cluster, ctx := clustertest.Start(t, clustertest.Options{}), t.Context()
	client, c := cluster.NewClient(), connectReadOnly(t, cluster.FindFollowers(0)[0])
	for number := range 200 {
		require.NoError(t, client.Set(ctx, "key", number, 0).Err())
		require.Equal(t, fmt.Sprint(number), c.runPipeline("GET key"))
	}
	const script = "return(redis.call('GET',KEYS[1]))"
	for _, step := range [][]string{
		{"199|WRONGTYPE|nil", "GET key", "LLEN key", "GET missing"},
		{"OK|QUEUED|QUEUED|199,3", "MULTI", "GET key", "STRLEN key", "EXEC"},
		// The leader stores the script, and the follower then has it.
		{"199|199|NOSCRIPT", "EVAL_RO " + script + " 1 key", "EVALSHA_RO " + redis.NewScript(script).Hash() + " 1 key", "EVALSHA_RO 00 1 key"},
		{"nil|MOVED", "XREAD STREAMS stream 0", "XREAD BLOCK 0 STREAMS stream 0"},
		// No read overtakes a redirected write.
		{"199|MOVED|MOVED|nil", "GET key", "INCR key", "GET key", "GET missing"},
		{"PONG|OK|MOVED|MOVED|EXECABORT", "PING", "MULTI", "GET key", "INCR key", "EXEC"},
		{"MOVED", "WATCH key"},
		{"OK|MOVED", "READWRITE", "GET key"},
		{"OK|RESET|MOVED", "READONLY", "RESET", "GET key"},
	} {
		require.Equal(t, step[0], connectReadOnly(t, cluster.FindFollowers(0)[0]).runPipeline(step[1:]...), step[1:])
	}
	c.runPipeline("HELLO 3")
	require.Equal(t, "OK|199|OK|MOVED", c.runPipeline("CLIENT TRACKING ON OPTIN", "GET key", "CLIENT CACHING YES", "GET key"))
}

func TestFollowerLeavesExpiryToTheLeader(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	client, c := cluster.NewClient(), connectReadOnly(t, cluster.FindFollowers(0)[0])
	for range 20 {
		require.NoError(t, client.Set(t.Context(), "key", "value", 5*time.Millisecond).Err())
		time.Sleep(7 * time.Millisecond)
		require.Equal(t, "nil|-2", c.runPipeline("GET key", "PTTL key"))
	}
}

func TestFollowerSeesWholeTransactions(t *testing.T) {
	t.Parallel()
	for name, paddingBytes := range map[string]int{"one entry": 0, "spilled": 100_000} {
		t.Run(name, func(t *testing.T) {
			cluster := clustertest.Start(t, clustertest.Options{})
			client, c := cluster.NewClient(), connectReadOnly(t, cluster.FindFollowers(0)[0])
			write := `for i = 1, 60 do redis.call('SET', '{t}' .. i, ARGV[1] .. string.rep('x', ARGV[2])) end return 1`
			read := strings.ReplaceAll(`local r = {} for i = 1, 60 do r[i] = redis.call('GETRANGE', '{t}' .. i, 0, 5) end return r`, " ", "\t")
			var acknowledged atomic.Int64
			var writer errgroup.Group
			writeCount := int64(2000 - paddingBytes/51)
			writer.Go(func() error {
				defer acknowledged.Store(writeCount)
				for number := int64(1); number <= writeCount; number++ {
					if err := client.Eval(t.Context(), write, []string{"{t}"}, fmt.Sprintf("%06d", number), paddingBytes).Err(); err != nil {
						return err
					}
					acknowledged.Store(number)
				}
				return nil
			})
			for oldest := int64(0); oldest < writeCount; oldest = acknowledged.Load() {
				values := slices.Compact(strings.Split(c.runPipeline("EVAL_RO "+read+" 1 {t}"), ","))
				require.Len(t, values, 1)
				require.True(t, oldest == 0 || values[0] >= fmt.Sprintf("%06d", oldest), "read %s after write %d", values[0], oldest)
			}
			require.NoError(t, writer.Wait())
		})
	}
}

func TestFollowerThatMissedAWriteOrAHandoffDoesNotAnswerFromItsStore(t *testing.T) {
	t.Parallel()
	cluster, ctx := clustertest.Start(t, clustertest.Options{ShardCount: 2, UsesProxies: true}), t.Context()
	key, follower := slot.MakeKey(0, "key"), cluster.FindFollowers(0)[0]
	client, c := cluster.NewClient(), connectReadOnly(t, follower)
	require.NoError(t, client.Set(ctx, key, "old", 0).Err())
	require.Equal(t, "old", c.runPipeline("GET "+key))

	cluster.Isolate(follower)
	require.NoError(t, client.Set(ctx, key, "new", 0).Err())
	require.Contains(t, []string{"MOVED", "UNAVAILABLE"}, c.runPipeline("GET "+key))
	cluster.Network.Heal()
	clustertest.WaitUntil(t, "the follower answers again", func() error {
		reply := connectReadOnly(t, follower).runPipeline("GET " + key)
		if require.NotEqual(t, "old", reply); reply != "new" {
			return fmt.Errorf("the reply is %s", reply)
		}
		return nil
	})

	c = connectReadOnly(t, follower)
	cluster.Pause(follower)
	cluster.Migrate("0", 1)
	require.NoError(t, client.Set(ctx, key, "moved", 0).Err())
	time.AfterFunc(50*time.Millisecond, func() { cluster.Resume(follower) })
	require.Contains(t, []string{"MOVED", "UNAVAILABLE", "moved"}, c.runPipeline("GET "+key))
}

func TestGoRedisReadsItsWritesFromReplicasThroughCutoversAndFailovers(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var clients errgroup.Group
	for index, options := range []*redis.ClusterOptions{{ReadOnly: true}, {RouteRandomly: true}, {RouteByLatency: true}} {
		options.Addrs = cluster.ListSeeds()
		client, key := redis.NewClusterClient(options), slot.MakeKey(0, fmt.Sprint(index))
		defer client.Close()
		clients.Go(func() error {
			for number := 0; ctx.Err() == nil; number++ {
				if err := client.Set(t.Context(), key, number, 0).Err(); err != nil {
					return fmt.Errorf("client %d: SET: %w", index, err)
				}
				if actual, err := client.Get(t.Context(), key).Int(); err != nil || actual != number {
					return fmt.Errorf("client %d read %d, expected %d: %w", index, actual, number, err)
				}
			}
			return nil
		})
	}
	for _, destination := range []int{1, 0, 1} {
		cluster.Migrate("0", destination)
		cluster.RunCLI("shard", "transfer-leadership", fmt.Sprint(destination))
	}
	cancel()
	require.NoError(t, clients.Wait())
}

func TestFollowerTakesANewBarrierForAReplyThatIsTooLargeToForward(t *testing.T) {
	t.Parallel()
	cluster, value := clustertest.Start(t, clustertest.Options{}), strings.Repeat("x", 300_000)
	client, c := cluster.NewClient(), connectReadOnly(t, cluster.FindFollowers(0)[0])
	const delayScript = "local\tstart=os.clock()repeat\tuntil(os.clock()>start+0.2)"
	require.NoError(t, client.ScriptLoad(t.Context(), delayScript).Err())
	require.NoError(t, client.Set(t.Context(), "key", value, time.Hour).Err())
	for range 5 {
		// The write falls between the pipeline's barrier and its transaction.
		writeResult := make(chan error, 1)
		time.AfterFunc(50*time.Millisecond, func() { writeResult <- client.Expire(t.Context(), "key", time.Hour).Err() })
		replies := c.runPipeline("EVAL_RO "+delayScript+" 1 key", "MULTI", "GET key", "TTL key", "EXEC")
		require.Regexp(t, `^nil\|OK\|QUEUED\|QUEUED\|value,3\d{3}$`, strings.Replace(replies, value, "value", 1))
		require.NoError(t, <-writeResult)
	}
}
