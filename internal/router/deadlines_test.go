package router_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/router"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

func TestOutageDoesNotMakeGoRedisResendAPipeline(t *testing.T) {
	r := startTwoShards(t, router.Config{})
	client := redis.NewClient(&redis.Options{Addr: r.address, ReadTimeout: 3 * time.Second})
	defer client.Close()
	// In real time, as under the race detector, the CPU time of a long pipeline would count too.
	windowCount := 2
	if simulator.IsActive() {
		windowCount = 20
	}
	largeValue := strings.Repeat("v", 100_000)
	for _, test := range []struct {
		name         string
		commandCount int
		buildCommand func(key string) []any
	}{
		{"many commands", windowCount * router.MaxQueuedCount, func(key string) []any { return []any{"EXISTS", key} }},
		{"many bytes", 200, func(key string) []any { return []any{"SET", key, largeValue} }},
		{"blocking commands", 40, func(key string) []any { return []any{"BLPOP", key + "list", "0.001"} }},
		{"cluster-wide commands", 20, func(string) []any { return []any{"SCAN", 0, "COUNT", 1} }},
	} {
		runPipeline := func(firstCount int64) (time.Duration, error) {
			pipeline := client.Pipeline()
			first := pipeline.Incr(t.Context(), "{a}"+test.name)
			for index := range test.commandCount {
				pipeline.Do(t.Context(), test.buildCommand(fmt.Sprint("key", index))...)
			}
			last, start := pipeline.Incr(t.Context(), "{a}"+test.name), time.Now()
			_, err := pipeline.Exec(t.Context())
			require.Equal(t, []int64{firstCount, firstCount + 1}, []int64{first.Val(), last.Val()}, test.name)
			return time.Since(start), err
		}
		healthyDuration, err := runPipeline(1)
		require.True(t, err == nil || errors.Is(err, redis.Nil), "%s: %v", test.name, err)
		resume := r.pauseShard()
		duration, err := runPipeline(3)
		resume()
		require.Error(t, err, test.name)
		requireVirtualDurationBelow(t, duration-healthyDuration, shardclient.DefaultTimeout*5/4, test.name)
	}
}

func TestBulkLoadMayOutlastTheRequestTimeout(t *testing.T) {
	client := startTwoShards(t, router.Config{}).connectClient()
	for commandCount, duration := 20_000, time.Duration(0); duration < 2*shardclient.DefaultTimeout; commandCount *= 2 {
		start := time.Now()
		client.requireExchange(slices.Repeat([]string{"SET {a}k v", "+OK"}, commandCount)...)
		duration = time.Since(start)
	}
}

func TestCommandBehindALongBlockOutlastsAFailover(t *testing.T) {
	r := startTwoShards(t, router.Config{})
	client, leader := r.connectClient(), r.cluster.FindLeader(0)
	client.sendCommands("INCR {b}k", "BLPOP {a}list 0", "INCR {b}k")
	time.Sleep(2 * shardclient.DefaultTimeout)
	r.cluster.Pause(leader)
	defer r.cluster.Resume(leader)
	r.connectClient().requireExchange("RPUSH {a}list v", ":1")
	client.requireReplies(":1", "*2...", ":2")
}

