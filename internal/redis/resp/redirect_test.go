package resp

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMovedRoundTrip(t *testing.T) {
	for address, expected := range map[string]string{"[::1]:7000": "MOVED 5 ::1:7000", "127.0.0.1:7000": "MOVED 5 127.0.0.1:7000", "node:1": "MOVED 5 node:1"} {
		require.Equal(t, expected, FormatMoved(5, address))
		parsed, isMoved := ParseMoved("-" + expected + "\r\n")
		require.True(t, isMoved)
		require.Equal(t, address, parsed)
	}
	for _, reply := range []string{"", "ERR 5 node:1", "MOVED 5 node", "MOVED 5"} {
		_, isMoved := ParseMoved(reply)
		require.False(t, isMoved, reply)
	}
}
