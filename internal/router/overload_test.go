package router_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/router"
)

// reportLateInputs makes r measure an overload until stop. Virtual time has no wait in the kernel.
func (r *testRouter) reportLateInputs() (stop func()) {
	stopped := make(chan struct{})
	go func() {
		for {
			for range 1000 {
				r.RecordInputDelay(time.Second)
			}
			select {
			case <-stopped:
				return
			case <-time.After(100 * time.Millisecond):
			}
		}
	}()
	return func() { close(stopped) }
}

func TestOverloadedRouterSendsClientsAwayUnlessMostRoutersAreOverloaded(t *testing.T) {
	requireVirtualTime(t)
	const idleCount = 50
	r := startTwoShards(t, router.Config{})
	others := []*testRouter{startTestRouter(t, r.cluster, router.Config{}), startTestRouter(t, r.cluster, router.Config{})}
	for _, other := range others {
		other.connectClient().requireExchange("GET {b}k", "$-1")
	}
	watching, subscriber, queueing, blocked := r.connectClient(), r.connectClient(), r.connectClient(), r.blockClients("BLPOP {b}list 0")[0]
	watching.requireExchange("WATCH {b}k", "+OK")
	subscriber.requireExchange("SUBSCRIBE c", "*3...")
	queueing.requireExchange("MULTI", "+OK")
	for range idleCount {
		r.connectClient().requireExchange("PING", "+PONG")
	}

	stop, stopOther := r.reportLateInputs(), others[0].reportLateInputs()
	for range 20 {
		time.Sleep(500 * time.Millisecond)
		require.NoError(t, r.CheckReady(t.Context()), "while two of three routers are overloaded")
	}
	stopOther()
	time.Sleep(20 * time.Second)
	require.Zero(t, r.GetMetric("shed_connections_total"), "connections that were closed before a balancer asked")
	require.ErrorContains(t, r.CheckReady(t.Context()), "lack of CPU time")
	require.NoError(t, others[0].CheckReady(t.Context()))
	time.Sleep(3 * time.Second)
	require.Greater(t, r.GetMetric("shed_connections_total"), int64(idleCount/2))
	r.waitUntil("all idle connections are closed", func() bool { return r.GetMetric("shed_connections_total") == idleCount })
	stop()
	r.waitUntil("the router is ready", func() bool { return r.CheckReady(t.Context()) == nil })

	watching.requireExchange("MULTI", "+OK", "RPUSH {b}list v", "+QUEUED", "EXEC", "*1 :1", "PUBLISH c m", ":1")
	blocked.requireReplies("*2...")
	subscriber.requireReplies(formatMessage("c", "m"))
	queueing.requireExchange("EXEC", "*0")
}
