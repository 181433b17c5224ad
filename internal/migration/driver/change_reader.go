package driver

import (
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/raft/raftlog"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

const (
	// These bound one read of the log, which may go to the disk.
	minReadBytes = 64 << 10
	maxReadBytes = 1 << 20
	// maxScanBytes bounds the log that one batch reads when few of its effects are on the moving slots.
	maxScanBytes = 4 << 20
)

type logReader interface {
	ReadEntries(buffer *raftlog.ReadBuffer, first, last uint64, maxBytes int) ([]replica.Entry, error)
}

// changeReader turns the committed log into the change stream of a set of slots.
type changeReader struct {
	selected effects.Effects
	// buffer is reused, because catching up reads the whole log since the snapshot. As garbage, that
	// started more than ten collections a second on the leader.
	buffer raftlog.ReadBuffer
}

// readChanges returns the effects on slots, and on the scripts, of the entries after start, up
// to lastIndex or the entry that reaches maxBytes.
func (r *changeReader) readChanges(log logReader, slots *slot.Set, start protocol.Position, lastIndex uint64, maxBytes int) (protocol.Changes, error) {
	end, scannedBytes := start, 0
	r.selected = r.selected[:0]
	hasRoom := func() bool { return len(r.selected) < maxBytes && scannedBytes < maxScanBytes }
	for end.Index < lastIndex && hasRoom() {
		// The next batch reads again what this one does not use, so a read is as large as the missing
		// bytes need at the share of the moving slots so far.
		readBytes := (maxBytes - len(r.selected)) * (scannedBytes + 1) / (len(r.selected) + 1)
		entries, err := log.ReadEntries(&r.buffer, end.Index+1, lastIndex, min(max(readBytes, minReadBytes), maxReadBytes))
		if err != nil {
			return protocol.Changes{}, err
		}
		for ; len(entries) > 0 && hasRoom(); entries = entries[1:] {
			end.Index = entries[0].Index
			scannedBytes += len(entries[0].Data)
			r.selectEffects(shard.DecodeEffects(entries[0].Data), slots, &end)
		}
	}
	coalesced := effects.Coalesce(make([]byte, 0, len(r.selected)), r.selected)
	return protocol.Changes{Payload: measureEffects(coalesced), End: end, IsTruncated: end.Index < lastIndex}, nil
}

// selectEffects counts transactions into position as Driver.ObserveEffects does at apply.
func (r *changeReader) selectEffects(effects effects.Effects, slots *slot.Set, position *protocol.Position) {
	for group := range effects.IterateGroups() {
		if slots.Contains(group.Slot) {
			position.WriteCount++
			position.ByteCount += uint64(len(group.Effects))
		} else if group.Slot != storage.ScriptSlot {
			continue
		}
		r.selected = append(r.selected, group.Effects...)
	}
}
