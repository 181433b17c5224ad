package storage

import (
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

var (
	benchmarkBudgetMiB  = flag.Int64("budget-mib", 700, "memory budget of the benchmarked store")
	benchmarkKeyCount   = flag.Int("keys", 1_000_000, "number of distinct keys in benchmarks")
	benchmarkValueBytes = flag.Int("value-bytes", 256, "size of a value in benchmarks; a multiple of 16")
	benchmarkRate       = flag.Int("rate", 0, "operations per second in write benchmarks; 0 is unlimited")
)

const operationsPerEntry = 128

// workload generates keys shaped like those of package keyspace, with values
// that compress 2:1.
type workload struct {
	random    *rand.Rand
	slotCount int
	key       [24]byte
	value     []byte
}

func newWorkload(slotCount int) *workload {
	return &workload{random: rand.New(rand.NewPCG(rand.Uint64(), 0)), slotCount: slotCount, value: make([]byte, *benchmarkValueBytes)}
}

func (w *workload) makeKey(number int) (slot.ID, []byte) {
	w.key[0] = 'k'
	binary.BigEndian.PutUint64(w.key[1:], uint64(number)*0x9E3779B97F4A7C15)
	binary.BigEndian.PutUint64(w.key[16:], uint64(number))
	return slot.ID(number % w.slotCount), w.key[:]
}

func (w *workload) makeValue() []byte {
	for i := 0; i < len(w.value)/2; i += 8 {
		binary.LittleEndian.PutUint64(w.value[i:], w.random.Uint64())
	}
	return w.value
}

func (w *workload) loadKeys(b *testing.B, store *Store, keyCount int) {
	var encodedEffects effects.Effects
	for number := range keyCount {
		id, key := w.makeKey(number)
		if encodedEffects = effects.AppendPut(encodedEffects, id, key, w.makeValue()); len(encodedEffects) > 1<<20 || number == keyCount-1 {
			store.Apply(encodedEffects)
			store.FinishEntry(store.GetAppliedIndex() + 1)
			encodedEffects = encodedEffects[:0]
		}
	}
	require.NoError(b, store.Flush(b.Context()))
}

func openBenchmarkStore(b *testing.B) *Store {
	store, err := Open(Options{Directory: b.TempDir(), MemoryBudgetBytes: *benchmarkBudgetMiB << 20})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, store.Close()) })
	return store
}

func getResourceUsage(b *testing.B) (usage syscall.Rusage) {
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage
}

func getProcessCPU(b *testing.B) time.Duration {
	usage := getResourceUsage(b)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measureProcess reports, when the returned function is called, the CPU time
// of all goroutines per operation and the peak resident memory.
func measureProcess(b *testing.B) (report func()) {
	startCPU := getProcessCPU(b)
	return func() {
		b.ReportMetric(float64(getProcessCPU(b)-startCPU)/float64(b.N), "cpu-ns/op")
		b.ReportMetric(float64(getResourceUsage(b).Maxrss>>10), "rss-MiB")
	}
}

func reportLatencies(b *testing.B, name string, latencies []time.Duration) {
	if slices.Sort(latencies); len(latencies) > 0 {
		b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), name+"-p99-µs")
		b.ReportMetric(float64(latencies[len(latencies)*999/1000].Microseconds()), name+"-p99.9-µs")
		b.ReportMetric(float64(latencies[len(latencies)-1].Microseconds()), name+"-max-µs")
	}
}

// measureLogSyncs overwrites and syncs a file beside the store, as the Raft
// log does, until the returned function reports the latencies.
func measureLogSyncs(b *testing.B) (report func()) {
	const fileBytes, writeBytes = 4 << 20, 16 << 10
	path := filepath.Join(b.TempDir(), "log")
	require.NoError(b, os.WriteFile(path, make([]byte, fileBytes), 0o600))
	file, err := os.OpenFile(path, os.O_WRONLY|syscall.O_DSYNC, 0)
	require.NoError(b, err)
	require.NoError(b, file.Sync())
	stop, result := make(chan struct{}), make(chan []time.Duration)
	go func() {
		var latencies []time.Duration
		for block := make([]byte, writeBytes); err == nil; {
			select {
			case <-stop:
				result <- latencies
				return
			case <-time.After(time.Millisecond):
			}
			start := time.Now()
			_, err = file.WriteAt(block, int64(len(latencies)*writeBytes%fileBytes))
			latencies = append(latencies, time.Since(start))
		}
		result <- nil
	}()
	return func() {
		close(stop)
		reportLatencies(b, "sync", <-result)
		require.NoError(b, err)
		require.NoError(b, file.Close())
	}
}

