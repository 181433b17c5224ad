package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const testSegmentBytes = 16 << 10

func makeOptions(t testing.TB, fileSystem vfs.FS) Options {
	directory := filepath.Join(t.TempDir(), "log")
	t.Cleanup(func() { require.NoError(t, RemoveDurabilityMarkers(directory)) })
	return Options{
		Directory: directory, FS: fileSystem, Logger: slog.New(slog.DiscardHandler),
		CacheBytes: 4 << 10, MaxSegmentBytes: testSegmentBytes, MaxRecycledBytes: 8 * testSegmentBytes,
	}
}

func openLog(t testing.TB, options Options) *Log {
	l, err := Open(options)
	require.NoError(t, err)
	return l
}

// makeEntry derives the data from the position, so that any entry read can be checked.
func makeEntry(position Position) *raftpb.Entry {
	text := fmt.Appendf(nil, "%d/%d;", position.Term, position.Index)
	return NewEntry(position, raftpb.EntryNormal, bytes.Repeat(text, int(position.Index*position.Term*37%300)))
}

func appendEntries(t testing.TB, l *Log, term uint64, count int) {
	for range count {
		_, last := l.GetBounds()
		require.NoError(t, l.Append(State{Term: term}, []*raftpb.Entry{makeEntry(Position{term, last.Index + 1})}))
	}
}

// appendAndPrepare waits for the next segment to be prepared, because the current one grows past its capacity until then.
func appendAndPrepare(t *testing.T, l *Log) {
	appendEntries(t, l, 1, 1)
	if spare := l.writer.spare; spare != nil {
		spare <- <-spare
	}
}

// readPositions verifies the data of all entries.
func readPositions(t testing.TB, l *Log) (positions []Position) {
	base, last := l.GetBounds()
	entries, err := l.Entries(base.Index+1, last.Index+1, math.MaxUint64)
	require.NoError(t, err)
	entries, err = l.Load(entries)
	require.NoError(t, err)
	for _, entry := range entries {
		position := GetPosition(entry)
		require.True(t, bytes.Equal(makeEntry(position).Data, entry.Data), "entry %v has other data", position)
		require.True(t, l.Contains(position))
		positions = append(positions, position)
	}
	return positions
}

func listSegmentPaths(t testing.TB, l *Log) (paths []string) {
	for _, s := range l.segments {
		paths = append(paths, l.files.getPath(formatSegmentName(s.header.sequence)))
	}
	require.NotEmpty(t, paths)
	return paths
}

func flipBit(t testing.TB, path string, offset int64) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[offset] ^= 4
	require.NoError(t, os.WriteFile(path, content, 0o600))
}

// logModel is what a log must hold. positions[i] is the entry at index i.
type logModel struct {
	positions   []Position
	commitIndex uint64
	state       State
	metadata    string
}

func (m logModel) matches(t testing.TB, l *Log) bool {
	base, _ := l.GetBounds()
	return base.Index <= m.commitIndex && m.positions[base.Index] == base && l.GetState() == m.state &&
		string(l.GetMetadata()) == m.metadata && slices.Equal(m.positions[base.Index+1:], readPositions(t, l))
}

// applyRandomOperation returns the model after the operation, even if that failed.
func applyRandomOperation(random *rand.Rand, l *Log, m logModel) (logModel, error) {
	m.positions = slices.Clone(m.positions)
	lastIndex := uint64(len(m.positions) - 1)
	switch choice := random.IntN(100); {
	case choice < 3:
		m.metadata = fmt.Sprint(random.Uint64())
		return m, l.SaveMetadata([]byte(m.metadata))
	case choice < 5:
		m.state.Term++
		m.commitIndex = lastIndex + 3
		for index := lastIndex + 1; index <= m.commitIndex; index++ {
			m.positions = append(m.positions, Position{m.state.Term, index})
		}
		return m, l.Reset(m.positions[m.commitIndex], m.state, []byte(m.metadata))
	case choice < 15:
		m.commitIndex += random.Uint64N(lastIndex - m.commitIndex + 1)
		return m, l.Truncate(m.commitIndex, 0)
	case choice < 25:
		m.state.Term++
		m.positions = m.positions[:m.commitIndex+1+random.Uint64N(lastIndex-m.commitIndex+1)]
	}
	m.state.Vote = random.Uint64()
	var entries []*raftpb.Entry
	for range 1 + random.IntN(8) {
		m.positions = append(m.positions, Position{m.state.Term, uint64(len(m.positions))})
		entries = append(entries, makeEntry(m.positions[len(m.positions)-1]))
	}
	return m, l.Append(m.state, entries)
}

