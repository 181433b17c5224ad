package archive

import (
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
	"github.com/slotkv/slotkv/internal/tools/chaos/faulthook"
)

// skewClock returns when both clocks of node begin to gain amount during duration.
func (c *archivedCluster) skewClock(node *clustertest.Process, duration, amount time.Duration) {
	directory := strings.TrimPrefix(node.Environment[0], faulthook.DirectoryVariable+"=")
	skew := clock.Skew{Start: time.Now().Add(faulthook.SkewDelay), Duration: duration, Amount: amount}
	require.NoError(c.t, faulthook.SkewClock(directory, skew))
	time.Sleep(time.Until(skew.Start))
}

func (c *archivedCluster) pauseWithClock(node *clustertest.Process, duration time.Duration) {
	c.skewClock(node, duration, -duration)
	c.Pause(node)
	time.Sleep(duration)
	c.Resume(node)
}

func TestMachineThatWasPausedWithItsClockLeavesEveryTimeRestorable(t *testing.T) {
	for _, duration := range []time.Duration{500 * time.Millisecond, 4 * time.Second, 20 * time.Second} {
		t.Run(duration.String(), func(t *testing.T) {
			c, _ := startClusterOnMachines(t, 1, true)
			c.startArchive()
			node := c.FindLeader(0)
			c.pauseWithClock(node, duration)
			time.Sleep(300 * time.Millisecond)
			c.moveLeader("0", node)
			toTime := c.writeValues("expected")
			c.writeValues("later")
			require.Len(t, c.waitUntilArchived().Restorable, 1)
			c.requireRestoredValues(toTime, "expected")
		})
	}
}

func TestJumpOfALeadersMonotonicClockExpiresNoKeyAndReachesNoTimestamp(t *testing.T) {
	c, _ := startClusterOnMachines(t, 1, true)
	c.startArchive()
	require.NoError(t, c.client.Set(t.Context(), "session", "v", time.Hour).Err())
	c.skewClock(c.FindLeader(0), 0, dayOffset)
	require.NoError(t, c.client.Get(t.Context(), "session").Err())
	toTime := c.writeValues("expected")
	c.writeValues("later")
	require.Len(t, c.waitUntilArchived().Restorable, 1)
	c.requireRestoredValues(toTime, "expected")
	require.InDelta(t, time.Hour, c.client.TTL(t.Context(), "session").Val(), float64(time.Minute))
}

func TestTokenThatIsStoredJustAfterAStopOfTheClockLastsItsTTL(t *testing.T) {
	c, _ := startClusterOnMachines(t, 1, true)
	require.NoError(t, c.client.Exists(t.Context(), "{t}token").Err())
	c.pauseWithClock(c.FindLeader(0), 400*time.Millisecond)
	for _, delay := range []time.Duration{900 * time.Millisecond, 0} {
		require.EqualValues(t, 1, c.client.Do(t.Context(), "ONCE", "{t}token", 1, "INCR", "{t}count").Val())
		time.Sleep(delay)
	}
}

