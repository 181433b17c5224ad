package archive

import (
	"bytes"
	"context"
	"fmt"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/storage/lsm"
)

const (
	// A chunk has minChunkBytes, and on average as many again. That weighs the size of an index against
	// the unchanged bytes that are copied with a changed record; see journal/backup-format.md.
	minChunkBytes = 4 << 10
	// chunkLimitBytes ends a chunk whose keys avoid every boundary.
	chunkLimitBytes = 32 * minChunkBytes
	packTargetBytes = 4 << 20
)

// rangeWriter turns one key range into chunks and packs of its own.
type rangeWriter struct {
	writer *Writer
	number int
	end    lsm.Cursor

	// totals holds the counts of the range.
	totals  api.BackupPart
	index   index
	uploads sync.WaitGroup

	// base is the part of the earlier backup that has slot, or nil.
	base          *basePart
	slot          slot.ID
	openPack      []byte
	openPackIndex int
	records       effects.Builder
	firstKey      []byte
	compressed    []byte
}

func (w *Writer) newRangeWriter(number int, end lsm.Cursor) *rangeWriter {
	return &rangeWriter{writer: w, number: number, end: end, slot: lsm.SlotLimit}
}

// writeRecords returns once the upload of the last pack has started.
func (r *rangeWriter) writeRecords(visitRecords func(visit func(slot.ID, []byte, []byte) error) error) error {
	if err := visitRecords(r.addRecord); err != nil {
		return err
	} else if err := r.finishChunk(); err != nil {
		return err
	}
	if r.openPack != nil {
		r.uploadPack()
	}
	r.base, r.records, r.compressed = nil, effects.Builder{}, nil
	return nil
}

func (r *rangeWriter) addRecord(id slot.ID, key, value []byte) error {
	if id != r.slot {
		if err := r.finishChunk(); err != nil {
			return err
		}
		r.slot, r.base = id, r.writer.base.findPart(r.writer.ctx, id)
	}
	if err := countRecord(&r.totals, id, key, value); err != nil {
		return err
	}
	if len(r.records.Effects) == 0 {
		r.firstKey = bytes.Clone(key[:min(len(key), firstKeyBytes)])
	}
	r.records.Append(effects.Operation{Slot: id, Kind: effects.OperationPut, Key: key, Value: value})
	// Boundaries follow the keys, so they soon agree again after an insertion, a deletion or the start of a range.
	size := len(r.records.Effects)
	if size >= chunkLimitBytes || size >= minChunkBytes && xxh3.Hash(key)%minChunkBytes < uint64(len(key)+len(value)) {
		return r.finishChunk()
	}
	return nil
}

func (r *rangeWriter) finishChunk() error {
	records, ctx := r.records.Effects, r.writer.ctx
	if len(records) == 0 {
		return nil
	} else if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	c := chunk{Slot: r.slot, FirstKey: r.firstKey, Hash: hashChunk(records)}
	if earlierPack, earlier, isFound := r.base.findChunk(c.Hash); isFound {
		c.PackIndex, c.Offset, c.Length = r.index.addPack(earlierPack), earlier.Offset, earlier.Length
	} else {
		if r.openPack == nil {
			r.openPack = make([]byte, 0, packTargetBytes+chunkLimitBytes)
			r.openPackIndex = r.index.addPack(pack{Name: fmt.Sprintf("%s-%04d-%04d.pack", r.writer.request.NamePrefix, r.number, len(r.index.Packs))})
		}
		r.compressed = s2.Encode(r.compressed[:cap(r.compressed)], records)
		c.PackIndex, c.Offset, c.Length = r.openPackIndex, int64(len(r.openPack)), int64(len(r.compressed))
		if r.openPack = append(r.openPack, r.compressed...); len(r.openPack) >= packTargetBytes {
			r.uploadPack()
		}
	}
	r.index.Chunks = append(r.index.Chunks, c)
	r.totals.RecordBytes, r.totals.FileBytes = r.totals.RecordBytes+int64(len(records)), r.totals.FileBytes+c.Length
	r.records = effects.Builder{Effects: records[:0]}
	return r.writer.onChunk(len(records))
}

// uploadPack reports a failure to Writer.fail.
func (r *rangeWriter) uploadPack() {
	w, p, content := r.writer, &r.index.Packs[r.openPackIndex], r.openPack
	p.FileBytes, r.openPack = int64(len(content)), nil
	r.totals.WrittenBytes += p.FileBytes
	name := p.Name
	w.uploadTokens <- struct{}{}
	r.uploads.Go(func() {
		if err := w.store.Put(w.ctx, name, content); err != nil {
			w.fail(err)
		}
		<-w.uploadTokens
	})
}
