package archive

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"
	"github.com/vmihailenco/msgpack/v5"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/objectstore"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

const (
	// A chunk has minChunkBytes, and on average as many again. That weighs the size of an index against
	// the unchanged bytes that are copied with a changed record; see journal/backup-format.md.
	minChunkBytes = 4 << 10
	// chunkLimitBytes ends a chunk whose keys avoid every boundary.
	chunkLimitBytes = 32 * minChunkBytes
	packTargetBytes = 4 << 20
	// partTargetBytes is the size after which a part ends at the next slot. A failure repeats one part.
	partTargetBytes      = 32 << 20
	maxConcurrentUploads = 2
)

// Writer turns the records of a shard into parts. It stores only the chunks that its base lacks.
type Writer struct {
	ctx     context.Context
	store   objectstore.Store
	request api.WriteBackupRequest
	base    baseChunks
	// onChunk paces the Writer, and onPart receives each part once it is durable.
	onChunk func(recordBytes int) error
	onPart  func(api.BackupPart)

	partCount   int
	part        api.BackupPart
	index       index
	packIndexes map[string]int // by path
	uploads     *errgroup.Group
	// uploading ends when an upload of the open part has failed.
	uploading context.Context

	openPack      []byte
	openPackIndex int
	records       effects.Builder
	firstKey      []byte
	compressed    []byte
}

// NewWriter returns a Writer whose files start with request.NamePrefix.
func NewWriter(ctx context.Context, store objectstore.Store, request api.WriteBackupRequest, onChunk func(int) error, onPart func(api.BackupPart)) *Writer {
	w := &Writer{ctx: ctx, store: store, request: request, base: baseChunks{store: store, BackupBase: request.Base}, onChunk: onChunk, onPart: onPart}
	w.startPart()
	return w
}

// WriteSnapshot writes the scripts and the requested slots of snapshot.
func (w *Writer) WriteSnapshot(snapshot *storage.Snapshot) error {
	// The scripts come first, so that no finished slot lacks them. Evictable ones are only a cache of EVAL.
	if err := w.writeSlot(storage.ScriptSlot, snapshot.NewIterator(storage.ScriptSlot, nil, []byte(storage.EvictableScriptPrefix))); err != nil {
		return err
	} else if w.part.RecordBytes > 0 {
		if err := w.finishPart(); err != nil {
			return err
		}
	}
	for id := range w.request.Slots.All() {
		if w.part.RecordBytes >= partTargetBytes {
			if err := w.finishPart(); err != nil {
				return err
			}
		}
		w.part.Slots.Add(id)
		if err := w.writeSlot(id, snapshot.NewIterator(id, nil, nil)); err != nil {
			return err
		}
	}
	return w.finishPart()
}

func (w *Writer) startPart() {
	w.partCount++
	w.part = api.BackupPart{Name: fmt.Sprintf("%s-%04d", w.request.NamePrefix, w.partCount), Shard: w.request.Shard, Index: w.request.Index}
	w.index, w.packIndexes = index{}, map[string]int{}
	w.uploads, w.uploading = errgroup.WithContext(w.ctx)
	w.uploads.SetLimit(maxConcurrentUploads)
}

func (w *Writer) writeSlot(id slot.ID, records *storage.Iterator) error {
	defer records.Close()
	for records.First(); records.Valid(); records.Next() {
		key, value := records.Key(), records.Value()
		if err := countRecord(&w.part, id, key, value); err != nil {
			return err
		}
		if len(w.records.Effects) == 0 {
			w.firstKey = bytes.Clone(key[:min(len(key), firstKeyBytes)])
		}
		w.records.Append(effects.Operation{Slot: id, Kind: effects.OperationPut, Key: key, Value: value})
		// Boundaries follow the keys, so they soon agree again after an insertion or a deletion.
		isBoundary := xxh3.Hash(key)%minChunkBytes < uint64(len(key)+len(value))
		if size := len(w.records.Effects); isBoundary && size >= minChunkBytes || size >= chunkLimitBytes {
			if err := w.finishChunk(id); err != nil {
				return err
			}
		}
	}
	return w.finishChunk(id)
}

func (w *Writer) finishChunk(id slot.ID) error {
	records := w.records.Effects
	if len(records) == 0 {
		return nil
	} else if err := context.Cause(w.uploading); err != nil {
		return err
	}
	c := chunk{Slot: id, FirstKey: w.firstKey, Hash: hashChunk(records)}
	if earlierPack, earlier, isFound := w.base.findChunk(w.ctx, id, c.Hash); isFound {
		c.PackIndex, c.Offset, c.Length = w.addPack(earlierPack), earlier.Offset, earlier.Length
	} else {
		if w.openPack == nil {
			w.openPack = make([]byte, 0, packTargetBytes+chunkLimitBytes)
			w.openPackIndex = w.addPack(pack{Name: fmt.Sprintf("%s-%04d.pack", w.part.Name, len(w.index.Packs))})
		}
		w.compressed = s2.Encode(w.compressed[:cap(w.compressed)], records)
		c.PackIndex, c.Offset, c.Length = w.openPackIndex, int64(len(w.openPack)), int64(len(w.compressed))
		if w.openPack = append(w.openPack, w.compressed...); len(w.openPack) >= packTargetBytes {
			w.uploadPack()
		}
	}
	w.index.Chunks = append(w.index.Chunks, c)
	w.part.RecordBytes, w.part.FileBytes = w.part.RecordBytes+int64(len(records)), w.part.FileBytes+c.Length
	w.records = effects.Builder{Effects: records[:0]}
	return w.onChunk(len(records))
}

// addPack returns the index of p among the packs of the open part.
func (w *Writer) addPack(p pack) int {
	packIndex, isListed := w.packIndexes[p.getPath()]
	if !isListed {
		packIndex, w.index.Packs = len(w.index.Packs), append(w.index.Packs, p)
		if w.packIndexes[p.getPath()] = packIndex; p.Backup != "" && !slices.Contains(w.part.Dependencies, p.Backup) {
			w.part.Dependencies = append(w.part.Dependencies, p.Backup)
		}
	}
	return packIndex
}

func (w *Writer) uploadPack() {
	p, content, ctx := &w.index.Packs[w.openPackIndex], w.openPack, w.uploading
	p.FileBytes, w.openPack = int64(len(content)), nil
	w.part.WrittenBytes += p.FileBytes
	name := p.Name
	w.uploads.Go(func() error { return w.store.Put(ctx, name, content) })
}

func (w *Writer) finishPart() error {
	if w.openPack != nil {
		w.uploadPack()
	}
	var encoded bytes.Buffer
	encoder := msgpack.NewEncoder(&encoded)
	encoder.UseCompactInts(true)
	if err := encoder.Encode(&w.index); err != nil {
		return err
	}
	part := w.part
	part.Name, part.SHA256, part.WrittenBytes = part.Name+indexSuffix, hashFile(encoded.Bytes()), part.WrittenBytes+int64(encoded.Len())
	w.uploads.Go(func() error { return w.store.Put(w.uploading, part.Name, encoded.Bytes()) })
	if err := w.uploads.Wait(); err != nil {
		return err
	}
	w.onPart(part)
	w.startPart()
	return nil
}
