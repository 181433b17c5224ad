package core

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzDecodeMetadata(f *testing.F) {
	f.Add(metadata{Version: metadataVersion, Group: "g", MemberID: 1, Membership: makeFirstMembership([]string{"a", "b"})}.encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded, err := decodeMetadata(encoded, "g"); err == nil {
			voters := decoded.Membership.makeConfState().GetVoters()
			require.NotEmpty(t, voters)
			require.NotContains(t, voters, uint64(0))
		}
	})
}
