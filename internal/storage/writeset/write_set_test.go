package writeset

import (
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/storage/effects"
)

func TestResetReleasesALargeBufferAfterTruncate(t *testing.T) {
	for keptCount := range 2 {
		set := new(Set)
		set.Add(effects.OperationPut, []byte("small"), nil, nil)
		set.Add(effects.OperationPut, []byte("large"), make([]byte, 2*maxPooledBufferBytes), nil)
		buffer := weak.Make(&set.Buffer[0])
		set.Truncate(keptCount)
		set.Reset()
		runtime.GC()
		require.Nil(t, buffer.Value(), "keptCount is %d", keptCount)
		runtime.KeepAlive(set)
	}
}

func TestLargeSetKeepsNoOutgrownBuffer(t *testing.T) {
	var set Set
	for value := make([]byte, 10_000); len(set.Buffer) <= maxPooledBufferBytes; {
		set.Add(effects.OperationPut, []byte("key"), value, nil)
	}
	require.Empty(t, set.Outgrown)
}
