package twophase

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
)

func FuzzDecoders(f *testing.F) {
	f.Add((&Step{Kind: Decide, Participants: []slot.ID{1, 2}, Fingerprint: []byte("sum"), CommandIndexes: []int{1}}).Encode())
	f.Add(append([]byte("*1\r\n:1\r\n"), (&Trailer{Status: Replayed, PublicationBytes: 4}).Encode()...))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var step, decoded Step
		if step.Decode(encoded) == nil {
			require.NoError(t, decoded.Decode(step.Encode()))
			require.Equal(t, step, decoded)
		}
		result, err := DecodeResult(encoded)
		if err == nil {
			require.Len(t, encoded, len(result.Reply)+len(result.Publications)+len(result.Encode()))
		}
		// These must not panic.
		_, _ = keyspace.DecodePart(encoded)
		_, _ = keyspace.DecodeDecision(encoded)
	})
}
