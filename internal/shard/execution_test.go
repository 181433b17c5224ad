package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

func TestExpiryStartsAtExecutionAndNotAtArrival(t *testing.T) {
	s := startSingleReplica(t)
	result, _ := submitCommand(t, s, time.Now().Add(-time.Hour), "SET lock A NX EX 600")
	require.Equal(t, Confirmed, result.CommitFuture.Wait())
	requireReply(t, s, "SET lock B NX EX 600", "$-1\r\n")
}

func TestClockIsReadAfterEachWait(t *testing.T) {
	s, id := startSingleReplica(t), slot.HashKey([]byte("held"))
	leader := s.GetLeader()
	state, lockSet := &leader.slots[id], keyspace.LockSet{Tags: []keyspace.Tag{keyspace.ComputeTag([]byte("held"))}}
	for name, startWait := range map[string]func() (endWait func()){
		"lock": func() func() {
			var locks heldLocks
			locks.lock(state, &lockSet, true, &Request{})
			return locks.unlock
		},
		"build": func() func() {
			b := newMultiEntryWrite(lockSet, nil)
			state.multiEntryWrites.Store(b)
			return func() {
				state.multiEntryWrites.Store(nil)
				close(b.done)
			}
		},
		"hold": func() func() {
			require.NoError(t, leader.HoldWrites(t.Context(), heldSlots))
			return func() { leader.Release(heldSlots) }
		},
	} {
		endWait, endMillis := startWait(), make(chan int64, 1)
		time.AfterFunc(10*time.Millisecond, func() {
			endMillis <- time.Now().UnixMilli()
			endWait()
		})
		c := &command.Context{Reply: &resp.Writer{}}
		result := s.Execute(c, &Request{
			// An arrival in the future keeps the hold from timing out.
			Slot: id, IsWrite: true, Arrival: time.Now().Add(time.Minute),
			Run: func(c *command.Context) error {
				return c.Run(command.FindByFullName([]byte("set")), [][]byte{[]byte("set"), []byte("held"), []byte("1")})
			},
		})
		require.Equal(t, Executed, result.Status, name)
		require.WithinRange(t, time.UnixMilli(c.NowMillis), time.UnixMilli(<-endMillis), time.Now(), name)
	}
}