func TestOutageDoesNotPushAPipelineBeyondTheDefaultTimeoutOfGoRedis(t *testing.T) {
	if !simulator.IsActive() {
		t.Skip("the pipeline's duration is exact only in virtual time")
	}
	// The defaults of both timeouts are divided by scale, which saves CPU time.
	const scale = 2
	r := startTwoShards(t, router.Config{RequestTimeout: shardclient.DefaultTimeout / scale})
	client := redis.NewClient(&redis.Options{Addr: r.address, ReadTimeout: 5 * time.Second / scale})
	defer client.Close()
	runPipeline := func(name string, commandCount int) (time.Duration, error) {
		pipeline := client.Pipeline()
		first := pipeline.Incr(t.Context(), "{a}"+name)
		for index := range commandCount {
			// Each script takes 0.2 ms of virtual time.
			pipeline.Eval(t.Context(), "for index = 1, 10000 do end return redis.call('INCR', KEYS[1])", []string{"{" + string("aaaaaaab"[index%8]) + "}k"})
		}
		start := time.Now()
		_, err := pipeline.Exec(t.Context())
		require.EqualValues(t, 1, first.Val(), "%s: the pipeline was resent", name)
		return time.Since(start), err
	}
	r.connectClient().requireExchange("SET {a}k 0", "+OK", "SET {b}k 0", "+OK")
	const sampleCount = 2000
	sampleDuration, err := runPipeline("sample", sampleCount)
	require.NoError(t, err)
	commandCount := int(sampleCount * 4600 * time.Millisecond / scale / sampleDuration)
	duration, err := runPipeline("healthy", commandCount)
	require.NoError(t, err)
	require.Greater(t, duration, 4200*time.Millisecond/scale)
	for _, outageStart := range []time.Duration{500 * time.Millisecond, 3300 * time.Millisecond} {
		var outage sync.WaitGroup
		nodes := append(r.cluster.FindFollowers(0), r.cluster.FindLeader(0))
		outage.Go(func() {
			time.Sleep(outageStart / scale)
			r.cluster.Pause(nodes...)
			defer r.cluster.Resume(nodes...)
			time.Sleep(shardclient.DefaultTimeout / 2 / scale)
		})
		duration, err = runPipeline(outageStart.String(), commandCount)
		require.Regexp(t, "^UNAVAILABLE|^UNKNOWNOUTCOME", err, "%v after an outage at %v", duration, outageStart)
		outage.Wait()
		time.Sleep(3 * time.Second)
	}
}

func TestDeclaredTimeoutReplacesTheRequestTimeout(t *testing.T) {
	requireVirtualTime(t)
	r := startTwoShards(t, router.Config{})
	const longScript = "EVAL local~t=os.clock()~while~os.clock()-t<0.6~do~end~return~redis.call('INCR',KEYS[1]) 1 {b}k"
	client := r.connectClient()
	client.requireExchange("HELLO 2", "*14...", "SET {b}k 0", "+OK", "CLIENT SETTIMEOUT 250", "+OK")
	r = r.replaceRouter()
	leader := r.cluster.FindLeader(0)
	r.cluster.Pause(leader)
	for _, command := range []string{"INCR {b}other", "DBSIZE"} {
		requireDurationBelow(t, 250*time.Millisecond, func() { client.requireExchange(command, "-UN...") })
	}
	r.cluster.Resume(leader)
	r.waitUntil("the shard serves", func() bool { return client.callCommand("SET {b}other 0") == "+OK" })
	requireDurationBelow(t, 250*time.Millisecond, func() { client.requireExchange(longScript, "-UN...") })
	time.Sleep(time.Second)
	client.requireExchange("CLIENT SETTIMEOUT 0", "+OK", longScript, ":1")
	for _, arguments := range []string{"99", "-1", "1s", "86400001", "1000 EACH", "1000 PIPELINE x"} {
		client.requireExchange("CLIENT SETTIMEOUT "+arguments, "-ERR...")
	}
}

func TestTimeoutOfAUserAppliesUnlessItsConnectionDeclaresAnother(t *testing.T) {
	requireVirtualTime(t)
	directory := t.TempDir()
	require.NoError(t, auth.IssueCertificates(directory, []string{"127.0.0.1"}, 24*time.Hour))
	usersFile := filepath.Join(directory, "users")
	password, err := auth.SetUser(usersFile, "admin", auth.RoleOperator)
	require.NoError(t, err)
	require.ErrorContains(t, auth.SetTimeout(usersFile, "admin", time.Millisecond, false), "expected a duration from 100ms")
	clustertest.RequireSuccess(t, "users", "set-timeout", "admin", "--timeout", "300ms", "--users-file", usersFile)
	args := []string{"--users-file", usersFile, "--tls-dir", auth.GetHostDirectory(directory, "127.0.0.1"), "--plaintext-clients"}
	credentials := auth.ClientCredentials{User: "admin", Password: password}
	r := startTestRouter(t, clustertest.Start(t, clustertest.Options{NodeArgs: args, ControllerArgs: args[:4], Credentials: credentials}), router.Config{})
	client := r.connectClient()
	client.requireExchange("AUTH admin "+password, "+OK", "SET k 1", "+OK")
	r.cluster.Pause(r.cluster.FindLeader(0))
	requireDurationBelow(t, 300*time.Millisecond, func() { client.requireExchange("INCR other", "-...") })
	client.requireExchange("CLIENT SETTIMEOUT 5000", "+OK")
	client.requireExchange("INCR k", ":2")
}
