package shard

import (
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/command"
)

func TestOnceTokenExpiryStartsAfterASpilledCommit(t *testing.T) {
	var resumedAtMillis atomic.Int64
	s := startSingleReplicaWith(t, func(fixed OwnershipMachine) OwnershipMachine {
		return pausingOwnership{fixed, sync.OnceFunc(func() {
			time.Sleep(100 * time.Millisecond)
			resumedAtMillis.Store(time.Now().UnixMilli())
		})}
	})
	const line = "ONCE {held}token 3600 INCR {held}count"
	result := executeOnHeldSlot(s, Request{Run: func(c *command.Context) error {
		if err := runNestedCommands(c, []string{line}); err != nil {
			return err
		}
		return runLargeTransaction(c)
	}})
	require.NoError(t, result.Err)
	require.Equal(t, Confirmed, result.CommitFuture.Wait())
	_, reply := submitCommand(t, s, time.Now(), "PEXPIRETIME {held}token")
	expireAtMillis, err := strconv.ParseInt(strings.Trim(reply, ":\r\n"), 10, 64)
	require.NoError(t, err)
	require.Positive(t, resumedAtMillis.Load())
	require.GreaterOrEqual(t, expireAtMillis, resumedAtMillis.Load()+3600_000)
	requireReply(t, s, line, ":1\r\n")
	requireReply(t, s, "DBSIZE", ":"+strconv.Itoa(spilledKeyCount+3)+"\r\n")
}
