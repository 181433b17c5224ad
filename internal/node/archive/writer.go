package archive

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/vmihailenco/msgpack/v5"

	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/base/objectstore"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/lsm"
)

const (
	// partTargetBytes is the size after which a part ends at the next slot. A failure repeats one part.
	partTargetBytes = 32 << 20
	rangesPerPart   = 2
)

// Writer turns the records of a shard into parts. It stores only the chunks that its base lacks.
type Writer struct {
	ctx     context.Context
	store   objectstore.Store
	request api.WriteBackupRequest
	base    *baseParts
	// onChunk paces the Writer, and is called concurrently. onPart receives each part in order, once it is durable.
	onChunk func(recordBytes int) error
	onPart  func(api.BackupPart)

	// fail ends ctx. uploadTokens bounds the packs in flight.
	fail         context.CancelCauseFunc
	uploadTokens chan struct{}

	partCount int
	part      api.BackupPart
	index     index
	// pendingSlots are in no finished part.
	pendingSlots slot.Set
}

// NewWriter returns a Writer whose files start with request.NamePrefix.
func NewWriter(ctx context.Context, store objectstore.Store, request api.WriteBackupRequest, onChunk func(int) error, onPart func(api.BackupPart)) *Writer {
	w := &Writer{store: store, request: request, base: newBaseParts(store, request.Base), onChunk: onChunk, onPart: onPart, pendingSlots: request.Slots}
	w.ctx, w.fail = context.WithCancelCause(ctx)
	return w
}

// WriteSnapshot writes the scripts and the requested slots of snapshot. It reads up to workerCount key ranges at once.
func (w *Writer) WriteSnapshot(snapshot *storage.Snapshot, workerCount int) error {
	defer w.fail(nil)
	w.uploadTokens = make(chan struct{}, workerCount+1)
	// The scripts come first, so that no finished slot lacks them.
	if err := w.writeScripts(snapshot); err != nil {
		return err
	}
	tasks := func(yield func(concurrent.Task[*rangeWriter]) bool) {
		rangeCount := 1 // The scripts are the first.
		for records := range snapshot.IterateRanges(w.request.Slots, lsm.Cursor{}, partTargetBytes/rangesPerPart) {
			rangeCount++
			next := w.newRangeWriter(rangeCount, records.End)
			if !yield(func(context.Context) (*rangeWriter, error) {
				err := next.writeRecords(records.VisitRecords)
				if err != nil {
					w.fail(err)
				}
				return next, err
			}) {
				return
			}
		}
	}
	return concurrent.RunOrdered(w.ctx, tasks, func() int { return workerCount }, func(written *rangeWriter) error {
		if err := w.addRange(written); err != nil {
			return err
		}
		if end := written.end; end.Slot == slot.Count || len(end.Key) == 0 && w.part.RecordBytes >= partTargetBytes {
			w.part.Slots = w.pendingSlots.Intersect(slot.NewRangeSet(0, end.Slot-1))
			w.pendingSlots = w.pendingSlots.Subtract(w.part.Slots)
			if err := w.finishPart(); err != nil {
				w.fail(err) // It also ends the running ranges.
			}
		}
		return context.Cause(w.ctx)
	})
}

// writeScripts omits the evictable ones, which are only a cache of EVAL.
func (w *Writer) writeScripts(snapshot *storage.Snapshot) error {
	scripts, written := snapshot.NewIterator(lsm.ScriptSlot, nil, []byte(lsm.EvictableScriptPrefix)), w.newRangeWriter(1, lsm.Cursor{})
	defer scripts.Close()
	err := written.writeRecords(func(visit func(slot.ID, []byte, []byte) error) (err error) {
		for scripts.First(); scripts.Valid() && err == nil; scripts.Next() {
			err = visit(lsm.ScriptSlot, scripts.Key(), scripts.Value())
		}
		return err
	})
	if err != nil || written.totals.RecordBytes == 0 {
		return err
	} else if err := w.addRange(written); err != nil {
		return err
	}
	return w.finishPart()
}

// addRange appends written to the open part, once its packs are durable.
func (w *Writer) addRange(written *rangeWriter) error {
	if written.uploads.Wait(); w.ctx.Err() != nil {
		return context.Cause(w.ctx)
	}
	packIndexes := make([]int, len(written.index.Packs))
	for i, p := range written.index.Packs {
		packIndexes[i] = w.index.addPack(p)
		if p.Backup != "" && !slices.Contains(w.part.Dependencies, p.Backup) {
			w.part.Dependencies = append(w.part.Dependencies, p.Backup)
		}
	}
	for _, c := range written.index.Chunks {
		c.PackIndex = packIndexes[c.PackIndex]
		w.index.Chunks = append(w.index.Chunks, c)
	}
	w.part.KeyCount += written.totals.KeyCount
	w.part.RecordBytes += written.totals.RecordBytes
	w.part.FileBytes += written.totals.FileBytes
	w.part.WrittenBytes += written.totals.WrittenBytes
	w.base.releasePartsBefore(written.end.Slot)
	return nil
}

// addPack returns the index of p among the packs of x. The latest packs are the likeliest to recur.
func (x *index) addPack(p pack) int {
	for i, listed := range slices.Backward(x.Packs) {
		if listed.Name == p.Name && listed.Backup == p.Backup {
			return i
		}
	}
	x.Packs = append(x.Packs, p)
	return len(x.Packs) - 1
}

func (w *Writer) finishPart() error {
	var encoded bytes.Buffer
	encoder := msgpack.NewEncoder(&encoded)
	encoder.UseCompactInts(true)
	if err := encoder.Encode(&w.index); err != nil {
		return err
	}
	w.partCount++
	part := w.part
	part.Name, part.Shard, part.Index = fmt.Sprintf("%s-%04d%s", w.request.NamePrefix, w.partCount, indexSuffix), w.request.Shard, w.request.Index
	part.SHA256, part.WrittenBytes = hashFile(encoded.Bytes()), part.WrittenBytes+int64(encoded.Len())
	if err := w.store.Put(w.ctx, part.Name, encoded.Bytes()); err != nil {
		return err
	}
	w.onPart(part)
	w.part, w.index = api.BackupPart{}, index{}
	return nil
}
