package command_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
	"github.com/slotkv/slotkv/internal/redis/script"
)

var incrementingRequests = []string{
	"incr {t}a", "once {t}token 10 incr {t}a",
	"eval redis.call('set','{t}b',1);pcall(redis.pcall,'incr',KEYS[1]);redis.call('set','{t}c',1) 1 {t}a",
	"eval coroutine.resume(coroutine.create(function()redis.pcall('incr',KEYS[1])end)) 1 {t}a",
	"eval return(redis.pcall('incr',KEYS[1])) 1 {t}a",
}

func TestPanicOfAHandlerRollsBackItsRequest(t *testing.T) {
	command.InjectPanic(t, "incr", func(*command.Context) { panic("injected defect") })
	executor := commandtest.NewExecutor(t)
	for _, line := range incrementingRequests {
		executor.Require(line, script.ErrInternal.Error())
		executor.Require("dbsize", "0")
	}
	executor.Require("incrby {t}a 1", "1")
}

func TestPanicBelowAFrameOfTheStoreIsFatal(t *testing.T) {
	command.InjectPanic(t, "incr", func(c *command.Context) {
		_ = c.Txn.Run(func() error { panic("injected defect") })
	})
	for _, line := range incrementingRequests {
		executor := commandtest.NewExecutor(t)
		require.Panics(t, func() { executor.Do(strings.Fields(line)...) }, line)
		executor.Context.Txn.End()
	}
}
