package bench

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func TestStormReaderReadsExactlyOneReply(t *testing.T) {
	const first, second = "*2\r\n:1\r\n:2\r\n", "*2\r\n:1\r\n:34\r\n"
	var reader stormReader
	stream := iotest.OneByteReader(strings.NewReader(first + first + second + first + "-ERR no\r\n" + first[:8]))
	for _, expected := range []string{first, first, second, first} {
		require.NoError(t, reader.readReply(stream))
		require.Equal(t, expected, string(reader.knownReply))
	}
	require.ErrorContains(t, reader.readReply(stream), "ERR no")
	require.ErrorIs(t, reader.readReply(stream), io.EOF)
}
