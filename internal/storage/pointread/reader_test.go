package pointread

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const (
	testDirectory = "store"
	keyCount      = 600
)

// fixture is a database with blocks so small that its tables have partitioned indexes.
type fixture struct {
	t           *testing.T
	options     *pebble.Options
	database    *pebble.DB
	reader      *Reader
	tableFormat sstable.TableFormat
}

func newFixture(t *testing.T, cacheBytes int64, maxOpenFiles int) *fixture {
	f := &fixture{t: t, tableFormat: sstable.TableFormatPebblev4}
	f.options = &pebble.Options{FS: vfs.NewMem(), FormatMajorVersion: pebble.FormatValueSeparation, DisableAutomaticCompactions: true, L0StopWritesThreshold: 1000}
	f.options.Levels[0] = pebble.LevelOptions{BlockSize: 256, IndexBlockSize: 128, FilterPolicy: bloom.FilterPolicy(10)}
	f.options.TargetFileSizes[0] = 256
	f.options.Experimental.EnableColumnarBlocks = func() bool { return false }
	f.options.EnsureDefaults()
	var err error
	f.database, err = pebble.Open(testDirectory, f.options)
	require.NoError(t, err)
	f.reader = NewReader(Options{
		FS: f.options.FS, Directory: testDirectory, ReaderOptions: f.options.MakeReaderOptions(), CacheBytes: cacheBytes, MaxOpenFiles: maxOpenFiles,
	})
	t.Cleanup(func() {
		require.NoError(t, errors.Join(f.reader.Close(), f.database.Close()))
		require.Zero(t, f.reader.GetStats().CacheBytes)
		require.Empty(t, f.reader.descriptors.queue)
	})
	return f
}

type cloner struct{}

func (cloner) CopyValue(value []byte) []byte { return bytes.Clone(value) }

func makeKey(number int) []byte { return fmt.Appendf(nil, "key:%05d", number) }

func (f *fixture) ingestTable(write func(*sstable.Writer) error) {
	file, err := f.options.FS.Create("ingested", vfs.WriteCategoryUnspecified)
	require.NoError(f.t, err)
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), f.options.MakeWriterOptions(0, f.tableFormat))
	require.NoError(f.t, errors.Join(write(writer), writer.Close()))
	require.NoError(f.t, f.database.Ingest(f.t.Context(), []string{"ingested"}))
	f.reader.Invalidate()
}

// ingestValues sets every stride-th key from first on.
func (f *fixture) ingestValues(first, stride int, value string) {
	f.ingestTable(func(writer *sstable.Writer) (err error) {
		for number := first; number < keyCount; number += stride {
			err = errors.Join(err, writer.Set(makeKey(number), []byte(value)))
		}
		return err
	})
}

func (f *fixture) compactRange(first, limit int) {
	require.NoError(f.t, f.database.Compact(f.t.Context(), makeKey(first), makeKey(limit), false))
}

func (f *fixture) requireEqualToPebble() {
	var lastBlock LastBlock
	for number := range keyCount + 1 {
		key := makeKey(number)
		expected, isExpected, err := getValueFromPebble(f.database, cloner{}, key)
		require.NoError(f.t, err)
		actual, isFound, err := f.reader.GetValue(f.database, &lastBlock, cloner{}, key)
		if err != nil || isFound != isExpected || string(actual) != string(expected) {
			f.t.Fatalf("%s: got %q, %t, %v; expected %q, %t", key, actual, isFound, err, expected, isExpected)
		}
	}
}

func (f *fixture) changeRandomly(random *rand.Rand, step int) {
	first := random.IntN(keyCount - 1)
	limit := first + 1 + random.IntN(keyCount-first)
	switch random.IntN(10) {
	case 0:
		f.compactRange(first, limit)
	case 1:
		require.NoError(f.t, f.database.Excise(f.t.Context(), pebble.KeyRange{Start: makeKey(first), End: makeKey(min(limit, first+50))}))
		f.reader.Invalidate()
	case 2:
		// A snapshot makes the flush keep overwritten points and points under a range delete, with their sequence numbers.
		require.NoError(f.t, f.database.Set(makeKey(first), []byte("hidden"), nil))
		snapshot := f.database.NewSnapshot()
		require.NoError(f.t, f.database.DeleteRange(makeKey(first), makeKey(first+5), nil))
		require.NoError(f.t, errors.Join(f.database.Set(makeKey(first+1), []byte("newer"), nil), f.database.Flush(), snapshot.Close()))
		f.reader.Invalidate()
	default:
		f.ingestTable(func(writer *sstable.Writer) (err error) {
			if random.IntN(3) == 0 {
				err = writer.DeleteRange(makeKey(first), makeKey(first+1+random.IntN(40)))
			}
			for number := first; number < limit; number += 1 + random.IntN(6) {
				if random.IntN(5) == 0 {
					err = errors.Join(err, writer.Delete(makeKey(number)))
				} else {
					err = errors.Join(err, writer.Set(makeKey(number), []byte(strings.Repeat(fmt.Sprint(step), random.IntN(20)))))
				}
			}
			return err
		})
	}
}

