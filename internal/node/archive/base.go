package archive

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/objectstore"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// A pack is reused while at least 1/minLiveDivisor of it was in use in the base. That bounds the
// bytes that a restore reads in vain, and lets a chain stop depending on its oldest backups.
const minLiveDivisor = 4

type baseChunk struct {
	pack           *pack
	offset, length int64
}

// baseChunks finds the chunks of an earlier backup, with one of its parts in memory.
type baseChunks struct {
	store objectstore.Store
	api.BackupBase
	partIndex int
	chunks    map[chunkHash]baseChunk
}

// selectSlot loads the part that has slot id. It ignores a file that cannot be read, whose data is then copied again.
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
	b.chunks = map[chunkHash]baseChunk{}
	x, err := readIndex(ctx, b.store, b.Name, b.Parts[b.partIndex])
	if err != nil {
		return
	}
	liveBytes, isReusable := make([]int64, len(x.Packs)), make([]bool, len(x.Packs))
	for _, c := range x.Chunks {
		liveBytes[c.PackIndex] += c.Length
	}
	var probes errgroup.Group
	probes.SetLimit(maxConcurrentReads)
	for i := range x.Packs {
		p := &x.Packs[i]
		if p.Backup = cmp.Or(p.Backup, b.Name); liveBytes[i]*minLiveDivisor >= p.FileBytes {
			probes.Go(func() error {
				lastByte, err := b.store.Read(ctx, p.getPath(), p.FileBytes-1, 1)
				isReusable[i] = err == nil && len(lastByte) == 1
				return nil
			})
		}
	}
	_ = probes.Wait() // A probe never fails.
	for _, c := range x.Chunks {
		if isReusable[c.PackIndex] {
			b.chunks[c.Hash] = baseChunk{&x.Packs[c.PackIndex], c.Offset, c.Length}
		}
	}
}