// runWrites applies b.N puts. A leader also reads each key and passes its
// effects through the overlay.
func runWrites(b *testing.B, store *Store, w *workload, isLeader bool, pickNumber func() int) {
	overlay := store.NewOverlay()
	var txn Txn
	var entry effects.Effects
	var applyLatencies []time.Duration
	if *benchmarkRate > 0 {
		defer measureLogSyncs(b)()
	}
	defer measureProcess(b)()
	before, start := store.GetStats(), time.Now()
	for count := 1; b.Loop(); count++ {
		id, key := w.makeKey(pickNumber())
		index := store.GetAppliedIndex() + 1
		if isLeader {
			overlay.Begin(&txn, id)
			txn.Get(key)
			txn.Put(key, w.makeValue())
			overlay.Add(&txn, index)
			entry = append(entry, txn.GetEffects()...)
			txn.End()
		} else {
			entry = effects.AppendPut(entry, id, key, w.makeValue())
		}
		if count%operationsPerEntry == 0 {
			applyStart := time.Now()
			store.Apply(entry)
			store.FinishEntry(index)
			overlay.Release(index)
			applyLatencies, entry = append(applyLatencies, time.Since(applyStart)), entry[:0]
			if *benchmarkRate > 0 {
				time.Sleep(time.Until(start.Add(time.Duration(count) * time.Second / time.Duration(*benchmarkRate))))
			}
		}
	}
	reportLatencies(b, "apply", applyLatencies)
	after := store.GetStats()
	b.ReportMetric(float64(after.IngestedBytes+after.CompactedBytes-before.IngestedBytes-before.CompactedBytes)/float64(b.N), "disk-B/op")
	b.ReportMetric(float64(after.CacheMisses-before.CacheMisses)/float64(b.N), "misses/op")
}

func benchmarkRoles(b *testing.B, run func(b *testing.B, isLeader bool)) {
	b.Run("leader", func(b *testing.B) { run(b, true) })
	b.Run("follower", func(b *testing.B) { run(b, false) })
}

func BenchmarkOverwriteUniformKeys(b *testing.B) {
	benchmarkRoles(b, func(b *testing.B, isLeader bool) {
		store, w := openBenchmarkStore(b), newWorkload(slot.Count)
		w.loadKeys(b, store, *benchmarkKeyCount)
		runWrites(b, store, w, isLeader, func() int { return w.random.IntN(*benchmarkKeyCount) })
	})
}

func BenchmarkInsertIntoOneSlot(b *testing.B) {
	benchmarkRoles(b, func(b *testing.B, isLeader bool) {
		number := 0
		runWrites(b, openBenchmarkStore(b), newWorkload(1), isLeader, func() int { number++; return number })
	})
}

func BenchmarkImportSortedKeys(b *testing.B) {
	store, w := openBenchmarkStore(b), newWorkload(1)
	var builder effects.Builder
	defer measureProcess(b)()
	b.SetBytes(int64(len(w.key) + len(w.value)))
	for number := uint64(0); b.Loop(); number++ {
		binary.BigEndian.PutUint64(w.key[1:], number)
		builder.Append(effects.Operation{Slot: slot.ID(number >> 20), Kind: effects.OperationPut, Key: w.key[:], Value: w.makeValue()})
		if len(builder.Effects) >= 1<<20 {
			store.Apply(builder.Effects)
			store.FinishEntry(store.GetAppliedIndex() + 1)
			builder = effects.Builder{Effects: builder.Effects[:0]}
		}
	}
}

func BenchmarkGetUniformKeys(b *testing.B) {
	store, w := openBenchmarkStore(b), newWorkload(slot.Count)
	w.loadKeys(b, store, *benchmarkKeyCount)
	overlay := store.NewOverlay()
	var txn Txn
	defer measureProcess(b)()
	for b.Loop() {
		id, key := w.makeKey(w.random.IntN(*benchmarkKeyCount))
		overlay.Begin(&txn, id)
		if _, isFound := txn.Get(key); !isFound {
			b.Fatalf("key %x is missing", key)
		}
		txn.End()
	}
	b.ReportMetric(float64(store.GetStats().CacheMisses)/float64(b.N), "misses/op")
}

func BenchmarkSeekAndWriteInOneSlot(b *testing.B) {
	store, w := openBenchmarkStore(b), newWorkload(1)
	w.loadKeys(b, store, *benchmarkKeyCount)
	overlay := store.NewOverlay()
	var txn Txn
	defer measureProcess(b)()
	for b.Loop() {
		id, key := w.makeKey(w.random.IntN(*benchmarkKeyCount))
		overlay.Begin(&txn, id)
		if it := txn.NewIterator([]byte("k"), []byte("l")); !it.SeekGE(key) {
			b.Fatalf("key %x is missing", key)
		}
		txn.Put(key, w.makeValue())
		store.Apply(txn.GetEffects())
		store.FinishEntry(store.GetAppliedIndex() + 1)
		txn.End()
	}
}

func BenchmarkReadChunk(b *testing.B) {
	store := openBenchmarkStore(b)
	newWorkload(64).loadKeys(b, store, *benchmarkKeyCount)
	slots := slot.NewFullSet()
	snapshot := store.TakeSnapshot(slots)
	defer snapshot.Close()
	var chunk effects.Effects
	var position Cursor
	b.SetBytes(1 << 20)
	for b.Loop() {
		var isDone bool
		if chunk, position, isDone = snapshot.ReadChunk(chunk[:0], slots, position, 1<<20); isDone {
			position = Cursor{}
		}
	}
}