func TestLockThatIsRequestedDuringAStopOfTheClockLastsItsTTL(t *testing.T) {
	for name, pause := range map[string]time.Duration{"both followers run": 450 * time.Millisecond, "one follower is down": 20 * time.Second} {
		t.Run(name, func(t *testing.T) {
			c, _ := startClusterOnMachines(t, 1, true)
			ctx, leader, followers := t.Context(), c.FindLeader(0), c.FindFollowers(0)
			client, deadline := c.NewNodeClient(leader), time.Now().Add(time.Hour).Truncate(time.Second)
			require.NoError(t, client.Set(ctx, "{t}session", "v", time.Hour).Err())
			sessionExpiry := client.PExpireTime(ctx, "{t}session").Val()
			isFollowerDown := pause > time.Second
			if isFollowerDown {
				c.Kill(followers[0])
			}
			c.skewClock(leader, pause, -pause)
			c.Pause(leader, followers[1]) // A paused follower sends no pre-vote that would show the stop.
			time.Sleep(pause - 10*time.Millisecond)
			sentAt, pipeline := time.Now(), client.Pipeline()
			lock := pipeline.SetNX(ctx, "{t}lock", "first", 10*time.Second)
			pipeline.SetArgs(ctx, "{t}absolute", "v", redis.SetArgs{ExpireAt: deadline})
			var execution errgroup.Group
			execution.Go(func() error { _, err := pipeline.Exec(ctx); return err })
			time.Sleep(10 * time.Millisecond)
			c.Resume(leader)
			time.Sleep(10 * time.Millisecond)
			c.Resume(followers[1])
			require.NoError(t, execution.Wait())
			require.True(t, lock.Val())
			acknowledgedAt := time.Now()
			if time.Sleep(time.Second); isFollowerDown {
				c.Start(followers[0])
			}
			time.Sleep(stepDelay)
			c.moveLeader("0", followers[1])
			client = c.NewNodeClient(followers[1])
			startedAt := time.UnixMilli(client.PExpireTime(ctx, "{t}lock").Val().Milliseconds()).Add(-10 * time.Second)
			require.WithinRange(t, startedAt, sentAt.Add(-50*time.Millisecond), acknowledgedAt)
			require.Equal(t, deadline.UnixMilli(), client.PExpireTime(ctx, "{t}absolute").Val().Milliseconds())
			require.Equal(t, sessionExpiry, client.PExpireTime(ctx, "{t}session").Val())
		})
	}
}

func TestShardWhoseClocksDisagreeRefusesOnlyWhatNeedsTheTime(t *testing.T) {
	faults := map[string]func(c *archivedCluster, shiftClock clockShifter, leader, follower *clustertest.Process){
		"the leader jumps ahead": func(c *archivedCluster, _ clockShifter, leader, _ *clustertest.Process) {
			c.skewClock(leader, 0, dayOffset)
		},
		"the leader stops": func(c *archivedCluster, _ clockShifter, leader, _ *clustertest.Process) {
			c.pauseWithClock(leader, 20*time.Second)
		},
		"the follower stops": func(c *archivedCluster, _ clockShifter, _, follower *clustertest.Process) {
			c.pauseWithClock(follower, 20*time.Second)
		},
		"both restart, one a day ahead": func(c *archivedCluster, shiftClock clockShifter, leader, follower *clustertest.Process) {
			c.Stop(leader, follower)
			shiftClock(leader, dayOffset)
			c.Start(leader, follower)
			c.moveLeader("0", leader)
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			c, shiftClock := startClusterOnMachines(t, 1, true)
			ctx, followers, deadline := t.Context(), c.FindFollowers(0), time.Now().Add(time.Hour).Unix()
			require.NoError(t, c.client.Set(ctx, "{t}session", "v", time.Hour).Err())
			c.Kill(followers[0])
			injectFault(c, shiftClock, c.FindLeader(0), followers[1])
			time.Sleep(stepDelay)
			clients := map[string]*redis.Client{"directly": c.NewNodeClient(c.FindLeader(0)), "through a router": c.NewNodeClient(c.StartRouter())}
			for route, client := range clients {
				for _, command := range [][]any{
					{"GET", "{t}session"}, {"HSET", "{t}hash", "f", "v"}, {"SET", "{t}absolute", "v", "EXAT", deadline}, {"SET", "{t}session", "v", "KEEPTTL"},
				} {
					require.NoError(t, client.Do(ctx, command...).Err(), "%v %s", command, route)
				}
				for _, command := range [][]any{
					{"SET", "{t}lock", "v", "NX", "EX", 10}, {"EXPIRE", "{t}session", 10}, {"HEXPIRE", "{t}hash", 10, "FIELDS", 1, "f"}, {"TIME"},
					{"ONCE", "{t}token", 10, "INCR", "{t}count"}, {"ONCE", "{t}token", "EXAT", deadline, "INCR", "{t}count"},
					{"EVAL", "redis.call('INCR', KEYS[1]) return redis.call('EXPIRE', KEYS[1], 10)", 1, "{t}count"},
				} {
					if time.Sleep(stepDelay); len(command) > 1 || route == "directly" { // The delay ends the barrier of the previous refusal.
						require.ErrorContains(t, client.Do(ctx, command...).Err(), "UNAVAILABLE the clocks of the shard's replicas disagree", "%v %s", command, route)
					}
				}
				time.Sleep(stepDelay)
			}
			require.Contains(t, c.RunCLI("status"), "the shard refuses relative TTLs")

			c.Start(followers[0])
			client := clients["through a router"]
			clustertest.WaitUntil(t, "the shard accepts a TTL", func() error { return client.Set(ctx, "{t}lock", "v", time.Minute).Err() })
			require.InDelta(t, time.Now().Add(time.Minute).Unix(), client.ExpireTime(ctx, "{t}lock").Val().Seconds(), 2)
			require.Equal(t, []any{"v", nil}, client.MGet(ctx, "{t}session", "{t}count").Val())
		})
	}
}

