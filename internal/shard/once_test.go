package shard

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/command"
)

func TestOnceTokenExpiryStartsAtTheEndOfItsRequest(t *testing.T) {
	s := startSingleReplica(t)
	c, request, execute := prepareCommand(t, s, time.Now(), "ONCE {t}token 3600 INCR {t}count")
	var endMillis int64
	run := request.Run
	request.Run = func(c *command.Context) error {
		err := run(c)
		time.Sleep(50 * time.Millisecond)
		endMillis = time.Now().UnixMilli()
		return err
	}
	require.Equal(t, Confirmed, execute(c, request).CommitFuture.Wait())
	_, reply := submitCommand(t, s, time.Now(), "PEXPIRETIME {t}token")
	expireAtMillis, err := strconv.ParseInt(strings.Trim(reply, ":\r\n"), 10, 64)
	require.NoError(t, err)
	require.GreaterOrEqual(t, expireAtMillis, endMillis+3600_000)
	requireReply(t, s, "ONCE {t}token 3600 INCR {t}count", ":1\r\n")
}

func TestOnceRetryFindsATokenThatExpiredWhileItWaited(t *testing.T) {
	s := startSingleReplica(t)
	const line = "ONCE {t}token 3600 INCR {t}count"
	requireReply(t, s, line, ":1\r\n")
	c, request, execute := prepareCommand(t, s, time.Now(), line)
	run := request.Run
	request.Run = func(c *command.Context) error {
		c.NowMillis += 2 * time.Hour.Milliseconds()
		return run(c)
	}
	require.Equal(t, Confirmed, execute(c, request).CommitFuture.Wait())
	require.Equal(t, ":1\r\n", string(c.Reply.Bytes()))
}
