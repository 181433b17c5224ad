package importer

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAbsoluteExpiryTimesAreAccepted(t *testing.T) {
	require.NoError(t, requireAbsoluteExpiry("msetex", bytes.Fields([]byte("MSETEX 1 key ex EXAT 2000000000"))))
	require.ErrorIs(t, requireAbsoluteExpiry("msetex", bytes.Fields([]byte("MSETEX 1 key value EX 20"))), errRelativeExpiry)
}
