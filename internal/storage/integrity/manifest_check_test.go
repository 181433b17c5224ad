package integrity

import (
	"bytes"
	"testing"

	pebblerecord "github.com/cockroachdb/pebble/v2/record"
	"github.com/stretchr/testify/require"
)

func TestChunksOfPebblesWriterAreValid(t *testing.T) {
	for paddingBytes := range 2 * manifestChunkHeaderBytes {
		var manifest bytes.Buffer
		writer := pebblerecord.NewWriter(&manifest)
		for _, length := range []int{manifestBlockBytes - manifestChunkHeaderBytes - paddingBytes, 3 * manifestBlockBytes, 1} {
			_, err := writer.WriteRecord(bytes.Repeat([]byte{1}, length))
			require.NoError(t, err)
		}
		require.NoError(t, writer.Close())
		require.Equal(t, -1, findInvalidChunk(manifest.Bytes()))
	}
}