func TestLookupsEqualPebbles(t *testing.T) {
	for name, limits := range map[string]struct {
		cacheBytes   int64
		maxOpenFiles int
		isExceeded   bool
	}{"ample": {1 << 20, 1000, false}, "small cache": {4 << 10, 1000, true}, "few files": {1 << 20, 3, false}} {
		t.Run(name, func(t *testing.T) {
			f, random := newFixture(t, limits.cacheBytes, limits.maxOpenFiles), rand.New(rand.NewPCG(1, uint64(len(name))))
			for step := range 80 {
				if f.changeRandomly(random, step); step%3 == 0 {
					require.NoError(t, f.reader.Refresh(f.database))
				}
				f.requireEqualToPebble()
				require.LessOrEqual(t, f.reader.GetStats().CacheBytes, limits.cacheBytes*3/2)
				require.LessOrEqual(t, len(f.reader.descriptors.queue), limits.maxOpenFiles)
			}
			require.Equal(t, limits.isExceeded, f.reader.GetStats().Fallbacks > 0)
		})
	}
}

// A checkpoint's table spans every key, so all lookups would slow down if Pebble had to serve it.
func TestNewTableBeyondTheDescriptorLimitNeedsNoFallback(t *testing.T) {
	const maxOpenFiles = 4
	f := newFixture(t, 1<<20, maxOpenFiles)
	f.ingestValues(0, 2, strings.Repeat("old", 20))
	f.ingestValues(1, 2, strings.Repeat("old", 20))
	f.compactRange(0, keyCount)
	require.Greater(t, f.database.Metrics().Total().TablesCount, int64(maxOpenFiles))
	f.requireEqualToPebble()
	f.ingestValues(0, 50, "new")
	f.requireEqualToPebble()
	require.Zero(t, f.reader.GetStats().Fallbacks)
	require.Len(t, f.reader.descriptors.queue, maxOpenFiles)
}

// ingestRangeDeletes deletes every other key with a range of its own, and adds empty ranges between the keys.
func (f *fixture) ingestRangeDeletes(rangesPerKey int) {
	f.ingestTable(func(writer *sstable.Writer) (err error) {
		for number := 0; number < keyCount; number += 2 {
			for part := range rangesPerKey {
				lower := fmt.Appendf(makeKey(number), "%04d", 2*part)
				if part == 0 {
					lower = makeKey(number)
				}
				err = errors.Join(err, writer.DeleteRange(lower, fmt.Appendf(makeKey(number), "%04d", 2*part+1)))
			}
		}
		return err
	})
}

func TestRangeDeletesBeyondTheCacheNeedNoFallback(t *testing.T) {
	const cacheBytes = 256 << 10
	f := newFixture(t, cacheBytes, 100)
	f.ingestValues(0, 1, "old")
	f.ingestRangeDeletes(200)
	require.Greater(t, f.database.Metrics().Levels[0].TablesSize+f.database.Metrics().Levels[5].TablesSize, int64(3*cacheBytes))
	f.ingestValues(0, 6, "new")
	f.requireEqualToPebble()
	require.Zero(t, f.reader.GetStats().Fallbacks)
	require.LessOrEqual(t, f.reader.GetStats().CacheBytes, int64(cacheBytes))
}

