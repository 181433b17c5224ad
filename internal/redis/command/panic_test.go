package command_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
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

func TestMissingPageEndsAStreamedReplyWithAnError(t *testing.T) {
	command.ContainsPanics = true
	t.Cleanup(func() { command.ContainsPanics = false })
	executor := commandtest.NewExecutor(t)
	for index := range 3000 {
		executor.Do("zadd", "set", strconv.Itoa(index), fmt.Sprintf("%01000d", index))
	}
	c := executor.Context
	require.NoError(t, executor.RunOnSlot(slot.HashKey([]byte("set")), func() error {
		prefix := keyspace.AppendMemberPrefix(nil, c.Lookup([]byte("set")).Version)
		leaves := c.Txn.NewIterator(append(slices.Clip(prefix), 'L'), append(prefix, 'M'))
		leaves.Last()
		c.Txn.Delete(leaves.Key())
		return nil
	}))
	require.NoError(t, executor.Execute(commandtest.ToArguments("zrange", "set", "0", "-1")))
	require.ErrorContains(t, c.Reply.Drain(func([]byte) error { return nil }), "corrupt")
}
