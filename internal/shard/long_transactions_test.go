package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/raft/replica/replicatest"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

func TestLongTransactionIsReportedWhileItRuns(t *testing.T) {
	s, arrival := startSingleReplica(t), time.Now()
	leader, laterTime := s.GetLeader(), arrival.Add(time.Second)
	request := &Request{Slot: heldSlot, Arrival: arrival, Run: func(c *command.Context) error {
		require.False(t, leader.HasLongTransaction(heldSlots, laterTime), "before any work")
		for range reportsPerSlice {
			c.Host.Yield()
		}
		require.True(t, leader.HasLongTransaction(heldSlots, laterTime))
		require.False(t, leader.HasLongTransaction(heldSlots, arrival), "a later arrival")
		require.False(t, leader.HasLongTransaction(slot.NewFullSet().Subtract(heldSlots), laterTime), "another slot")
		return nil
	}}
	require.Equal(t, Executed, s.Execute(&command.Context{Reply: &resp.Writer{}}, request).Status)
	require.False(t, leader.HasLongTransaction(heldSlots, laterTime), "after the request")
}

func TestLongTransactionIsReportedUntilItHasCommitted(t *testing.T) {
	s := startSingleReplica(t)
	leader, laterTime := s.GetLeader(), time.Now().Add(time.Hour)
	result := executeOnHeldSlot(s, Request{Run: func(c *command.Context) error {
		for range reportsPerSlice {
			c.Host.Yield()
		}
		return runNestedCommands(c, []string{"INCR held"})
	}})
	require.NoError(t, result.Err)
	// The batch is proposed when a request waits for it, which a sweep may do too.
	require.True(t, leader.HasLongTransaction(heldSlots, laterTime) || result.CommitFuture.IsResolved())
	require.Equal(t, Confirmed, result.CommitFuture.Wait())
	replicatest.WaitUntil(t, "the transaction is no longer reported", func() bool { return !leader.HasLongTransaction(heldSlots, laterTime) })
}
