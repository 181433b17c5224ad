package shardservice

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

func TestCommandsMustStartEarlyAfterOneHasRunInVain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = time.Second
		var limit startLimit
		runCommand := func(duration time.Duration, status wire.Status) {
			x := &execution{call: &call{request: wire.Request{Timeout: timeout}, arrival: time.Now()}, hasStarted: true, reply: wire.Reply{Status: status}}
			time.Sleep(duration)
			limit.observeRun(x)
		}
		runCommand(2*timeout, wire.StatusOK)
		runCommand(timeout/2, wire.StatusFenced)
		require.False(t, limit.isLate(timeout-1, timeout))
		require.True(t, limit.isLate(timeout, timeout))

		runCommand(2*timeout, wire.StatusFenced)
		require.True(t, limit.isLate(timeout/2, timeout))
		require.False(t, limit.isLate(timeout/5, timeout))
		require.False(t, limit.isLate(time.Hour, 0))
		time.Sleep(earlyStartDuration)
		require.False(t, limit.isLate(timeout/2, timeout))
	})
}

func TestCommandThatHasOnlyWaitedLowersNoLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = time.Second
		var limit startLimit
		c := &call{request: wire.Request{Timeout: timeout}, arrival: time.Now()}
		c.execution = &execution{call: c, hasStarted: true, reply: wire.Reply{Status: wire.StatusFenced}}
		time.Sleep(2 * timeout)
		require.NoError(t, c.CheckStart())
		limit.observeRun(c.execution)
		require.False(t, limit.isLate(timeout/2, timeout))

		time.Sleep(2 * wire.RunningInterval)
		limit.observeRun(c.execution)
		require.True(t, limit.isLate(timeout/2, timeout))
	})
}
