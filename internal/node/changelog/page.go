package changelog

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/storage/lsm"
)

// PageBuilder collects the changes that an api.LogPageRequest selects. The data of a page is one block of a segment.
type PageBuilder struct {
	Request *api.LogPageRequest
	changes []pageChange
	encoded []byte
	scratch effects.Effects
}

type pageChange struct {
	timestamp  hlc.Timestamp
	start, end int
}

// IsFull reports whether further changes would be dropped.
func (b *PageBuilder) IsFull() bool { return len(b.encoded) >= b.Request.MaxBytes }

// AddChange takes the changes of a slot in commit order. One of lsm.MetadataSlot is a result of EncodeCatalog.
func (b *PageBuilder) AddChange(change Change) {
	selected := change.Effects
	switch {
	case change.Slot == lsm.ScriptSlot && b.Request.HasEffects:
		selected = selectScriptLoads(selected)
	case change.Slot == lsm.MetadataSlot && b.Request.HasEffects:
	case !b.Request.Slots.Contains(change.Slot):
		return
	case !b.Request.HasEffects:
		b.scratch = appendEventRecords(b.scratch[:0], selected)
		selected = b.scratch
	}
	if len(selected) > 0 {
		start := len(b.encoded)
		b.encoded = appendChange(b.encoded, change.Timestamp-b.Request.After, selected)
		b.changes = append(b.changes, pageChange{change.Timestamp, start, len(b.encoded)})
	}
}

func appendChange(block []byte, offset hlc.Timestamp, group effects.Effects) []byte {
	return append(binary.AppendUvarint(binary.AppendUvarint(block, uint64(offset)), uint64(len(group))), group...)
}

// appendEventRecords appends the events of a transaction, and the record of its TransactionStep.
func appendEventRecords(buffer, group effects.Effects) effects.Effects {
	records := effects.Builder{Effects: buffer}
	for operation := range group.IterateOperations() {
		_, isStep := parseTransactionStep(operation)
		if isStep || operation.Kind == effects.OperationPut && keyspace.IsEventKey(operation.Key) {
			records.Append(operation)
		}
	}
	return records.Effects
}

// BuildPage follows all changes up to through. It ends the page at an earlier timestamp if they exceed its size.
func (b *PageBuilder) BuildPage(through hlc.Timestamp) api.LogPage {
	slices.SortStableFunc(b.changes, func(a, b pageChange) int { return cmp.Compare(a.timestamp, b.timestamp) })
	block := make([]byte, 0, min(len(b.encoded), b.Request.MaxBytes))
	for i, change := range b.changes {
		if i > 0 && len(block) >= b.Request.MaxBytes && change.timestamp > b.changes[i-1].timestamp {
			through = change.timestamp - 1
			break
		}
		block = append(block, b.encoded[change.start:change.end]...)
	}
	return api.LogPage{Slots: b.Request.Slots, Through: through, Data: s2.Encode(nil, block)}
}

// DecodePage returns the changes of a page that follows after, in the order of their timestamps.
func DecodePage(page *api.LogPage, after hlc.Timestamp) (changes []Change, _ error) {
	if length, err := s2.DecodedLen(page.Data); err != nil || length > maxBlockBytes {
		return nil, errMalformedChange
	}
	block, err := s2.Decode(nil, page.Data)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errMalformedChange, err)
	}
	decoder := &fetchedSegment{name: "page", start: after, after: after, through: page.Through}
	err = decoder.visitBlock(block, &Filter{Slots: page.Slots, HasScripts: true, HasCatalog: true}, func(change Change) error {
		changes = append(changes, change)
		return nil
	})
	return changes, err
}
