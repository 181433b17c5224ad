package storage

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestValuesStayIntactUntilReset(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var buffers [2]valueBuffer
	for range 100 {
		var actual, expected [][]byte
		for number := range random.IntN(200) {
			b, value := &buffers[number%2], makeNumberedValue(number, random.IntN(1<<random.IntN(18)))
			actual, expected = append(actual, b.CopyValue(value)), append(expected, value)
		}
		for i := range expected {
			require.Equal(t, string(expected[i]), string(actual[i]))
		}
		buffers[0].reset()
		buffers[1].reset()
	}
}
