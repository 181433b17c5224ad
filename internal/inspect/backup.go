package inspect

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/slotkv/slotkv/internal/api"
	"github.com/slotkv/slotkv/internal/command"
	"github.com/slotkv/slotkv/internal/keyspace"
	"github.com/slotkv/slotkv/internal/resp"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/slot"
	"github.com/slotkv/slotkv/internal/storage"
)

const recordPageBytes = 1 << 20

func (s *Service) serveRead(ctx context.Context, request api.ReadSnapshotRequest) (page api.RecordPage, err error) {
	err = s.readPinned(ctx, request.SnapshotID, func(p *pinnedSnapshot) {
		puts, next, isDone := p.snapshot.ReadChunk(make([]byte, 0, recordPageBytes*9/8), request.Slots, storage.Cursor(request.Start), recordPageBytes)
		if page = (api.RecordPage{Puts: puts, Checksum: xxh3.Hash(puts)}); !isDone {
			page.Next = (*api.SnapshotCursor)(&next)
		}
	})
	return page, err
}

func (s *Service) serveScripts(ctx context.Context, id api.SnapshotID) (page api.RecordPage, err error) {
	err = s.readPinned(ctx, id, func(p *pinnedSnapshot) {
		// A restore would make evictable scripts permanent, so a backup omits them.
		scripts := p.snapshot.NewIterator(storage.ScriptSlot, nil, []byte(storage.EvictableScriptPrefix))
		defer scripts.Close()
		for scripts.First(); scripts.Valid(); scripts.Next() {
			page.Puts = storage.AppendPut(page.Puts, storage.ScriptSlot, scripts.Key(), scripts.Value())
		}
		page.Checksum = xxh3.Hash(page.Puts)
	})
	return page, err
}

// serveRestore writes each batch as a client's command is written, so migrations and failovers
// treat it alike.
func (s *Service) serveRestore(_ context.Context, request api.RestoreRequest) (response api.RestoreResponse, err error) {
	if _, err := s.getLeader(request.Shard); err != nil {
		return response, err
	}
	if err := validateRestoreRequest(request); err != nil {
		return api.RestoreResponse{Refusal: err.Error()}, nil
	}
	c := &command.Context{Reply: &resp.Writer{}}
	arrival := time.Now()
	results := make([]shard.Result, len(request.Batches))
	for i, batch := range request.Batches {
		results[i] = s.shard.Execute(c, &shard.Request{Slot: batch.Slot, IsWrite: true, AccessesWholeSlot: true, Arrival: arrival, Run: func(c *command.Context) error {
			return c.RestoreBatch(keyspace.RestoreBatch{
				RestoreID: request.RestoreID, Sequence: batch.Sequence, IsLast: batch.IsLast, IsContinuation: batch.IsContinuation, Puts: batch.Puts,
			})
		}})
	}
	for i, result := range results {
		if result.Status != shard.Executed || result.Ticket.Wait() != shard.Confirmed {
			continue
		}
		if result.Err != nil {
			response.Refusal = result.Err.Error()
		} else {
			response.Committed.Add(request.Batches[i].Slot)
		}
	}
	return response, nil
}

func validateRestoreRequest(request api.RestoreRequest) error {
	if request.RestoreID == 0 {
		return errors.New("restore_id is 0")
	}
	for _, batch := range request.Batches {
		if batch.Slot >= slot.Count || xxh3.Hash(batch.Puts) != batch.Checksum {
			return fmt.Errorf("the batch of slot %d has an invalid slot or checksum", batch.Slot)
		}
		if err := storage.Effects(batch.Puts).Validate(); err != nil {
			return err
		}
	}
	return nil
}
