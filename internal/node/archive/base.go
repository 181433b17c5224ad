package archive

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/slotkv/slotkv/internal/base/objectstore"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// A pack is reused while at least 1/minLiveDivisor of it was in use in the base. That bounds the
// bytes that a restore reads in vain, and lets a chain stop depending on its oldest backups.
const minLiveDivisor = 4

// baseChunks finds the chunks of an earlier backup, with the index of one of its parts in memory.
// It ignores a file that is unreadable or damaged, whose data is then copied again.
type baseChunks struct {
	store objectstore.Store
	api.BackupBase
	partIndex int
	index     *index
	chunks    map[chunkHash]chunk
	// packs is parallel to index.Packs, which is in the order of first use.
	packs []basePack
}

type basePack struct {
	chunks                []chunk
	isChecked, isReusable bool
}

// findChunk returns an intact copy of the chunk of slot id that has hash.
func (b *baseChunks) findChunk(ctx context.Context, id slot.ID, hash chunkHash) (_ pack, _ chunk, isFound bool) {
	b.selectSlot(ctx, id)
	c, isListed := b.chunks[hash]
	if !isListed {
		return pack{}, chunk{}, false
	} else if !b.packs[c.PackIndex].isChecked {
		b.checkPacks(ctx, c.PackIndex)
	}
	return b.index.Packs[c.PackIndex], c, b.packs[c.PackIndex].isReusable
}

// selectSlot loads the part that has slot id.
func (b *baseChunks) selectSlot(ctx context.Context, id slot.ID) {
	hasSlot := func(part api.BackupPart) bool {
		return part.Slots.Contains(id) || id >= slot.Count && part.Slots.IsEmpty()
	}
	if b.chunks != nil && hasSlot(b.Parts[b.partIndex]) {
		return
	}
	if b.chunks, b.partIndex = nil, slices.IndexFunc(b.Parts, hasSlot); b.partIndex < 0 {
		return
	}
	b.chunks = map[chunkHash]chunk{}
	x, err := readIndex(ctx, b.store, b.Name, b.Parts[b.partIndex])
	if err != nil {
		return
	}
	b.index, b.packs = x, make([]basePack, len(x.Packs))
	liveBytes := make([]int64, len(x.Packs))
	for _, c := range x.Chunks {
		b.chunks[c.Hash] = c
		b.packs[c.PackIndex].chunks = append(b.packs[c.PackIndex].chunks, c)
		liveBytes[c.PackIndex] += c.Length
	}
	for i := range x.Packs {
		p := &x.Packs[i]
		p.Backup = cmp.Or(p.Backup, b.Name)
		b.packs[i].isChecked = liveBytes[i]*minLiveDivisor < p.FileBytes // It is not reusable in any case.
	}
}

// checkPacks checks the pack at firstIndex and reads ahead. Checking on first use, instead of in
// selectSlot, keeps the reads at the Writer's pace, and its progress steady in a large slot.
func (b *baseChunks) checkPacks(ctx context.Context, firstIndex int) {
	var checks sync.WaitGroup
	for i := firstIndex; i < min(firstIndex+maxConcurrentReads, len(b.packs)); i++ {
		if p := &b.packs[i]; !p.isChecked {
			checks.Go(func() { p.isChecked, p.isReusable = true, b.isPackIntact(ctx, i) })
		}
	}
	checks.Wait()
}

func (b *baseChunks) isPackIntact(ctx context.Context, packIndex int) bool {
	// Only its contents tell a pack without a unique name from that of another backup.
	if p := b.index.Packs[packIndex]; b.IsTrusted && HasUniqueName(p.Name) {
		lastByte, err := b.store.Read(ctx, p.getPath(), p.FileBytes-1, 1)
		return err == nil && len(lastByte) == 1
	}
	return b.index.visitChunks(ctx, b.store, b.packs[packIndex].chunks, func(chunk, effects.Effects) error { return nil }) == nil
}
