package changelog

import (
	"context"
	"errors"
	"fmt"
	"path"
	"sync"

	"github.com/slotkv/slotkv/internal/base/objectstore"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/node/archive"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

const outputGroupBytes = 64 << 10

// ErrFenced is wrapped by the error for a time at which a slot had only a part of its keys.
var ErrFenced = errors.New("was being loaded by a restore or a live import at that time")

// ReadPart is archive.ReadPart for a part of a backup or of a Plan. Its memory does not depend on the size of the log.
func ReadPart(ctx context.Context, store objectstore.Store, part api.BackupPart, selection archive.Selection, visit func(effects.Group) error) error {
	replay := part.Replay
	switch {
	case replay == nil:
		return archive.ReadPart(ctx, store, part, selection, visit)
	case !archive.IsFileName(replay.Base):
		return fmt.Errorf("base %q is not a file name", replay.Base)
	case part.Slots.IsEmpty():
		if err := readBase(ctx, store, replay, archive.Selection{}, visit); err != nil {
			return err
		}
		return ReadChanges(ctx, store, replay.Ranges, &Filter{HasScripts: true}, func(change Change) error { return visit(change.Group) })
	}
	return readReplay(ctx, store, replay, selection, maxWindowBytes, visit)
}

func readReplay(
	ctx context.Context, store objectstore.Store, replay *api.Replay, selection archive.Selection, windowBytes int, visit func(effects.Group) error,
) error {
	selection.Slots = selection.Slots.Intersect(replay.Slots)
	m := &merger{visit: visit, window: window{selection: &selection, maxBytes: windowBytes}}
	m.readChanges = func(filter *Filter, visit func(Change) error) error {
		return ReadChanges(ctx, store, replay.Ranges, filter, visit)
	}
	m.readBaseKeys = sync.OnceValues(func() (keyFilter, error) {
		filter, slotKey := make(keyFilter, windowBytes/4+1), []byte(nil)
		return filter, readBase(ctx, store, replay, selection, func(group effects.Group) error {
			for put := range group.Effects.IterateOperations() {
				slotKey = appendSlotKey(slotKey[:0], put.Slot, put.Key)
				filter.addKey(slotKey)
			}
			return nil
		})
	})
	if err := readBase(ctx, store, replay, selection, m.mergeBaseGroup); err != nil {
		return err
	}
	if err := m.emitChangesBefore(endOfSlots); err != nil {
		return err
	}
	return m.flushOutput()
}

// CheckPart is archive.CheckPart for a part of a backup or of a Plan.
func CheckPart(ctx context.Context, store objectstore.Store, part api.BackupPart, slots slot.Set, onProgress func(int)) (map[slot.ID]api.SlotTotals, error) {
	return archive.MeasureRecords(part.Name, onProgress, func(visit func(effects.Group) error) error {
		return ReadPart(ctx, store, part, archive.Selection{Slots: slots}, visit)
	})
}

// baseStore reads the directory of one base.
type baseStore struct {
	objectstore.Store
	directory string
}

func (s baseStore) Read(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	return s.Store.Read(ctx, path.Join(s.directory, name), offset, length)
}

func readBase(ctx context.Context, store objectstore.Store, replay *api.Replay, selection archive.Selection, visit func(effects.Group) error) error {
	directory := path.Join(baseDirectory, replay.Base)
	for _, part := range replay.Parts {
		if !part.Slots.IsEmpty() && !part.Slots.Overlaps(selection.Slots) {
			continue
		}
		var visitErr error // It may be the damage of a segment.
		err := archive.ReadPart(ctx, baseStore{store, directory}, part, selection, func(group effects.Group) error {
			visitErr = visit(group)
			return visitErr
		})
		if visitErr == nil {
			err = wrapBaseDamage(replay.Base, err)
		}
		if err != nil {
			return fmt.Errorf("replay the log on %s: %w", directory, err)
		}
	}
	return nil
}

// merger combines the ordered records of a base with the last change of each key.
type merger struct {
	window
	visit      func(effects.Group) error
	output     effects.Builder
	outputSlot slot.ID
	keyBuffer  []byte
}

func (m *merger) mergeBaseGroup(group effects.Group) error {
	for put := range group.Effects.IterateOperations() {
		m.keyBuffer = appendSlotKey(m.keyBuffer[:0], put.Slot, put.Key)
		if err := m.emitChangesBefore(m.keyBuffer); err != nil {
			return err
		}
		if !m.selection.HasKey(put.Slot, put.Key) || m.isReplaced(m.keyBuffer) {
			continue
		}
		if err := m.emitPut(put); err != nil {
			return err
		}
	}
	return nil
}

// emitChangesBefore leaves the window at slotKey, unless that is endOfSlots.
func (m *merger) emitChangesBefore(slotKey []byte) error {
	for {
		for len(m.sorted) > 0 && m.sorted[0].slotKey < string(slotKey) {
			if put, isLive := m.takeFirstChange(); isLive {
				if err := m.emitPut(put); err != nil {
					return err
				}
			}
		}
		if string(slotKey) < m.upper || m.upper == string(endOfSlots) {
			return nil
		}
		if err := m.advanceWindow(); err != nil {
			return err
		}
	}
}

// emitPut drops a fence that has deleted nothing yet, so the state before a restore can be restored exactly.
func (m *merger) emitPut(put effects.Operation) error {
	if keyspace.IsFenceOfIntactSlot(put.Key, put.Value) {
		return nil
	} else if keyspace.IsRestoreFence(put.Key, put.Value) {
		return fmt.Errorf("slot %d %w; choose a time before or after that", put.Slot, ErrFenced)
	}
	if put.Slot != m.outputSlot || len(m.output.Effects) >= outputGroupBytes {
		if err := m.flushOutput(); err != nil {
			return err
		}
	}
	m.outputSlot = put.Slot
	m.output.Append(put)
	return nil
}

func (m *merger) flushOutput() error {
	encoded := m.output.Effects
	m.output = effects.Builder{Effects: encoded[:0]}
	for group := range encoded.IterateGroups() {
		if err := m.visit(group); err != nil {
			return err
		}
	}
	return nil
}
