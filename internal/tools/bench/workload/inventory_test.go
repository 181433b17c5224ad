package workload

import (
	"bytes"
	"compress/flate"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

func TestInventoriesAverage300KB(t *testing.T) {
	const playerCount = 1000
	records := newPopulation(Config{DataSeed: 1}, "full", playerCount, slot.NewSet(0))
	for _, shape := range concreteShapes {
		totalBytes := 0
		for record := range records.count {
			totalBytes += newInventory(records, record, shape).countBytes()
		}
		require.InEpsilon(t, 297_000, totalBytes/playerCount, 0.03, "shape %s", shape)
	}
}

func TestInventoriesCompressLessThanTwofold(t *testing.T) {
	records := newPopulation(Config{DataSeed: 1}, "full", 1, slot.NewSet(0))
	for _, shape := range concreteShapes {
		var encoder Encoder
		v := newInventory(records, 0, shape)
		v.encodeLoad(&encoder)
		var arguments, compressed bytes.Buffer
		for data := encoder.Bytes(); len(data) > 0; {
			token, consumed, err := resp.ParseToken(data)
			require.NoError(t, err)
			if data = data[consumed:]; !bytes.HasPrefix(token.Bytes, []byte("{full:")) {
				arguments.Write(token.Bytes)
			}
		}
		require.InEpsilon(t, arguments.Len(), v.countBytes(), 0.03, "shape %s", shape)
		compressor, err := flate.NewWriter(&compressed, flate.BestCompression)
		require.NoError(t, err)
		_, err = compressor.Write(arguments.Bytes())
		require.NoError(t, err)
		require.NoError(t, compressor.Close())
		t.Logf("shape %s compresses %.2f:1", shape, float64(arguments.Len())/float64(compressed.Len()))
		require.Greater(t, 2*compressed.Len(), arguments.Len(), "shape %s", shape)
	}
}
