package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/shard/watchtoken"
)

func TestWatchTokenThatIsIssuedAfterTheLossOfItsSlotStaysInvalid(t *testing.T) {
	s := startSingleReplica(t)
	c, request, execute := prepareCommand(t, s, time.Now(), "GET held")
	var token watchtoken.Token
	request.OnExecuted = func(CommitFuture) {
		s.SetSlots(slot.NewFullSet().Subtract(heldSlots), slot.Set{})
		token = IssueWatchToken(c, [][]byte{request.Key})
	}
	require.Equal(t, Executed, execute(c, request).Status)
	s.SetSlots(slot.NewFullSet(), slot.Set{})

	isUnchanged := true
	request.OnExecuted, request.Run = nil, func(c *command.Context) error {
		isUnchanged = IsUnchangedSince(c, request.Key, token)
		return nil
	}
	execute(c, request)
	require.False(t, isUnchanged)
}