// crashableFS excludes ReuseForWrite from CrashClone. MemFS.ReuseForWrite takes the read lock of
// the clone twice, so a concurrent CrashClone deadlocks.
type crashableFS struct {
	*vfs.MemFS
	mutex sync.Mutex
}

func (f *crashableFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.MemFS.ReuseForWrite(oldName, newName, category)
}

func (f *crashableFS) cloneAfterCrash(config vfs.CrashCloneCfg) *vfs.MemFS {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.CrashClone(config)
}

// Power is lost before a random file operation, and a random part of the unsynced data survives.
func TestPowerLossKeepsEveryFinishedBatch(t *testing.T) {
	options := makeOptions(t, nil)
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 1))
		disk := vfs.NewCrashableMem()
		model := logModel{positions: []Position{{}}, state: State{Term: 1}}
		previous := logModel{positions: []Position{{}}}
		for range 8 {
			var operationsLeft atomic.Int64
			var crashed atomic.Pointer[vfs.MemFS]
			operationsLeft.Store(math.MaxInt64)
			running, crash := &crashableFS{MemFS: disk}, vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(100), RNG: rand.New(rand.NewPCG(seed, 2))}
			options.FS = errorfs.Wrap(running, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind.ReadOrWrite() != errorfs.OpIsWrite {
					return nil
				}
				left := operationsLeft.Add(-1)
				if left == 0 {
					crashed.Store(running.cloneAfterCrash(crash))
				}
				if left <= 0 {
					return errorfs.ErrInjected
				}
				return nil
			}))
			l := openLog(t, options)
			require.Equal(t, FreshnessUnknown, l.GetFreshness(), "seed %d took a torn batch for damage", seed)
			if !model.matches(t, l) {
				require.True(t, previous.matches(t, l), "seed %d recovered neither the last nor the unfinished batch", seed)
				model = previous
				model.state.Term = max(model.state.Term, 1)
				require.NoError(t, l.Append(model.state, nil))
			}
			operationsLeft.Store(1 + random.Int64N(200))
			for operationsLeft.Load() > 0 {
				var err error
				previous = model
				if model, err = applyRandomOperation(random, l, model); operationsLeft.Load() > 0 {
					require.NoError(t, err)
					require.True(t, random.IntN(20) > 0 || model.matches(t, l), "seed %d", seed)
				}
			}
			_ = l.Close()
			disk = crashed.Load()
		}
	}
}

func TestRandomOperationsOnRealFiles(t *testing.T) {
	random, options := rand.New(rand.NewPCG(1, 1)), makeOptions(t, vfs.Default)
	model := logModel{positions: []Position{{}}, state: State{Term: 1}}
	for range 5 {
		l := openLog(t, options)
		for range 60 {
			var err error
			model, err = applyRandomOperation(random, l, model)
			require.NoError(t, err)
		}
		require.True(t, model.matches(t, l))
		require.NoError(t, l.Close())
	}
}

func TestReadsShareOneBufferAlsoAcrossSegments(t *testing.T) {
	l := openLog(t, makeOptions(t, vfs.NewMem()))
	defer func() { require.NoError(t, l.Close()) }()
	for range 200 {
		appendAndPrepare(t, l)
	}
	require.Greater(t, len(l.segments), 2)
	var buffer ReadBuffer
	allocations := map[*byte]bool{}
	for first := uint64(1); first <= 150; first++ {
		entries, err := l.Entries(first, first+20, math.MaxUint64)
		require.NoError(t, err)
		entries, err = l.LoadInto(&buffer, entries)
		require.NoError(t, err)
		for _, entry := range entries {
			require.True(t, bytes.Equal(makeEntry(GetPosition(entry)).Data, entry.Data), "entry %d has other data", entry.GetIndex())
		}
		allocations[&buffer.aligned[:1][0]] = true
	}
	require.LessOrEqual(t, len(allocations), testSegmentBytes/blockBytes+1)
}

