package bench

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func TestStormLaneReadsExactlyOneReply(t *testing.T) {
	const first, second = "*2\r\n:1\r\n:2\r\n", "*2\r\n:1\r\n:34\r\n"
	var lane stormLane
	stream := iotest.OneByteReader(strings.NewReader(first + first + second + first + "-ERR no\r\n" + first[:8]))
	for _, expected := range []string{first, first, second, first} {
		require.NoError(t, lane.readReply(stream))
		require.Equal(t, expected, string(lane.knownReply))
	}
	require.ErrorContains(t, lane.readReply(stream), "ERR no")
	require.ErrorIs(t, lane.readReply(stream), io.EOF)
}
