package changelog

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/objectstore"
	"github.com/slotkv/slotkv/internal/node/archive"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// countingStore counts the bytes that are read from segments.
type countingStore struct {
	objectstore.Store
	byteCount atomic.Int64
}

func (s *countingStore) Read(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	data, err := s.Store.Read(ctx, name, offset, length)
	if strings.HasSuffix(name, segmentSuffix) {
		s.byteCount.Add(int64(len(data)))
	}
	return data, err
}

// appendSegment writes the next segment of r, and returns its size.
func appendSegment(t *testing.T, root objectstore.Root, r *api.LogRange, entry effects.Effects) int {
	var builder SegmentBuilder
	builder.Reset(r.Through)
	r.Through += hlc.Timestamp(1)
	builder.AddEntry(r.Through, entry)
	_, byteCount, err := WriteSegment(t.Context(), root, r.Span, &builder, false)
	require.NoError(t, err)
	r.Segments = append(r.Segments, builder.segment)
	return byteCount
}

func TestReplayReadsTheLogOfACappedListOnce(t *testing.T) {
	const pushCount, pushLength, windowBytes = 40, 500, 256 << 10
	formatKey := func(index int) []byte { return binary.BigEndian.AppendUint32([]byte("m"), uint32(1<<30-index)) }
	for _, usesRanges := range []bool{false, true} {
		root, _ := openTestRoot(t)
		r, logBytes := api.LogRange{}, 0
		for first := 0; first < pushCount*pushLength; first += pushLength {
			var entry effects.Effects
			for index := first; index < first+pushLength; index++ {
				entry = effects.AppendPut(entry, 1, formatKey(index), []byte("element"))
				if !usesRanges {
					entry = effects.AppendDelete(entry, 1, formatKey(index-pushLength))
				}
			}
			if usesRanges {
				entry = effects.AppendDeleteRange(entry, 1, formatKey(first-1), formatKey(first-1-pushLength))
			}
			logBytes += appendSegment(t, root, &r, entry)
		}
		store, elementCount := &countingStore{Store: root}, 0
		replay := &api.Replay{Slots: testSlots, Base: "base", Ranges: []api.LogRange{r}}
		require.NoError(t, readReplay(t.Context(), store, replay, archive.Selection{Slots: testSlots}, windowBytes, func(group effects.Group) error {
			elementCount += group.OperationCount
			return nil
		}))
		require.Equal(t, pushLength, elementCount)
		require.EqualValues(t, logBytes, store.byteCount.Load())
	}
}

func TestSmallSegmentAdmitsNoMoreThanTheBudgetOfLargeOnes(t *testing.T) {
	const largeSegmentBytes, largeSegmentCount = 2 << 20, 16
	root, _ := openTestRoot(t)
	r, value := api.LogRange{}, make([]byte, largeSegmentBytes)
	_, _ = rand.Read(value)
	appendSegment(t, root, &r, effects.AppendPut(nil, 1, []byte("small"), nil))
	for range largeSegmentCount {
		appendSegment(t, root, &r, effects.AppendPut(nil, 1, []byte("large"), value))
	}
	store, visitedBytes := &countingStore{Store: root}, 0
	require.NoError(t, ReadChanges(t.Context(), store, []api.LogRange{r}, &Filter{Slots: testSlots}, func(change Change) error {
		time.Sleep(10 * time.Millisecond) // It lets the started fetches end.
		require.Less(t, int(store.byteCount.Load())-visitedBytes, 2*fetchBudgetBytes+2*largeSegmentBytes)
		visitedBytes += len(change.Effects)
		return nil
	}))
	require.Greater(t, visitedBytes, largeSegmentCount*largeSegmentBytes)
}
