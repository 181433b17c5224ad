package shard

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

func TestForwardRefusesCommandsWithKeys(t *testing.T) {
	s := startSingleReplica(t)
	for _, line := range []string{"GET k", "MSET a 1 b 2", "EVAL return 1 k", "ONCE token 1 DBSIZE"} {
		_, err := s.Forward(bytes.Fields([]byte(line)), resp.Protocol2, nil)
		require.ErrorContains(t, err, "has keys and cannot be forwarded", line)
	}
	reply, err := s.Forward([][]byte{[]byte("DBSIZE")}, resp.Protocol2, nil)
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
