package shardclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/outcome"
)

func TestShardThatIsDownIsRefusedAtOnceUntilItReturns(t *testing.T) {
	for name, injectFault := range map[string]func(*fakeNode){"paused": (*fakeNode).pauseNode, "killed": (*fakeNode).killNode} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, Config{}, func(f *fixture) {
				f.requirePayload(":1\r\n", 0, f.startRequest(newRequest("INCR a")))
				f.applyChange(func() {
					for _, node := range f.shard.nodes {
						injectFault(node)
					}
				})
				require.GreaterOrEqual(f, (<-f.startRequest(newRequest("GET a"))).duration, DefaultTimeout, "the first call outlasts a failover")
				time.Sleep(pingDelay + pingTimeout + 2*tickInterval)
				for range 20 {
					for _, command := range []string{"INCR a", "GET a"} {
						result := <-f.startRequest(newRequest(command))
						require.Equal(f, []any{outcome.NotExecuted, outcome.NoLeader, time.Duration(0)}, []any{result.Err.Kind, result.Err.Cause, result.duration})
					}
					time.Sleep(outageMemory / 4)
				}
				other := newRequest("INCR b")
				other.Slot = slot.Count - 1
				f.requirePayload(":1\r\n", 0, f.startRequest(other))

				f.applyChange(func() {
					for _, node := range f.shard.nodes {
						node.isDown = false
						node.resumeNode()
					}
				})
				time.Sleep(maxUrgentRedialInterval*3/2 + tickInterval)
				f.requirePayload(":2\r\n", 2*tickInterval, f.startRequest(newRequest("INCR a")))
			})
		})
	}
}

func TestProgressExtendsADeadlineOnlyByMaxExtension(t *testing.T) {
	runOnSlowLink(t, func(f *fixture) {
		request := newUpload(8_000_000)
		request.Deadline, request.MaxExtension = time.Now().Add(DefaultTimeout-100*time.Millisecond), 100*time.Millisecond
		result := <-f.startRequest(request)
		require.NotZero(f, result.Err)
		require.LessOrEqual(f, result.duration, DefaultTimeout+tickInterval)
	})
}
