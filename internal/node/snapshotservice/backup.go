package snapshotservice

import (
	"bytes"
	"context"

	"github.com/zeebo/xxh3"

	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transfer"
	"github.com/slotkv/slotkv/internal/storage"
)

const recordPageBytes = 1 << 20

func (s *Service) serveRead(ctx context.Context, request api.ReadSnapshotRequest) (page api.RecordPage, err error) {
	var flow *transfer.Flow
	err = s.readPinned(ctx, request.SnapshotID, func(p *pinnedSnapshot) {
		flow = p.getFlow()
		start := p.snapshot.ResolveCursor(storage.Cursor(request.Start))
		puts, next, isDone := p.snapshot.ReadChunk(make([]byte, 0, recordPageBytes*9/8), request.Slots, start, recordPageBytes)
		if page = (api.RecordPage{Puts: puts, Checksum: xxh3.Hash(puts)}); !isDone {
			page.Next = new(api.SnapshotCursor(next.Abbreviate()))
		}
	})
	if err == nil {
		err = flow.WaitToSend(ctx, len(page.Puts))
	}
	return page, err
}

// serveScripts returns all scripts at once unless request.Start is in storage.ScriptSlot.
func (s *Service) serveScripts(ctx context.Context, request api.SnapshotPageRequest) (page api.RecordPage, err error) {
	err = s.readPinned(ctx, request.SnapshotID, func(p *pinnedSnapshot) {
		// Evictable scripts are a cache of EVAL, so a backup omits them.
		scripts := p.snapshot.NewIterator(storage.ScriptSlot, request.Start.Key, []byte(storage.EvictableScriptPrefix))
		defer scripts.Close()
		for scripts.First(); scripts.Valid(); scripts.Next() {
			if len(page.Puts) >= recordPageBytes && request.Start.Slot == storage.ScriptSlot {
				page.Next = &api.SnapshotCursor{Slot: storage.ScriptSlot, Key: bytes.Clone(scripts.Key())}
				break
			}
			page.Puts = storage.AppendPut(page.Puts, storage.ScriptSlot, scripts.Key(), scripts.Value())
		}
		page.Checksum = xxh3.Hash(page.Puts)
	})
	return page, err
}
