package importer

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/rdb"
	"github.com/slotkv/slotkv/internal/redis/stream"
)

// loadElements returns the units of a value.
func loadElements(t *testing.T, loader valueLoader, key []byte, kind rdb.Kind, count int64, elements ...rdb.Element) (units [][][][]byte) {
	encoder := rdb.NewEncoder(kind, count)
	for _, element := range elements {
		encoder.Add(element)
	}
	value, err := rdb.NewDecoder(encoder.Finish(), math.MaxInt64)
	require.NoError(t, err)
	loader.reporter = newReporter(Options{OnFinding: func(Finding) {}})
	loader.addUnit = func(_ []byte, commands ...[][]byte) error {
		units = append(units, commands)
		return nil
	}
	_, err = loader.loadValue(rdb.Entry{Key: key}, value)
	require.NoError(t, err)
	return units
}

func TestNoUnitExceedsTheLimitsOfARequest(t *testing.T) {
	text := make([]byte, command.MaxArgumentBytes+1)
	require.Zero(t, len(loadElements(t, valueLoader{}, text, rdb.String, 1, rdb.Element{Member: []byte("1")})))

	units := loadElements(t, valueLoader{}, []byte("hash"), rdb.ExpiringHash, 1, rdb.Element{Member: text[:28<<20], Value: text[:28<<20], ExpireAtMillis: 1 << 45})
	require.Zero(t, len(units))
}

func TestReadCountOfAReplicaIsDiscarded(t *testing.T) {
	for discardsReadCounts, expectedCount := range map[bool]int64{false: 0, true: stream.Unknown} {
		group := stream.Item{Kind: stream.ItemGroup, Group: []byte("workers")}
		emptyList := rdb.Element{Item: &stream.Item{Kind: stream.ItemLength}}
		units := loadElements(t, valueLoader{discardsReadCounts: discardsReadCounts}, []byte("jobs"), rdb.Stream, 0,
			rdb.Element{Item: &stream.Item{Kind: stream.ItemSummary}}, rdb.Element{Item: &stream.Item{Kind: stream.ItemLength, Count: 1}}, rdb.Element{Item: &group}, emptyList, emptyList)
		group.Count = expectedCount
		require.Contains(t, units[0][1], group.AppendEncoded(nil))
	}
}
