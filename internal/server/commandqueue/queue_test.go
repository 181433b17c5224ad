package commandqueue

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCommandQueueReturnsEveryArgumentAndMeasuresItsChunks(t *testing.T) {
	random, queue := rand.New(rand.NewPCG(1, 1)), Acquire()
	var expected [][][]byte
	for index := range 2000 {
		args := make([][]byte, 1+random.IntN(1<<random.IntN(9)))
		for argumentIndex := range args {
			args[argumentIndex] = bytes.Repeat([]byte{byte(index + argumentIndex)}, random.IntN(1<<random.IntN(16))/len(args))
		}
		require.Equal(t, args, queue.Push(nil, args))
		expected = append(expected, args)
	}
	require.Equal(t, expected, queue.ListArguments())
	allocatedBytes := 0
	for _, chunk := range queue.chunks {
		allocatedBytes += cap(chunk)
	}
	require.Less(t, allocatedBytes, queue.StoredBytes*5/4)
}
