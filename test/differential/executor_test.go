//go:build extended

package differential

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/storage/storagetest"
)

// executorServer runs commands on the storage engine without replication, which
// is fast enough to reach rare states.
type executorServer struct {
	*commandtest.Executor
	t *testing.T
	// isNested runs commands as MULTI does, which changes only blocking commands' replies.
	isNested bool
}

func (s *executorServer) execute(args ...string) []byte {
	row := command.FindByFullName([]byte(args[0]))
	s.Context.IsNested = s.isNested && row != nil && !row.Has(command.Blocking)
	s.Context.NowMillis = time.Now().UnixMilli()
	reply := s.Context.Reply
	defer reply.Reset()
	err := s.Execute(commandtest.ToArguments(args...))
	if blocked, isBlocked := errors.AsType[*command.BlockedError](err); isBlocked {
		if blocked.Prepare != nil {
			err = s.RunOnSlot(slot.HashKey(blocked.Keys[0]), func() error { return blocked.Prepare(s.Context) })
			require.NoError(s.t, err)
		}
		reply.WriteNullArray()
	} else if err != nil {
		reply.WriteError(err.Error())
	}
	return append([]byte(nil), reply.Bytes()...)
}

func forEachProtocol(t *testing.T, test func(t *testing.T, protocol int)) {
	for _, protocol := range []int{resp.Protocol2, resp.Protocol3} {
		t.Run(fmt.Sprint("RESP", protocol), func(t *testing.T) {
			t.Parallel()
			test(t, protocol)
		})
	}
}

func TestExecutorMatchesValkey(t *testing.T) {
	forEachProtocol(t, func(t *testing.T, protocol int) {
		executor := commandtest.NewExecutor(t)
		executor.Context.Reply.Protocol = protocol
		slotkv := &executorServer{Executor: executor, t: t}
		r := newRunner(t, slotkv, protocol)
		startRound := func(round int) { slotkv.isNested = round%5 == 4 }
		r.run(*commandCountFlag, startRound, func(round int) {
			if executor.Sweep(keyPrefix, 100); round%3 == 0 {
				storagetest.Flush(t, executor.Store)
			}
		})

		r.check(nil, slices.Concat([]string{"del"}, privateKeys, listKeys())...)
		for executor.Sweep(keyPrefix, 100) != 0 {
			executor.Context.NowMillis++
		}
		leftovers := executor.CountStorageKeys(keyPrefix)
		delete(leftovers, "v")
		delete(leftovers, "h")
		require.Empty(t, leftovers, "deleted keys must leave no storage keys")
	})
}
