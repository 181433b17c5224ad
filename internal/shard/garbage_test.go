package shard

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/storage/effects"
)

func TestScriptCollectsTheGarbageOfItsQueue(t *testing.T) {
	s := startSingleReplica(t)
	requireReply(t, s, "ZADD queue inf last", ":1\r\n")
	const body = "for i=1,2000 do redis.call('zadd',KEYS[1],i,i) if i%1000==0 then redis.call('zpopmin',KEYS[1],1000) end end"
	c, request, execute := prepareCommand(t, s, time.Now(), "EVAL "+strings.ReplaceAll(body, " ", "--[[]]")+" 1 queue")
	deleteCount := 0
	request.OnExecuted = func(CommitFuture) {
		for operation := range c.Txn.GetEffects().IterateOperations() {
			if operation.Kind == effects.OperationDelete {
				deleteCount++
			}
		}
	}
	require.NoError(t, execute(c, request).Err)
	require.GreaterOrEqual(t, deleteCount, 1000)
	requireReply(t, s, "ZRANGE queue 0 -1", "*1\r\n$4\r\nlast\r\n")
}