func TestRangeDeletePageThatIsDamagedAfterOpeningIsDetected(t *testing.T) {
	f := newFixture(t, 1<<20, 100)
	f.ingestValues(0, 1, "old")
	f.ingestRangeDeletes(1)
	_, _, err := f.reader.GetValue(f.database, new(LastBlock), cloner{}, makeKey(0))
	require.NoError(t, err)
	table := f.reader.current.Load().runs[0][0].file
	// A copy, because Pebble reads its own file in the background.
	copied := vfs.NewMem()
	require.NoError(t, errors.Join(copied.MkdirAll(testDirectory, 0o755), vfs.CopyAcrossFS(f.options.FS, table.descriptor.path, copied, table.descriptor.path)))
	file, err := copied.OpenReadWrite(table.descriptor.path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	lastPage := &table.rangeDeletes[len(table.rangeDeletes)-1]
	_, err = file.WriteAt([]byte{0xff}, int64(lastPage.handle.Offset+lastPage.handle.Length-1))
	require.NoError(t, errors.Join(err, table.descriptor.file.Close()))
	table.descriptor.file = file
	_, _, err = f.reader.GetValue(f.database, new(LastBlock), cloner{}, makeKey(keyCount-2))
	require.True(t, pebble.IsCorruptionError(err), "%v", err)
}

func TestPebbleServesColumnarTables(t *testing.T) {
	f := newFixture(t, 1<<20, 100)
	f.tableFormat = sstable.TableFormatPebblev6
	f.ingestValues(0, 2, "columnar")
	f.tableFormat = sstable.TableFormatPebblev4
	f.ingestValues(0, 3, "rows")
	f.requireEqualToPebble()
	require.Positive(t, f.reader.GetStats().Fallbacks)
}

func TestLookupReadsOneBlockThroughManyLevels(t *testing.T) {
	const levelCount = 8
	f := newFixture(t, 1<<20, 100)
	for level := range levelCount {
		f.ingestValues(level, levelCount, "value")
	}
	f.requireEqualToPebble()
	before := f.reader.GetStats().BlockReads
	f.requireEqualToPebble()
	require.LessOrEqual(t, f.reader.GetStats().BlockReads-before, uint64(keyCount*11/10))
}

func TestSuccessfulLookupsLoadNoFilter(t *testing.T) {
	f := newFixture(t, 1<<20, 100)
	f.ingestValues(0, 2, "value")
	for _, isPresent := range []bool{true, false} {
		for number := 0; number < keyCount/2; number += 2 {
			key := makeKey(number)
			if !isPresent {
				key = makeKey(number + 1)
			}
			_, isFound, err := f.reader.GetValue(f.database, new(LastBlock), cloner{}, key)
			require.NoError(t, err)
			require.Equal(t, isPresent, isFound)
		}
		require.Equal(t, isPresent, f.reader.current.Load().runs[0][0].file.filter.getData() == nil)
	}
}

func TestRefreshReleasesCompactedTables(t *testing.T) {
	f := newFixture(t, 1<<20, 100)
	f.ingestValues(0, 2, "old")
	f.ingestValues(0, 3, "new")
	f.requireEqualToPebble()
	f.compactRange(0, keyCount)
	f.requireEqualToPebble()
	require.Positive(t, f.database.Metrics().Table.ZombieCount)
	require.NoError(t, f.reader.Refresh(f.database))
	require.Zero(t, f.database.Metrics().Table.ZombieCount)
	require.Empty(t, f.reader.descriptors.queue)
}

func TestConcurrentLookupsNeverSeeOlderTables(t *testing.T) {
	for _, maxOpenFiles := range []int{1, 100} {
		t.Run(fmt.Sprint(maxOpenFiles), func(t *testing.T) { runConcurrentLookups(t, newFixture(t, 16<<10, maxOpenFiles)) })
	}
}

func runConcurrentLookups(t *testing.T, f *fixture) {
	f.ingestValues(0, 1, "000")
	var lastStep atomic.Int64
	var isDone atomic.Bool
	var readers sync.WaitGroup
	for range 3 {
		readers.Go(func() {
			for !isDone.Load() {
				floor := fmt.Sprintf("%03d", lastStep.Load())
				value, _, err := f.reader.GetValue(f.database, new(LastBlock), cloner{}, makeKey(rand.IntN(keyCount)))
				if err != nil || string(value) < floor {
					t.Errorf("got %q, %v; expected at least %s", value, err, floor)
					return
				}
			}
		})
	}
	defer readers.Wait()
	defer isDone.Store(true)
	for step := int64(1); step <= 30; step++ {
		f.ingestValues(0, 1, fmt.Sprintf("%03d", step))
		if lastStep.Store(step); step%3 == 0 {
			f.compactRange(0, keyCount)
		}
		require.NoError(t, f.reader.Refresh(f.database))
	}
}

func TestFlippedBitNeverYieldsWrongValue(t *testing.T) {
	errorCount := 0
	for offset, size := int64(0), int64(1); offset < size; offset += 61 {
		f := newFixture(t, 1<<20, 100)
		f.ingestValues(0, 3, "value")
		levels, err := f.database.SSTables()
		require.NoError(t, err)
		info := levels[len(levels)-1][0]
		size = int64(info.Size)
		// A copy, because Pebble reads its own file in the background.
		f.reader.options.FS = vfs.NewMem()
		f.reader.descriptors.fs = f.reader.options.FS
		path := f.options.FS.PathJoin(testDirectory, info.BackingSSTNum.String()+".sst")
		require.NoError(t, errors.Join(f.reader.options.FS.MkdirAll(testDirectory, 0o755), vfs.CopyAcrossFS(f.options.FS, path, f.reader.options.FS, path)))
		file, err := f.reader.options.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		var data [1]byte
		_, readErr := file.ReadAt(data[:], offset)
		data[0] ^= 4
		_, writeErr := file.WriteAt(data[:], offset)
		require.NoError(t, errors.Join(readErr, writeErr, file.Close()))
		for number := range keyCount {
			value, isFound, err := f.reader.GetValue(f.database, new(LastBlock), cloner{}, makeKey(number))
			if err != nil {
				require.True(t, pebble.IsCorruptionError(err), "offset %d: %v", offset, err)
				errorCount++
				break
			}
			require.True(t, isFound == (number%3 == 0) && isFound == (string(value) == "value"), "offset %d, key %d", offset, number)
		}
	}
	require.Positive(t, errorCount)
}
