package storage

import (
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/storage/effects"
)

func TestResetReleasesALargeBufferAfterTruncate(t *testing.T) {
	for keptCount := range 2 {
		set := new(writeSet)
		set.add(effects.OperationPut, []byte("small"), nil, nil)
		set.add(effects.OperationPut, []byte("large"), make([]byte, 2*maxPooledBufferBytes), nil)
		buffer := weak.Make(&set.buffer[0])
		set.truncate(keptCount)
		set.reset()
		runtime.GC()
		require.Nil(t, buffer.Value(), "keptCount is %d", keptCount)
		runtime.KeepAlive(set)
	}
}

func TestLargeSetKeepsNoOutgrownBuffer(t *testing.T) {
	var set writeSet
	for value := make([]byte, 10_000); len(set.buffer) <= maxPooledBufferBytes; {
		set.add(effects.OperationPut, []byte("key"), value, nil)
	}
	require.Empty(t, set.outgrown)
}