func TestRestartDuringADisputeAdoptsNoWrongClock(t *testing.T) {
	for name, isLeaderWrong := range map[string]bool{"the leader is wrong": true, "the follower is wrong": false} {
		t.Run(name, func(t *testing.T) {
			c, _ := startClusterOnMachines(t, 1, true)
			ctx, followers := t.Context(), c.FindFollowers(0)
			wrong, right := followers[1], c.FindLeader(0)
			if isLeaderWrong {
				wrong, right = right, wrong
			}
			require.NoError(t, c.client.Set(ctx, "session", "v", time.Hour).Err())
			c.Kill(followers[0])
			c.skewClock(wrong, 0, dayOffset)
			time.Sleep(stepDelay)
			c.Kill(right)
			time.Sleep(stepDelay)
			c.Start(right)
			for _, leader := range []*clustertest.Process{wrong, right} {
				c.moveLeader("0", leader)
				time.Sleep(stepDelay)
				client := c.NewNodeClient(leader)
				require.NoError(t, client.Get(ctx, "session").Err())
				require.ErrorContains(t, client.Set(ctx, "lock", "v", time.Minute).Err(), "the clocks of the shard's replicas disagree")
			}
			c.Start(followers[0])
			client := c.NewNodeClient(c.StartRouter())
			clustertest.WaitUntil(t, "the shard accepts a TTL", func() error { return client.Set(ctx, "lock", "v", time.Minute).Err() })
			require.InDelta(t, time.Now().Add(time.Minute).Unix(), client.ExpireTime(ctx, "lock").Val().Seconds(), 2)
			require.NoError(t, client.Get(ctx, "session").Err())
		})
	}
}

func TestRightClocksRefuseNoTTLOnSlowLinksOrAfterPauses(t *testing.T) {
	if !simulator.IsActive() {
		t.Skip("the latency is that of the simulated network")
	}
	c, _ := startClusterOnMachines(t, 1, true)
	followers := c.FindFollowers(0)
	c.Kill(followers[0])
	leader, follower := c.FindLeader(0), followers[1]
	client := c.NewNodeClient(leader)
	simulator.GetWorld().Latency = 200 * time.Millisecond // No probe answers in time.
	for _, duration := range []time.Duration{0, 300 * time.Millisecond, 2 * time.Second, 10 * time.Second} {
		c.Pause(leader, follower)
		time.Sleep(duration)
		c.Resume(leader, follower)
		time.Sleep(time.Second)
		for range 5 {
			require.NoError(t, client.Set(t.Context(), "lock", "v", time.Minute).Err(), "after a pause of %v", duration)
		}
	}
}
