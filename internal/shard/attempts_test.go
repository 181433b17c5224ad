package shard

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/shard/deduplication"
)

func fenceAttempt(t *testing.T, s *Shard, id deduplication.AttemptID) deduplication.Results {
	fence, err := s.StartFence(id, func() {})
	require.NoError(t, err)
	results, err := fence.WaitForResults()
	require.NoError(t, err)
	return results
}

func TestEachKindOfWriteCommitsItsResultOrIsFenced(t *testing.T) {
	var spilled strings.Builder
	spilled.WriteString("MSET {held}0 1")
	for index := range 100 {
		fmt.Fprintf(&spilled, " {held}s%d %s", index, strings.Repeat("v", 50_000))
	}
	for name, line := range map[string]string{
		"small": "SET {held}0 1", "multi-entry": "SET {held}0 " + strings.Repeat("v", 2<<20), "spilled": spilled.String(),
	} {
		t.Run(name, func(t *testing.T) {
			s := startSingleReplica(t)
			id := deduplication.AttemptID{Sequence: 1}
			c, request, execute := prepareCommand(t, s, time.Now(), line)
			run := request.Run
			request.Attempt, request.Run = &Attempt{ID: id}, func(c *command.Context) error {
				err := run(c)
				require.Empty(t, fenceAttempt(t, s, id).Lengths)
				return err
			}
			require.Equal(t, Fenced, execute(c, request).Status)
			requireReply(t, s, "DBSIZE", ":0\r\n")

			id.Sequence++
			c, request, execute = prepareCommand(t, s, time.Now(), line)
			request.Attempt = &Attempt{ID: id}
			require.Equal(t, Executed, execute(c, request).Status)
			require.Equal(t, "+OK\r\n", string(fenceAttempt(t, s, id).Payload))
			requireReply(t, s, "EXISTS {held}0", ":1\r\n")

			// Neither a flush, a new table nor the loss of the slot changes the answer.
			requireReply(t, s, "FLUSHALL", "+OK\r\n")
			s.GetLeader().attempts.table.Store(nil)
			require.NoError(t, s.GetLeader().HoldWrites(t.Context(), heldSlots))
			s.SetSlots(slot.NewFullSet().Subtract(heldSlots), slot.Set{})
			require.Equal(t, "+OK\r\n", string(fenceAttempt(t, s, id).Payload))
		})
	}
}
