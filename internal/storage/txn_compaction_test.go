package storage

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/storage/effects"
)

func TestIncrementalMeasurementEqualsAFullPass(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var txn Txn
	set := &txn.writes
	for range 5000 {
		key := []byte{byte(random.IntN(50))}
		switch choice := random.IntN(100); {
		case choice < 2:
			set.truncate(random.IntN(len(set.writes) + 1))
		case choice < 5:
			set.add(effects.OperationDeleteRange, key, []byte{key[0] + 5}, nil)
		case choice < 20:
			set.add(effects.OperationDelete, key, nil, nil)
		case choice < 70:
			set.add(effects.OperationPut, key, make([]byte, choice), nil)
		default:
			require.Equal(t, len(set.buffer)-set.measureReplacedBytes(0), txn.MeasureFinalBytes())
			require.Equal(t, len(set.writes), set.measuredCount)
		}
	}
}
