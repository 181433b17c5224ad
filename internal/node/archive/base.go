package archive

import (
	"cmp"
	"context"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/slotkv/slotkv/internal/base/objectstore"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// A pack is reused while at least 1/minLiveDivisor of it was in use in the base. That bounds the
// bytes that a restore reads in vain, and lets a chain stop depending on its oldest backups.
const minLiveDivisor = 4

// baseParts holds the indexes of those parts of an earlier backup that the running ranges use. It is safe for concurrent use.
type baseParts struct {
	store objectstore.Store
	api.BackupBase

	mutex sync.Mutex
	// loaders maps an index of Parts to the result of loadPart.
	loaders map[int]func() *basePart
}

// basePart finds the chunks of one part. It ignores a file that is unreadable or damaged, whose data is then copied again.
type basePart struct {
	index  *index
	chunks map[chunkHash]chunk
	// packs is parallel to index.Packs, which is in the order of first use.
	packs []basePack
}

type basePack struct {
	isStarted  atomic.Bool
	isReusable func() bool
}

func newBaseParts(store objectstore.Store, base api.BackupBase) *baseParts {
	return &baseParts{store: store, BackupBase: base, loaders: map[int]func() *basePart{}}
}

// findPart returns the part that has slot id, or nil.
func (b *baseParts) findPart(ctx context.Context, id slot.ID) *basePart {
	partIndex := -1
	for i := range b.Parts {
		if slots := &b.Parts[i].Slots; slots.Contains(id) || id >= slot.Count && slots.IsEmpty() {
			partIndex = i
			break
		}
	}
	if partIndex < 0 {
		return nil
	}
	b.mutex.Lock()
	load := b.loaders[partIndex]
	if load == nil {
		load = sync.OnceValue(func() *basePart { return b.loadPart(ctx, b.Parts[partIndex]) })
		b.loaders[partIndex] = load
	}
	b.mutex.Unlock()
	return load()
}

// releasePartsBefore frees the indexes of the parts that have no slot from first on.
func (b *baseParts) releasePartsBefore(first slot.ID) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	maps.DeleteFunc(b.loaders, func(partIndex int, _ func() *basePart) bool {
		_, hasLaterSlot := b.Parts[partIndex].Slots.FindNext(first)
		return !hasLaterSlot
	})
}

func (b *baseParts) loadPart(ctx context.Context, part api.BackupPart) *basePart {
	x, err := readIndex(ctx, b.store, b.Name, part)
	if err != nil {
		return nil
	}
	loaded := &basePart{index: x, chunks: map[chunkHash]chunk{}, packs: make([]basePack, len(x.Packs))}
	liveBytes, chunksByPack := make([]int64, len(x.Packs)), make([][]chunk, len(x.Packs))
	for _, c := range x.Chunks {
		loaded.chunks[c.Hash] = c
		chunksByPack[c.PackIndex] = append(chunksByPack[c.PackIndex], c)
		liveBytes[c.PackIndex] += c.Length
	}
	for i := range x.Packs {
		p := &x.Packs[i]
		p.Backup = cmp.Or(p.Backup, b.Name)
		loaded.packs[i].isReusable = sync.OnceValue(func() bool {
			return liveBytes[i]*minLiveDivisor >= p.FileBytes && b.isPackIntact(ctx, x, *p, chunksByPack[i])
		})
	}
	return loaded
}

// findChunk returns an intact copy of the chunk that has hash. It accepts a nil part.
func (b *basePart) findChunk(hash chunkHash) (_ pack, _ chunk, isFound bool) {
	if b == nil {
		return pack{}, chunk{}, false
	}
	c, isListed := b.chunks[hash]
	if !isListed {
		return pack{}, chunk{}, false
	} else if !b.packs[c.PackIndex].isStarted.Load() {
		b.checkPacks(c.PackIndex)
	}
	return b.index.Packs[c.PackIndex], c, b.packs[c.PackIndex].isReusable()
}

// checkPacks checks the pack at firstIndex and reads ahead. Checking on first use, instead of in
// loadPart, keeps the reads at the Writer's pace, and its progress steady in a large slot.
func (b *basePart) checkPacks(firstIndex int) {
	var checks sync.WaitGroup
	for i := firstIndex; i < min(firstIndex+maxConcurrentReads, len(b.packs)); i++ {
		if p := &b.packs[i]; !p.isStarted.Swap(true) {
			checks.Go(func() { p.isReusable() })
		}
	}
	checks.Wait()
}

func (b *baseParts) isPackIntact(ctx context.Context, x *index, p pack, chunks []chunk) bool {
	// Only its contents tell a pack without a unique name from that of another backup.
	if b.IsTrusted && HasUniqueName(p.Name) {
		lastByte, err := b.store.Read(ctx, p.getPath(), p.FileBytes-1, 1)
		return err == nil && len(lastByte) == 1
	}
	return x.visitChunks(ctx, b.store, chunks, func(chunk, effects.Effects) error { return nil }) == nil
}
