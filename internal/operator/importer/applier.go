package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime/debug"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/rdb"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

const (
	maxBatchBytes     = 256 << 10
	maxBatchUnitCount = 256
	maxRoundBytes     = 1 << 20
	// A unit of minLargeUnitBytes, or with references, is sent alone.
	minLargeUnitBytes = 2 << 20
)

// unit is a sequence of commands of one slot that apply atomically and once.
type unit struct {
	position int64
	// The round's buffer has the key that names the unit in errors from keyStart on, and then
	// argumentCount arguments of IMPORTSLOT APPLY from start up to end.
	keyStart, start, end int
	argumentCount        int
}

// batch is one IMPORTSLOT APPLY.
type batch struct {
	slot slot.ID
	// previousPosition is that of the slot's preceding unit, so that no batch can overtake another.
	previousPosition int64
	units            []unit
	byteCount        int
	// rejection is set for a batch of one unit that the destination has rejected. It then only advances the slot's position.
	rejection error
}

// round is the batches that are sent together.
type round struct {
	batches []*batch
	units   resp.Writer
	// isLarge is set if the round has one large unit.
	isLarge bool
}

// applier writes the commands of one source to the destination. The same input must yield the same
// positions in every run, which makes it safe to repeat any part of it.
type applier struct {
	router *bulkRouter
	// markerName is the name of each slot's marker key without its hash tag.
	markerName string
	// generation is that of all markers, unless openSlots has set generationsBySlot.
	generation        int64
	generationsBySlot map[slot.ID]int64
	// file resolves the references in units, if they can have any.
	file *io.SectionReader
	// position is that of the last unit. The caller may advance it.
	position int64
	// onSkipped, if set, makes the applier continue after a unit that the destination rejects.
	onSkipped func(key []byte, rejection error)
	// beforeSkip, if set, runs before a slot's marker passes a rejected unit.
	beforeSkip func(key []byte) error
	// beforeRound, if set, runs when all units but those of the next round are applied.
	beforeRound func(context.Context) error

	lastPositions [slot.Count]int64
	openBatches   map[slot.ID]*batch
	// open collects units while previous is in flight. Then they swap, and so reuse their buffers.
	open, previous *round
	// requests belongs to the round in flight.
	requests resp.Writer
	// roundResult is nil unless a round is in flight.
	roundResult chan error
}

func newApplier(router *bulkRouter, markerName string, generation int64) *applier {
	return &applier{router: router, markerName: markerName, generation: generation, openBatches: map[slot.ID]*batch{}, open: new(round), previous: new(round)}
}

// openSlots creates the markers of an import of files, or finds those of an earlier run. It reports whether any has applied a unit.
func (a *applier) openSlots(ctx context.Context, slots slot.Set) (hasProgress bool, err error) {
	var requests []request
	for id := range slots.All() {
		requests = append(requests, newRequest(id, "IMPORTSLOT", "OPEN", slot.MakeKey(id, a.markerName)))
	}
	replies, err := a.router.doAll(ctx, requests)
	if err != nil {
		return false, err
	}
	a.generationsBySlot = make(map[slot.ID]int64, len(replies))
	for index, reply := range replies {
		a.generationsBySlot[requests[index].slot], hasProgress = reply.Elements[0].Integer, hasProgress || reply.Elements[1].Integer > 0
	}
	return hasProgress, nil
}

// closeSlots deletes the markers that openSlots has found.
func (a *applier) closeSlots(ctx context.Context) error {
	var requests []request
	for id, generation := range a.generationsBySlot {
		requests = append(requests, newRequest(id, "IMPORTSLOT", "CLOSE", slot.MakeKey(id, a.markerName), formatInt(generation)))
	}
	_, err := a.router.doAll(ctx, requests)
	return err
}

// beginSlots creates the markers of a live import. mode is SHARED or FENCED.
func (a *applier) beginSlots(ctx context.Context, slots slot.Set, mode string) error {
	var requests []request
	for id := range slots.All() {
		requests = append(requests, newKeyRequest("IMPORTSLOT BEGIN", []byte(slot.MakeKey(id, a.markerName)), formatInt(a.generation), mode))
	}
	for len(requests) > 0 {
		replies, err := a.router.doAll(ctx, requests)
		if err != nil {
			return err
		}
		var flushed []request
		for index, reply := range replies {
			if reply.Integer == 0 {
				flushed = append(flushed, requests[index])
			}
		}
		requests = flushed
	}
	return nil
}

func deleteMarkers(ctx context.Context, router *bulkRouter, markerName string, slots slot.Set) error {
	var requests []request
	for id := range slots.All() {
		requests = append(requests, newKeyRequest("DEL", []byte(slot.MakeKey(id, markerName))))
	}
	_, err := router.doAll(ctx, requests)
	return err
}

// addUnit copies commands, whose keys are in the slot of key. It may send a round.
func (a *applier) addUnit(ctx context.Context, key []byte, commands ...[][]byte) error {
	argumentBytes, resolvedBytes := 0, 0
	for _, args := range commands {
		for _, argument := range args {
			argumentBytes, resolvedBytes = argumentBytes+len(argument), resolvedBytes+rdb.MeasureResolved(argument)
		}
	}
	if argumentBytes < minLargeUnitBytes && resolvedBytes == argumentBytes {
		return a.appendUnit(ctx, key, commands)
	} else if err := a.flush(ctx); err != nil {
		return err
	}
	// The copy of one large unit exists at a time, and is collected before the next.
	a.router.largeUnitMutex.Lock()
	defer a.router.largeUnitMutex.Unlock()
	if argumentBytes >= minLargeUnitBytes {
		debug.FreeOSMemory()
		defer debug.FreeOSMemory()
	}
	a.open.units, a.open.isLarge = resp.NewWriter(argumentBytes+maxBatchBytes), true
	if err := cmp.Or(a.appendUnit(ctx, key, commands), a.waitForRound()); err != nil {
		return err
	}
	a.previous = new(round)
	return nil
}

