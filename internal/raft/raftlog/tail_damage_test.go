package raftlog

import (
	"bytes"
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
	return f.reopenAfter(t, modify).GetFreshness()
}

// reopenAfter returns a log that is closed again. Its only evidence of damage is the content of the segment.
func (f tailFixture) reopenAfter(t *testing.T, modify func(content []byte)) *Log {
	content := slices.Clone(f.content)
	modify(content)
	file, err := f.options.FS.Create(f.path, writeCategory)
	require.NoError(t, err)
	_, err = file.Write(content)
	require.NoError(t, errors.Join(err, file.Close()))
	require.NoError(t, f.options.FS.Remove(f.options.FS.PathJoin(f.options.Directory, lastSequenceName)))
	l := openLog(t, f.options)
	require.NoError(t, l.Close())
	return l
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

func TestOverwrittenEndOfTheLogIsNeverIntact(t *testing.T) {
	f := makeTailFixture(t)
	require.False(t, f.reopenAfter(t, func([]byte) {}).HasTornTail())
	for _, filler := range []byte{0, 0xA5} {
		offsets := []int{f.batchEnds[0], f.batchEnds[1], f.batchEnds[2] - 1}
		for offset := sectorBytes / 4; offset < f.batchEnds[2]; offset += sectorBytes / 4 {
			offsets = append(offsets, offset)
		}
		for _, offset := range offsets {
			l := f.reopenAfter(t, func(content []byte) { copy(content[offset:], bytes.Repeat([]byte{filler}, len(content))) })
			require.True(t, l.HasTornTail() || l.GetFreshness() == FreshnessStale, "byte %#x from offset %d on", filler, offset)
		}
	}
}

func TestUninterruptedWritesLeaveNoTornTail(t *testing.T) {
	options := makeOptions(t, vfs.NewMem())
	for _, boundary := range []int{blockBytes, minBufferBytes, maxBufferBytes} {
		for end := boundary - len(terminator) - 1; end <= boundary+1; end++ {
			l := openLog(t, options)
			require.False(t, l.HasTornTail(), "before the batch that ends at offset %d", end)
			require.Equal(t, FreshnessUnknown, l.GetFreshness())
			_, last := l.GetBounds()
			require.NoError(t, l.Truncate(last.Index, 0)) // The next segment is a recycled file.
			data := bytes.Repeat([]byte{0xA5}, end-3*framingBytes-headerBytes-entryPrefixBytes-stateBytes)
			require.NoError(t, l.Append(State{Term: 1}, []*raftpb.Entry{NewEntry(Position{1, last.Index + 1}, raftpb.EntryNormal, data)}))
			require.EqualValues(t, end, l.getEndMark().length)
			require.NoError(t, l.Close())
		}
	}
}

func TestSegmentOfAnEarlierReleaseNeedsNoTerminator(t *testing.T) {
	const oddSalt = 7
	f := makeTailFixture(t)
	segment := slices.Concat(encodeHeader(nil, segmentHeader{sequence: 2, salt: oddSalt}), encodeState(nil, State{Term: 1}, oddSalt))
	for _, nextByte := range []byte{0, 0xA5} {
		l := f.reopenAfter(t, func(content []byte) {
			clear(content)
			content[copy(content, segment)] = nextByte
		})
		require.Equal(t, nextByte != 0, l.HasTornTail())
	}
}

func TestZeroedLastSegmentDiffersFromAPreparedFile(t *testing.T) {
	f := makeTailFixture(t)
	l := f.reopenAfter(t, func(content []byte) { clear(content) })
	require.True(t, l.HasTornTail())

	prepared := l.files.prepareFile(2, 2*fillStepBytes, func() {})
	require.NoError(t, prepared.err)
	require.NoError(t, prepared.file.Close())
	l = openLog(t, f.options)
	require.False(t, l.HasTornTail())
	require.Equal(t, FreshnessUnknown, l.GetFreshness())
	require.NoError(t, l.Close())
}

func TestLostLastSegmentIsDetectedWithoutAMarker(t *testing.T) {
	for _, isUpgraded := range []bool{false, true} {
		f := makeTailFixture(t)
		if isUpgraded {
			require.Equal(t, FreshnessUnknown, f.getFreshnessAfter(t, func([]byte) {}))
		}
		require.NoError(t, f.options.FS.Remove(f.path))
		l := openLog(t, f.options)
		require.Equal(t, FreshnessStale, l.GetFreshness())
		prepared := l.files.prepareFile(2, fillStepBytes, func() {})
		require.NoError(t, errors.Join(prepared.err, prepared.file.Close(), l.Close()))

		l = openLog(t, f.options)
		require.Equal(t, FreshnessStale, l.GetFreshness(), "a prepared file does not replace the segment")
		require.NoError(t, errors.Join(l.SaveMetadata([]byte("rejoined")), l.Close()))
		l = openLog(t, f.options)
		require.Equal(t, FreshnessUnknown, l.GetFreshness())
		require.NoError(t, l.Close())
	}
}
