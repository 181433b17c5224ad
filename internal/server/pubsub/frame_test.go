package pubsub

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

var testFrames = []frame{
	{Ownership: []api.Ownership{{Shard: 1, Epoch: 2}}},
	{IsMessage: true, Channel: "\xff\x00", Payload: []byte("\xfe\r\n")},
}

func TestFramesSurviveTheirEncoding(t *testing.T) {
	var encoded bytes.Buffer
	encode, decode := newFrameEncoder(&encoded), newFrameDecoder(&encoded)
	for _, expected := range testFrames {
		require.NoError(t, encode(expected))
		received, err := decode()
		require.NoError(t, err)
		require.Equal(t, expected, received)
	}
}

func FuzzFrameDecoder(f *testing.F) {
	for _, seed := range testFrames {
		var encoded bytes.Buffer
		require.NoError(f, newFrameEncoder(&encoded)(seed))
		f.Add(encoded.Bytes())
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		decoded, err := newFrameDecoder(bytes.NewReader(input))()
		if err == nil && decoded.IsMessage {
			var encoded bytes.Buffer
			require.NoError(t, newFrameEncoder(&encoded)(decoded))
			require.True(t, bytes.HasPrefix(input, encoded.Bytes()))
		}
	})
}
