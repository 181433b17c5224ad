package importer

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAbsoluteExpiryInSecondsIsDeferred(t *testing.T) {
	args := bytes.Fields([]byte("MSETEX 1 key value EXAT 2000000000"))
	require.NoError(t, deferCommandExpiry("msetex", args))
	require.Equal(t, [][]byte{[]byte("PXAT"), appendInt(expiryOffsetMillis + 2_000_000_000_000)}, args[4:])
}