func TestEntryLargerThanBufferAndSegment(t *testing.T) {
	options := makeOptions(t, vfs.Default)
	l := openLog(t, options)
	data := bytes.Repeat([]byte("0123456"), maxBufferBytes/2)
	require.NoError(t, l.Append(State{}, []*raftpb.Entry{NewEntry(Position{1, 1}, raftpb.EntryConfChange, data)}))
	require.NoError(t, l.Close())
	l = openLog(t, options)
	defer l.Close()
	placeholders := l.ListConfigurationEntries(0)
	require.True(t, NeedsLoad(placeholders))
	require.Len(t, placeholders[0].Data, len(data))
	entries, err := l.Load(placeholders)
	require.NoError(t, err)
	require.True(t, bytes.Equal(data, entries[0].Data))

	appendEntries(t, l, 1, 1)
	require.NoError(t, l.Append(State{}, []*raftpb.Entry{makeEntry(Position{2, 1})}))
	_, err = l.Load(placeholders)
	require.ErrorIs(t, err, raft.ErrCompacted, "the entry has been overwritten")
	require.Error(t, l.Append(State{}, []*raftpb.Entry{makeEntry(Position{2, 3})}))
}

func TestTruncateKeepsTheMarginAndRecyclesFiles(t *testing.T) {
	options := makeOptions(t, vfs.NewMem())
	l := openLog(t, options)
	defer l.Close()
	for range 400 {
		appendAndPrepare(t, l)
	}
	require.NoError(t, l.Truncate(400, 3*testSegmentBytes))
	require.GreaterOrEqual(t, l.CountBytesAfter(0), int64(3*testSegmentBytes-blockBytes))
	_, err := l.Entries(1, 2, 1)
	require.ErrorIs(t, err, raft.ErrCompacted)
	countRecycled := func() int {
		names, err := options.FS.List(options.Directory)
		require.NoError(t, err)
		return strings.Count(strings.Join(names, " "), recycledSuffix)
	}
	recycledCount := countRecycled()
	require.Positive(t, recycledCount)
	require.LessOrEqual(t, recycledCount, 8)
	for countRecycled() == recycledCount {
		appendAndPrepare(t, l)
	}
	require.NotEmpty(t, readPositions(t, l))
	require.NoError(t, l.ReleaseRecycledFiles())
	require.Zero(t, countRecycled())
}

func TestDurabilityMarkerDetectsEveryLoss(t *testing.T) {
	options := makeOptions(t, vfs.Default)
	checkFreshness := func(expected Freshness) {
		t.Helper()
		l := openLog(t, options)
		require.Equal(t, expected, l.GetFreshness())
		readPositions(t, l)
		require.NoError(t, l.Close())
	}
	copyDirectory := func(from, to string) {
		require.NoError(t, os.RemoveAll(to))
		require.NoError(t, os.CopyFS(to, os.DirFS(from)))
	}
	checkFreshness(FreshnessUnknown)
	l := openLog(t, options)
	appendEntries(t, l, 1, 3)
	require.NoError(t, l.StartDurabilityMarker())
	oldCopy, currentCopy := options.Directory+".old", options.Directory+".current"
	copyDirectory(options.Directory, oldCopy)
	appendEntries(t, l, 1, 1)
	path, length := listSegmentPaths(t, l)[0], l.segments[0].length
	require.NoError(t, l.Close())
	copyDirectory(options.Directory, currentCopy)
	checkFreshness(FreshnessProven)

	copyDirectory(oldCopy, options.Directory)
	checkFreshness(FreshnessStale)
	// A fork of the old copy is longer than the marked log, and still not current.
	l = openLog(t, options)
	appendEntries(t, l, 2, 50)
	require.NoError(t, l.Close())
	checkFreshness(FreshnessStale)

	for offset := int64(0); offset < length; offset += 13 {
		copyDirectory(currentCopy, options.Directory)
		flipBit(t, path, offset)
		checkFreshness(FreshnessStale)
	}
	copyDirectory(currentCopy, options.Directory)
	require.NoError(t, os.Truncate(path, length-1))
	checkFreshness(FreshnessStale)

	copyDirectory(oldCopy, options.Directory)
	require.NoError(t, RemoveDurabilityMarkers(options.Directory+"x"))
	checkFreshness(FreshnessStale)
	require.NoError(t, RemoveDurabilityMarkers(filepath.Dir(options.Directory)))
	checkFreshness(FreshnessUnknown)
}

