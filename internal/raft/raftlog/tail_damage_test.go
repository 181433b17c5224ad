package raftlog

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// tailFixture is a closed log without a durability marker, whose second segment has three batches.
type tailFixture struct {
	options   Options
	path      string
	content   []byte
	batchEnds []int
}

func makeTailFixture(t *testing.T) (f tailFixture) {
	f.options = makeOptions(t, vfs.NewMem())
	l := openLog(t, f.options)
	appendEntries(t, l, 1, 1)
	require.NoError(t, l.Close())
	l = openLog(t, f.options)
	for _, index := range []uint64{2, 4, 6} {
		require.NoError(t, l.Append(State{Term: 1}, []*raftpb.Entry{makeEntry(Position{1, index}), makeEntry(Position{1, index + 1})}))
		f.batchEnds = append(f.batchEnds, int(l.segments[1].length))
	}
	var err error
	f.path = listSegmentPaths(t, l)[1]
	f.content, err = l.readFileFrom(f.options.FS.PathBase(f.path), 0)
	require.NoError(t, errors.Join(err, l.Close()))
	return f
}

// getFreshnessAfter opens the log after modify has changed the content of its last segment.
func (f tailFixture) getFreshnessAfter(t *testing.T, modify func(content []byte)) Freshness {
	content := slices.Clone(f.content)
	modify(content)
	file, err := f.options.FS.Create(f.path, writeCategory)
	require.NoError(t, err)
	_, err = file.Write(content)
	require.NoError(t, errors.Join(err, file.Close()))
	l := openLog(t, f.options)
	require.NoError(t, l.Close())
	return l.GetFreshness()
}

func TestFlippedBitInTheLastSegmentIsDetectedWithoutAMarker(t *testing.T) {
	f := makeTailFixture(t)
	for offset := range f.batchEnds[2] {
		require.Equal(t, FreshnessStale, f.getFreshnessAfter(t, func(content []byte) { content[offset] ^= 1 << (offset % 8) }), "offset %d", offset)
	}
}

func TestErasedSectorBeforeLaterBatchesIsDetectedWithoutAMarker(t *testing.T) {
	f := makeTailFixture(t)
	for end := sectorBytes; end < f.batchEnds[1]-framingBytes-stateBytes; end += sectorBytes {
		require.Equal(t, FreshnessStale, f.getFreshnessAfter(t, func(content []byte) { clear(content[end-sectorBytes : end]) }), "end %d", end)
	}
}

func TestTornBatchIsNotDamage(t *testing.T) {
	f, start := makeTailFixture(t), 0
	for _, end := range f.batchEnds {
		firstSector := start / sectorBytes
		for lostSectors := range 1 << (end/sectorBytes - firstSector + 1) {
			require.Equal(t, FreshnessUnknown, f.getFreshnessAfter(t, func(content []byte) {
				clear(content[end:])
				for offset := start; offset < end; offset++ {
					if lostSectors>>(offset/sectorBytes-firstSector)&1 == 1 {
						content[offset] = 0
					}
				}
			}), "batch at offset %d, lost sectors %b", start, lostSectors)
		}
		start = end
	}
}

func TestTruncatedSegmentIsDetectedWithoutAMarker(t *testing.T) {
	f := makeTailFixture(t)
	for _, length := range []int{f.batchEnds[2] - 1, f.batchEnds[1], f.batchEnds[0] - 1} {
		f.content = f.content[:length]
		require.Equal(t, FreshnessStale, f.getFreshnessAfter(t, func([]byte) {}), "length %d", length)
	}
}