func (a *applier) appendUnit(ctx context.Context, key []byte, commands [][][]byte) error {
	a.position++
	w := &a.open.units
	added := unit{position: a.position, keyStart: w.Len(), start: w.Len() + len(key)}
	w.WriteRaw(key)
	for _, args := range commands {
		w.WriteBulkInt(a.position)
		w.WriteBulkInt(int64(len(args)))
		for _, argument := range args {
			if !a.open.isLarge {
				w.WriteBulk(argument)
				continue
			}
			w.WriteRaw(fmt.Appendf(nil, "$%d\r\n", rdb.MeasureResolved(argument)))
			w.WriteRaw(argument)
			w.WriteRaw([]byte("\r\n"))
		}
		added.argumentCount += 2 + len(args)
	}
	added.end = w.Len()
	id, byteCount := slot.HashKey(key), added.end-added.start
	open := a.openBatches[id]
	if open == nil || open.byteCount+byteCount > maxBatchBytes || len(open.units) == maxBatchUnitCount {
		open = &batch{slot: id, previousPosition: a.lastPositions[id]}
		a.openBatches[id], a.open.batches = open, append(a.open.batches, open)
	}
	open.units, open.byteCount, a.lastPositions[id] = append(open.units, added), open.byteCount+byteCount, a.position
	if w.Len() >= maxRoundBytes || a.open.isLarge {
		return a.startRound(ctx)
	}
	return nil
}

// flush returns when every unit is applied.
func (a *applier) flush(ctx context.Context) error {
	if err := a.startRound(ctx); err != nil {
		return err
	}
	return a.waitForRound()
}

func (a *applier) waitForRound() (err error) {
	if a.roundResult != nil {
		err, a.roundResult = <-a.roundResult, nil
	}
	return err
}

func (a *applier) startRound(ctx context.Context) error {
	if err := a.waitForRound(); err != nil {
		return err
	}
	if a.beforeRound != nil {
		if err := a.beforeRound(ctx); err != nil {
			return err
		}
	}
	sent, result := a.open, make(chan error, 1)
	a.open, a.previous, a.roundResult = a.previous, sent, result
	a.open.batches = nil
	a.open.units.Reset()
	clear(a.openBatches)
	go func() { result <- a.sendRound(ctx, sent) }()
	return ctx.Err()
}

// sendRound splits a rejected batch into its units. That isolates the one at fault, and lifts
// the limit on the effects of a single command.
func (a *applier) sendRound(ctx context.Context, r *round) error {
	for batches := r.batches; len(batches) > 0; {
		a.requests.Reset()
		requests := make([]request, len(batches))
		for index, batch := range batches {
			requests[index] = a.encodeBatch(r, batch)
		}
		replies, err := a.router.doAll(ctx, requests)
		rejection, isRejected := errors.AsType[*rejectionError](err)
		// Without replies, a rejection is that of another applier, and the cause of the end of ctx.
		if err != nil && (!isRejected || replies == nil) {
			return err
		}
		var remaining []*batch
		for index, b := range batches {
			key := r.units.Bytes()[b.units[0].keyStart:b.units[0].start]
			switch {
			case replies[index].Kind != 0 && replies[index].Kind != resp.KindError:
				if b.rejection != nil {
					a.onSkipped(key, b.rejection)
				}
			case index != rejection.requestIndex:
				remaining = append(remaining, b)
			case len(b.units) > 1:
				remaining = append(remaining, b.splitIntoUnits()...)
			case a.onSkipped == nil || b.rejection != nil:
				return fmt.Errorf("the destination rejected key %.200q: %w", key, err)
			default:
				if a.beforeSkip != nil {
					if err := a.beforeSkip(key); err != nil {
						return err
					}
				}
				b.rejection, remaining = err, append(remaining, b)
			}
		}
		batches = remaining
	}
	return nil
}

func (b *batch) splitIntoUnits() (singles []*batch) {
	previousPosition := b.previousPosition
	for _, single := range b.units {
		singles = append(singles, &batch{slot: b.slot, previousPosition: previousPosition, units: []unit{single}})
		previousPosition = single.position
	}
	return singles
}

func (a *applier) encodeBatch(r *round, batch *batch) request {
	marker := slot.MakeKey(batch.slot, a.markerName)
	header := []string{"IMPORTSLOT", "APPLY", marker, formatInt(cmp.Or(a.generationsBySlot[batch.slot], a.generation)), formatInt(batch.previousPosition)}
	if batch.rejection != nil {
		absentKey := slot.MakeKey(batch.slot, a.markerName+":skipped")
		return newKeyRequest("IMPORTSLOT APPLY", []byte(marker), append(header[3:], formatInt(batch.units[0].position), "2", "DEL", absentKey)...)
	}
	argumentCount := len(header)
	for _, unit := range batch.units {
		argumentCount += unit.argumentCount
	}
	w, start := &a.requests, a.requests.Len()
	w.WriteArrayHeader(argumentCount)
	for _, argument := range header {
		w.WriteBulkString(argument)
	}
	var largeUnit []byte
	for _, unit := range batch.units {
		if encoded := r.units.Bytes()[unit.start:unit.end]; r.isLarge {
			largeUnit = encoded
		} else {
			w.WriteRaw(encoded)
		}
	}
	return request{slot: batch.slot, encoded: w.Bytes()[start:], largeUnit: largeUnit, file: a.file, wrapper: "LOAD", key: []byte(marker)}
}
