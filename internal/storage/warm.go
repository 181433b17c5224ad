package storage

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/hotkeys"
	"github.com/slotkv/slotkv/internal/storage/pointread"
	"github.com/slotkv/slotkv/internal/storage/records"
)

const (
	// warmStepLength lookups, or a scan of warmStepBytes, run between two checks of the pace.
	warmStepLength = 32
	warmStepBytes  = 64 << 10
	// A range is scanned if it stores at most maxBytesPerSample for each key that was read once in it.
	// The scan then reads about as many blocks as those lookups did.
	maxBytesPerSample = 8 << 10
	minSamplesPerScan = 4
	// These bound one sleep of a paced reader.
	minWarmDelay = 5 * time.Millisecond
	maxWarmDelay = time.Second
)

// WarmPace says how much of the machine Store.Warm may use.
type WarmPace struct {
	readerCount int
	// Each reader sleeps idleRatio times as long as it works.
	idleRatio time.Duration
	// One call loads at most cacheShare of the record cache.
	cacheShare float64
}

// ScaleBudget returns p with factor times its share of the cache.
func (p WarmPace) ScaleBudget(factor float64) WarmPace {
	p.cacheShare *= factor
	return p
}

var (
	// WarmInBackground keeps a follower warm, with one read in flight for a fifth of the time.
	WarmInBackground = WarmPace{readerCount: 1, idleRatio: 4, cacheShare: 0.125}
	// WarmForHandoff prepares a replica that is about to serve.
	WarmForHandoff = WarmPace{readerCount: 4, cacheShare: 0.5}
)

// WarmResult counts what Store.Warm has read from the disk.
type WarmResult struct {
	RecordCount, ByteCount int64
	// BudgetShare is the used part of the pace's share of the cache. From 1 on, records were left out.
	BudgetShare float64
}

// Warm loads what the requests of summary are likely to read next, until ctx ends or the pace's share
// of the cache is used. First come the keys that were read repeatedly, the busiest first. The keys that
// were read once are a sample of all others: the index blocks around them follow, and the whole of each
// range in which they are dense. See journal/warm-leaders.md.
func (s *Store) Warm(ctx context.Context, summary *hotkeys.Summary, pace WarmPace) WarmResult {
	repeated, sampled := summary.Partition()
	run := &warmRun{store: s, ctx: ctx, pace: pace}
	run.runSteps(repeated, (*warmReader).loadKeys)
	run.runSteps(sampled, (*warmReader).loadSampledRange)
	return WarmResult{RecordCount: run.recordCount.Load(), ByteCount: run.byteCount.Load(), BudgetShare: run.getBudgetShare()}
}

// warmRun is one call of Store.Warm.
type warmRun struct {
	store                  *Store
	ctx                    context.Context
	pace                   WarmPace
	recordCount, byteCount atomic.Int64
}

// runSteps passes accesses to load in parts of warmStepLength.
func (w *warmRun) runSteps(accesses []hotkeys.Access, load func(*warmReader, []hotkeys.Access)) {
	var takenCount atomic.Int64
	var readers sync.WaitGroup
	for range w.pace.readerCount {
		readers.Go(func() {
			reader := &warmReader{warmRun: w, workStart: time.Now()}
			for reader.waitForTurn() {
				start := int(takenCount.Add(warmStepLength)) - warmStepLength
				if start >= len(accesses) {
					return
				}
				load(reader, accesses[start:min(start+warmStepLength, len(accesses))])
			}
		})
	}
	readers.Wait()
}

func (w *warmRun) getBudgetShare() float64 {
	return float64(w.byteCount.Load()) / max(float64(w.store.limits.recordCacheBytes)*w.pace.cacheShare, 1)
}

func (w *warmRun) hasCacheSpace() bool { return w.getBudgetShare() < 1 }

// warmReader is one goroutine of a warmRun.
type warmReader struct {
	*warmRun
	workStart time.Time
	diskKey   []byte
	values    valueBuffer
	lastBlock pointread.LastBlock
}

// waitForTurn keeps the pace, and reports whether the run continues.
func (r *warmReader) waitForTurn() bool {
	if delay := r.pace.idleRatio * time.Since(r.workStart); delay >= minWarmDelay {
		_ = clock.Sleep(r.ctx, min(delay, maxWarmDelay)) // The result reports the end of ctx.
		r.workStart = time.Now()
	} else {
		r.store.disk.yieldProcessor()
	}
	return r.ctx.Err() == nil
}

// findUncached reports whether a lookup of key would read the disk, and returns the revision for fill.
func (r *warmReader) findUncached(id slot.ID, key []byte) (revision uint64, isUncached bool) {
	_, result, revision := r.store.cache.lookup(&valueBuffer{}, id, key, hashKey(key), 0)
	return revision, result == keyUnknown && r.store.slotsOnDisk.contains(id)
}

func (r *warmReader) fillCache(id slot.ID, key, value []byte, isFound bool, revision uint64) {
	r.store.cache.fill(id, key, hashKey(key), value, isFound, revision)
	r.recordCount.Add(1)
	r.byteCount.Add(int64(records.ComputeSize(len(key), len(value))))
}

func (r *warmReader) loadKeys(accesses []hotkeys.Access) {
	for _, a := range accesses {
		if !r.hasCacheSpace() {
			return
		}
		if a.IsSeek {
			r.loadRecords(a.Slot, a.Key, nil, 1)
		} else if revision, isUncached := r.findUncached(a.Slot, a.Key); isUncached {
			value, isFound := r.readValue(a)
			r.fillCache(a.Slot, a.Key, value, isFound, revision)
		}
	}
}

// readValue invalidates its previous result.
func (r *warmReader) readValue(a hotkeys.Access) (value []byte, isFound bool) {
	r.values.reset()
	r.diskKey = appendDiskKey(r.diskKey[:0], a.Slot, a.Key)
	return r.store.disk.getValue(&r.lastBlock, &r.values, r.diskKey)
}

// loadSampledRange takes consecutive keys that were read once.
func (r *warmReader) loadSampledRange(samples []hotkeys.Access) {
	var uncached []hotkeys.Access
	for _, a := range samples {
		if _, isUncached := r.findUncached(a.Slot, a.Key); isUncached {
			uncached = append(uncached, a)
		}
	}
	if len(uncached) == 0 {
		return
	}
	// One lookup takes the path of the requests, through the open tables, their filters and their indexes.
	r.readValue(uncached[len(uncached)/2])
	for len(samples) > 0 && r.hasCacheSpace() {
		first, length := samples[0], 1
		for length < len(samples) && samples[length].Slot == first.Slot {
			length++
		}
		upper := append(bytes.Clone(samples[length-1].Key), 0)
		// The estimate loads the index blocks at both bounds.
		if length >= minSamplesPerScan &&
			r.store.disk.estimateBytes(appendDiskKey(nil, first.Slot, first.Key), appendDiskKey(nil, first.Slot, upper)) <= int64(length)*maxBytesPerSample {
			for next := first.Key; next != nil && r.hasCacheSpace() && r.waitForTurn(); {
				next = r.loadRecords(first.Slot, next, upper, warmStepBytes)
			}
		}
		samples = samples[length:]
	}
}

func (r *warmReader) loadRecords(id slot.ID, lower, upper []byte, maxBytes int) (next []byte) {
	load := r.store.loadRange(id, lower, upper, maxBytes)
	r.recordCount.Add(load.recordCount)
	r.byteCount.Add(load.byteCount)
	return load.next
}
