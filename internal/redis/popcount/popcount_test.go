package popcount

import (
	"bytes"
	"math/bits"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCountMatchesASumOfBytesAtEveryOffsetAndLength(t *testing.T) {
	random := make([]byte, 1024)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	for _, data := range [][]byte{random, bytes.Repeat([]byte{0xff}, len(random))} {
		for start := range 65 {
			for end, expected := start, 0; end < len(data); end, expected = end+1, expected+bits.OnesCount8(data[end]) {
				require.Equal(t, expected, CountBits(data[start:end]), "bytes %d to %d", start, end)
				require.Equal(t, expected, countWords(data[start:end]), "bytes %d to %d", start, end)
			}
		}
	}
	require.Equal(t, 8<<20, CountBits(bytes.Repeat([]byte{0xff}, 1<<20)))
}