func TestDamagedSegmentFailsReadsAndMovesTheBase(t *testing.T) {
	options := makeOptions(t, vfs.Default)
	l := openLog(t, options)
	for len(l.segments) < 4 {
		appendEntries(t, l, 1, 1)
	}
	_, last := l.GetBounds()
	expectedBase := l.segments[2].header.base
	damagedIndex := l.segments[1].header.base.Index + 1
	flipBit(t, listSegmentPaths(t, l)[1], l.index.getLocation(damagedIndex).getEndAddress()-l.segments[1].address-1)
	placeholders, err := l.Entries(1, last.Index+1, math.MaxUint64)
	require.NoError(t, err)
	_, err = l.Load(placeholders)
	require.ErrorIs(t, err, ErrCorrupt)
	require.NoError(t, l.Close())

	l = openLog(t, options)
	defer l.Close()
	base, recoveredLast := l.GetBounds()
	require.Equal(t, []Position{expectedBase, last}, []Position{base, recoveredLast})
	readPositions(t, l)
}

func TestFailedSyncIsFinalAndFullDiskIsNot(t *testing.T) {
	var fullCount atomic.Int64
	var isSyncFailing atomic.Bool
	options := makeOptions(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt && fullCount.Add(-1) >= 0 {
			return syscall.ENOSPC
		}
		if op.Kind == errorfs.OpFileSyncData && isSyncFailing.Load() {
			return syscall.EIO
		}
		return nil
	})))
	l := openLog(t, options)
	defer l.Close()
	for range 2 {
		fullCount.Store(2)
		appendEntries(t, l, 1, 1)
	}
	isSyncFailing.Store(true)
	require.ErrorIs(t, l.Append(State{Term: 2}, nil), syscall.EIO)
	isSyncFailing.Store(false)
	require.ErrorIs(t, l.Append(State{Term: 2}, nil), syscall.EIO)
	require.Equal(t, State{Term: 1}, l.GetState())
	require.Len(t, readPositions(t, l), 2)
}

func TestOtherFormatVersionIsRefused(t *testing.T) {
	options := makeOptions(t, vfs.Default)
	require.NoError(t, openLog(t, options).Close())
	record := finishRecord(appendIntegers(append(beginRecord(nil, kindHeader), formatMagic...), formatVersion+1), nil, 0)
	require.NoError(t, os.WriteFile(filepath.Join(options.Directory, formatSegmentName(1)), record, 0o600))
	_, err := Open(options)
	require.ErrorIs(t, err, ErrUnsupportedVersion)
}

// The input is cut into records with valid checksums, so the fuzzer reaches the decoders.
func FuzzRecoverSegment(f *testing.F) {
	const salt = 7
	frame := func(record []byte) []byte { return append([]byte{byte(len(record) - 8)}, record[8:]...) }
	f.Add(slices.Concat(frame(encodeEntryPrefix(nil, NewEntry(Position{2, 6}, 0, nil), salt)),
		frame(encodeEntryPrefix(nil, NewEntry(Position{3, 4}, 1, nil), salt)),
		frame(encodeMetadata(nil, []byte("m"), salt)), frame(encodeState(nil, State{3, 1, 2}, salt))))
	f.Fuzz(func(t *testing.T, input []byte) {
		content := encodeHeader(nil, segmentHeader{sequence: 1, salt: salt, base: Position{1, 5}})
		for len(input) > 0 && input[0] > 0 && int(input[0]) < len(input) {
			end := 1 + int(input[0])
			content = append(content, finishRecord(append(make([]byte, 8), input[1:end]...), nil, salt)...)
			input = input[end:]
		}
		options := Options{Directory: "/log", FS: vfs.NewMem(), Logger: slog.Default(), CacheBytes: 32 << 20, MaxSegmentBytes: 32 << 20}
		require.NoError(t, options.FS.MkdirAll("/log", 0o700))
		file, err := options.FS.Create("/log/"+formatSegmentName(1), writeCategory)
		require.NoError(t, err)
		_, err = file.Write(append(content, input...))
		require.NoError(t, errors.Join(err, file.Close()))

		l := openLog(t, options)
		defer l.Close()
		base, last := l.GetBounds()
		entries, err := l.Entries(base.Index+1, last.Index+1, math.MaxUint64)
		require.NoError(t, err)
		entries, err = l.Load(entries)
		require.NoError(t, err)
		require.Len(t, entries, int(last.Index-base.Index))
	})
}
