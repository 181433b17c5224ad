package archive

import (
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
)

func TestWrongClockOfALeaderChangesNoExpiry(t *testing.T) {
	for _, offset := range []time.Duration{dayOffset, -dayOffset} {
		t.Run(offset.String(), func(t *testing.T) {
			c, shiftClock := startClusterOnMachines(t, 1, true)
			ctx, leader, follower := t.Context(), c.FindLeader(0), c.FindFollowers(0)[0]
			client, deadline := c.NewNodeClient(leader), time.Now().Add(time.Hour).Unix()
			require.NoError(t, client.Set(ctx, "{t}before", "v", time.Hour).Err())
			require.NoError(t, client.Do(ctx, "ONCE", "{t}first", "EXAT", deadline, "INCR", "{t}count").Err())
			shiftClock(leader, offset)
			for range 20 {
				time.Sleep(stepDelay / 20)
				require.NoError(t, client.Get(ctx, "{t}before").Err())
			}
			require.NoError(t, client.Set(ctx, "{t}during", "v", time.Hour).Err())
			require.NoError(t, client.Do(ctx, "ONCE", "{t}second", "EXAT", deadline, "INCR", "{t}count").Err())
			const script = "return redis.call('SET', KEYS[1], 'v', 'EXAT', redis.call('TIME')[1] + 3600)"
			require.NoError(t, client.Eval(ctx, script, []string{"{t}script"}).Err())

			requireTTLs := func(reader redis.Cmdable) {
				for _, key := range []string{"{t}before", "{t}during", "{t}script"} {
					require.InDelta(t, time.Hour, reader.TTL(ctx, key).Val(), float64(10*time.Minute), key)
				}
			}
			followerConnection := c.NewNodeClient(follower).Conn()
			require.NoError(t, followerConnection.ReadOnly(ctx).Err())
			requireTTLs(followerConnection)
			c.moveLeader("0", follower)
			requireTTLs(c.NewClient())
		})
	}
}
