package pubsub

import (
	"bytes"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport/transporttest"
)

var testFrames = []frame{
	{Ownership: []api.Ownership{{Shard: 1, Epoch: 2}}},
	{IsMessage: true, Channel: "\xff\x00", Payload: []byte("\xfe\r\n")},
}

func TestRelayReadsALeaderThatHasOnlyOneFormat(t *testing.T) {
	for _, format := range streamFormats {
		leader := transporttest.StartEndpoint(t)
		leader.HandleStream(format.name, func(conn net.Conn, _ string) {
			encode := format.newEncoder(conn)
			for _, sent := range testFrames {
				_ = encode(sent) // The reader reports a missing frame.
			}
		})
		broker := NewBroker(t.Context(), Config{Endpoint: transporttest.StartEndpoint(t)})
		conn, decode, err := broker.dialFeed(t.Context(), leader.GetAddress())
		require.NoError(t, err, format.name)
		for _, expected := range testFrames {
			received, err := decode()
			require.NoError(t, err, format.name)
			require.Equal(t, expected, received, format.name)
		}
		require.NoError(t, conn.Close())
	}
}

func FuzzBinaryDecoder(f *testing.F) {
	for _, seed := range testFrames {
		var encoded bytes.Buffer
		require.NoError(f, newBinaryEncoder(&encoded)(seed))
		f.Add(encoded.Bytes())
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		decoded, err := newBinaryDecoder(bytes.NewReader(input))()
		if err == nil && decoded.IsMessage {
			var encoded bytes.Buffer
			require.NoError(t, newBinaryEncoder(&encoded)(decoded))
			require.True(t, bytes.HasPrefix(input, encoded.Bytes()))
		}
	})
}
