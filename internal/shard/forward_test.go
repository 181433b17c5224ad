package shard

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/raft/replica/replicatest"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

// forwardUntilAnswered repeats Forward after its timeouts, which a pause of the process causes too.
func forwardUntilAnswered(t *testing.T, s *Shard, line string) (reply []byte, err error) {
	replicatest.WaitUntil(t, "the leader answers "+line, func() bool {
		reply, err = s.Forward(bytes.Fields([]byte(line)), resp.Protocol2, nil)
		return err == nil || !errors.Is(err, errNoLeader) && !strings.Contains(err.Error(), "leader did not answer")
	})
	return reply, err
}

func TestForwardRefusesCommandsWithKeys(t *testing.T) {
	s := startSingleReplica(t)
	for _, line := range []string{"GET k", "MSET a 1 b 2", "EVAL return 1 k", "ONCE token 1 DBSIZE"} {
		_, err := forwardUntilAnswered(t, s, line)
		require.ErrorContains(t, err, "has keys and cannot be forwarded", line)
	}
	reply, err := forwardUntilAnswered(t, s, "DBSIZE")
	require.NoError(t, err)
	require.Equal(t, ":0\r\n", string(reply))
}

func TestNoForwardedCommandPanics(t *testing.T) {
	s := startSingleReplica(t)
	for _, definition := range command.ListCommands() {
		for _, argument := range []string{"0", "1", "-1", "99", "k"} {
			for args := [][]byte{[]byte(definition.Name)}; len(args) < 8; args = append(args, []byte(argument)) {
				require.NotPanics(t, func() {
					_, _ = s.serveForwarded(t.Context(), forwardRequest{Arguments: args, Protocol: resp.Protocol2})
				}, "%q", args)
			}
		}
	}
}

func TestForwardedTagScanFollowsASlotThatTheLeaderHasLost(t *testing.T) {
	destination := startSingleReplica(t)
	source := startConfiguredReplica(t, Config{LocateOwner: func(slot.ID) string { return destination.config.Endpoint.GetAddress() }},
		func(fixed OwnershipMachine) OwnershipMachine { return fixed })
	requireReply(t, destination, "SET {held}key 1", "+OK\r\n")
	source.SetSlots(slot.NewFullSet().Subtract(heldSlots), slot.Set{})
	line := fmt.Appendf(nil, "SCAN %d MATCH {held}*", uint64(heldSlot)<<keyspace.PositionBits)
	reply, err := source.Forward(bytes.Fields(line), resp.Protocol2, nil)
	require.NoError(t, err)
	require.Contains(t, string(reply), "{held}key")
}
