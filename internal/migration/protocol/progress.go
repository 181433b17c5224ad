package protocol

import (
	"bytes"

	"github.com/zeebo/xxh3"
)

// Position is a point in the change stream of one export. It means the same on every replica of
// the source.
type Position struct {
	// Index is a source log index.
	Index uint64 `json:"index"`
	// WriteCount and ByteCount measure the transactions on the moving slots from BeginExport up to
	// Index. The difference of two positions is the lag between them.
	WriteCount uint64 `json:"writes,omitzero"`
	ByteCount  uint64 `json:"bytes,omitzero"`
}

// Digest summarizes a sequence of payloads. Both shards compute it independently.
type Digest struct {
	OperationCount uint64 `json:"operations"`
	ByteCount      uint64 `json:"bytes"`
	Checksum       uint64 `json:"checksum"`
}

// Payload is imported data with its size.
type Payload struct {
	Data           []byte
	OperationCount uint64
	// ByteCount is the size of the keys and values. It differs from len(Data) when Data refers to
	// a staged file.
	ByteCount uint64
}

func (d Digest) extend(payload Payload) Digest {
	return Digest{
		OperationCount: d.OperationCount + payload.OperationCount,
		ByteCount:      d.ByteCount + payload.ByteCount,
		Checksum:       xxh3.HashSeed(payload.Data, d.Checksum),
	}
}

// Progress is how much of a migration the destination has committed. A sender advances its own
// copy as it builds entries, so it can pipeline them and compare the result.
type Progress struct {
	// KeyCursor is the opaque position of the next chunk; it is empty before the first.
	KeyCursor          []byte `json:"key_cursor,omitzero"`
	IsSnapshotComplete bool   `json:"is_snapshot_complete,omitzero"`
	// Stream is the stream cursor: every imported key reflects all changes up to it.
	Stream        Position `json:"stream,omitzero"`
	SnapshotBytes uint64   `json:"snapshot_bytes,omitzero"`
	Digest        Digest   `json:"digest,omitzero"`
}

// Chunk is the next part of a snapshot of the moving slots.
type Chunk struct {
	Payload
	// Snapshot is the position at which the snapshot was taken.
	Snapshot Position
	NextKey  []byte
	IsLast   bool
	IsStaged bool
}

// AddChunk advances p over chunk and returns the entry that does the same at the destination.
func (p *Progress) AddChunk(chunk Chunk) *Entry {
	entry := &Entry{
		Kind: KindImportChunk, FirstKey: p.KeyCursor, NextKey: chunk.NextKey, IsLast: chunk.IsLast, IsStaged: chunk.IsStaged,
		Position: chunk.Snapshot, Digest: p.Digest.extend(chunk.Payload), Payload: chunk.Data,
	}
	p.advance(entry)
	return entry
}

func (p *Progress) addChanges(changes Changes) *Entry {
	entry := &Entry{
		Kind: KindImportChanges, Index: p.Stream.Index,
		Position: changes.End, Digest: p.Digest.extend(changes.Payload), Payload: changes.Data,
	}
	p.advance(entry)
	return entry
}

// isContinuedBy reports whether entry starts exactly at the cursor of its kind.
func (p *Progress) isContinuedBy(entry *Entry) bool {
	if entry.Kind == KindImportChunk {
		return !p.IsSnapshotComplete && bytes.Equal(entry.FirstKey, p.KeyCursor)
	}
	return p.IsSnapshotComplete && entry.Index == p.Stream.Index
}

func (p *Progress) advance(entry *Entry) {
	p.Digest = entry.Digest
	if entry.Kind == KindImportChanges {
		p.Stream = entry.Position
		return
	}
	// Chunks may come from several snapshots. Effects are blind and idempotent, so replaying from
	// the oldest one brings every key to the same index.
	if p.Stream.Index == 0 || entry.Position.Index < p.Stream.Index {
		p.Stream = entry.Position
	}
	p.KeyCursor, p.IsSnapshotComplete, p.SnapshotBytes = entry.NextKey, entry.IsLast, entry.Digest.ByteCount
}
